//! Items whose stored values are damaged on every replica.

use crate::harness::*;
use crate::lost_groups::{assert_refused, recover_groups};
use coppicedb_controller::{AdminRequest, AdminResponse, GroupHealth, TreePartition};
use coppicedb_model::{Condition, Direction, Key, KeyPosition, KeyRange, Update, WriteKind};
use coppicedb_protocol::*;
use coppicedb_storage::SpaceId;
use std::{ops::Range, time::Duration};

const SECOND: Duration = Duration::from_secs(1);
const ITEM_COUNT: u32 = 8;
const LOST_ID: u32 = 3;

/// Writes other items until every node has checkpointed the earlier writes.
fn force_checkpoints(cluster: &mut Cluster, table: &Table) {
    let get_counts = |cluster: &Cluster| {
        Vec::from_iter(cluster.iterate_nodes().map(|(_, node)| node.get_metrics().storage.checkpoint_count))
    };
    let initial_counts = get_counts(cluster);
    while get_counts(cluster).iter().zip(&initial_counts).any(|(count, initial_count)| *count < initial_count + 2) {
        table.put_items(cluster, 0, 1000..1032, 1);
    }
    cluster.advance_time(SECOND);
}

/// Returns a cluster whose items have the checkpointed value 1.
fn create_cluster(node_count: usize) -> (Cluster, Table) {
    let mut cluster = Cluster::bootstrap_cluster(node_count, 1, |_, _| {});
    let table = Table::create_table(&mut cluster);
    table.put_items(&mut cluster, 0, 0..ITEM_COUNT, 1);
    force_checkpoints(&mut cluster, &table);
    (cluster, table)
}

/// Restarts the nodes `indexes` without the stored values of `keys`, and reads those `scrub_delay` later, as their scrubbers would.
fn damage_items(cluster: &mut Cluster, indexes: Range<usize>, keys: &[Key], scrub_delay: Duration) {
    let is_item = |space: SpaceId| Column(space.0 as u8) == ITEM_COLUMN;
    for index in indexes.clone() {
        cluster.crash_node(index);
        for key in keys {
            assert!(
                cluster.disks[index].damage_engine_range(1, |space, stored_key| is_item(space) && **key == *stored_key)
            );
        }
    }
    indexes.clone().for_each(|index| cluster.start_node(index));
    cluster.advance_time(scrub_delay);
    indexes.for_each(|index| assert!(cluster.disks[index].scrub_engine()));
    cluster.advance_time(5 * SECOND);
}

fn lose_item(node_count: usize) -> (Cluster, Table) {
    let (mut cluster, table) = create_cluster(node_count);
    damage_items(&mut cluster, 0..node_count, &[table.build_key(LOST_ID)], Duration::ZERO);
    (cluster, table)
}

fn execute_write(cluster: &mut Cluster, write: ItemWrite) -> ClientResult {
    let call = CallIdentity::new(cluster.allocate_id().into(), 1);
    cluster.execute_request(0, ClientRequest::Write(write, call))
}

fn create_write(table: &Table, kind: WriteKind) -> ItemWrite {
    let mut write = table.create_write(LOST_ID, 0);
    write.action.kind = kind;
    write
}

