//! The table catalog.

use crate::*;
use coppicedb_model::{IndexProjection, IndexSchema, TableId};

fn list_names(cluster: &mut Cluster, after: Option<&str>, limit: u32) -> Vec<String> {
    match cluster.run_catalog(1, CatalogRequest::List { after: after.map(Into::into), limit }) {
        Some(CatalogResponse::Names(names)) => names,
        response => panic!("unexpected response {response:?}"),
    }
}

#[test]
fn test_create_is_idempotent_per_call_and_list_hides_the_ledger() {
    let mut cluster = Cluster::bootstrap_nodes(1, 3);
    let first_response = cluster.run_catalog(0, build_create_request("bravo", 1));
    cluster.stop_node(0);
    assert_eq!(cluster.run_catalog(1, build_create_request("bravo", 1)), first_response);
    assert_eq!(cluster.run_catalog(1, build_create_request("bravo", 2)), Some(CatalogResponse::InUse));
    assert_eq!(cluster.run_catalog(2, CatalogRequest::Describe { name: "bravo".into() }), first_response);
    cluster.run_catalog(1, build_create_request("alpha", 3));
    cluster.run_catalog(1, build_create_request("charlie", 4));
    assert_eq!(list_names(&mut cluster, None, 2), ["alpha", "bravo"]);
    assert_eq!(list_names(&mut cluster, Some("bravo"), 5), ["charlie"]);
    assert!(cluster.get_agent(1).get_map().tables.contains_key(&TableId::LEDGER));
    let request = CatalogRequest::Delete { name: LEDGER_TABLE_NAME.into(), call: CallIdentity::new(100, 1) };
    assert_eq!(cluster.run_catalog(1, request), Some(CatalogResponse::NotFound));
}

#[test]
fn test_delete_frees_the_name_before_it_returns_on_a_healthy_cluster() {
    let mut cluster = Cluster::bootstrap_nodes(2, 5);
    let old_table = create_table(&mut cluster, "inventory");
    let response =
        cluster.run_catalog(3, CatalogRequest::Delete { name: "inventory".into(), call: CallIdentity::new(100, 1) });
    assert!(matches!(response, Some(CatalogResponse::Table(table)) if table.is_deleting));
    assert!(list_names(&mut cluster, None, 5).is_empty());
    let response = cluster.run_catalog(0, build_create_request("inventory", 101));
    assert!(matches!(response, Some(CatalogResponse::Table(table)) if table.id > old_table.id));
    assert!((0..5).all(|index| cluster.get_agent(index).get_map().is_table_dropped(old_table.id)));
}

#[test]
fn test_name_stays_in_use_while_a_group_has_no_quorum() {
    let mut cluster = Cluster::bootstrap_nodes(3, 6);
    create_table(&mut cluster, "inventory");
    let is_outside = |group: &harness::Group, id: &NodeId| !group.voters.contains(id);
    let controller = &cluster.groups[&GroupId::CONTROLLER];
    let list_stoppable = |group: &harness::Group| -> Vec<usize> {
        let indexes = (1..6).filter(|&index| !is_outside(group, &cluster.get_id(index)));
        let mut indexes: Vec<_> = indexes.collect();
        indexes.sort_by_key(|&index| !is_outside(controller, &cluster.get_id(index)));
        indexes.truncate(2);
        indexes
    };
    let mut choices = cluster.groups.values().map(list_stoppable);
    let stopped = choices.find(|indexes| is_outside(controller, &cluster.get_id(indexes[0]))).unwrap();
    stopped.iter().for_each(|&index| cluster.stop_node(index));

    cluster
        .run_catalog(0, CatalogRequest::Delete { name: "inventory".into(), call: CallIdentity::new(100, 1) })
        .unwrap();
    cluster.run_for(60 * SECOND);
    assert_eq!(cluster.run_catalog(0, build_create_request("inventory", 9)), Some(CatalogResponse::InUse));
    stopped.iter().for_each(|&index| cluster.start_node(index));
    cluster.run_for(2 * SECOND);
    assert!(list_names(&mut cluster, None, 5).is_empty());
}

#[test]
fn test_update_applies_all_changes_or_none() {
    let mut cluster = Cluster::bootstrap_nodes(4, 3);
    create_table(&mut cluster, "inventory");
    let build_update = |is_protected, tag_count| {
        let tags = (0..tag_count).map(|index: u32| (index.to_string(), String::new())).collect();
        let changes = vec![TableChange::SetDeletionProtection(is_protected), TableChange::AddTags(tags)];
        CatalogRequest::Update {
            name: "inventory".into(),
            changes,
            call: CallIdentity::new(200 + u128::from(tag_count), 1),
        }
    };
    assert!(matches!(cluster.run_catalog(0, build_update(true, 50)), Some(CatalogResponse::Table(_))));
    assert!(matches!(cluster.run_catalog(0, build_update(false, 51)), Some(CatalogResponse::Invalid(_))));
    let response =
        cluster.run_catalog(0, CatalogRequest::Delete { name: "inventory".into(), call: CallIdentity::new(100, 1) });
    assert!(matches!(response, Some(CatalogResponse::Invalid(_))), "{response:?}");
}

