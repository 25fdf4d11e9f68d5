//! Admin requests on a large cluster of which a part is silent.

use crate::*;

#[test]
fn test_status_asks_every_node_however_many_are_silent() {
    const SILENT_COUNT: usize = 400;
    let mut cluster = Cluster::bootstrap_nodes(1, 620);
    let mut indexes = Vec::from_iter(0..cluster.nodes.len());
    indexes.sort_by_key(|&index| harness::format_address(index));
    indexes[..SILENT_COUNT].iter().for_each(|&index| cluster.stop_node(index));

    let status = get_status(&mut cluster, indexes[SILENT_COUNT]);
    assert_eq!(status.nodes.iter().filter(|node| node.up).count(), indexes.len() - SILENT_COUNT);
}

/// After a partition, an idle connection can be closed at its other end only. Its next frame then gets a reset.
#[test]
fn test_status_asks_again_after_a_connection_is_reset() {
    for (reset_count, expected_up_count) in [(1, 3), (2, 2)] {
        let mut cluster = Cluster::bootstrap_nodes(1, 3);
        wait_until_replicated(&mut cluster, 3, Duration::from_secs(30));
        let request_id = cluster.submit_admin(0, AdminRequest::Status);
        (0..reset_count).for_each(|_| cluster.reset_connection(0, 1));

        let Ok(AdminResponse::Status(status)) = cluster.await_admin(request_id) else { panic!("status has failed") };
        assert_eq!(status.nodes.iter().filter(|node| node.up).count(), expected_up_count, "reset_count={reset_count}");
    }
}
