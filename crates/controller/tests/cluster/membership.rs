//! Bootstrapping, joining, failure detection and repair.

use crate::harness::format_address;
use crate::*;

#[test]
fn test_nodes_wait_until_init_at_any_node() {
    for (node_count, initiator) in [(1, 0), (2, 1), (3, 0), (5, 4), (40, 7)] {
        let mut cluster = Cluster::start(1, node_count);
        cluster.run_for(10 * SECOND);
        assert!((0..node_count).all(|index| !cluster.get_agent(index).get_health(cluster.now).is_in_cluster));
        assert!(matches!(cluster.run_admin(0, AdminRequest::Status), Err(AdminError::Unavailable(_))));

        cluster.run_admin(initiator, AdminRequest::Init).unwrap();
        let status = get_status(&mut cluster, initiator);
        assert_eq!((status.nodes.len(), status.under_replicated_group_count), (node_count, 0));
        let leader_count = if node_count > 16 { 1 } else { 2 };
        assert!(status.nodes.iter().all(|node| node.up && node.leader_count == leader_count), "{:?}", status.nodes);
        for group in &status.groups {
            let expected_count = if group.id == GroupId::CONTROLLER && node_count >= 9 { 5 } else { node_count.min(3) };
            assert_eq!(group.members.len(), expected_count, "node_count={node_count}, group={group:?}");
        }
    }
}

#[test]
fn test_concurrent_inits_found_at_most_one_cluster() {
    for delay_ms in [0, 5, 10, 15, 20, 30, 50, 100] {
        let mut cluster = Cluster::start(delay_ms, 3);
        cluster.run_for(2 * SECOND);
        let first_id = cluster.submit_admin(1, AdminRequest::Init);
        cluster.run_for(Duration::from_millis(delay_ms));
        let second_result = cluster.run_admin(2, AdminRequest::Init);
        let results = [cluster.await_admin(first_id), second_result];
        assert!(results.iter().any(Result::is_err), "delay_ms={delay_ms}");
        if results.iter().all(Result::is_err) {
            cluster.run_for(10 * SECOND);
            cluster.run_admin(2, AdminRequest::Init).unwrap();
        }
        wait_until_replicated(&mut cluster, 3, 5 * SECOND);
    }
}

#[test]
fn test_wiped_node_refuses_init_and_replaces_its_old_id() {
    for index in 0..3 {
        let mut cluster = Cluster::bootstrap_nodes(2, 3);
        let old_id = cluster.get_id(index);
        cluster.wipe_node(index);
        let Err(AdminError::Refused(message)) = cluster.run_admin(index, AdminRequest::Init) else { panic!() };
        assert!(message.contains("already in a cluster"), "{message}");
        wait_until_replicated(&mut cluster, 3, 3 * SECOND);
        assert!(!cluster.get_agent(index).get_map().nodes.contains_key(&old_id), "index={index}");
    }
}

#[test]
fn test_cluster_grows_from_one_node() {
    let mut cluster = Cluster::bootstrap_nodes(3, 1);
    cluster.stop_node(0);
    cluster.nodes[0].config.join_addresses.push(harness::format_address(1));
    cluster.start_node(0);
    for node_count in 2..=5 {
        cluster.add_node();
        wait_until_replicated(&mut cluster, node_count, 5 * SECOND);
        assert!(cluster.groups.values().all(|group| group.voters.len() == node_count.min(3)));
    }
    cluster.run_for(5 * SECOND);
    assert!(get_status(&mut cluster, 4).nodes.iter().all(|node| node.leader_count == 2));
}

#[test]
fn test_dead_controller_leader_is_replaced_after_the_timeout() {
    let mut cluster = Cluster::bootstrap_nodes(4, 5);
    let dead_id = cluster.get_id(0);
    cluster.stop_node(0);
    cluster.run_for(20 * SECOND);
    let status = get_status(&mut cluster, 1);
    assert_eq!((status.nodes[0].up, status.nodes[0].state), (false, NodeState::Down));
    assert_eq!(status.under_replicated_group_count, status.nodes[0].replica_count);
    assert!(status.groups[0].members.contains(&dead_id));

    wait_until_replicated(&mut cluster, 4, 15 * SECOND);
    assert!(cluster.groups.values().all(|group| group.voters.len() == 3 && !group.voters.contains(&dead_id)));
    cluster.start_node(0);
    wait_until_replicated(&mut cluster, 5, 5 * SECOND);
}

