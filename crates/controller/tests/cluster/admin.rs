//! Admin requests, through their JSON forms.

use crate::*;
use coppicedb_model::{KeyPosition, KeyRange, build_key};
use serde_json::{Value, json};

fn run_json(cluster: &mut Cluster, index: usize, request: Value) -> Result<Value, AdminError> {
    let response = cluster.run_admin(index, serde_json::from_value(request).unwrap())?;
    Ok(serde_json::to_value(response).unwrap())
}

fn build_leaf(id: u64, kind: PartitionKind, range: KeyRange, write_rate: f64) -> PartitionView {
    PartitionView {
        id: PartitionId(id),
        parent_ids: vec![PartitionId(1)],
        depth: 1,
        kind,
        range,
        generation: 1,
        size_bytes: 1_000,
        item_count: 10,
        write_rate,
        read_rate: 0.0,
        migrating_to: None,
    }
}

/// Group 1 has the lower half of the hash space, and group 2 has a range leaf. Both see traffic for its hash key.
fn create_inspected_cluster() -> Cluster {
    let mut cluster = Cluster::bootstrap_nodes(1, 3);
    let table_id = create_table(&mut cluster, "inventory").id;
    let lower_half = KeyRange { end: KeyPosition { table_id, hash: 1 << 63 }.to_boundary(), ..table_id.get_range() };
    let guild_key = build_key(table_id, b"guild", b"");
    let hot_keys = [
        HotKey { key: guild_key.clone(), is_hash_key: true, write_rate: 300.0, read_rate: 0.0 },
        HotKey { key: build_key(table_id, b"guild", b"gold"), is_hash_key: false, write_rate: 5.0, read_rate: 1.0 },
    ];
    let range_leaf = build_leaf(3, PartitionKind::Range, KeyRange::from_prefix(&guild_key), 400.0);
    let leaves = [
        build_leaf(2, PartitionKind::Hash, lower_half, 100.0),
        PartitionView { migrating_to: Some(GroupId(4)), ..range_leaf },
    ];
    for (index, leaf) in (1..).zip(leaves) {
        cluster.groups.get_mut(&GroupId(index)).unwrap().inspection = Inspection {
            partitions: vec![leaf],
            hot_keys: hot_keys[..index as usize].to_vec(),
            in_doubt_attempts: vec![(AttemptId { time: Timestamp(77), node_id: NodeId(5) }, 1_000 * u64::from(index))],
            intent_count: 2,
        };
    }
    cluster
}

#[test]
fn test_inspections_merge_all_groups() {
    let cluster = &mut create_inspected_cluster();
    let tree = run_json(cluster, 1, json!({"operation": "tree", "table": "inventory"})).unwrap();
    let [hash_leaf, range_leaf] = &tree["partitions"].as_array().unwrap()[..] else { panic!("{tree}") };
    assert_eq!((&hash_leaf["kind"], hash_leaf.get("hash_key")), (&json!("hash"), None));
    assert_eq!((&range_leaf["hash_key"], &range_leaf["group_id"]), (&json!("guild"), &json!(2)));

    let request = json!({"operation": "tree_summary", "table": "inventory", "bucket_count": 4});
    let summary: TreeSummary = serde_json::from_value(run_json(cluster, 1, request).unwrap()).unwrap();
    let range_bucket = (range_leaf["start_fraction"].as_f64().unwrap() * 4.0) as usize;
    let mut expected_rates = [50.0, 50.0, 0.0, 0.0];
    expected_rates[range_bucket] += 400.0;
    assert_eq!(summary.buckets.iter().map(|bucket| bucket.write_rate).collect::<Vec<_>>(), expected_rates);
    assert_eq!(summary.busiest_leaves[0].id, PartitionId(3));

    let outline = run_json(cluster, 1, json!({"operation": "tree_outline", "table": "inventory"})).unwrap();
    assert_eq!([&outline["rows"][0]["first_leaf"], &outline["rows"][1]["first_leaf"]], [hash_leaf, range_leaf]);

    let hot_keys = run_json(cluster, 1, json!({"operation": "hot_keys", "table": "inventory", "limit": 5})).unwrap();
    assert_eq!(hot_keys["hash_keys"], json!([{"hash_key": "guild", "write_rate": 600.0, "read_rate": 0.0}]));
    assert_eq!(hot_keys["items"][0]["sort_key"], "gold");

    let activity = run_json(cluster, 1, json!({"operation": "activity"})).unwrap();
    let expected = json!([{"attempt": "77", "coordinator": 5, "age_ms": 2_000, "group_ids": [1, 2]}]);
    assert_eq!(activity["in_doubt_transactions"], expected);
    assert_eq!(activity["migrations"][0]["destination"], 4);
}

