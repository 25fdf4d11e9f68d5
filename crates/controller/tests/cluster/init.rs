//! `init` requests that are concurrent, or that cannot reach every join address.

use crate::harness::format_address;
use crate::*;
use coppicedb_controller::{AdminResponse, InitStep};

/// Starts nodes that all have the first three as their join addresses.
pub fn start_with_three_join_addresses(seed: u64, node_count: usize) -> Cluster {
    let mut cluster = Cluster::start(seed, node_count);
    for index in 0..node_count {
        cluster.nodes[index].config.join_addresses = (0..3).map(format_address).collect();
        cluster.wipe_node(index);
    }
    cluster
}

#[test]
fn test_exactly_one_of_concurrent_inits_succeeds() {
    for (node_count, delay_ms) in [(3, 0), (3, 5), (3, 10), (3, 15), (3, 25), (5, 0), (5, 5), (5, 10)] {
        for is_reversed in [false, true] {
            let mut cluster = start_with_three_join_addresses(delay_ms, node_count);
            cluster.run_for(2 * SECOND);
            let mut request_ids = Vec::new();
            for position in 0..node_count {
                let index = if is_reversed { node_count - 1 - position } else { position };
                request_ids.push(cluster.submit_admin(index, AdminRequest::Init));
                cluster.run_for(Duration::from_millis(delay_ms));
            }
            let results: Vec<_> = request_ids.into_iter().map(|request_id| cluster.await_admin(request_id)).collect();
            let success_count = results.iter().filter(|result| result.is_ok()).count();
            assert_eq!(success_count, 1, "delay_ms={delay_ms}, results={results:?}");
            wait_until_replicated(&mut cluster, node_count, 5 * SECOND);
        }
    }
}

#[test]
fn test_init_outlasts_the_reservations_of_a_crashed_initiator() {
    let mut cluster = start_with_three_join_addresses(1, 4);
    cluster.run_for(2 * SECOND);
    cluster.submit_admin(3, AdminRequest::Init);
    cluster.run_for(Duration::from_millis(315));
    cluster.wipe_node(3);
    cluster.run_admin(0, AdminRequest::Init).unwrap();
    wait_until_replicated(&mut cluster, 4, 5 * SECOND);
}

#[test]
fn test_emptied_node_refuses_init_while_its_peers_are_down() {
    let mut cluster = start_with_three_join_addresses(2, 3);
    cluster.run_admin(0, AdminRequest::Init).unwrap();
    create_table(&mut cluster, "inventory");
    cluster.run_for(SECOND);
    (1..3).for_each(|index| cluster.stop_node(index));
    cluster.wipe_node(0);
    let result = cluster.run_admin(0, AdminRequest::Init);
    assert!(matches!(&result, Err(error) if error.to_string().contains("host1:7000, host2:7000")), "{result:?}");

    (1..3).for_each(|index| cluster.start_node(index));
    wait_until_replicated(&mut cluster, 3, 10 * SECOND);
    assert_eq!(get_status(&mut cluster, 0).tables, ["inventory"]);
}

#[test]
fn test_init_needs_every_join_address() {
    let mut cluster = start_with_three_join_addresses(3, 5);
    (0..2).for_each(|index| cluster.stop_node(index));
    assert!(matches!(cluster.run_admin(3, AdminRequest::Init), Err(AdminError::Unavailable(_))));
    cluster.start_node(1);
    assert!(matches!(cluster.run_admin(3, AdminRequest::Init), Err(AdminError::Unavailable(_))));

    // The failed request has released its nodes, so that an initiator with a higher address succeeds at once.
    cluster.start_node(0);
    cluster.run_admin(4, AdminRequest::Init).unwrap();
    wait_until_replicated(&mut cluster, 5, 5 * SECOND);
}

/// The harness panics when a second cluster creates its controller group.
#[test]
fn test_emptied_majority_of_the_join_addresses_refuses_init() {
    let mut cluster = start_with_three_join_addresses(2, 3);
    cluster.run_admin(0, AdminRequest::Init).unwrap();
    wait_until_replicated(&mut cluster, 3, 10 * SECOND);
    cluster.stop_node(2);
    (0..2).for_each(|index| cluster.wipe_node(index));
    assert!(cluster.run_admin(0, AdminRequest::Init).is_err());
}

#[test]
fn test_init_beside_the_gateway_of_a_lost_cluster_names_the_remedy() {
    let mut cluster = Cluster::start(1, 4);
    cluster.nodes[3].config.node.is_gateway_only = true;
    cluster.wipe_node(3);
    cluster.run_admin(0, AdminRequest::Init).unwrap();
    (0..3).for_each(|index| cluster.stop_node(index));
    cluster.run_for(10 * SECOND);
    (0..3).for_each(|index| cluster.wipe_node(index));
    let Err(AdminError::Refused(message)) = cluster.run_admin(0, AdminRequest::Init) else { panic!() };
    assert!(message.contains(&*format_address(3)) && message.contains("stop its remaining nodes"), "{message}");
}

/// Returns the steps `Bootstrap` and `Withdraw` of an offer of node 0.
fn request_offer(cluster: &mut Cluster) -> [AdminRequest; 2] {
    let response = cluster.run_admin(0, AdminRequest::InitStep { step: InitStep::Offer });
    let Ok(AdminResponse::InitOffer(offer)) = response else { panic!("response={response:?}") };
    let cluster_id = offer.cluster_id;
    [InitStep::Bootstrap { cluster_id }, InitStep::Withdraw { cluster_id }].map(|step| AdminRequest::InitStep { step })
}

#[test]
fn test_offered_id_is_refused_by_other_processes_and_after_its_withdrawal() {
    let mut cluster = start_with_three_join_addresses(1, 3);
    let [bootstrap, withdraw] = request_offer(&mut cluster);
    assert!(cluster.run_admin(1, bootstrap.clone()).is_err() && cluster.run_admin(1, withdraw.clone()).is_err());
    cluster.run_admin(0, withdraw).unwrap();
    let next_steps = request_offer(&mut cluster);
    assert!(cluster.run_admin(0, bootstrap).is_err());
    cluster.stop_node(0);
    cluster.start_node(0);
    assert!(next_steps.into_iter().all(|step| cluster.run_admin(0, step).is_err()));
}

#[test]
fn test_offered_id_is_not_withdrawn_once_its_bootstrap_has_begun() {
    for delay_ms in [0, 100, 305, 315, 330, 360, 400, 5_000] {
        let mut cluster = start_with_three_join_addresses(delay_ms, 3);
        cluster.run_for(2 * SECOND);
        let [bootstrap, withdraw] = request_offer(&mut cluster);
        let request_id = cluster.submit_admin(0, bootstrap.clone());
        cluster.run_for(Duration::from_millis(delay_ms));
        assert!(cluster.run_admin(0, withdraw).is_err(), "delay_ms={delay_ms}");
        cluster.await_admin(request_id).unwrap();
        cluster.run_admin(1, bootstrap).unwrap();
    }
}