fn parse_update(text: &str) -> WriteKind {
    WriteKind::Update(Update::parse(text, r#"{"id":{"N":"3"}}"#, r#"{":one":{"N":"1"}}"#).unwrap())
}

fn read_lost_item(cluster: &mut Cluster, table: &Table) -> ClientResult {
    cluster.execute_request(0, ClientRequest::Read([table.build_key(LOST_ID)].into(), 1))
}

#[track_caller]
fn assert_lost(result: ClientResult) {
    let is_lost =
        matches!(&result, Err(ClientError::Refused(cause)) if cause.to_string().contains("damaged on every replica"));
    assert!(is_lost, "result={result:?}");
}

/// Checks that all nodes become intact, and that their replicas are equal. `value` is that of the item [`LOST_ID`].
#[track_caller]
fn assert_repaired(cluster: &mut Cluster, table: &Table, value: Option<u32>) {
    cluster.poll_until(|cluster| cluster.iterate_nodes().all(|(_, node)| node.get_replica_host().is_intact()));
    cluster.wait_for_replication();
    let get_value = |id| if id == LOST_ID { value } else { Some(1) };
    let expected_items = Vec::from_iter((0..ITEM_COUNT).map(|id| get_value(id).map(|value| create_item(id, value))));
    assert_eq!(table.read_items(cluster, 0, 0..ITEM_COUNT), expected_items);
    let result = cluster.execute_admin_request(0, AdminRequest::CheckReplicas);
    let Ok(AdminResponse::ReplicaCheck(check)) = result else { panic!("result={result:?}") };
    assert!(check.mismatched_groups.is_empty() && check.incomplete_groups.is_empty(), "check={check:?}");
}

#[test]
fn test_logged_write_replaces_a_value_that_is_damaged_on_every_replica() {
    // No log says that the write is committed, so it is applied again only after an election.
    for scrub_delay in [Duration::ZERO, 5 * SECOND] {
        for (value, is_transaction) in [(Some(2), false), (Some(2), true), (None, false)] {
            let (mut cluster, table) = create_cluster(3);
            let write = create_write(
                &table,
                value.map_or(WriteKind::Delete, |value| WriteKind::Put(create_item(LOST_ID, value))),
            );
            if is_transaction {
                cluster.execute_request(0, table.create_transaction(1, vec![write, table.create_write(0, 1)])).unwrap();
            } else {
                execute_write(&mut cluster, write).unwrap();
            }
            damage_items(&mut cluster, 0..3, &[table.build_key(LOST_ID)], scrub_delay);
            assert_repaired(&mut cluster, &table, value);
        }
    }
}

#[test]
fn test_lost_item_fails_only_the_requests_that_depend_on_it() {
    for node_count in [3, 1] {
        let (mut cluster, table) = lose_item(node_count);
        for value in 2..4 {
            for ids in [0..LOST_ID, LOST_ID + 1..ITEM_COUNT] {
                table.put_items(&mut cluster, 0, ids.clone(), value);
                table.assert_values(&mut cluster, 0, ids, value);
            }
            assert_lost(read_lost_item(&mut cluster, &table));
            let put = table.create_write(LOST_ID, 9);
            let (mut conditional_put, mut returning_put) = (put.clone(), put.clone());
            conditional_put.action.condition = Some(Condition::parse("attribute_not_exists(id)", "{}").unwrap());
            returning_put.returned_items.old = true;
            for write in [conditional_put, returning_put, create_write(&table, parse_update("SET n = :one"))] {
                assert_lost(execute_write(&mut cluster, write));
            }
            assert_lost(
                cluster.execute_request(0, table.create_transaction(value.into(), vec![put, table.create_write(0, 9)])),
            );
            table.assert_values(&mut cluster, 0, 0..1, value);
            let result = cluster.execute_admin_request(0, AdminRequest::Status);
            let Ok(AdminResponse::Status(status)) = result else { panic!("result={result:?}") };
            let groups = status.groups.iter().filter(|group| group.healthy_members.is_empty());
            assert_eq!(Vec::from_iter(groups.map(|group| group.health)), [GroupHealth::UnderReplicated]);

            force_checkpoints(&mut cluster, &table);
            (0..node_count).for_each(|index| cluster.crash_node(index));
            (0..node_count).for_each(|index| cluster.start_node(index));
            cluster.advance_time(5 * SECOND);
        }
    }
}

#[test]
fn test_scan_fails_at_a_lost_item_and_reads_the_items_on_both_sides() {
    let (mut cluster, table) = lose_item(3);
    let (all_keys, lost_key) = (table.0.id.get_range(), KeyRange::from_key(&table.build_key(LOST_ID)));
    let before = KeyRange { start: all_keys.start.clone(), end: lost_key.start };
    let after = KeyRange { start: lost_key.end, end: all_keys.end.clone() };
    for direction in [Direction::Forward, Direction::Backward] {
        let mut scan_range = |range: &KeyRange| {
            let scan = ScanRequest { range: range.clone(), direction, max_item_count: 1000, max_size_bytes: 1 << 20 };
            cluster.execute_request(0, ClientRequest::Scan(scan, 1))
        };
        assert_lost(scan_range(&all_keys));
        let item_counts = [&before, &after].map(|range| match scan_range(range) {
            Ok(ClientResponse::Page(page)) => page.items.len() as u32,
            result => panic!("result={result:?}"),
        });
        assert_eq!(item_counts.iter().sum::<u32>(), ITEM_COUNT - 1 + 32);
    }
}

#[test]
fn test_leaf_with_a_lost_item_splits_but_does_not_migrate() {
    let (mut cluster, table) = lose_item(3);
    let fraction = KeyPosition::from_key(&table.build_key(LOST_ID)).hash as f64 / u64::MAX as f64;
    let find_leaf = |cluster: &mut Cluster| {
        let leaves = table.list_leaves(cluster, 0).into_iter().filter(|leaf| leaf.start_fraction <= fraction);
        leaves.max_by(|left, right| left.start_fraction.total_cmp(&right.start_fraction)).unwrap().id
    };
    let migrate_leaf = |cluster: &mut Cluster, partition_id| {
        let request = AdminRequest::Migrate { table: TABLE_NAME.into(), partition_id, destination: None };
        cluster.execute_admin_request(0, request)
    };
    // A split needs other items in the leaf.
    (100..600).for_each(|id| table.put_items(&mut cluster, 0, id..id + 1, 1));
    let partition_id = find_leaf(&mut cluster);
    cluster.execute_admin_request(0, AdminRequest::Split { table: TABLE_NAME.into(), partition_id }).unwrap();
    cluster.poll_until(|cluster| find_leaf(cluster) != partition_id);
    let partition_id = find_leaf(&mut cluster);
    assert_refused(migrate_leaf(&mut cluster, partition_id), "has lost an item");

    let leaves = table.list_leaves(&mut cluster, 0);
    let other_leaf =
        leaves.iter().find(|leaf| leaf.id != partition_id && leaf.group_id == table.0.root_group_id).unwrap();
    migrate_leaf(&mut cluster, other_leaf.id).unwrap();
    cluster.poll_until(|cluster| {
        let is_migrated = |leaf: &TreePartition| {
            leaf.start_fraction == other_leaf.start_fraction && leaf.group_id != other_leaf.group_id
        };
        table.list_leaves(cluster, 0).iter().any(is_migrated)
    });
    assert_lost(read_lost_item(&mut cluster, &table));
    table.put_items(&mut cluster, 0, LOST_ID..LOST_ID + 1, 2);
    assert_repaired(&mut cluster, &table, Some(2));
}

#[test]
fn test_unconditional_put_or_delete_replaces_a_lost_item() {
    for (node_count, value) in [(3, Some(2)), (3, None), (1, None)] {
        let (mut cluster, table) = lose_item(node_count);
        let kind = value.map_or(WriteKind::Delete, |value| WriteKind::Put(create_item(LOST_ID, value)));
        let result = execute_write(&mut cluster, create_write(&table, kind));
        assert!(matches!(result, Ok(ClientResponse::Write(Ok(_)))), "result={result:?}");
        assert_repaired(&mut cluster, &table, value);
    }
}

#[test]
fn test_lost_item_of_a_table_with_a_stream_is_deleted_only_by_the_operator() {
    let (mut cluster, table) = lose_item(3);
    let changes = vec![TableChange::ChangeStream(StreamChange::Enable(StreamViewType::NewAndOldImages))];
    let request = CatalogRequest::Update { name: TABLE_NAME.into(), changes, call: CallIdentity::new(1 << 40, 1) };
    cluster.execute_request(0, ClientRequest::Catalog(request)).unwrap();
    cluster.advance_time(SECOND);
    assert_lost(execute_write(&mut cluster, table.create_write(LOST_ID, 2)));
    assert_refused(recover_groups(&mut cluster, 0, false), "without its damaged items");
    assert_lost(read_lost_item(&mut cluster, &table));

    let result = recover_groups(&mut cluster, 0, true);
    let Ok(AdminResponse::GroupRecovery(recovery)) = result else { panic!("result={result:?}") };
    let ranges = recovery.groups.iter().flat_map(|group| &group.emptied_ranges);
    assert_eq!(Vec::from_iter(ranges.map(|range| range.hash_key.as_deref())), [Some("3")]);
    assert_eq!(recovery.replaced_stream_tables, [TABLE_NAME]);
    assert_repaired(&mut cluster, &table, None);
    assert!(
        cluster.iterate_nodes().all(|(_, node)| node.get_replica_host().get_statistics().installed_snapshot_count == 0)
    );
}

#[test]
fn test_item_is_not_lost_while_the_node_with_its_value_is_down() {
    let (mut cluster, table) = create_cluster(3);
    cluster.crash_node(2);
    damage_items(&mut cluster, 0..2, &[table.build_key(LOST_ID)], Duration::ZERO);
    assert_refused(recover_groups(&mut cluster, 0, true), "start that node");
    cluster.start_node(2);
    assert_repaired(&mut cluster, &table, Some(1));
}

#[test]
fn test_many_lost_items_do_not_block_the_repair_of_later_ones() {
    let (mut cluster, table) = create_cluster(3);
    let mut ids = Vec::from_iter(100..700);
    ids.iter().for_each(|&id| table.put_items(&mut cluster, 0, id..id + 1, 1));
    force_checkpoints(&mut cluster, &table);
    ids.sort_by_key(|&id| table.build_key(id));
    let (lost_ids, repairable_ids) = ids.split_at(ids.len() - 3);
    for (index, &id) in repairable_ids.iter().enumerate() {
        assert!(cluster.disks[index].damage_engine_range(1, |_, key| *key == *table.build_key(id)));
    }
    damage_items(&mut cluster, 0..3, &Vec::from_iter(lost_ids.iter().map(|&id| table.build_key(id))), Duration::ZERO);
    cluster.advance_time(5 * SECOND);
    repairable_ids.iter().for_each(|&id| table.assert_values(&mut cluster, 0, id..id + 1, 1));
}

#[test]
fn test_transaction_that_has_yet_to_update_a_lost_item_commits_its_other_writes() {
    let (mut cluster, table) = create_cluster(3);
    execute_write(&mut cluster, create_write(&table, parse_update("SET n = :one"))).unwrap();
    table.put_items(&mut cluster, 0, 0..1, 0);
    force_checkpoints(&mut cluster, &table);
    let writes = vec![create_write(&table, parse_update("SET n = n + :one")), table.create_write(0, 1)];
    let leader = cluster.find_leader(table.0.root_group_id);
    cluster.execute_request(leader, table.create_transaction(1, writes)).unwrap();
    damage_items(&mut cluster, 0..3, &[table.build_key(LOST_ID)], Duration::ZERO);
    for _ in 0..10 {
        table.assert_values(&mut cluster, 0, 0..LOST_ID, 1);
        assert_lost(read_lost_item(&mut cluster, &table));
        assert_lost(execute_write(&mut cluster, table.create_write(LOST_ID, 2)));
        cluster.advance_time(3 * SECOND);
    }
    recover_groups(&mut cluster, 0, true).unwrap();
    assert_repaired(&mut cluster, &table, None);
}

#[test]
#[should_panic(expected = "known issue 24")]
fn test_leaf_record_that_every_replica_has_lost_costs_no_item() {
    const LEAF_RECORD_KIND: u8 = 1;
    let (mut cluster, table) = create_cluster(3);
    let is_leaf_record = |space: SpaceId, key: &[u8]| space.0 as u8 == 0 && key.first() == Some(&LEAF_RECORD_KIND);
    for disk in &cluster.disks {
        while disk.damage_engine_range(1, is_leaf_record) {}
        assert!(disk.scrub_engine());
    }
    cluster.advance_time(5 * SECOND);
    let result = read_lost_item(&mut cluster, &table);
    assert!(result.is_ok(), "known issue 24: result={result:?}");
}

#[test]
fn test_group_with_a_lost_item_serves_after_a_restart_without_one_voter() {
    let (mut cluster, table) = lose_item(3);
    (0..3).for_each(|index| cluster.crash_node(index));
    (0..2).for_each(|index| cluster.start_node(index));
    cluster.advance_time(10 * SECOND);
    let keys = (0..ITEM_COUNT).filter(|&id| id != LOST_ID).map(|id| table.build_key(id));
    let result = cluster.execute_request(0, ClientRequest::Read(keys.collect(), 1));
    assert!(result.is_ok(), "result={result:?}");
    assert!(read_lost_item(&mut cluster, &table).is_err());
}

/// The stopped voter has the only copies of the further items, and must not fall behind the log.
#[test]
fn test_earlier_failed_repair_does_not_cover_an_item_that_is_lost_later() {
    let (mut cluster, table) = lose_item(3);
    let host = cluster.get_node(0).get_replica_host();
    let group_id = host.list_groups().into_iter().find(|&id| !host.list_lost_ranges(id).is_empty()).unwrap();
    let is_serving = |cluster: &Cluster| {
        cluster.iterate_nodes().any(|(_, node)| node.iterate_partition_leaders().any(|(id, ..)| id == group_id))
    };
    assert!(is_serving(&cluster));
    cluster.crash_node(2);
    let keys = Vec::from_iter((0..ITEM_COUNT).filter(|&id| id != LOST_ID).map(|id| table.build_key(id)));
    damage_items(&mut cluster, 0..2, &keys, Duration::ZERO);
    cluster.advance_time(10 * SECOND);
    assert!(cluster.get_node(0).get_replica_host().list_lost_ranges(group_id).len() > 1);
    assert!(!is_serving(&cluster), "group_id={group_id} serves without the only copy of its items");
    cluster.start_node(2);
    cluster.advance_time(20 * SECOND);
    table.assert_values(&mut cluster, 0, 0..LOST_ID, 1);
    table.assert_values(&mut cluster, 0, LOST_ID + 1..ITEM_COUNT, 1);
}
