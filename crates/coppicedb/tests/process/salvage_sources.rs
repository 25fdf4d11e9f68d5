//! `coppice salvage` only reads the data directories, which can be the last copies.

use crate::bank::Bank;
use crate::harness::{Cluster, Sandbox};
use rustix::process::Signal;
use std::collections::BTreeMap;
use std::fs;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::path::{Path, PathBuf};

/// Returns a digest of each file below `directory`.
pub fn hash_files(directory: &Path) -> BTreeMap<PathBuf, u64> {
    let mut digests = BTreeMap::new();
    for path in fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path()) {
        if path.is_dir() {
            digests.extend(hash_files(&path));
        } else {
            let mut hasher = DefaultHasher::new();
            fs::read(&path).unwrap().hash(&mut hasher);
            digests.insert(path, hasher.finish());
        }
    }
    digests
}

#[test]
fn test_salvage_changes_no_file_of_its_data_directories() {
    let mut cluster = Cluster::start_in(Sandbox::new(), "");
    let mut bank = Bank::start_load(|| cluster.create_client());
    bank.stop_load();
    cluster.wait_until_healthy();
    (0..3).for_each(|index| cluster.stop_node(index, Signal::KILL));
    let hash_directories = || ["node-0", "node-1", "node-2"].map(|name| hash_files(&cluster.sandbox.get_path(name)));
    let expected_digests = hash_directories();

    let new_cluster = Cluster::start_in(Sandbox::new(), "");
    let directories = "--data-dir node-0 --data-dir node-1 --data-dir node-2";
    cluster.sandbox.expect_success(&format!("salvage {directories} --endpoint {}", new_cluster.nodes[0].api_url));
    bank.assert_balances(new_cluster.create_client());
    assert_eq!(hash_directories(), expected_digests);
}