#[test]
fn test_controller_outage_and_full_restart_change_nothing() {
    let mut cluster = Cluster::bootstrap_nodes(5, 5);
    create_table(&mut cluster, "inventory");
    cluster.run_for(5 * SECOND);
    let expected_map = ClusterMap { is_unconfirmed: true, ..ClusterMap::clone(cluster.get_agent(0).get_map()) };
    cluster.is_controller_stopped = true;
    for index in 0..5 {
        cluster.stop_node(index);
        cluster.start_node(index);
        assert_eq!(**cluster.get_agent(index).get_map(), expected_map);
    }
    cluster.run_for(60 * SECOND);
    let health = cluster.get_agent(2).get_health(cluster.now);
    assert!(health.is_ready && !health.is_fully_replicated);
    let status = get_status(&mut cluster, 2);
    assert_eq!((status.is_controller_available, status.unavailable_group_count), (false, 1));

    cluster.is_controller_stopped = false;
    wait_until_replicated(&mut cluster, 5, 3 * SECOND);
    assert_eq!(cluster.get_agent(0).get_map().nodes, expected_map.nodes);
}

#[test]
fn test_changed_address_reaches_peers_without_the_controller() {
    let mut cluster = Cluster::bootstrap_nodes(6, 3);
    cluster.run_for(SECOND);
    cluster.is_controller_stopped = true;
    cluster.stop_node(2);
    cluster.nodes[2].config.node.peer_address = format_address(9);
    cluster.nodes[2].config.node.api_url = "http://host9:8000".into();
    cluster.start_node(2);
    cluster.run_for(SECOND);
    assert_eq!(cluster.get_agent(1).get_map().nodes[&cluster.get_id(2)].peer_address, format_address(9));

    cluster.is_controller_stopped = false;
    wait_until_replicated(&mut cluster, 3, 5 * SECOND);
    assert_eq!(cluster.get_agent(1).get_map().nodes[&cluster.get_id(2)], cluster.nodes[2].config.node);
}

/// The harness panics if a group id is created twice.
#[test]
fn test_cluster_converges_through_lost_messages_and_controller_changes() {
    for seed in 0..30 {
        let mut cluster = Cluster::bootstrap_nodes(seed, 3);
        cluster.fault_probability = 0.1;
        let mut expected_names = Vec::new();
        for round in 0..6 {
            cluster.add_node();
            let name = format!("table{round}");
            let response = (0..50).find_map(|_| cluster.run_catalog(round, build_create_request(&name, round as u128)));
            assert!(matches!(response, Some(CatalogResponse::Table(_))), "seed={seed}: {response:?}");
            expected_names.push(name);
            cluster.run_for(SECOND);
        }
        cluster.fault_probability = 0.0;
        cluster.run_for(10 * SECOND);
        wait_until_replicated(&mut cluster, 9, 5 * SECOND);
        let status = get_status(&mut cluster, 8);
        assert_eq!((status.tables, status.under_replicated_group_count), (expected_names, 0), "seed={seed}");
        assert_eq!(status.groups.len(), cluster.groups.len(), "seed={seed}: a created group is not in the map");
    }
}

#[test]
fn test_hot_group_gets_command_to_move_load() {
    let mut cluster = Cluster::bootstrap_nodes(7, 5);
    let load = GroupLoad { write_rate: 10_000.0, max_leaf_load: 400.0, leaf_count: 40, ..GroupLoad::default() };
    cluster.groups.get_mut(&GroupId(1)).unwrap().load = load;
    cluster.run_until(SECOND, |cluster| !cluster.groups[&GroupId(1)].commands.is_empty());
    let commands = &cluster.groups[&GroupId(1)].commands;
    assert!(matches!(&commands[..], [GroupCommand::MoveLoad(plan)] if plan.moves.len() >= 2), "{commands:?}");
}

