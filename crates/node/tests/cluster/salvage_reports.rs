//! What a salvage vouches for, with late maps, quarantined copies and lagging replicas.

use crate::harness::*;
use crate::salvage::{assert_items, count_tokens, list_items, open_node, open_salvage};
use coppicedb_node::{Node, Salvage};
use coppicedb_protocol::*;
use coppicedb_storage::StorageError;
use coppicedb_storage::memory::DiskImage;
use std::time::Duration;

fn create_images(cluster: &Cluster) -> [DiskImage; 3] {
    [0, 1, 2].map(|index| cluster.disks[index].create_image())
}

fn create_named_table(cluster: &mut Cluster, name: String, model: &Table) -> Table {
    let request = CatalogRequest::Create {
        name,
        key_schema: model.0.key_schema.clone(),
        settings: Box::default(),
        created_unix_ms: 0,
        call: CallIdentity::new(cluster.allocate_id().into(), 1),
    };
    match cluster.execute_request(0, ClientRequest::Catalog(request)) {
        Ok(ClientResponse::Catalog(CatalogResponse::Table(table))) => Table(table),
        result => panic!("result={result:?}"),
    }
}

/// Returns a table with ten items, and disks whose own copies of the map all lack it.
fn create_recent_table() -> (Table, [DiskImage; 3]) {
    let mut cluster = Cluster::bootstrap_cluster(3, 98, |_, _| {});
    let model = Table::create_table(&mut cluster);
    for index in 0..500 {
        let table = create_named_table(&mut cluster, format!("table-{index}"), &model);
        if index >= 100 {
            table.put_items(&mut cluster, 0, 0..10, 0);
            let images = create_images(&cluster);
            if images.iter().all(|image| !open_node(image).get_map().tables.contains_key(&table.0.id)) {
                return (table, images);
            }
        }
    }
    panic!("the nodes have stored each table at once");
}

fn count_items(salvage: &mut Salvage, table: &Table) -> usize {
    let mut item_count = 0;
    let visit = |other: &TableRecord, _| {
        item_count += usize::from(other.id == table.0.id);
        true
    };
    salvage.visit_items(visit).unwrap();
    item_count
}

#[test]
fn test_salvage_has_a_table_that_no_node_has_stored_in_its_map() {
    let (table, images) = create_recent_table();
    let mut salvage = open_salvage(&images.each_ref());
    assert_eq!(count_items(&mut salvage, &table), 10);
    assert!(salvage.is_catalog_current() && salvage.list_unknown_tables().is_empty());
    assert!(!open_salvage(&[&images[0]]).is_catalog_current());
}

#[test]
fn test_salvage_without_the_controller_names_the_tables_that_its_map_lacks() {
    let mut cluster = Cluster::bootstrap_cluster(9, 95, |_, _| {});
    let model = Table::create_table(&mut cluster);
    let map = cluster.get_node(0).get_map().clone();
    for index in 0..500 {
        let table = create_named_table(&mut cluster, format!("table-{index}"), &model);
        table.put_items(&mut cluster, 0, 0..1, 0);
        let leader = cluster.find_leader(table.0.root_group_id);
        let image = cluster.disks[leader].create_image();
        if !map.groups[&GroupId::CONTROLLER].members.contains(&cluster.get_node(leader).get_node_id())
            && !open_node(&image).get_map().tables.contains_key(&table.0.id)
        {
            let salvage = open_salvage(&[&image]);
            return assert!(!salvage.is_catalog_current() && salvage.list_unknown_tables().contains(&table.0.id));
        }
    }
    panic!("the nodes have stored each table at once");
}

#[test]
fn test_quarantined_copy_supplies_keys_and_counts_for_no_majority() {
    let mut cluster = Cluster::bootstrap_cluster(3, 98, |_, _| {});
    let table = Table::create_table(&mut cluster);
    table.put_items(&mut cluster, 0, 0..1, 0);
    cluster.advance_time(Duration::from_secs(1));
    let [first, second, _] = create_images(&cluster);
    let salvage = Salvage::new(vec![open_node(&first)], vec![open_node(&second)], || {}).unwrap();
    assert!(salvage.list_groups_without_quorum().contains(&table.0.root_group_id) && !salvage.is_catalog_current());
    assert_items(&mut Salvage::new(Vec::new(), vec![open_node(&second)], || {}).unwrap(), &table, &[create_item(0, 0)]);
}

/// Returns the cluster, the buyers, and a salvage whose sellers have checkpointed a trade that its buyers lack.
fn salvage_checkpointed_half_trade() -> (Cluster, Table, Salvage) {
    let (mut cluster, sellers, buyers) = create_disjoint_tables();
    buyers.put_items(&mut cluster, 0, 1..2, 0);
    cluster.advance_time(Duration::from_secs(3));
    let [seller_node, buyer_node] = [&sellers, &buyers].map(|table| cluster.find_leader(table.0.root_group_id));
    let lagging_image = cluster.disks[buyer_node].create_image();

    let trade = sellers.create_transaction(1, vec![sellers.create_write(0, 1), buyers.create_write(1, 1)]);
    crate::assert_committed(&cluster.execute_request(0, trade));
    cluster.advance_time(Duration::from_secs(3));
    let count_checkpoints = |node: &mut Node| node.get_metrics().storage.checkpoint_count;
    let checkpoint_count = count_checkpoints(cluster.get_node(seller_node));
    while count_checkpoints(cluster.get_node(seller_node)) == checkpoint_count {
        sellers.put_items(&mut cluster, 0, 2..3, 0);
    }
    let mut salvage = open_salvage(&[&cluster.disks[seller_node].create_image(), &lagging_image]);
    assert_eq!(list_items(&mut salvage)[..2], [create_item(0, 1), create_item(1, 0)]);
    (cluster, buyers, salvage)
}

