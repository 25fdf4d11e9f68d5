//! Flipped bits and truncated files on several nodes at once.

use crate::bank::Bank;
use crate::client::Client;
use crate::harness::{Cluster, assert_private_entries, wait_until};
use crate::live_copies::{
    damage_copies, damage_other_checkpointed_document, list_copies, list_log_ends, list_settled_tables,
};
use coppicedb_storage::BLOCK_BYTES;
use rustix::process::Signal;
use serde_json::{Value, json};
use std::fs;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

const TABLE_NAME: &str = "documents";
/// Enough for several checkpoints.
const ITEM_COUNT: usize = 400;

/// The ids from this one on are those of documents that a test writes in order to damage them.
const FIRST_EXTRA_ID: usize = 1_000;

/// Returns 60 KB for the first ten ids and the extra ones, and up to 100 KB for the others.
pub fn build_text(id: usize) -> String {
    format!("<{id}>").repeat(if id < FIRST_EXTRA_ID { 20_000 } else { 10_000 })
}

fn build_item(id: usize) -> Value {
    json!({"id": {"N": id.to_string()}, "text": {"S": build_text(id)}})
}

fn put_document(client: &mut Client, id: usize) {
    client.call_operation("PutItem", &json!({"TableName": TABLE_NAME, "Item": build_item(id)})).unwrap();
}

/// Returns the id and the group of each leaf of the documents.
fn list_leaves(cluster: &Cluster) -> Vec<(u64, u64)> {
    let tree = cluster.query_json(0, &format!("tree {TABLE_NAME}"));
    let leaves = tree["partitions"].as_array().into_iter().flatten().filter(|row| row["kind"] != "forwarder");
    leaves.map(|leaf| (leaf["id"].as_u64().unwrap(), leaf["group_id"].as_u64().unwrap())).collect()
}

/// Ends the heat splits of the documents, and splits and migrates their leaves until two groups have some.
pub fn spread_documents(cluster: &Cluster) {
    let limits = "--split-write-rate 1000000 --split-read-rate 1000000";
    cluster.query_json(0, &format!("admin set-limits {TABLE_NAME} {limits}"));
    wait_until("two groups have documents", || {
        let leaves = list_leaves(cluster);
        let Some(&(leaf_id, first_group_id)) = leaves.first() else { return false };
        let is_spread = leaves.iter().any(|&(_, group_id)| group_id != first_group_id);
        if !is_spread {
            let operation = if leaves.len() == 1 { "split" } else { "migrate" };
            cluster.query_json(0, &format!("admin {operation} {TABLE_NAME} {leaf_id}"));
        }
        is_spread
    });
}

pub fn put_documents(mut client: Client) {
    client.create_table(TABLE_NAME);
    // The checkpoints then hold a finished transaction.
    let put = json!({"Put": {"TableName": TABLE_NAME, "Item": build_item(0)}});
    client.call_operation("TransactWriteItems", &json!({"TransactItems": [put]})).unwrap();
    (1..ITEM_COUNT).for_each(|id| put_document(&mut client, id));
}

pub fn assert_documents(client: Client) {
    assert_document_range(client, 0..ITEM_COUNT);
}

fn assert_document_range(mut client: Client, ids: Range<usize>) {
    for id in ids {
        let request = json!({"TableName": TABLE_NAME, "Key": {"id": {"N": id.to_string()}}});
        assert!(client.call_operation("GetItem", &request).unwrap()["Item"] == build_item(id), "id={id}");
    }
}

/// Returns the paths below `directory` whose names contain `pattern`.
pub fn find_paths(directory: &Path, pattern: &str) -> Vec<PathBuf> {
    let mut paths = Vec::new();
    for entry in fs::read_dir(directory).into_iter().flatten().flatten() {
        paths.extend(find_paths(&entry.path(), pattern));
        if entry.file_name().to_string_lossy().contains(pattern) {
            paths.push(entry.path());
        }
    }
    paths
}

/// Flips two bits of the document `id` in each file whose name contains `pattern`. In the log, whose parity would correct
/// them, it also flips two in the next block.
pub fn damage_document(data_directory: &Path, pattern: &str, id: usize) {
    // A compaction can move the document into a file that a pass has already read.
    wait_until("a file has the document", || damage_files(data_directory, pattern, &format!("<{id}><{id}>")) > 0);
}

/// Returns the number of files that had `text`.
fn damage_files(data_directory: &Path, pattern: &str, text: &str) -> usize {
    let mut file_count = 0;
    let mut visited_paths = Vec::new();
    // A running node's compaction can replace a file at any time, so the directory is listed again for each.
    while let Some(path) = find_paths(data_directory, pattern).into_iter().find(|path| !visited_paths.contains(path)) {
        visited_paths.push(path.clone());
        let (Ok(contents), Ok(file)) = (fs::read(&path), fs::File::options().write(true).open(&path)) else { continue };
        if let Some(offset) = contents.windows(text.len()).position(|bytes| bytes == text.as_bytes()) {
            let block_count = if path.extension().is_some_and(|extension| extension == "segment") { 2 } else { 1 };
            for offset in (offset..contents.len()).step_by(BLOCK_BYTES).take(block_count) {
                file.write_all_at(&[contents[offset] ^ 3], offset as u64).unwrap();
            }
            file_count += 1;
        }
    }
    file_count
}

