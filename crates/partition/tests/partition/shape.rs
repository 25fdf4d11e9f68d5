use crate::harness::*;
use coppicedb_model::{Key, KeyRange, build_key, get_hash_prefix};
use coppicedb_partition::PartitionConfig;
use coppicedb_protocol::*;
use std::time::Duration;

/// Writes the keys of `choose_key` at `rate` for `seconds`.
fn run_writes(cluster: &mut Cluster, rate: u32, seconds: u32, mut choose_key: impl FnMut() -> Key) {
    for _ in 0..seconds * 100 {
        (0..rate / 100).for_each(|_| cluster.write_item(create_put(&choose_key(), 0)));
        cluster.run_for(Duration::from_millis(10));
    }
}

/// Returns the leaves of both groups in key order, after checking that they cover the table exactly.
fn list_all_leaves(cluster: &mut Cluster) -> Vec<PartitionView> {
    let mut leaves = [ROOT, OTHER].map(|group_id| cluster.list_leaves(group_id, TABLE)).concat();
    leaves.sort_by(|left, right| left.range.start.cmp(&right.range.start));
    assert!(leaves.windows(2).all(|pair| pair[0].range.end == pair[1].range.start));
    let covered = KeyRange { start: leaves[0].range.start.clone(), end: leaves[leaves.len() - 1].range.end.clone() };
    assert_eq!(covered, TABLE.get_range());
    leaves
}

#[test]
fn test_size_splits_keep_exact_sizes_and_promote_large_hash_key() {
    let mut cluster = Cluster::new();
    cluster.map.settings.split_limits = SplitLimits { size_bytes: 20_000, write_rate: u32::MAX, read_rate: u32::MAX };
    let mut rng = fastrand::Rng::with_seed(1);
    run_writes(&mut cluster, 1_000, 3, || {
        if rng.bool() { create_key("guild", rng.u32(..)) } else { create_key(&rng.u32(..300).to_string(), rng.u32(..)) }
    });
    cluster.run_for(Duration::from_secs(6));
    cluster.fail_over(ROOT);
    let leaves = list_all_leaves(&mut cluster);
    assert!(leaves.iter().all(|leaf| leaf.size_bytes <= 20_000));
    assert_eq!(leaves.iter().map(|leaf| leaf.size_bytes).sum::<u64>(), 3_000 * create_item(0).get_size_bytes() as u64);
    let guild = KeyRange::from_prefix(get_hash_prefix(&create_key("guild", 0)));
    assert!(leaves.iter().all(|leaf| (leaf.kind == PartitionKind::Range) == leaf.range.overlaps(&guild)));
    assert!(leaves.len() < 45, "leaf_count={}", leaves.len());
}

#[test]
fn test_viral_hash_key_splits_within_three_seconds_and_merges_when_cold() {
    let mut cluster = Cluster::new();
    let mut rng = fastrand::Rng::with_seed(2);
    run_writes(&mut cluster, 20_000, 3, || {
        if rng.bool() { create_key("guild", rng.u32(..5_000)) } else { create_key(&rng.u32(..5_000).to_string(), 0) }
    });
    let leaves = list_all_leaves(&mut cluster);
    let max_rate = leaves.iter().map(|leaf| leaf.write_rate).fold(0.0, f64::max);
    assert!(max_rate <= 520.0 && leaves.len() < 140, "max_rate={max_rate}, leaf_count={}", leaves.len());
    assert_eq!(cluster.counters.promotion_count, 1);

    cluster.start_migration(&create_key("guild", 2_500));
    cluster.run_for(Duration::from_secs(600));
    assert_eq!(list_all_leaves(&mut cluster).iter().map(|leaf| leaf.kind).collect::<Vec<_>>(), [PartitionKind::Hash]);
}