#[test]
fn test_salvage_names_a_table_whose_partial_trades_it_cannot_list() {
    let (cluster, buyers, salvage) = salvage_checkpointed_half_trade();
    assert!(salvage.get_undecided_transactions().is_empty() && salvage.find_unverified_time(&buyers.0).is_some());

    let images: Vec<_> = cluster.disks.iter().map(|disk| disk.create_image()).collect();
    assert_eq!(open_salvage(&Vec::from_iter(&images)).find_unverified_time(&buyers.0), None);
}

#[test]
fn test_salvage_names_a_group_whose_leaf_records_are_lost_and_copies_its_items() {
    let mut cluster = Cluster::bootstrap_cluster(3, 97, |_, _| {});
    let table = Table::create_table(&mut cluster);
    // The first checkpoint is that of `init`, which raises the format version.
    while cluster.get_node(0).get_metrics().storage.checkpoint_count < 2 {
        (0..30).for_each(|id| table.put_items(&mut cluster, 0, id..id + 1, 0));
    }
    let disk = cluster.disks[0].copy_machine();
    // The low byte of a space is its column.
    while disk.damage_engine_range(10, |space, _| space.0 as u8 == 0) {}
    let mut salvage = open_salvage(&[&disk.create_image()]);
    assert!(!salvage.is_table_complete(&table.0) && salvage.list_missing_groups().contains(&table.0.root_group_id));
    assert_eq!(count_items(&mut salvage, &table), 30);
}

/// Returns nine nodes, and two tables whose groups share no node.
fn create_disjoint_tables() -> (Cluster, Table, Table) {
    let mut cluster = Cluster::bootstrap_cluster(9, 95, |_, _| {});
    let sellers = Table::create_table(&mut cluster);
    let map = cluster.get_node(0).get_map().clone();
    let list_members = |table: &Table| map.groups[&table.0.root_group_id].members.clone();
    let mut tables = (0..100).map(|index| create_named_table(&mut cluster, format!("table-{index}"), &sellers));
    let buyers =
        tables.find(|table| list_members(table).iter().all(|id| !list_members(&sellers).contains(id))).unwrap();
    (cluster, sellers, buyers)
}

#[test]
fn test_uncommitted_vote_of_a_deposed_leader_hides_no_half_trade() {
    let (mut cluster, sellers, buyers) = create_disjoint_tables();
    buyers.put_items(&mut cluster, 0, 1..2, 0);
    let members = cluster.get_node(0).get_map().groups[&buyers.0.root_group_id].members.clone();
    let old_leader = cluster.find_leader(buyers.0.root_group_id);
    let gateway = cluster.find_leader(sellers.0.root_group_id);
    buyers.assert_values(&mut cluster, old_leader, 1..2, 0);
    cluster.advance_time(Duration::from_secs(30));

    cluster.isolate_node(old_leader);
    cluster.submit_request(old_leader, buyers.create_transaction(1, vec![buyers.create_write(2, 1)]));
    cluster.advance_time(Duration::from_millis(100));
    // The restart sets the other clocks back, so the trade gets an earlier timestamp than that vote.
    (0..9).for_each(|index| cluster.crash_node(index));
    (0..9).filter(|&index| index != old_leader).for_each(|index| cluster.start_node(index));
    cluster.advance_time(Duration::from_secs(5));
    let trade = sellers.create_transaction(2, vec![sellers.create_write(0, 1), buyers.create_write(1, 1)]);
    crate::assert_committed(&cluster.execute_request(gateway, trade));
    cluster.advance_time(Duration::from_secs(3));

    let survivors = cluster.iterate_nodes().filter(|(_, node)| !members.contains(&node.get_node_id()));
    let indexes = survivors.map(|(index, _)| index).chain([old_leader]);
    let images: Vec<_> = indexes.map(|index| cluster.disks[index].create_image()).collect();
    let mut salvage = open_salvage(&Vec::from_iter(&images));
    assert_eq!(list_items(&mut salvage), [create_item(0, 1), create_item(1, 0)]);
    let transactions = salvage.get_undecided_transactions();
    let is_listed = transactions.iter().any(|listed| listed.unapplied_keys.contains(&buyers.build_key(1)));
    assert!(is_listed, "transactions={transactions:?}");
    assert_eq!(count_tokens(&mut salvage), 0);
}

#[test]
fn test_salvage_without_a_majority_of_the_ledger_does_not_claim_all_tokens() {
    let mut cluster = Cluster::bootstrap_cluster(3, 98, |_, _| {});
    let table = Table::create_table(&mut cluster);
    table.put_items(&mut cluster, 0, 0..1, 0);
    cluster.advance_time(Duration::from_secs(1));
    let lagging_image = cluster.disks[0].create_image();
    crate::assert_committed(&cluster.execute_request(0, table.create_transaction(1, vec![table.create_write(0, 1)])));
    let has_all_tokens =
        |images: &[&DiskImage]| open_salvage(images).visit_tokens(|_| Ok::<_, StorageError>(())).unwrap();
    assert!(has_all_tokens(&create_images(&cluster).each_ref()) && !has_all_tokens(&[&lagging_image]));
}
