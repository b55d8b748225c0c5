"""A webhook on loopback that records what it acknowledges."""

import json
import threading
import uuid
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from urllib.parse import unquote_plus

TCP_ESTABLISHED = "01"


def get_key(record):
    return unquote_plus(record["s3"]["object"]["key"])


class WebhookHandler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def do_POST(self):
        receiver = self.server
        document = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
        status = receiver.status
        if self.headers["Authorization"] != receiver.authorization:
            status = 401
        if status == 200 and receiver.is_refused(document):
            status = receiver.refusal_status
        if status == 200:
            for record in document["Records"]:
                receiver.handle_record(record)
            receiver.documents.append(document)
        self.send_response(status)
        self.send_header("Content-Length", "0")
        self.end_headers()

    def log_message(self, *_):
        pass


class WebhookReceiver(ThreadingHTTPServer):
    """A context manager. It answers `status`, after calling `handle_record` for each record.

    It answers `refusal_status` instead to a document for which `is_refused` is true.
    """

    request_queue_size = 128

    def __init__(self, handle_record=lambda _: None, authorization=None):
        super().__init__(("127.0.0.1", 0), WebhookHandler)
        self.handle_record = handle_record
        self.authorization = authorization
        self.status = 200
        self.is_refused = lambda _document: False
        self.refusal_status = 500
        self.documents = []
        self.name = f"hook-{uuid.uuid4()}"
        self.url = f"http://127.0.0.1:{self.server_port}/events"
        self.arn = f"arn:groupstore:target:::{self.name}"

    def __enter__(self):
        threading.Thread(target=self.serve_forever, daemon=True).start()
        return self

    def __exit__(self, *_):
        self.shutdown()
        self.server_close()

    def count_open_connections(self):
        """The established connections to this receiver, whether or not it has accepted them."""
        rows = [line.split() for line in Path("/proc/net/tcp").read_text().splitlines()[1:]]
        peer_address = f"0100007F:{self.server_port:04X}"
        return len({row[1] for row in rows if row[2] == peer_address and row[3] == TCP_ESTABLISHED})

    def create_target(self, cluster, *options):
        return cluster.read_json(
            "admin", "create-target", self.name, "--webhook", self.url, *options
        )

    def create_rule(self, *events, **key_filters):
        rule = {"QueueArn": self.arn, "Events": list(events)}
        if key_filters:
            rules = [{"Name": name, "Value": value} for name, value in key_filters.items()]
            rule["Filter"] = {"Key": {"FilterRules": rules}}
        return rule

    def list_records(self):
        """The first delivery of each event, in the order of arrival."""
        records = {}
        for document in list(self.documents):
            for record in document["Records"]:
                records.setdefault((get_key(record), record["s3"]["object"]["sequencer"]), record)
        return list(records.values())


def set_rules(client, bucket, *rules):
    configuration = {"QueueConfigurations": list(rules)}
    client.put_bucket_notification_configuration(
        Bucket=bucket, NotificationConfiguration=configuration
    )
