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
