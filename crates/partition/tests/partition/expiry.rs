//! Time to live. The attribute `gold` holds the expiry of the items.

use crate::feeds::{acknowledge_queue, add_index};
use crate::harness::*;
use crate::transactions::{read_version, validate_version};
use coppicedb_budget::Observation;
use coppicedb_model::{Item, Key, TableId, WriteKind};
use coppicedb_partition::{ExpiryDemand, ExpiryPermit, PartitionConfig};
use coppicedb_protocol::*;
use std::sync::Arc;
use std::time::Duration;

const NOW: i64 = 1_800_000_000;
const EXPIRED: i64 = NOW - 60;
const LIVE: i64 = NOW + 3_600;

fn set_attribute(cluster: &mut Cluster, attribute: Option<&str>) {
    let table = Arc::make_mut(cluster.map.tables.get_mut(&TABLE).unwrap());
    table.settings.time_to_live_attribute = attribute.map(String::from);
    cluster.map.version += 1;
}

/// Returns a cluster with one item for each of `expiries`, each with a hash key of its own.
fn create_cluster(expiries: impl IntoIterator<Item = i64>) -> Cluster {
    let mut cluster = Cluster::new();
    set_attribute(&mut cluster, Some("gold"));
    (0..).zip(expiries).for_each(|(index, expiry)| cluster.write_item(create_put(&create_player_key(index), expiry)));
    cluster
}

fn create_player_key(index: u32) -> Key {
    create_key(&format!("player{index}"), 0)
}

fn grant_permit(cluster: &mut Cluster, unix_seconds: i64) {
    let (map_version, expires_at) = (cluster.map.version, cluster.now + EXPIRY_DELETION_TIMEOUT);
    let permit = ExpiryPermit { unix_seconds: unix_seconds as u64, map_version, expires_at };
    for group_id in [ROOT, OTHER] {
        cluster.call_leader(group_id, |leader, _| leader.set_expiry_permit(permit));
    }
}

fn count_items(cluster: &mut Cluster) -> usize {
    cluster.count_stored_items(ROOT) + cluster.count_stored_items(OTHER)
}

/// Renews the permit in each of `second_count` seconds, and returns the number of items that remain.
fn run_expiry(cluster: &mut Cluster, unix_seconds: i64, second_count: u32) -> usize {
    for _ in 0..second_count {
        grant_permit(cluster, unix_seconds);
        cluster.run_for(Duration::from_secs(1));
    }
    count_items(cluster)
}

fn find_demand(cluster: &mut Cluster, unix_seconds: i64) -> ExpiryDemand {
    cluster.call_leader(ROOT, |leader, context| leader.find_expiry_demand(context.map, Some(unix_seconds as u64)))
}

fn create_json_put(key: &Key, attributes: &str) -> ItemWrite {
    let mut write = create_put(key, 0);
    write.action.kind = WriteKind::Put(Item::from_json(attributes).unwrap());
    write
}

fn split_into_leaves(cluster: &mut Cluster, size_bytes: u64) {
    cluster.map.settings.split_limits.size_bytes = size_bytes;
    cluster.run_for(Duration::from_secs(2));
    assert!(cluster.list_leaves(ROOT, TABLE).len() >= 8);
}