#[test]
fn test_summary_is_complete_only_if_it_has_each_leaf_once() {
    let cluster = &mut Cluster::bootstrap_nodes(1, 3);
    let table_id = create_table(cluster, "inventory").id;
    let middle = KeyPosition { table_id, hash: 1 << 63 }.to_boundary();
    let lower = build_leaf(2, PartitionKind::Hash, KeyRange { end: middle.clone(), ..table_id.get_range() }, 0.0);
    let upper = build_leaf(3, PartitionKind::Hash, KeyRange { start: middle, ..table_id.get_range() }, 0.0);
    cluster.groups.get_mut(&GroupId(1)).unwrap().inspection.partitions = vec![lower.clone()];
    for (leaves, is_complete) in [(vec![upper.clone()], true), (vec![], false), (vec![lower, upper], false)] {
        cluster.groups.get_mut(&GroupId(2)).unwrap().inspection.partitions = leaves;
        let request = json!({"operation": "tree_summary", "table": "inventory", "bucket_count": 4});
        assert_eq!(run_json(cluster, 1, request).unwrap()["is_complete"], is_complete);
    }
}

#[test]
fn test_inspection_is_partial_while_a_group_and_the_controller_are_down() {
    let cluster = &mut create_inspected_cluster();
    cluster.is_controller_stopped = true;
    cluster.groups.get_mut(&GroupId(2)).unwrap().voters = vec![NodeId(1)];
    let size = run_json(cluster, 2, json!({"operation": "table_size", "table": "inventory"})).unwrap();
    assert_eq!(size, json!({"size_bytes": 1_000, "item_count": 10, "unavailable_groups": [2]}));
    let result = run_json(cluster, 2, json!({"operation": "split", "table": "inventory", "partition_id": 3}));
    assert!(matches!(result, Err(AdminError::Unavailable(_))), "{result:?}");
}

#[test]
fn test_commands_reach_the_owner_and_bad_ones_are_refused() {
    let cluster = &mut create_inspected_cluster();
    run_json(cluster, 0, json!({"operation": "split", "table": "inventory", "partition_id": 2})).unwrap();
    run_json(cluster, 0, json!({"operation": "migrate", "table": "inventory", "partition_id": 2})).unwrap();
    let partition_id = PartitionId(2);
    let expected =
        [GroupCommand::Split { partition_id }, GroupCommand::Migrate { partition_id, destination: GroupId(2) }];
    assert_eq!(cluster.groups[&GroupId(1)].commands, expected);

    for (request, expected_text) in [
        (json!({"operation": "tree", "table": "absent"}), "\"absent\" does not exist"),
        (json!({"operation": "split", "table": "inventory", "partition_id": 9}), "partition_id=9"),
        (json!({"operation": "migrate", "table": "inventory", "partition_id": 2, "destination": 0}), "group_id=0"),
        (json!({"operation": "migrate", "table": "inventory", "partition_id": 2, "destination": 1}), "already in"),
        (json!({"operation": "tree_summary", "table": "inventory", "bucket_count": 0}), "bucket_count=0"),
        (json!({"operation": "set_limits", "table": "inventory", "write_rate": 0}), "write_rate=0"),
        (json!({"operation": "drain_node", "node_id": cluster.get_id(1)}), "add a node first"),
        (json!({"operation": "remove_node", "node_id": cluster.get_id(1)}), "is up"),
        (json!({"operation": "remove_node", "node_id": 1}), "node_id=1 is not"),
    ] {
        let message = run_json(cluster, 0, request).unwrap_err().to_string();
        assert!(message.contains(expected_text), "{message}");
    }
}

#[test]
fn test_set_limits_changes_only_the_given_limit() {
    let mut cluster = Cluster::bootstrap_nodes(2, 3);
    let table_id = create_table(&mut cluster, "inventory").id;
    let defaults = ClusterSettings::default().split_limits;
    for (request, expected) in [
        (json!({"write_rate": 9}), SplitLimits { write_rate: 9, ..defaults }),
        (json!({"size_bytes": 7}), SplitLimits { write_rate: 9, size_bytes: 7, ..defaults }),
        (json!({}), defaults),
    ] {
        let mut request: Value = request;
        request["operation"] = json!("set_limits");
        request["table"] = json!("inventory");
        run_json(&mut cluster, 1, request).unwrap();
        cluster.run_for(SECOND / 10);
        assert_eq!(cluster.get_agent(2).get_map().get_split_limits(table_id), expected);
    }
}

