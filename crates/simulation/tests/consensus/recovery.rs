//! Export, import and forced membership.

use groupstore_consensus::recovery::{
    RaftGroupExport, RaftGroupImport, RecoveryError, force_membership,
};

use crate::harness::{Cluster, GROUP_ID, SECOND, SHORT_LOG, create_deadline, get_peer};
use crate::table::write_row;

#[test]
fn export_is_one_snapshot_and_founds_an_equal_group() {
    let mut source = Cluster::start(3, 3, 1, SHORT_LOG);
    source.join_task(source.start_load(GROUP_ID, 1200));
    let client = source.client.clone();
    let pages = source.run_task(async move {
        let mut export =
            RaftGroupExport::start(&client, GROUP_ID, create_deadline()).await.unwrap();
        write_row(client, GROUP_ID, 1199, "after the snapshot".into()).await.unwrap();
        let mut pages = Vec::new();
        while let Some(rows) = export.read_rows().await.unwrap() {
            pages.push(rows);
        }
        pages
    });
    assert_eq!((pages.len(), pages.concat().len()), (3, 1200));

    let mut target = Cluster::start_empty(3, SHORT_LOG);
    let client = target.client.rpc_client().clone();
    let create_import =
        move || RaftGroupImport::new(client.clone(), GROUP_ID, (0..3).map(get_peer).collect());
    target.run_task(async move {
        let mut import = create_import();
        for rows in pages {
            import.write_rows(rows).await.unwrap();
        }
        import.finish(0).await.unwrap();
        assert!(matches!(create_import().finish(0).await, Err(RecoveryError::Refused { .. })));
    });
    target.restart_after_power_loss(&[0, 1, 2]);
    target.assert_rows(0..1200);
}

#[test]
fn survivors_of_a_lost_quorum_continue_from_the_most_advanced_log() {
    for (voter_count, survivors) in [(3, vec![1]), (5, vec![2, 1])] {
        let mut cluster = Cluster::start(6, voter_count, 1, SHORT_LOG);
        cluster.kill_node(2);
        cluster.write_rows(0..10);
        cluster.wait_for_catch_up(1);
        (0..voter_count).for_each(|host| cluster.kill_node(host));
        survivors.iter().for_each(|host| cluster.start_node(*host));
        cluster.assert_unavailable(cluster.client.clone(), 0);

        let client = cluster.client.rpc_client().clone();
        let peers: Vec<_> = survivors.iter().copied().map(get_peer).collect();
        cluster.run_task(async move {
            force_membership(&client, GROUP_ID, &peers, None).await.unwrap()
        });
        cluster.write_rows(10..20);
        cluster.add_voter(5);

        let lost_hosts: Vec<_> =
            (0..voter_count).filter(|host| !survivors.contains(host)).collect();
        lost_hosts.iter().for_each(|host| cluster.start_node(*host));
        cluster.run_for(3 * SECOND);
        cluster.assert_unavailable(cluster.create_client(lost_hosts), 0);
        cluster.transfer_leadership(5);
        cluster.assert_rows(0..20);
    }
}
