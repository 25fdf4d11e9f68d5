//! What `remove-node` says about the groups that need the node.

use crate::*;

type Fault = fn(&mut Cluster, usize);

fn remove_node(cluster: &mut Cluster, index: usize) -> String {
    match cluster.run_admin(0, AdminRequest::RemoveNode { node_id: cluster.get_id(index) }) {
        Ok(AdminResponse::Message(confirmation)) => confirmation.message,
        result => panic!("unexpected result {result:?}"),
    }
}

#[test]
fn test_removal_warns_only_if_the_replicas_that_answer_are_no_majority() {
    let faults: [Option<Fault>; 3] = [None, Some(Cluster::stop_node), Some(Cluster::wipe_node)];
    for fault in faults {
        let mut cluster = Cluster::bootstrap_nodes(1, 3);
        cluster.run_for(SECOND);
        cluster.stop_node(2);
        fault.inspect(|fault| fault(&mut cluster, 1));
        cluster.run_for(5 * SECOND);
        let message = remove_node(&mut cluster, 2);
        let warning = format!("WARNING: {} groups need", cluster.groups.len());
        assert_eq!(message.contains(&warning), fault.is_some(), "{message}");
    }
}
