//! What requests may cost while the disks are full.

use crate::*;

#[test]
fn test_refused_transactions_use_no_log_space() {
    let (mut cluster, table) = create_cluster(8);
    cluster.disks.iter().for_each(|disk| disk.set_capacity(disk.get_used_bytes() * 11 / 10));
    cluster.advance_time(Duration::from_secs(1));
    let count_entries = |cluster: &Cluster| -> u64 {
        cluster.iterate_nodes().map(|(_, node)| node.get_replica_host().get_statistics().proposed_entry_count).sum()
    };
    let initial_count = count_entries(&cluster);
    for token in 0..50 {
        let result = cluster.execute_request(0, create_update_of_all_items(&table, token, 1));
        assert!(matches!(result, Err(ClientError::Refused(_))), "result={result:?}");
    }
    let entry_count = count_entries(&cluster) - initial_count;
    assert!(entry_count < 25, "50 refused transactions logged entry_count={entry_count}");
}
