//! Reading items from replicas that end at different points of a migration.

use crate::harness::*;
use coppicedb_controller::AdminRequest;
use coppicedb_model::Item;
use coppicedb_node::{Node, NodeConfig, Salvage};
use coppicedb_protocol::*;
use coppicedb_storage::memory::{DiskImage, MemoryDisk};
use coppicedb_storage::{Opened, Storage, StorageConfig};
use std::time::Duration;

fn open_salvage(images: &[&DiskImage]) -> Salvage {
    let open_node = |image: &&DiskImage| {
        let disk = MemoryDisk::new(0);
        disk.restore_image(image);
        let config = StorageConfig { segment_bytes: 256 << 10, ..StorageConfig::from_memory_budget(32 << 20) };
        let Opened { storage, recovery, .. } = Storage::open(disk.create_disk(), config).unwrap();
        Node::open(NodeConfig::new("".into()), storage, recovery, MonotonicTime(0), Duration::ZERO, 0).unwrap()
    };
    Salvage::new(images.iter().map(open_node).collect()).unwrap()
}

#[track_caller]
fn assert_items(salvage: &Salvage, table: &Table, expected_items: &[Item]) {
    let mut items = Vec::new();
    let visit = |_: &TableRecord, item| {
        items.push(item);
        true
    };
    salvage.visit_items(visit).unwrap();
    items.sort_by_key(|item| item.get_attribute("id").unwrap().as_i64());
    assert_eq!((&items[..], salvage.is_table_complete(&table.0)), (expected_items, true));
}

#[test]
fn test_salvage_takes_each_range_from_its_latest_owner() {
    let mut cluster = Cluster::found_cluster(9, 95, |_, _| {});
    let table = Table::create_table(&mut cluster);
    table.put_items(&mut cluster, 0, 0..20, 0);
    cluster.advance_time(Duration::from_secs(1));
    let (source_id, map) = (table.0.root_group_id, cluster.get_node(0).get_map().clone());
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
        assert_items(&open_salvage(&images.each_ref()), &table, &old_items);
        cluster.advance_time(Duration::from_micros(200));
    }
    assert_eq!(table.list_leaves(&mut cluster, 0)[0].group_id, destination_id);

    table.put_items(&mut cluster, 0, 0..20, 1);
    let [source, destination] = [source_node, destination_node].map(|index| cluster.disks[index].create_image());
    let new_items: Vec<_> = (0..20).map(|id| create_item(id, 1)).collect();
    assert_items(&open_salvage(&[&destination, &old_source]), &table, &new_items);
    assert!(open_salvage(&[&source]).list_missing_groups().contains(&destination_id));
    assert!(!open_salvage(&[&source]).is_table_complete(&table.0));
}
