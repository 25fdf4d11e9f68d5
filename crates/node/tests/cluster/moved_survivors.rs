//! The recovery of lost groups through a node that does not know the survivor's new address.

use crate::harness::*;
use crate::lost_groups::assert_refused;
use crate::rollbacks::create_cluster_with_gateway;
use coppicedb_controller::AdminRequest;
use coppicedb_protocol::GroupId;
use std::time::Duration;

const DATA_NODE_COUNT: usize = 7;
const GATEWAY_INDEX: usize = DATA_NODE_COUNT;
const MOVED_INDEX: usize = GATEWAY_INDEX + 1;

#[test]
fn test_other_node_finds_a_moved_survivor_by_the_remaining_addresses() {
    let (mut cluster, table) = create_cluster_with_gateway(DATA_NODE_COUNT);
    cluster.advance_time(Duration::from_secs(10));
    let node_ids = Vec::from_iter((0..DATA_NODE_COUNT).map(|index| cluster.get_node(index).get_node_id()));
    let members = cluster.get_node(0).get_map().groups[&GroupId::CONTROLLER].members.clone();
    let (mut lost_indexes, mut remaining_indexes): (Vec<_>, Vec<_>) =
        (0..DATA_NODE_COUNT).partition(|&index| members.contains(&node_ids[index]));
    lost_indexes.iter().for_each(|&index| cluster.crash_node(index));
    let survivor_index = lost_indexes.pop().unwrap();
    cluster.add_node();
    cluster.crash_node(MOVED_INDEX);
    cluster.disks.swap(survivor_index, MOVED_INDEX);
    cluster.start_node(MOVED_INDEX);
    cluster.advance_time(Duration::from_secs(8));
    let is_unaware = |index: &usize| {
        cluster.get_node(*index).get_map().nodes[&node_ids[survivor_index]].peer_address != create_address(MOVED_INDEX)
    };
    let entry_index = remaining_indexes.iter().copied().chain([GATEWAY_INDEX]).find(is_unaware).unwrap();
    for index in lost_indexes {
        let request = AdminRequest::RemoveNode { node_id: node_ids[index] };
        cluster.poll_until(|cluster| cluster.execute_admin_request(entry_index, request.clone()).is_ok());
    }
    let mut recover_groups = |remaining_indexes: &[usize]| {
        let remaining_addresses = remaining_indexes.iter().copied().map(create_address).collect();
        let request =
            AdminRequest::RecoverGroups { group_ids: [].into(), accepts_data_loss: true, remaining_addresses };
        cluster.execute_admin_request(entry_index, request)
    };
    assert_refused(recover_groups(&remaining_indexes), "add its new address to --remaining-nodes");
    remaining_indexes.push(MOVED_INDEX);
    recover_groups(&remaining_indexes).unwrap();
    table.put_items(&mut cluster, GATEWAY_INDEX, 0..8, 1);
    table.assert_values(&mut cluster, MOVED_INDEX, 0..8, 1);
}
