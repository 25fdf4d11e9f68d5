//! Reading items from replicas that end at different points of migrations and transactions, or are damaged.

use crate::harness::*;
use coppicedb_controller::AdminRequest;
use coppicedb_model::Item;
use coppicedb_node::{Node, NodeConfig, Salvage};
use coppicedb_protocol::*;
use coppicedb_storage::memory::{DiskImage, MemoryDisk};
use coppicedb_storage::{Opened, Storage, StorageConfig, StorageError};
use std::collections::BTreeSet;
use std::time::Duration;

pub fn open_node(image: &DiskImage) -> Node {
    let disk = MemoryDisk::new(0);
    disk.restore_image(image);
    let config = StorageConfig { segment_bytes: 256 << 10, ..StorageConfig::from_memory_budget(32 << 20) };
    let Opened { storage, recovery, .. } = Storage::open(disk.create_disk(), config).unwrap();
    Node::open(NodeConfig::new("".into()), storage, recovery, MonotonicTime(0), Duration::ZERO, 0).unwrap()
}

pub fn open_salvage(images: &[&DiskImage]) -> Salvage {
    Salvage::new(images.iter().copied().map(open_node).collect(), Vec::new(), || {}).unwrap()
}

pub fn list_items(salvage: &mut Salvage) -> Vec<Item> {
    let mut items = Vec::new();
    let visit = |_: &TableRecord, item| {
        items.push(item);
        true
    };
    salvage.visit_items(visit).unwrap();
    items.sort_by_key(|item| item.get_attribute("id").unwrap().as_i64());
    items
}

#[track_caller]
pub fn assert_items(salvage: &mut Salvage, table: &Table, expected_items: &[Item]) {
    assert_eq!((&list_items(salvage)[..], salvage.is_table_complete(&table.0)), (expected_items, true));
}

#[test]
fn test_salvage_takes_each_range_from_its_latest_owner() {
    let mut cluster = Cluster::bootstrap_cluster(9, 95, |_, _| {});
    let table = Table::create_table(&mut cluster);
    table.put_items(&mut cluster, 0, 0..20, 0);
    cluster.advance_time(Duration::from_secs(1));
    let source_id = table.0.root_group_id;
    let map = cluster.get_node(0).get_map().clone();
    let source_node = cluster.find_leader(source_id);
    let source_node_id = cluster.get_node(source_node).get_node_id();
    let mut groups = map.groups.values().skip(1);
    let destination = groups.find(|group| group.members.iter().all(|id| !map.groups[&source_id].members.contains(id)));
    let destination_id = destination.unwrap().id;
    assert!(!map.groups[&destination_id].members.contains(&source_node_id));
    let old_source = cluster.disks[source_node].create_image();

    let partition_id = table.list_leaves(&mut cluster, 0)[0].id;
    let request = AdminRequest::Migrate { table: TABLE_NAME.into(), partition_id, destination: Some(destination_id) };
    cluster.execute_admin_request(0, request).unwrap();
    // At any moment of the migration, the two leaders' disks hold each item once.
    let destination_node = cluster.find_leader(destination_id);
    let old_items: Vec<_> = (0..20).map(|id| create_item(id, 0)).collect();
    for _ in 0..200 {
        let images = [source_node, destination_node].map(|index| cluster.disks[index].create_image());
        assert_items(&mut open_salvage(&images.each_ref()), &table, &old_items);
        cluster.advance_time(Duration::from_micros(200));
    }
    assert_eq!(table.list_leaves(&mut cluster, 0)[0].group_id, destination_id);

    table.put_items(&mut cluster, 0, 0..20, 1);
    let [source, destination] = [source_node, destination_node].map(|index| cluster.disks[index].create_image());
    let new_items: Vec<_> = (0..20).map(|id| create_item(id, 1)).collect();
    assert_items(&mut open_salvage(&[&destination, &old_source]), &table, &new_items);
    assert!(open_salvage(&[&source]).list_missing_groups().contains(&destination_id));
    assert!(!open_salvage(&[&source]).is_table_complete(&table.0));
}

#[test]
fn test_salvage_of_one_node_has_a_migrating_leaf_at_any_moment() {
    let mut cluster = Cluster::bootstrap_cluster(3, 97, |_, _| {});
    let table = Table::create_table(&mut cluster);
    table.put_items(&mut cluster, 0, 0..20, 0);
    let expected_items: Vec<_> = (0..20).map(|id| create_item(id, 0)).collect();
    for _ in 0..8 {
        cluster.advance_time(Duration::from_secs(1));
        let partition_id = table.list_leaves(&mut cluster, 0)[0].id;
        let request = AdminRequest::Migrate { table: TABLE_NAME.into(), partition_id, destination: None };
        cluster.execute_admin_request(0, request).unwrap();
        for _ in 0..25 {
            for disk in &cluster.disks {
                assert_items(&mut open_salvage(&[&disk.create_image()]), &table, &expected_items);
            }
            cluster.advance_time(Duration::from_millis(2));
        }
    }
}

const TRADE_COUNT: u32 = 20;