/// `COPPICE_TEST_NODE_COUNT=1000` and `--nocapture` give the figures of a large cluster.
#[test]
fn test_large_cluster_bootstraps_spreads_a_table_and_repairs() {
    let node_count = std::env::var("COPPICE_TEST_NODE_COUNT").map_or(100, |count| count.parse().unwrap());
    let mut cluster = Cluster::start(8, node_count);
    let run_phase = |cluster: &mut Cluster, name: &str, phase: &dyn Fn(&mut Cluster)| {
        let started_at = cluster.now;
        (cluster.controller_time, cluster.traffic) = Default::default();
        phase(cluster);
        let seconds = (cluster.now - started_at).as_secs_f64();
        let get_node_rate = |count: u64| count as f64 / seconds / node_count as f64;
        println!(
            "{name}: {seconds:.2} s, controller {:.2}% of a core, each node sends {:.1} messages/s and {:.0} bytes/s",
            100.0 * cluster.controller_time.as_secs_f64() / seconds,
            get_node_rate(cluster.traffic.0),
            get_node_rate(cluster.traffic.1),
        );
    };
    run_phase(&mut cluster, "init", &|cluster| drop(cluster.run_admin(0, AdminRequest::Init).unwrap()));
    run_phase(&mut cluster, "idle", &|cluster| cluster.run_for(20 * SECOND));
    run_phase(&mut cluster, "new table on every node", &|cluster| {
        let table_id = create_table(cluster, "inventory").id;
        let has_table = |cluster: &Cluster, index| cluster.get_agent(index).get_map().tables.contains_key(&table_id);
        // No frames of data groups spread the map here, so a node may wait for its report, which is due every 5 ms a node.
        let timeout = (4 * SECOND).max(SECOND + Duration::from_millis(5) * node_count as u32);
        cluster.run_until(timeout, |cluster| (0..node_count).all(|index| has_table(cluster, index)));
    });
    run_phase(&mut cluster, "1% of the nodes lost", &|cluster| {
        // A group that lost two replicas could not be repaired.
        let mut peer_ids = Vec::new();
        for first_index in (0..node_count).step_by(100) {
            let index = (first_index..node_count).find(|&index| !peer_ids.contains(&cluster.get_id(index))).unwrap();
            let groups = cluster.groups.values().filter(|group| group.voters.contains(&cluster.get_id(index)));
            peer_ids.extend(groups.flat_map(|group| group.voters.clone()));
            cluster.stop_node(index);
        }
        wait_until_replicated(cluster, node_count - node_count.div_ceil(100), 90 * SECOND);
    });
    assert_eq!(cluster.groups.len(), node_count + 1);
}

#[test]
fn test_node_that_converts_its_store_after_an_upgrade_keeps_its_replicas_and_a_later_failure_is_repaired() {
    let mut cluster = Cluster::bootstrap_nodes(1, 4);
    wait_until_replicated(&mut cluster, 4, 10 * SECOND);
    let node_id = cluster.groups[&GroupId::CONTROLLER].voters[0];
    let index = (0..4).find(|&index| cluster.get_id(index) == node_id).unwrap();
    let has_replica = |cluster: &Cluster| cluster.groups[&GroupId::CONTROLLER].voters.contains(&node_id);
    cluster.stop_node(index);
    cluster.load_format_8_map();
    cluster.run_for(300 * SECOND);
    assert!(has_replica(&cluster));

    cluster.start_node(index);
    wait_until_replicated(&mut cluster, 4, 10 * SECOND);
    cluster.run_until(10 * SECOND, |cluster| cluster.get_agent(index).get_map().stopped_processes.is_empty());
    cluster.stop_node(index);
    cluster.run_until(60 * SECOND, |cluster| !has_replica(cluster));
}