#[test]
fn test_viral_hash_key_is_promoted_and_divided_in_one_window() {
    let mut cluster = Cluster::new();
    let mut rng = fastrand::Rng::with_seed(2);
    while cluster.counters.promotion_count == 0 {
        (0..30).for_each(|_| cluster.write_item(create_put(&create_key("guild", rng.u32(..)), 0)));
        cluster.run_for(Duration::from_millis(10));
    }
    let max_rate = list_all_leaves(&mut cluster).iter().map(|leaf| leaf.write_rate).fold(0.0, f64::max);
    assert!(max_rate <= 500.0, "max_rate={max_rate}");
}

#[test]
fn test_bulk_fill_promotes_no_hash_key() {
    let mut cluster = Cluster::new();
    let mut write_count = 0;
    cluster.map.settings.split_limits.write_rate = 100;
    run_writes(&mut cluster, 7_500, 3, || {
        write_count += 1;
        create_key(&(write_count / 75).to_string(), write_count % 75)
    });
    assert!(cluster.counters.split_count > 0);
    assert_eq!(cluster.counters.promotion_count, 0);
}

#[test]
fn test_cold_viral_ranges_leave_no_records() {
    let second = Duration::from_secs(1);
    let config = PartitionConfig { merge_delay: second, retry_record_lifetime: second, ..PartitionConfig::default() };
    let mut cluster = Cluster::with_config(config);
    let mut rng = fastrand::Rng::with_seed(3);
    let mut record_counts = Vec::new();
    for guild_index in 0..30 {
        let keys: Vec<Key> = (0..100).map(|index| create_key(&format!("guild-{guild_index}"), index)).collect();
        run_writes(&mut cluster, 2_000, 2, || rng.choice(&keys).unwrap().clone());
        cluster.start_migration(&keys[50]);
        cluster.run_for(second);
        keys.iter().for_each(|key| cluster.write_item(create_delete(key)));
        cluster.run_for(20 * second);
        record_counts.push(cluster.count_stored_records());
    }
    assert!(record_counts.iter().all(|&count| count <= record_counts[0] + 2), "record_counts={record_counts:?}");
    assert_eq!(list_all_leaves(&mut cluster).len(), 1);
}

#[test]
fn test_hot_item_is_isolated_once() {
    let mut cluster = Cluster::new();
    let key = create_key("bank", 7);
    run_writes(&mut cluster, 3_000, 5, || key.clone());
    let leaves = list_all_leaves(&mut cluster);
    assert!(leaves.iter().any(|leaf| leaf.range == KeyRange::from_key(&key)));
    assert_eq!(cluster.counters.split_count, 2);
}

#[test]
fn test_sequential_keys_are_cut_once() {
    for step in [1, -1] {
        let mut cluster = Cluster::new();
        let mut sort_key = 1u32 << 20;
        run_writes(&mut cluster, 3_000, 6, || {
            sort_key = sort_key.wrapping_add_signed(step);
            create_key("log", sort_key)
        });
        assert_eq!(cluster.counters.split_count, 2, "step={step}");
    }
}

/// Appends 2,000 items/s for 20 s. `format_sort_key` gets one of four writers and its clock in milliseconds. Each clock
/// is 300 ms ahead of the previous one, and they pass a full hour. Returns the leaves.
fn append_timestamps(format_sort_key: impl Fn(u64, u64) -> Vec<u8>) -> Vec<PartitionView> {
    let mut cluster = Cluster::new();
    let mut index = 0;
    run_writes(&mut cluster, 2_000, 20, || {
        index += 1;
        build_key(TABLE, b"log", &format_sort_key(index % 4, 1_799_999_990_000 + index / 2 + index % 4 * 300))
    });
    list_all_leaves(&mut cluster)
}

#[test]
fn test_timestamps_of_writers_with_different_clocks_are_cut_once() {
    let format_time = |ms: u64| {
        format!("{:02}:{:02}:{:02}.{:03}Z", ms / 3_600_000 % 24, ms / 60_000 % 60, ms / 1_000 % 60, ms % 1_000)
    };
    let leaf_counts = [
        append_timestamps(|writer, ms| format!("{ms}#{writer}").into()).len(),
        append_timestamps(|writer, ms| format!("{}#{writer}", format_time(ms)).into()).len(),
        append_timestamps(|writer, ms| (4 * ms + writer).to_be_bytes().into()).len(),
        append_timestamps(|writer, ms| (!(4 * ms + writer)).to_be_bytes().into()).len(),
    ];
    assert_eq!(leaf_counts, [4; 4]);
}