/// Runs trades that each set two items from 0 to 1, and calls `check` at many moments with all three disks and the
/// number of trades that were acknowledged. A leaf migrates meanwhile.
fn run_trades(mut check: impl FnMut(&Table, [&DiskImage; 3], u32)) {
    let mut cluster = Cluster::bootstrap_cluster(3, 96, |_, _| {});
    let table = Table::create_table(&mut cluster);
    table.put_items(&mut cluster, 0, 0..2 * TRADE_COUNT, 0);
    table.split_and_migrate(&mut cluster, 0);
    cluster.advance_time(Duration::from_secs(1));
    let partition_id = table.list_leaves(&mut cluster, 0)[0].id;
    for index in 0..TRADE_COUNT {
        if index == TRADE_COUNT / 2 {
            cluster.submit_admin_request(
                0,
                AdminRequest::Migrate { table: TABLE_NAME.into(), partition_id, destination: None },
            );
        }
        let writes = vec![table.create_write(2 * index, 1), table.create_write(2 * index + 1, 1)];
        let token = cluster.submit_request(index as usize % 3, table.create_transaction(index.into(), writes));
        for _ in 0..20 {
            check(&table, [0, 1, 2].map(|node| cluster.disks[node].create_image()).each_ref(), index);
            cluster.advance_time(Duration::from_micros(50 << (index % 5)));
        }
        crate::assert_committed(&cluster.wait_for_response(token));
    }
}

/// Returns the number of changed items of each trade.
fn count_changed_items(salvage: &mut Salvage) -> Vec<usize> {
    let items = list_items(salvage);
    assert_eq!(items.len(), 2 * TRADE_COUNT as usize);
    let is_changed =
        |item: &&Item| **item == create_item(item.get_attribute("id").unwrap().as_i64().unwrap() as u32, 1);
    items.chunks(2).map(|pair| pair.iter().filter(is_changed).count()).collect()
}

pub fn count_tokens(salvage: &mut Salvage) -> usize {
    let mut ids = BTreeSet::new();
    let visit = |tokens: &[ArchivedToken]| {
        ids.extend(tokens.iter().map(|token| token.id));
        Ok::<_, StorageError>(())
    };
    salvage.visit_tokens(visit).unwrap();
    ids.len()
}

fn count_whole_trades(salvage: &mut Salvage) -> usize {
    count_changed_items(salvage).into_iter().filter(|&count| count == 2).count()
}

#[test]
fn test_salvage_of_a_majority_has_every_acknowledged_trade_and_no_half_of_one() {
    run_trades(|_, [first, second, third], acknowledged_count| {
        for images in [&[first, second, third][..], &[first, second], &[second, third], &[first, third]] {
            let mut salvage = open_salvage(images);
            for (index, count) in (0..).zip(count_changed_items(&mut salvage)) {
                assert!(count == 2 || (count == 0 && index >= acknowledged_count), "index={index}, count={count}");
            }
            assert!(salvage.get_undecided_transactions().is_empty() && salvage.list_groups_without_quorum().is_empty());
            assert_eq!(count_tokens(&mut salvage), count_whole_trades(&mut salvage));
        }
    });
}

#[test]
fn test_salvage_of_one_node_lists_every_partial_trade_and_no_finished_one() {
    let mut partial_count = 0;
    run_trades(|table, images, _| {
        for image in images {
            let mut salvage = open_salvage(&[image]);
            assert!(count_tokens(&mut salvage) <= count_whole_trades(&mut salvage));
            for (index, count) in (0..).zip(count_changed_items(&mut salvage)) {
                let keys = [table.build_key(2 * index), table.build_key(2 * index + 1)];
                let mut transactions = salvage.get_undecided_transactions().iter();
                let listed = transactions.find(|listed| keys.iter().any(|key| listed.applied_keys.contains(key)));
                assert!(listed.is_some() || count != 1, "index={index} is partial and not listed");
                assert!(
                    listed.is_none_or(
                        |listed| listed.applied_keys.len() == count && (count == 1 || listed.has_unknown_keys)
                    ),
                    "listed={listed:?}"
                );
                partial_count += usize::from(count == 1);
            }
        }
    });
    assert!(partial_count > 0);
}

#[test]
fn test_salvage_takes_damaged_keys_from_another_replica_and_brings_that_up_to_date() {
    let mut cluster = Cluster::bootstrap_cluster(3, 97, |_, _| {});
    let table = Table::create_table(&mut cluster);
    // The first checkpoint is that of `init`, which raises the format version.
    let has_checkpoint = |(_, node): (usize, &Node)| node.get_metrics().storage.checkpoint_count > 1;
    while !cluster.iterate_nodes().all(has_checkpoint) {
        (0..30).for_each(|id| table.put_items(&mut cluster, 0, id..id + 1, 0));
    }
    cluster.advance_time(Duration::from_secs(1));
    let mut disks = vec![cluster.disks[0].copy_machine(), cluster.disks[1].copy_machine()];
    table.put_items(&mut cluster, 0, 0..15, 1);
    cluster.advance_time(Duration::from_secs(1));
    disks.push(cluster.disks[2].copy_machine());
    for id in 0..30 {
        for disk in [&disks[id as usize % 2], &disks[2]] {
            assert!(disk.damage_engine_range(1, |_, key| *key == *table.build_key(id)));
        }
    }
    let images = [0, 1, 2].map(|index| disks[index].create_image());
    let expected_items: Vec<_> = (0..30).map(|id| create_item(id, u32::from(id < 15))).collect();
    assert_items(&mut open_salvage(&images.each_ref()), &table, &expected_items);
    assert!(!open_salvage(&[&images[0], &images[2]]).is_table_complete(&table.0));
}
