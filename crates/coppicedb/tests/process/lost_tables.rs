//! Nodes that lose table files.

use crate::bank::Bank;
use crate::damage::{assert_documents, find_paths, put_documents};
use crate::harness::{Cluster, wait_until};
use crate::live_copies::{list_copies, list_lost_keys, list_settled_tables};
use rustix::process::Signal;
use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::{Path, PathBuf};

const MAX_SETUP_ATTEMPT_COUNT: usize = 8;

/// Returns the ids of the documents in each table file that has a key file.
fn list_documents(data_directory: &Path) -> BTreeMap<PathBuf, BTreeSet<usize>> {
    let mut ids_by_path = BTreeMap::<_, BTreeSet<_>>::new();
    for copy in list_copies(data_directory) {
        ids_by_path.entry(copy.path).or_default().insert(copy.id);
    }
    ids_by_path.retain(|path, _| path.with_extension("keys").exists());
    ids_by_path
}

/// Returns one table file of each node. The first two have no document in common, and the third differs from both.
fn find_different_tables(cluster: &Cluster) -> Option<[PathBuf; 3]> {
    let [first, second, third] = [0, 1, 2].map(|index| list_documents(&cluster.nodes[index].data_dir));
    let pairs = first.iter().flat_map(|left| second.iter().map(move |right| (left, right)));
    pairs.filter(|(left, right)| left.1.is_disjoint(right.1)).find_map(|(left, right)| {
        let (path, _) = third.iter().find(|(_, ids)| ![left.1, right.1].contains(ids))?;
        Some([left.0, right.0, path].map(PathBuf::clone))
    })
}

/// Returns the result of [`find_different_tables`] unless a node is writing a table. The input of an interrupted merge
/// can be obsolete, and its loss would be no damage.
fn find_different_settled_tables(cluster: &Cluster) -> Option<[PathBuf; 3]> {
    cluster.nodes.iter().try_for_each(|node| list_settled_tables(&node.data_dir).map(drop))?;
    find_different_tables(cluster)
}

/// Kills all nodes in a state for which [`find_different_settled_tables`] has a result. They are paused during that
/// check, so that no merge starts between it and the kill.
fn kill_between_merges(cluster: &mut Cluster) {
    let signal_nodes = |signal| (0..3).for_each(|index| cluster.signal_node(index, signal));
    wait_until("each node has several table files, and no merge runs", || {
        if find_different_settled_tables(cluster).is_none() {
            return false;
        }
        signal_nodes(Signal::STOP);
        let is_settled = find_different_settled_tables(cluster).is_some();
        if !is_settled {
            signal_nodes(Signal::CONT);
        }
        is_settled
    });
    (0..3).for_each(|index| cluster.stop_node(index, Signal::KILL));
}

/// Returns a cluster with the documents whose nodes are killed, and have each lost a file of [`find_different_tables`].
/// Returns `None` if a system call that was running at the pause has started a table, or if all nodes have lost the
/// same key.
fn create_damaged_cluster() -> Option<Cluster> {
    let mut cluster = Cluster::start_default();
    put_documents(cluster.create_client());
    cluster.assert_replicas_equal();
    kill_between_merges(&mut cluster);
    let paths = find_different_settled_tables(&cluster)?;
    paths[..2].iter().for_each(|path| fs::remove_file(path).unwrap());
    fs::File::options().write(true).open(&paths[2]).unwrap().set_len(10_000).unwrap();

    // Files without a common document can share another key. Each checkpoint has the state record of each active group,
    // so that is lost everywhere if every node loses its newest checkpoint.
    let [first, second, third] = [0, 1, 2].map(|index| list_lost_keys(&cluster.nodes[index].data_dir));
    let common_keys = Vec::from_iter(first.intersection(&second).filter(|key| third.contains(key)));
    if !common_keys.is_empty() {
        eprintln!("the setup is repeated, because each of paths={paths:?} has common_keys={common_keys:?}");
    }
    common_keys.is_empty().then_some(cluster)
}

#[test]
fn test_three_nodes_that_each_lose_a_different_table_file_are_salvaged_and_recover_whole() {
    let cluster = (0..MAX_SETUP_ATTEMPT_COUNT).find_map(|_| create_damaged_cluster());
    let mut cluster = cluster.expect("each setup has met a merge, or has lost one key on all nodes");

    let new_cluster = Cluster::start_default();
    let endpoint = &new_cluster.nodes[0].api_url;
    let directories = "--data-dir node-0 --data-dir node-1 --data-dir node-2";
    cluster.sandbox.expect_success(&format!("salvage {directories} --endpoint {endpoint}"));
    assert_documents(new_cluster.create_client());

    (0..3).for_each(|index| cluster.spawn_node(index));
    assert_documents(cluster.create_client());
    cluster.assert_replicas_equal();
    assert!(cluster.sum_metric("coppice_damaged_ranges_total") >= 3.0);
    assert!(cluster.nodes.iter().all(|node| find_paths(&node.data_dir, "damaged-").is_empty()));
}

#[test]
fn test_node_that_loses_every_table_file_in_a_kill_of_all_nodes_keeps_its_store() {
    let mut cluster = Cluster::start_default();
    put_documents(cluster.create_client());
    let mut bank = Bank::start_load(|| cluster.create_client());
    let data_directory = cluster.nodes[0].data_dir.clone();
    wait_until("the first node has a checkpoint", || cluster.fetch_metric(0, "coppice_checkpoints_total") > 0.0);
    (0..3).for_each(|index| cluster.stop_node(index, Signal::KILL));
    find_paths(&data_directory, ".table").into_iter().for_each(|path| fs::remove_file(path).unwrap());
    (0..3).for_each(|index| cluster.spawn_node(index));
    bank.wait_for_progress();
    bank.assert_balances(cluster.create_client());
    assert_documents(cluster.create_client());
    wait_until("the first node is repaired", || cluster.fetch_metric(0, "coppice_repairs_total") > 0.0);
    cluster.assert_replicas_equal();
    assert!(find_paths(&data_directory, "damaged-").is_empty());
}