#[test]
fn test_timestamps_with_a_prefix_for_each_writer_are_spread() {
    for leaves in [
        append_timestamps(|writer, ms| format!("{writer}#{ms}").into()),
        append_timestamps(|writer, ms| (writer << 56 | ms).to_be_bytes().into()),
    ] {
        let max_rate = leaves.iter().map(|leaf| leaf.write_rate).fold(0.0, f64::max);
        assert!(max_rate <= 520.0 && leaves.len() <= 16, "max_rate={max_rate}, leaf_count={}", leaves.len());
    }
}

#[test]
fn test_read_heat_splits_leaf() {
    let mut cluster = Cluster::new();
    for step in 0..100 {
        (0..50).for_each(|index| drop(cluster.read_item(&create_key(&format!("{step}-{index}"), 0))));
        cluster.run_for(Duration::from_millis(10));
    }
    assert!(list_all_leaves(&mut cluster).len() >= 4);
}

#[test]
fn test_operator_splits_empty_and_small_leaves() {
    for item_count in [0].into_iter().chain(2..400) {
        let mut cluster = Cluster::new();
        (0..item_count).for_each(|index| cluster.write_item(create_put(&create_key(&index.to_string(), 0), 0)));
        let partition_id = cluster.list_leaves(ROOT, TABLE)[0].id;
        cluster.send_command(ROOT, GroupCommand::Split { partition_id });
        cluster.run_for(Duration::from_millis(100));
        let leaves = list_all_leaves(&mut cluster);
        assert_eq!(leaves.len(), 2, "item_count={item_count}");
        assert!(leaves.iter().all(|leaf| leaf.parent_ids == [partition_id] && leaf.generation == 1));
    }
}

#[test]
fn test_idle_leaf_stays_until_it_has_merged_with_arriving_neighbour() {
    let mut cluster = Cluster::new();
    (0..100).for_each(|index| cluster.write_item(create_put(&create_key(&index.to_string(), 0), 0)));
    for _ in 0..2 {
        for leaf in cluster.list_leaves(ROOT, TABLE) {
            cluster.send_command(ROOT, GroupCommand::Split { partition_id: leaf.id });
        }
        cluster.run_for(Duration::from_secs(10));
    }
    let mut starts: Vec<Key> = cluster.list_leaves(ROOT, TABLE).into_iter().map(|leaf| leaf.range.start).collect();
    starts.sort();
    cluster.run_for(Duration::from_secs(10));
    cluster.start_migration(&starts[1]);
    cluster.run_for(Duration::from_secs(80));
    assert_eq!(starts.iter().map(|key| cluster.find_owner(key)).collect::<Vec<_>>(), [ROOT, OTHER, OTHER, OTHER]);

    cluster.run_for(Duration::from_secs(120));
    assert_eq!((list_all_leaves(&mut cluster).len(), cluster.counters.migration_count), (1, 3));
}