#[test]
fn test_drained_and_removed_node_returns_as_a_new_one_when_wiped() {
    let mut cluster = Cluster::bootstrap_nodes(3, 4);
    let node_id = cluster.get_id(0);
    cluster.run_admin(2, AdminRequest::DrainNode { node_id }).unwrap();
    wait_until_replicated(&mut cluster, 3, 5 * SECOND);
    assert_eq!(get_status(&mut cluster, 1).nodes[0].replica_count, 0);
    cluster.stop_node(0);
    cluster.run_admin(2, AdminRequest::RemoveNode { node_id }).unwrap();
    assert_eq!(get_status(&mut cluster, 1).nodes.len(), 3);

    cluster.start_node(0);
    cluster.run_for(2 * SECOND);
    assert!(!cluster.get_agent(0).get_health(cluster.now).is_ready);
    cluster.wipe_node(0);
    wait_until_replicated(&mut cluster, 4, 5 * SECOND);
}

#[test]
fn test_removal_is_durable_without_a_quorum() {
    let mut cluster = Cluster::bootstrap_nodes(4, 3);
    let node_id = cluster.get_id(2);
    cluster.stop_node(1);
    cluster.stop_node(2);
    let response = run_json(&mut cluster, 0, json!({"operation": "remove_node", "node_id": node_id})).unwrap();
    assert!(response["message"].as_str().unwrap().ends_with("host1:7000"), "{response}");
    cluster.stop_node(0);
    cluster.start_node(0);
    assert_eq!(cluster.get_agent(0).get_map().nodes[&node_id].state, NodeState::Removed);

    cluster.start_node(1);
    cluster.run_until(5 * SECOND, |cluster| {
        let map = cluster.get_agent(1).get_map();
        map == cluster.get_agent(0).get_map()
            && map.nodes.values().filter(|node| node.state == NodeState::Up).count() == 2
            && map.groups.values().all(|group| group.members.len() == 2 && group.target_members.len() == 2)
    });
    assert!(cluster.groups.values().all(|group| group.voters.len() == 2));
    assert!(get_status(&mut cluster, 1).groups.iter().all(|group| group.healthy_members.len() == 2));
}

#[test]
fn test_removal_without_a_quorum_reaches_a_node_that_the_map_lacks() {
    let mut cluster = Cluster::bootstrap_nodes(4, 3);
    let node_id = cluster.get_id(2);
    // The new node is admitted just after the controller has stopped, so it has the map but is not in it.
    cluster.is_controller_stopped = true;
    cluster.add_node();
    cluster.run_for(SECOND);
    (1..4).for_each(|index| cluster.stop_node(index));
    cluster.run_admin(0, AdminRequest::RemoveNode { node_id }).unwrap();
    cluster.start_node(3);
    cluster.run_until(5 * SECOND, |cluster| cluster.get_agent(3).get_map().is_node_removed(node_id));
    assert!(!cluster.get_agent(0).get_map().nodes.contains_key(&cluster.get_id(3)));
}

#[test]
fn test_check_replicas_names_mismatched_and_incomplete_groups() {
    let mut cluster = Cluster::bootstrap_nodes(5, 3);
    let request = json!({"operation": "check_replicas"});
    assert_eq!(run_json(&mut cluster, 0, request.clone()).unwrap()["is_consistent"], true);
    cluster.groups.get_mut(&GroupId(3)).unwrap().damaged_node = Some(cluster.get_id(1));
    let check = run_json(&mut cluster, 0, request.clone()).unwrap();
    assert_eq!((&check["mismatched_groups"], &check["incomplete_groups"]), (&json!([3]), &json!([])));
    cluster.stop_node(1);
    let check = run_json(&mut cluster, 0, request).unwrap();
    assert_eq!(check["is_consistent"], false);
    assert_eq!(check["incomplete_groups"].as_array().unwrap().len(), cluster.groups.len());
}

#[test]
fn test_time_needs_two_machines_and_ignores_one_wrong_clock() {
    let mut cluster = Cluster::start(6, 4);
    // Nodes 0 and 1 share the clock that is ahead.
    for index in 0..2 {
        cluster.stop_node(index);
        let config = &mut cluster.nodes[index].config;
        (config.node.machine, config.read_unix_seconds) = ("shared".into(), || 9_000);
        cluster.start_node(index);
    }
    cluster.run_admin(0, AdminRequest::Init).unwrap();
    let read_time = |cluster: &mut Cluster, index| run_json(cluster, index, json!({"operation": "time"}));
    for index in 0..4 {
        assert_eq!(read_time(&mut cluster, index), Ok(json!({"unix_seconds": 1_000})), "index={index}");
    }
    cluster.stop_node(2);
    assert_eq!(read_time(&mut cluster, 0), Ok(json!({"unix_seconds": 1_000})));
    cluster.stop_node(3);
    assert!(matches!(read_time(&mut cluster, 0), Err(AdminError::Unavailable(_))));
    assert_eq!(read_time(&mut Cluster::bootstrap_nodes(7, 1), 0), Ok(json!({"unix_seconds": 1_000})));
}
