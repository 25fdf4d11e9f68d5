//! Flipped bits and truncated files on several nodes at once.

use crate::bank::Bank;
use crate::client::Client;
use crate::harness::{Cluster, assert_private_entries, wait_until};
use rustix::process::Signal;
use serde_json::{Value, json};
use std::fs;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

const TABLE_NAME: &str = "documents";
/// Enough for several checkpoints.
const ITEM_COUNT: usize = 400;

fn build_item(id: usize) -> Value {
    json!({"id": {"N": id.to_string()}, "text": {"S": format!("<{id}>").repeat(20_000)}})
}

pub fn put_documents(mut client: Client) {
    client.create_table(TABLE_NAME);
    write_documents(client);
}

/// Keeps the documents in one leaf. A migration leaves an obsolete copy, whose damage only the scrubber finds.
pub fn put_unsplit_documents(cluster: &Cluster) {
    cluster.create_client().create_table(TABLE_NAME);
    cluster.query_json(0, &format!("admin set-limits {TABLE_NAME} --split-write-rate 1000000"));
    write_documents(cluster.create_client());
}

fn write_documents(mut client: Client) {
    // The checkpoints then hold a finished transaction.
    let put = json!({"Put": {"TableName": TABLE_NAME, "Item": build_item(0)}});
    client.call_operation("TransactWriteItems", &json!({"TransactItems": [put]})).unwrap();
    for id in 1..ITEM_COUNT {
        client.call_operation("PutItem", &json!({"TableName": TABLE_NAME, "Item": build_item(id)})).unwrap();
    }
}

pub fn assert_documents(mut client: Client) {
    for id in 0..ITEM_COUNT {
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

/// Flips two bits of the document `id` in each file whose name contains `pattern`. The log would correct one.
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
            file.write_all_at(&[b'<' ^ 3], offset as u64).unwrap();
            file_count += 1;
        }
    }
    file_count
}

fn count_quarantines(cluster: &Cluster) -> usize {
    cluster.nodes.iter().filter(|node| !find_paths(&node.data_dir, "damaged-").is_empty()).count()
}

/// Damages three documents on each node, and checks the data and the replicas.
fn check_damage_under_load(cluster: &Cluster) {
    let mut bank = Bank::start_load(|| cluster.create_client());
    cluster.assert_replicas_equal();
    (0..9).for_each(|index| damage_document(&cluster.nodes[index % 3].data_dir, ".sst", index));
    assert_documents(cluster.create_client());
    bank.wait_for_progress();
    bank.assert_balances(cluster.create_client());
    cluster.assert_replicas_equal();
    assert_eq!(count_quarantines(cluster), 0);
}

#[test]
fn test_flipped_bits_in_split_and_migrated_leaves_lose_nothing_under_load() {
    let cluster = Cluster::start_default();
    put_documents(cluster.create_client());
    check_damage_under_load(&cluster);
    let repaired_bytes = cluster.sum_metric("coppice_repaired_bytes_total");
    assert!((60e3..20e6).contains(&repaired_bytes), "repaired_bytes={repaired_bytes}");
}

#[test]
fn test_flipped_bits_on_every_running_node_are_repaired_under_load() {
    let cluster = Cluster::start_default();
    put_unsplit_documents(&cluster);
    check_damage_under_load(&cluster);
    assert!(cluster.sum_metric("coppice_damaged_ranges_total") >= 9.0);
    // The nine documents have 540 KB. The key range of a block can have more. The three stores hold 120 MB.
    let repaired_bytes = cluster.sum_metric("coppice_repaired_bytes_total");
    assert!((540e3..20e6).contains(&repaired_bytes), "repaired_bytes={repaired_bytes}");
}

#[test]
fn test_scrubber_repairs_flipped_bits_of_two_nodes_that_nobody_reads() {
    let mut cluster = Cluster::start_default();
    put_documents(cluster.create_client());
    for index in 0..2 {
        cluster.stop_node(index, Signal::KILL);
        damage_document(&cluster.nodes[index].data_dir, ".sst", index);
    }
    (0..2).for_each(|index| cluster.restart_node(index));
    wait_until("both nodes are repaired", || {
        (0..2).all(|index| cluster.fetch_metric(index, "coppice_repairs_total") > 0.0)
    });
    cluster.stop_node(2, Signal::KILL);
    assert_documents(cluster.create_client());
    assert_eq!(count_quarantines(&cluster), 0);
}

#[test]
fn test_two_nodes_with_truncated_manifests_keep_their_tables_and_are_refilled() {
    let mut cluster = Cluster::start_default();
    put_documents(cluster.create_client());
    let mut bank = Bank::start_load(|| cluster.create_client());
    let mut table_counts = Vec::new();
    for index in 0..2 {
        cluster.stop_node(index, Signal::KILL);
        for path in find_paths(&cluster.nodes[index].data_dir, "MANIFEST") {
            fs::File::options().write(true).open(&path).unwrap().set_len(path.metadata().unwrap().len() / 2).unwrap();
        }
        table_counts.push(find_paths(&cluster.nodes[index].data_dir, ".sst").len());
    }
    (0..2).for_each(|index| cluster.restart_node(index));
    bank.wait_for_progress();
    bank.assert_balances(cluster.create_client());
    assert_documents(cluster.create_client());
    cluster.assert_replicas_equal();
    for (node, expected_count) in cluster.nodes.iter().zip(table_counts) {
        let quarantines = find_paths(&node.data_dir, "damaged-");
        assert_eq!(quarantines.iter().flat_map(|path| find_paths(path, ".sst")).count(), expected_count);
        quarantines.iter().for_each(|path| assert_private_entries(path));
    }
}

#[test]
fn test_two_nodes_with_flipped_bits_in_their_logs_catch_up_from_the_third() {
    let mut cluster = Cluster::start_default();
    put_documents(cluster.create_client());
    cluster.assert_replicas_equal();
    (0..3).for_each(|index| cluster.signal_node(index, Signal::STOP));
    (0..3).for_each(|index| cluster.stop_node(index, Signal::KILL));
    (0..2).for_each(|index| damage_document(&cluster.nodes[index].data_dir, ".segment", ITEM_COUNT - 1 - index));
    (0..3).for_each(|index| cluster.spawn_node(index));
    assert_documents(cluster.create_client());
    cluster.assert_replicas_equal();
    assert_eq!(count_quarantines(&cluster), 0);
}