fn count_quarantines(cluster: &Cluster) -> usize {
    cluster.nodes.iter().filter(|node| !find_paths(&node.data_dir, "damaged-").is_empty()).count()
}

/// Writes nine documents, damages three in the table files of each node, and checks the data and the replicas. Returns
/// the damaged ranges and the repaired bytes, or `None` if a migration or a compaction can have made a copy obsolete.
fn damage_new_documents(cluster: &Cluster, first_id: usize, max_repaired_bytes: f64) -> Option<[f64; 2]> {
    let sum_metrics =
        || ["coppice_damaged_ranges_total", "coppice_repaired_bytes_total"].map(|name| cluster.sum_metric(name));
    let (mut client, leaves, ids) = (cluster.create_client(), list_leaves(cluster), first_id..first_id + 9);
    ids.clone().for_each(|id| put_document(&mut client, id));
    let mut filler_ids = (0..ITEM_COUNT).cycle();
    wait_until("each node has checkpointed the documents", || {
        filler_ids.by_ref().take(50).for_each(|id| put_document(&mut client, id));
        cluster.nodes.iter().all(|node| {
            let copies = list_copies(&node.data_dir);
            ids.clone().all(|id| copies.iter().any(|copy| copy.id == id))
        })
    });
    cluster.assert_replicas_equal();
    let old_sums = sum_metrics();
    let mut are_copies_live = !leaves.is_empty();
    for (index, node) in cluster.nodes.iter().enumerate() {
        wait_until("no compaction runs", || list_settled_tables(&node.data_dir).is_some());
        let tables = list_settled_tables(&node.data_dir);
        let copies = list_copies(&node.data_dir);
        are_copies_live &= ids.clone().skip(index).step_by(3).all(|id| damage_copies(&copies, id));
        are_copies_live &= tables.is_some() && tables == list_settled_tables(&node.data_dir);
    }
    assert_document_range(cluster.create_client(), ids);
    assert_documents(cluster.create_client());
    cluster.assert_replicas_equal();
    assert_eq!(count_quarantines(cluster), 0);
    let sums = sum_metrics();
    let [range_count, repaired_bytes] = [0, 1].map(|index| sums[index] - old_sums[index]);
    assert!(repaired_bytes < max_repaired_bytes, "repaired_bytes={repaired_bytes}");
    (are_copies_live && list_leaves(cluster) == leaves).then_some([range_count, repaired_bytes])
}

/// Asserts that nine damaged documents are each found, and cost less than `max_repaired_bytes`. Returns the bytes that
/// had been repaired before they were written.
fn assert_repair_of_live_copies(cluster: &Cluster, max_repaired_bytes: f64) -> f64 {
    let mut first_ids = (FIRST_EXTRA_ID..).step_by(9).take(20);
    let run_round = |first_id| {
        let earlier_bytes = cluster.sum_metric("coppice_repaired_bytes_total");
        Some((earlier_bytes, damage_new_documents(cluster, first_id, max_repaired_bytes)?))
    };
    let (earlier_bytes, [range_count, repaired_bytes]) = first_ids.find_map(run_round).unwrap();
    assert!(range_count >= 9.0, "range_count={range_count}");
    // The nine documents have 540 KB. The three stores hold 120 MB.
    assert!(repaired_bytes >= 540e3, "repaired_bytes={repaired_bytes}");
    earlier_bytes
}

#[test]
fn test_flipped_bits_on_every_running_node_are_repaired_under_load() {
    let cluster = Cluster::start_default();
    put_documents(cluster.create_client());
    spread_documents(&cluster);
    let mut bank = Bank::start_load(|| cluster.create_client());
    let earlier_bytes = assert_repair_of_live_copies(&cluster, 20e6);
    bank.wait_for_progress();
    bank.assert_balances(cluster.create_client());
    cluster.assert_replicas_equal();
    assert_eq!(count_quarantines(&cluster), 0);
    let repaired_bytes = cluster.sum_metric("coppice_repaired_bytes_total") - earlier_bytes;
    assert!(repaired_bytes < 20e6, "repaired_bytes={repaired_bytes}");
}

#[test]
fn test_flipped_bits_in_migrated_leaves_of_an_idle_cluster_cost_less_than_5_megabytes() {
    let cluster = Cluster::start_default();
    put_documents(cluster.create_client());
    spread_documents(&cluster);
    assert_repair_of_live_copies(&cluster, 5e6);
}