#[test]
fn test_leaf_with_a_small_item_before_a_large_one_splits_and_so_do_the_others() {
    let mut cluster = Cluster::new();
    cluster.map.settings.split_limits = SplitLimits { size_bytes: 16_000, write_rate: u32::MAX, read_rate: u32::MAX };
    cluster.write_item(create_put(&create_key("large", 0), 0));
    let mut write = create_put(&create_key("large", 1), 0);
    let item = coppicedb_model::Item::from_json(&format!(r#"{{"text":{{"S":"{}"}}}}"#, "x".repeat(300_000))).unwrap();
    write.action.kind = coppicedb_model::WriteKind::Put(item);
    cluster.write_item(write);
    cluster.run_for(Duration::from_secs(2));
    (0..1_000).for_each(|index| cluster.write_item(create_put(&create_key(&index.to_string(), 0), 0)));
    cluster.run_for(Duration::from_secs(2));
    for leaf in list_all_leaves(&mut cluster) {
        assert!(leaf.size_bytes <= 16_000 || leaf.item_count == 1, "leaf={leaf:?}");
    }
}

fn set_warm_write_rate(cluster: &mut Cluster, write_rate: u64, is_spreading: bool) {
    let table = std::sync::Arc::make_mut(cluster.map.tables.get_mut(&TABLE).unwrap());
    table.settings.warm_throughput = Some(WarmThroughput { read_rate: 1, write_rate, is_spreading });
    cluster.map.version += 1;
}

fn get_spread_version(cluster: &mut Cluster, group_id: GroupId) -> u64 {
    cluster.call_leader(group_id, |leader, context| leader.get_load(context.now).spread_version)
}

#[test]
fn test_warm_table_spreads_across_a_failover_and_merges_only_after_its_throughput_is_lowered() {
    let mut cluster = Cluster::new();
    let keys = Vec::from_iter((0..200).map(|index| create_key(&index.to_string(), 0)));
    keys.iter().for_each(|key| cluster.write_item(create_put(key, 0)));
    set_warm_write_rate(&mut cluster, 100_000, true);
    cluster.advance_time(Duration::from_secs(2));
    assert!(get_spread_version(&mut cluster, ROOT) < cluster.map.version, "no step of the migration was delivered");
    cluster.calls.clear();
    cluster.fail_over(ROOT);
    cluster.run_for(Duration::from_secs(2));
    assert_eq!([ROOT, OTHER].map(|group_id| get_spread_version(&mut cluster, group_id)), [cluster.map.version; 2]);

    set_warm_write_rate(&mut cluster, 100_000, false);
    cluster.run_for(Duration::from_secs(200));
    let root_key_count = keys.iter().filter(|key| cluster.find_owner(key) == ROOT).count();
    assert!((80..120).contains(&root_key_count), "root_key_count={root_key_count}");
    assert!(keys.iter().all(|key| cluster.read_item(key).is_some()));

    set_warm_write_rate(&mut cluster, 1, true);
    cluster.run_for(Duration::from_secs(200));
    assert_eq!(list_all_leaves(&mut cluster).len(), 1);
}

#[test]
fn test_table_that_is_already_spread_does_not_move_for_its_warm_throughput() {
    let mut cluster = Cluster::new();
    let partition_id = cluster.list_leaves(ROOT, TABLE)[0].id;
    cluster.send_command(ROOT, GroupCommand::Split { partition_id });
    cluster.run_for(Duration::from_secs(1));
    // Each group then has the half that is assigned to the other one.
    let partition_id = list_all_leaves(&mut cluster)[0].id;
    cluster.send_command(ROOT, GroupCommand::Migrate { partition_id, destination: OTHER });
    cluster.run_for(Duration::from_secs(1));
    set_warm_write_rate(&mut cluster, 100_000, true);
    cluster.run_for(Duration::from_secs(5));
    assert_eq!(cluster.counters.migration_count, 1);
    assert_eq!([ROOT, OTHER].map(|group_id| get_spread_version(&mut cluster, group_id)), [cluster.map.version; 2]);
}

/// Returns a cluster whose table has `item_count` items of over 1 KB in one leaf.
fn create_loaded_cluster(max_leaf_count: usize, item_count: u32) -> Cluster {
    let mut cluster = Cluster::with_config(PartitionConfig { max_leaf_count, ..Default::default() });
    cluster.map.settings.split_limits = SplitLimits { size_bytes: 64 << 20, write_rate: u32::MAX, read_rate: u32::MAX };
    let item = coppicedb_model::Item::from_json(&format!(r#"{{"text":{{"S":"{}"}}}}"#, "x".repeat(1_100))).unwrap();
    for index in 0..item_count {
        let mut write = create_put(&create_key(&index.to_string(), 0), 0);
        write.action.kind = coppicedb_model::WriteKind::Put(item.clone());
        cluster.write_item(write);
    }
    cluster.run_for(Duration::from_secs(1));
    cluster
}

#[test]
fn test_size_limit_below_an_item_gives_a_bounded_number_of_leaves_which_merge_again() {
    let mut cluster = create_loaded_cluster(2_000, 10_000);
    cluster.map.settings.split_limits.size_bytes = 1 << 10;
    cluster.run_for(Duration::from_secs(20));
    let leaves = list_all_leaves(&mut cluster);
    assert!((1_900..3_000).contains(&leaves.len()), "leaf_count={}", leaves.len());
    assert_eq!(leaves.iter().map(|leaf| leaf.item_count).sum::<u64>(), 10_000);

    cluster.map.settings.split_limits.size_bytes = 64 << 20;
    cluster.run_for(Duration::from_secs(90));
    assert_eq!(list_all_leaves(&mut cluster).len(), 1);
}

#[test]
fn test_group_without_room_for_leaves_splits_by_heat_only_at_the_default_limit() {
    let mut cluster = create_loaded_cluster(100, 0);
    cluster.map.settings.split_limits.write_rate = 1;
    let mut rng = fastrand::Rng::with_seed(1);
    run_writes(&mut cluster, 2_000, 5, || create_key(&rng.u32(..).to_string(), 0));
    let leaf_count = list_all_leaves(&mut cluster).len();
    assert!((90..400).contains(&leaf_count), "leaf_count={leaf_count}");

    run_writes(&mut cluster, 2_000, 3, || create_key("guild", rng.u32(..)));
    let guild = KeyRange::from_prefix(get_hash_prefix(&create_key("guild", 0)));
    let guild_leaf_count = list_all_leaves(&mut cluster).iter().filter(|leaf| leaf.range.overlaps(&guild)).count();
    assert!((4..20).contains(&guild_leaf_count), "guild_leaf_count={guild_leaf_count}");
}

#[test]
fn test_new_leader_counts_the_changes_that_its_predecessor_had_not_saved() {
    let cluster = &mut Cluster::new();
    (0..100).for_each(|index| cluster.write_item(create_put(&create_key(&index.to_string(), 0), 0)));
    cluster.fail_over(ROOT);
    cluster.run_for(Duration::from_secs(20));
    assert_eq!(cluster.list_leaves(ROOT, TABLE).iter().map(|leaf| leaf.item_count).sum::<u64>(), 100);
}

#[test]
fn test_leaf_that_migrates_before_its_recount_is_counted_by_its_destination() {
    let cluster = &mut Cluster::new();
    (0..100).for_each(|index| cluster.write_item(create_put(&create_key(&index.to_string(), 0), 0)));
    cluster.fail_over(ROOT);
    cluster.start_migration(&create_key("0", 0));
    cluster.run_for(Duration::from_secs(20));
    assert_eq!(cluster.list_leaves(OTHER, TABLE).iter().map(|leaf| leaf.item_count).collect::<Vec<_>>(), [100]);
}

#[test]
fn test_leaves_that_merge_before_their_recount_are_counted() {
    let config = PartitionConfig { merge_delay: Duration::from_secs(5), ..PartitionConfig::default() };
    let cluster = &mut Cluster::with_config(config);
    (0..50).for_each(|index| cluster.write_item(create_put(&create_key(&index.to_string(), 0), 0)));
    let partition_id = cluster.list_leaves(ROOT, TABLE)[0].id;
    cluster.send_command(ROOT, GroupCommand::Split { partition_id });
    cluster.run_for(Duration::from_secs(1));
    assert_eq!(cluster.list_leaves(ROOT, TABLE).len(), 2);
    (50..100).for_each(|index| cluster.write_item(create_put(&create_key(&index.to_string(), 0), 0)));
    cluster.fail_over(ROOT);
    cluster.run_for(Duration::from_secs(30));
    assert_eq!(cluster.list_leaves(ROOT, TABLE).iter().map(|leaf| leaf.item_count).collect::<Vec<_>>(), [100]);
}
