//! Admin requests that name a table, through a node whose map is outdated.

use crate::harness::{Cluster, Table};
use coppicedb_controller::{AdminError, AdminRequest, AdminResponse};
use coppicedb_protocol::GroupId;

#[test]
fn test_node_with_an_outdated_map_does_not_report_a_new_table_as_missing() {
    let mut cluster = Cluster::bootstrap_cluster(5, 1, |_, _| {});
    let outdated_node = if cluster.find_leader(GroupId::CONTROLLER) == 4 { 3 } else { 4 };
    cluster.isolate_node(outdated_node);
    let request = AdminRequest::Tree { table: Table::create_table(&mut cluster).0.name.clone() };
    let result = cluster.execute_admin_request(outdated_node, request.clone());
    assert!(matches!(result, Err(AdminError::Unavailable(_))), "result={result:?}");

    cluster.heal_network();
    cluster.poll_until(|cluster| match cluster.execute_admin_request(outdated_node, request.clone()) {
        Ok(AdminResponse::Tree(_)) => true,
        Err(AdminError::Unavailable(_)) => false,
        result => panic!("result={result:?}"),
    });
    let result = cluster.execute_admin_request(outdated_node, AdminRequest::Tree { table: "absent".into() });
    assert!(matches!(result, Err(AdminError::NotFound(_))), "result={result:?}");
}