#[test]
fn test_delayed_try_does_not_act_on_later_table() {
    let mut cluster = Cluster::bootstrap_nodes(5, 3);
    let build_delete =
        |call_id| CatalogRequest::Delete { name: "inventory".into(), call: CallIdentity::new(call_id, 1) };
    let requests = [build_delete(1), build_create_request("inventory", 2), build_delete(3)];
    let responses = requests.clone().map(|request| cluster.run_catalog(0, request));
    assert_eq!(cluster.run_catalog(1, requests[1].clone()), responses[1]);
    assert!(list_names(&mut cluster, None, 5).is_empty());
    cluster.run_catalog(0, build_create_request("inventory", 4));
    assert_eq!(requests.map(|request| cluster.run_catalog(1, request)), responses);
    assert_eq!(list_names(&mut cluster, None, 5), ["inventory"]);
}

#[test]
fn test_tags_cannot_make_the_catalog_larger_than_a_message() {
    let mut cluster = Cluster::bootstrap_nodes(1, 1);
    let responses = [1, 2, 3].map(|call_id| {
        let mut request = build_create_request(&format!("table{call_id}"), call_id);
        if let CatalogRequest::Create { settings, .. } = &mut request {
            settings.tags.insert("owner".into(), "x".repeat(10 << 20));
        }
        cluster.run_catalog(0, request).unwrap()
    });
    assert!(matches!(
        responses,
        [CatalogResponse::Table(_), CatalogResponse::Table(_), CatalogResponse::Invalid(message)] if message.contains("25165824")
    ));
}

#[test]
fn test_size_limit_covers_tables_without_tags_and_exempts_the_state_of_backups() {
    let mut cluster = Cluster::bootstrap_nodes(1, 1);
    let requests = [("first", 1), ("second", 2), (coppicedb_protocol::BACKUP_TABLE_NAME, 3)];
    let is_created = requests.map(|(name, call_id)| {
        let mut request = build_create_request(name, call_id);
        if let CatalogRequest::Create { key_schema, .. } = &mut request {
            key_schema.hash_key.name = "x".repeat(13 << 20);
        }
        matches!(cluster.run_catalog(0, request).unwrap(), CatalogResponse::Table(_))
    });
    assert_eq!(is_created, [true, false, true]);
}

#[test]
fn test_table_limit_omits_the_state_of_backups() {
    const MAX_TABLE_COUNT: u128 = 10_000;
    let mut cluster = Cluster::bootstrap_nodes(1, 1);
    let mut create_table = |name: &str, call_id| {
        matches!(cluster.run_catalog(0, build_create_request(name, call_id)).unwrap(), CatalogResponse::Table(_))
    };
    assert!(create_table(coppicedb_protocol::JOB_TABLE_NAME, 0));
    assert!((1..=MAX_TABLE_COUNT).all(|index| create_table(&format!("t{index:05}"), index)));
    assert!(!create_table("excess", MAX_TABLE_COUNT + 1));
    assert!(create_table(coppicedb_protocol::BACKUP_TABLE_NAME, MAX_TABLE_COUNT + 2));
}

fn change_table(cluster: &mut Cluster, call_id: u128, change: TableChange) -> CatalogResponse {
    let call = CallIdentity::new(call_id, 1);
    cluster.run_catalog(0, CatalogRequest::Update { name: "inventory".into(), changes: vec![change], call }).unwrap()
}

#[test]
fn test_response_to_an_oversized_change_is_small() {
    let mut cluster = Cluster::bootstrap_nodes(4, 3);
    create_table(&mut cluster, "inventory");
    let response = change_table(&mut cluster, 200, TableChange::DeleteIndex("x".repeat(2 << 20)));
    assert!(matches!(response, CatalogResponse::IndexNotFound(name) if name.len() <= 2_048));
}

#[test]
fn test_index_change_is_pending_until_every_group_has_it() {
    let mut cluster = Cluster::bootstrap_nodes(4, 3);
    create_table(&mut cluster, "inventory");
    let other_table = create_table(&mut cluster, "players");
    let hash_attributes = vec![KeyAttribute { name: "price".into(), key_type: KeyType::Number }];
    let schema = IndexSchema { hash_attributes, sort_attributes: Vec::new(), projection: IndexProjection::KeysOnly };
    let earlier_map = cluster.get_agent(0).get_map().clone();
    let creation = TableChange::CreateIndex(IndexRecord::new("offers".into(), schema, false));
    let CatalogResponse::Table(table) = change_table(&mut cluster, 200, creation) else { panic!("creation failed") };
    assert!(earlier_map.has_pending_index_change(&table));
    cluster.run_for(Duration::from_secs(5));
    assert!(cluster.get_agent(0).get_map().has_pending_index_change(&table));
    let feed_version = cluster.get_agent(0).get_map().feeds.version;
    let (start, end) = (Timestamp(1), Timestamp(1));
    cluster.run_catalog(0, CatalogRequest::CompleteFeedBarriers { feed_version, start, end });
    cluster.run_for(Duration::from_secs(5));
    assert!(!cluster.get_agent(0).get_map().has_pending_index_change(&table));

    let (feed_id, deletion) = (table.settings.indexes[0].feed_id, TableChange::DeleteIndex("offers".into()));
    let CatalogResponse::Table(table) = change_table(&mut cluster, 201, deletion) else { panic!("deletion failed") };
    let mut has_seen_deletion = false;
    cluster.run_until(Duration::from_secs(30), |cluster| {
        let map = cluster.get_agent(0).get_map();
        let Some(hidden_table) = map.tables.get(&feed_id) else { return true };
        has_seen_deletion |= hidden_table.is_deleting;
        assert!(map.has_pending_index_change(&table) && !map.has_pending_index_change(&other_table));
        false
    });
    assert!(has_seen_deletion && !cluster.get_agent(0).get_map().has_pending_index_change(&table));
}

