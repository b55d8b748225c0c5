"""Index nodes that restart while the others keep running."""

from operated_cluster import OperatedCluster, is_answering

from local_cluster import wait_until
from s3_clients import create_client, read_object


def test_clean_restart_while_another_index_node_is_down_keeps_the_shards_available(tmp_path):
    with OperatedCluster(tmp_path) as cluster:
        client = create_client(cluster)
        client.create_bucket(Bucket="photos")
        client.put_object(Bucket="photos", Key="old", Body=b"old")
        down, *running = cluster.list_nodes("index")
        cluster.kill_nodes([down])
        for node in running:
            client.put_object(Bucket="photos", Key=node["name"], Body=b"new")
            cluster.stop_node(node)
            cluster.restart_node(node)
            wait_until(lambda node=node: is_answering(node, "/readyz"))
        assert read_object(client, "photos", "old") == b"old"
        assert all(read_object(client, "photos", node["name"]) == b"new" for node in running)