#[test]
fn test_only_expired_items_are_deleted() {
    let mut cluster = create_cluster([EXPIRED; 250]);
    let build_number = |text: String| format!(r#"{{"gold":{{"N":"{text}"}}}}"#);
    let kept_numbers = [LIVE, NOW, NOW - 200_000_000, 0, -NOW, NOW * 1_000].map(|number| number.to_string());
    let kept_numbers = kept_numbers.into_iter().chain([format!("{}.5", NOW - 1), "1E+100".into(), "1E-100".into()]);
    let others = [format!(r#"{{"gold":{{"S":"{EXPIRED}"}}}}"#), format!(r#"{{"other":{{"N":"{EXPIRED}"}}}}"#)];
    let kept_items: Vec<_> = kept_numbers.map(build_number).chain(others).collect();
    for (index, item) in (0..).zip(&kept_items) {
        cluster.write_item(create_json_put(&create_key("kept", index), item));
    }
    for (index, number) in (0..).zip([(NOW - 1).to_string(), format!("{EXPIRED}.25"), "1.7E+9".into()]) {
        cluster.write_item(create_json_put(&create_key("deleted", index), &build_number(number)));
    }
    assert_eq!(run_expiry(&mut cluster, NOW, 1), kept_items.len());
    assert!((0..kept_items.len() as u32).all(|index| cluster.read_item(&create_key("kept", index)).is_some()));
    assert_eq!(cluster.counters.expired_item_count, 253);
    assert_eq!(cluster.list_leaves(ROOT, TABLE)[0].item_count, kept_items.len() as u64);
}

#[test]
fn test_nothing_is_deleted_without_a_current_permit_and_map() {
    let mut cluster = create_cluster([EXPIRED]);
    cluster.run_for(Duration::from_secs(10));
    cluster.map.version += 1;
    grant_permit(&mut cluster, NOW);
    cluster.map.version -= 1;
    cluster.run_for(EXPIRY_DELETION_TIMEOUT);
    assert_eq!(count_items(&mut cluster), 1, "the map is older than the permit");
    cluster.map.version += 1;
    cluster.run_for(Duration::from_secs(10));
    assert_eq!(count_items(&mut cluster), 1, "the permit has ended");
    set_attribute(&mut cluster, None);
    assert_eq!((run_expiry(&mut cluster, NOW, 10), find_demand(&mut cluster, NOW)), (1, ExpiryDemand::Nothing));
    set_attribute(&mut cluster, Some("gold"));
    assert_eq!(run_expiry(&mut cluster, NOW, 6), 0);
}

#[test]
fn test_item_with_an_intent_or_a_read_lock_waits_for_a_later_pass() {
    let mut cluster = create_cluster([EXPIRED; 3]);
    let keys = [0, 1, 2].map(create_player_key);
    let renewal = cluster.prepare_write(create_add(&keys[0], LIVE - EXPIRED));
    let released_attempt = cluster.prepare_write(create_put(&keys[1], LIVE));
    let priority = cluster.issue_attempt_id();
    read_version(&mut cluster, &keys[2], ReadMode::Locking(Duration::from_secs(2)), priority);
    assert_eq!(run_expiry(&mut cluster, NOW, 1), 3);
    cluster.commit_key(renewal, &keys[0]);
    cluster.release_key(released_attempt, &keys[1]);
    assert_eq!(run_expiry(&mut cluster, NOW, 6), 1);
    assert_eq!(cluster.read_item(&keys[0]), Some(create_item(LIVE)));
}

#[test]
fn test_deletion_invalidates_a_read_transaction() {
    let mut cluster = create_cluster([EXPIRED]);
    let (key, priority) = (create_player_key(0), cluster.issue_attempt_id());
    let version = read_version(&mut cluster, &key, ReadMode::Tentative, priority);
    assert_eq!(run_expiry(&mut cluster, NOW, 1), 0);
    assert!(!validate_version(&mut cluster, &key, version, priority));
}

#[test]
fn test_nothing_is_deleted_while_a_backup_pauses_the_writes() {
    let mut cluster = create_cluster([EXPIRED]);
    let request = GroupRequest::Archive(Box::new(ArchiveRequest::PauseWrites { pause_id: 1 }));
    cluster.execute_request(ROOT, request).unwrap();
    grant_permit(&mut cluster, NOW);
    for expected_count in [1, 0] {
        cluster.advance_time(MAX_WRITE_PAUSE - Duration::from_millis(1));
        assert_eq!(count_items(&mut cluster), expected_count);
    }
}

#[test]
fn test_only_a_leaf_with_a_due_item_is_read_again() {
    let mut cluster = create_cluster([LIVE; 2_000]);
    split_into_leaves(&mut cluster, 20_000);
    run_expiry(&mut cluster, NOW, 2);
    let table_bytes = 2_000 * create_item(LIVE).get_size_bytes() as u64;
    let scanned_bytes = std::mem::take(&mut cluster.counters.expiry_scanned_bytes);
    assert!((table_bytes..table_bytes + 20_000).contains(&scanned_bytes), "scanned_bytes={scanned_bytes}");
    assert_eq!(find_demand(&mut cluster, LIVE), ExpiryDemand::Time);

    cluster.write_item(create_put(&create_player_key(0), NOW + 10));
    cluster.write_item(create_put(&create_player_key(1), 0));
    run_expiry(&mut cluster, NOW + 10, 10);
    assert_eq!(cluster.counters.expiry_scanned_bytes, 0);
    assert_eq!(run_expiry(&mut cluster, NOW + 11, 10), 1_999);
    assert!((1..=20_000).contains(&cluster.counters.expiry_scanned_bytes), "counters={:?}", cluster.counters);
    assert_eq!(run_expiry(&mut cluster, LIVE + 1, 6), 1);
}

#[test]
fn test_every_kind_of_write_makes_a_scanned_leaf_due() {
    let key = create_player_key(0);
    for (write, is_transaction, has_failover) in [
        (create_put(&key, EXPIRED), false, false),
        (create_add(&key, EXPIRED - LIVE), false, false),
        (create_put(&key, EXPIRED), true, false),
        (create_add(&key, EXPIRED - LIVE), true, false),
        (create_put(&key, EXPIRED), true, true),
    ] {
        let mut cluster = create_cluster([LIVE]);
        let attempt = is_transaction.then(|| cluster.prepare_write(write.clone()));
        if has_failover {
            cluster.fail_over(ROOT);
        }
        run_expiry(&mut cluster, NOW, 1);
        assert_eq!(find_demand(&mut cluster, NOW), ExpiryDemand::Time);
        match attempt {
            Some(attempt) => cluster.commit_key(attempt, &key),
            None => cluster.write_item(write.clone()),
        }
        assert_eq!(run_expiry(&mut cluster, NOW, 6), 0, "write={write:?}, is_transaction={is_transaction}");
    }
}

#[test]
fn test_bound_covers_writes_while_disabled_and_ends_with_its_attribute_or_a_wrong_time() {
    let mut cluster = create_cluster([LIVE]);
    cluster.write_item(create_json_put(&create_player_key(1), &format!(r#"{{"other":{{"N":"{EXPIRED}"}}}}"#)));
    assert_eq!(run_expiry(&mut cluster, NOW, 1), 2);
    set_attribute(&mut cluster, None);
    cluster.write_item(create_put(&create_player_key(2), EXPIRED));
    set_attribute(&mut cluster, Some("gold"));
    assert_eq!(run_expiry(&mut cluster, NOW, 6), 2);
    set_attribute(&mut cluster, Some("other"));
    assert_eq!(run_expiry(&mut cluster, NOW, 6), 1);

    let mut cluster = create_cluster([EXPIRED]);
    assert_eq!(run_expiry(&mut cluster, NOW + 200_000_000, 1), 1, "the value is too old at that time");
    assert_eq!(run_expiry(&mut cluster, NOW, 6), 0);
}

#[test]
fn test_items_expire_across_splits_migrations_and_elections() {
    let mut cluster = create_cluster((0..4_000).map(|index| NOW + index / 100));
    cluster.map.settings.split_limits.size_bytes = 20_000;
    for second in 0..40 {
        grant_permit(&mut cluster, NOW + second / 2);
        let key = create_player_key(second as u32);
        if second % 4 == 1 {
            cluster.start_migration(&key);
        } else if second % 4 == 3 {
            cluster.fail_over(cluster.find_owner(&key));
        }
        cluster.run_for(Duration::from_secs(1));
        assert!(count_items(&mut cluster) >= 4_000 - 100 * second as usize / 2, "second={second}");
    }
    assert!(cluster.counters.migration_count >= 5, "counters={:?}", cluster.counters);
    assert_eq!(run_expiry(&mut cluster, NOW + 20, 6), 2_000);
}

#[test]
fn test_elections_within_each_pass_leave_no_expired_item() {
    let mut cluster = create_cluster((0..2_000).map(|index| if index % 20 == 0 { EXPIRED } else { LIVE }));
    split_into_leaves(&mut cluster, 40_000);
    for _ in 0..1_000 {
        cluster.fail_over(ROOT);
        grant_permit(&mut cluster, NOW);
        cluster.advance_time(Duration::from_millis(2));
    }
    assert_eq!(count_items(&mut cluster), 1_900);
}

#[test]
fn test_leaf_that_grows_faster_than_its_scan_stops_no_other_deletion() {
    let mut cluster = create_cluster([EXPIRED; 1_000]);
    split_into_leaves(&mut cluster, 20_000);
    cluster.map.settings.split_limits = SplitLimits { size_bytes: 1 << 40, write_rate: u32::MAX, read_rate: u32::MAX };
    let item = format!(r#"{{"padding":{{"S":"{}"}}}}"#, "x".repeat(50_000));
    // 3 MB/s, which are ahead of the scan from its first step on.
    for index in 0..600 {
        cluster.write_item(create_json_put(&create_key("log", index), &item));
        if index >= 10 {
            grant_permit(&mut cluster, NOW);
            cluster.advance_time(Duration::from_millis(16));
        }
    }
    let remaining_count = count_items(&mut cluster) - 600;
    assert!(remaining_count <= 200, "remaining_count={remaining_count} exceeds the items of one leaf");
}

#[test]
fn test_unexpired_items_are_read_slowly_and_deletions_follow_the_budget() {
    let mut cluster = create_cluster([LIVE; 50_000]);
    run_expiry(&mut cluster, NOW, 1);
    assert!((2 << 20..3 << 20).contains(&cluster.counters.expiry_scanned_bytes), "counters={:?}", cluster.counters);

    for (request_count, expected_counts) in [(0, 40_000..=50_000), (100, 5_000..=17_000)] {
        let mut cluster = create_cluster([EXPIRED; 50_000]);
        let mut observation = Observation::default();
        observation.request_count = request_count;
        cluster.budget.record_observation(observation, cluster.now.into());
        let deleted_count = 50_000 - run_expiry(&mut cluster, NOW, 1);
        assert!(expected_counts.contains(&deleted_count), "request_count={request_count}, count={deleted_count}");
    }
}

#[test]
fn test_many_small_tables_neither_slow_the_deletions_nor_are_omitted_by_elections() {
    const TABLE_COUNT: u32 = 200;
    for has_elections in [false, true] {
        let mut cluster = create_cluster([]);
        for id in (2..2 + TABLE_COUNT).map(TableId) {
            let record = TableRecord { id, name: format!("table{}", id.0), ..(*cluster.map.tables[&TABLE]).clone() };
            cluster.map.tables.insert(id, Arc::new(record));
            cluster.map.next_table_id = TableId(id.0 + 1);
            let key = [&id.get_range().start, &create_player_key(0)[TABLE.get_range().start.len()..]].concat();
            cluster.write_item(create_put(&key.into(), EXPIRED));
        }
        for _ in 0..if has_elections { 100 } else { 0 } {
            cluster.fail_over(ROOT);
            grant_permit(&mut cluster, NOW);
            cluster.advance_time(Duration::from_millis(100));
        }
        run_expiry(&mut cluster, NOW, u32::from(!has_elections));
        assert_eq!(cluster.counters.expired_item_count, u64::from(TABLE_COUNT), "has_elections={has_elections}");
    }
}

#[test]
fn test_expiry_waits_for_the_backlog_of_an_index() {
    let cluster =
        &mut add_index(Cluster::with_config(PartitionConfig { max_feed_queue_bytes: 10, ..Default::default() }));
    set_attribute(cluster, Some("gold"));
    cluster.write_item(create_put(&create_player_key(0), EXPIRED));
    assert_eq!(run_expiry(cluster, NOW, 10), 1);
    acknowledge_queue(cluster);
    assert_eq!(run_expiry(cluster, NOW, 10), 0);
    assert_eq!(cluster.call_leader(ROOT, |leader, _| leader.list_feed_backlogs().len()), 1);
}

#[test]
fn test_expired_item_is_deleted_although_checks_of_it_overlap() {
    let mut cluster = create_cluster([EXPIRED]);
    let key = create_player_key(0);
    let mut check = create_conditional_put(&key, 0, 0);
    check.action.kind = WriteKind::Check;
    let mut holder = cluster.prepare_write(check.clone());
    for _ in 0..30 {
        run_expiry(&mut cluster, NOW, 1);
        let attempt = cluster.issue_attempt_id();
        cluster.submit_prepare(attempt, check.clone());
        cluster.release_key(std::mem::replace(&mut holder, attempt), &key);
    }
    assert_eq!(count_items(&mut cluster), 0);
}

#[test]
fn test_small_table_expires_while_a_large_one_is_scanned() {
    let mut cluster = create_cluster([]);
    let padding = "x".repeat(100_000);
    for index in 0..500 {
        let attributes = format!(r#"{{"gold":{{"N":"{LIVE}"}},"padding":{{"S":"{padding}"}}}}"#);
        cluster.write_item(create_json_put(&create_player_key(index), &attributes));
    }
    run_expiry(&mut cluster, NOW, 1);
    let id = TableId(2);
    let record = TableRecord { id, name: "small".into(), ..(*cluster.map.tables[&TABLE]).clone() };
    cluster.map.tables.insert(id, Arc::new(record));
    cluster.map.next_table_id = TableId(id.0 + 1);
    let key: Key = [&id.get_range().start, &create_player_key(0)[TABLE.get_range().start.len()..]].concat().into();
    // The first pass starts at a random key, so only the second is sure to read the whole large table.
    for _ in 0..2 {
        cluster.write_item(create_put(&key, EXPIRED));
        run_expiry(&mut cluster, NOW, 11);
        assert_eq!(cluster.read_item(&key), None);
    }
}