/// Damages another live document on each of two nodes, waits for both repairs without a read, and checks the data of
/// those two nodes. Returns false if a leaf moved before both were repaired, which can make a damaged copy obsolete.
fn check_repair_of_unread_documents() -> bool {
    let mut cluster = Cluster::start_default();
    put_documents(cluster.create_client());
    spread_documents(&cluster);
    // The copies that the migrations wrote can all still be in the log, until further writes cause a checkpoint.
    let mut client = cluster.create_client();
    (0..ITEM_COUNT).for_each(|id| put_document(&mut client, id));
    cluster.assert_replicas_equal();
    let leaves = list_leaves(&cluster);
    (0..2).for_each(|index| cluster.stop_node(index, Signal::KILL));
    let mut damaged_id = None;
    for (index, node) in cluster.nodes[..2].iter().enumerate() {
        let intact_directory = cluster.sandbox.get_path(&format!("intact-{index}"));
        damaged_id = Some(damage_other_checkpointed_document(&node.data_dir, &intact_directory, damaged_id));
    }
    (0..2).for_each(|index| cluster.restart_node(index));
    let mut is_repaired = false;
    wait_until("both nodes are repaired", || {
        is_repaired = (0..2).all(|index| cluster.fetch_metric(index, "coppice_repairs_total") > 0.0);
        is_repaired || list_leaves(&cluster).iter().any(|leaf| !leaves.contains(leaf))
    });
    if !is_repaired {
        eprintln!("a leaf moved before both repairs: leaves={leaves:?}");
        cluster.assert_replicas_equal();
    }
    cluster.stop_node(2, Signal::KILL);
    assert_documents(cluster.create_client());
    assert_eq!(count_quarantines(&cluster), 0);
    is_repaired
}

#[test]
fn test_scrubber_repairs_flipped_bits_of_two_nodes_that_nobody_reads() {
    assert!((0..10).any(|_| check_repair_of_unread_documents()), "a leaf moved before the repairs in each cluster");
}

#[test]
fn test_two_nodes_with_truncated_manifests_keep_their_tables_and_are_refilled() {
    let mut cluster = Cluster::start_default();
    put_documents(cluster.create_client());
    let mut bank = Bank::start_load(|| cluster.create_client());
    let mut table_counts = Vec::new();
    for index in 0..2 {
        cluster.stop_node(index, Signal::KILL);
        // The second half of a manifest file is padding.
        for path in find_paths(&cluster.nodes[index].data_dir, ".manifest") {
            fs::File::options().write(true).open(&path).unwrap().set_len(100).unwrap();
        }
        table_counts.push(find_paths(&cluster.nodes[index].data_dir, ".table").len());
    }
    (0..2).for_each(|index| cluster.restart_node(index));
    bank.wait_for_progress();
    bank.assert_balances(cluster.create_client());
    assert_documents(cluster.create_client());
    cluster.assert_replicas_equal();
    for (node, expected_count) in cluster.nodes.iter().zip(table_counts) {
        let quarantines = find_paths(&node.data_dir, "damaged-");
        assert_eq!(quarantines.iter().flat_map(|path| find_paths(path, ".table")).count(), expected_count);
        quarantines.iter().for_each(|path| assert_private_entries(path));
    }
}

/// Returns a cluster with the documents whose nodes are killed, unless node 2 lacks an entry that was in flight. A group
/// must stay unavailable if only truncated logs had an entry, since that can have been acknowledged.
fn create_cluster_with_complete_third_log() -> Option<Cluster> {
    let mut cluster = Cluster::start_default();
    put_documents(cluster.create_client());
    cluster.assert_replicas_equal();
    (0..3).for_each(|index| cluster.signal_node(index, Signal::STOP));
    (0..3).for_each(|index| cluster.stop_node(index, Signal::KILL));
    let [first_ends, second_ends, third_ends] = [0, 1, 2].map(|index| list_log_ends(&cluster.nodes[index].data_dir));
    assert!(third_ends.len() > 1, "third_ends={third_ends:?}");
    let is_complete = first_ends.iter().chain(&second_ends).all(|(group_id, &(term, last_index))| {
        third_ends
            .get(group_id)
            .is_some_and(|&(third_term, third_index)| third_term == term && third_index >= last_index)
    });
    if !is_complete {
        eprintln!("node 2 lacks an entry: ends={:?}", [first_ends, second_ends, third_ends]);
    }
    is_complete.then_some(cluster)
}

#[test]
fn test_two_nodes_with_flipped_bits_in_their_logs_catch_up_from_the_third() {
    let setup = (0..5).find_map(|_| create_cluster_with_complete_third_log());
    let mut cluster = setup.expect("an entry was in flight at each kill");
    (0..2).for_each(|index| damage_document(&cluster.nodes[index].data_dir, ".segment", ITEM_COUNT - 1 - index));
    (0..3).for_each(|index| cluster.spawn_node(index));
    assert_documents(cluster.create_client());
    cluster.assert_replicas_equal();
    assert_eq!(count_quarantines(&cluster), 0);
}