/// The owners of the shards store the changes of all groups, in addition to their own items.
#[test]
#[should_panic(expected = "known issue 660")]
fn test_new_stream_has_a_shard_for_at_least_every_second_group() {
    let mut cluster = Cluster::bootstrap_nodes(4, 24);
    let count_groups = |cluster: &Cluster| cluster.get_agent(0).get_map().iterate_active_data_groups().count();
    cluster.run_until(Duration::from_secs(120), |cluster| count_groups(cluster) >= 24);
    create_table(&mut cluster, "inventory");
    change_table(&mut cluster, 200, TableChange::ChangeStream(StreamChange::Enable(StreamViewType::NewAndOldImages)));
    cluster.run_for(Duration::from_secs(5));
    let feed = cluster.get_agent(0).get_map().feeds.iterate_feeds().next().unwrap().clone();
    let (shard_count, group_count) = (usize::from(feed.get_stream().unwrap().shard_count), count_groups(&cluster));
    assert!(2 * shard_count >= group_count, "known issue 660: shard_count={shard_count} group_count={group_count}");
}

#[test]
fn test_barrier_of_one_table_completes_only_its_streams() {
    let mut cluster = Cluster::bootstrap_nodes(4, 3);
    let table_id = create_table(&mut cluster, "inventory").id;
    let hash_attributes = vec![KeyAttribute { name: "price".into(), key_type: KeyType::Number }];
    let schema = IndexSchema { hash_attributes, sort_attributes: Vec::new(), projection: IndexProjection::KeysOnly };
    change_table(&mut cluster, 200, TableChange::CreateIndex(IndexRecord::new("offers".into(), schema, false)));
    change_table(&mut cluster, 201, TableChange::ChangeStream(StreamChange::Enable(StreamViewType::KeysOnly)));
    let (start, end) = (Timestamp(1), Timestamp(2));
    for (table_id, expected_starts) in [(TableId(table_id.0 + 100), [None, None]), (table_id, [None, Some(start)])] {
        cluster.run_catalog(0, CatalogRequest::CompleteStreamBarriers { table_id, feed_version: u64::MAX, start, end });
        cluster.run_for(Duration::from_secs(5));
        let starts =
            Vec::from_iter(cluster.get_agent(0).get_map().feeds.iterate_feeds().map(|feed| feed.start.sequence));
        assert_eq!(starts, expected_starts, "table_id={table_id:?}");
    }
}

#[test]
fn test_table_gets_no_further_stream_while_three_are_still_ending() {
    // No process of this harness completes the barriers of feeds.
    let mut cluster = Cluster::bootstrap_nodes(4, 3);
    create_table(&mut cluster, "inventory");
    let enable = || TableChange::ChangeStream(StreamChange::Enable(StreamViewType::NewAndOldImages));
    for index in 0..3 {
        for (call_id, change) in
            [(200 + index, enable()), (300 + index, TableChange::ChangeStream(StreamChange::Disable))]
        {
            assert!(
                matches!(change_table(&mut cluster, call_id, change), CatalogResponse::Table(_)),
                "call_id={call_id}"
            );
        }
    }
    let response = change_table(&mut cluster, 400, enable());
    assert!(matches!(&response, CatalogResponse::Invalid(message) if message.contains("DISABLING")), "{response:?}");
}

#[test]
fn test_stream_is_replaced_although_the_catalog_is_full() {
    let mut cluster = Cluster::bootstrap_nodes(1, 1);
    create_table(&mut cluster, "inventory");
    let enable = TableChange::ChangeStream(StreamChange::Enable(StreamViewType::NewAndOldImages));
    change_table(&mut cluster, 200, enable.clone());
    let mut requests = (1_000..).map(|call_id| build_create_request(&format!("t{call_id}"), call_id));
    while matches!(cluster.run_catalog(0, requests.next().unwrap()).unwrap(), CatalogResponse::Table(_)) {}
    let response = change_table(&mut cluster, 201, TableChange::ChangeStream(StreamChange::Replace));
    assert!(matches!(response, CatalogResponse::Table(_)), "response={response:?}");
    change_table(&mut cluster, 202, TableChange::ChangeStream(StreamChange::Disable));
    let response = change_table(&mut cluster, 203, enable);
    assert!(
        matches!(&response, CatalogResponse::Invalid(text) if text.contains("10000 tables")),
        "response={response:?}"
    );
}
