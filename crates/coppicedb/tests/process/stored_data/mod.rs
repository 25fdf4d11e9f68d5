//! Data directories that were written earlier stay readable. `docs/internals/formats.md` says when to add an archive.
//!
//! An archive holds the data directory of a one-node cluster that was killed, and a [`Manifest`] of its contents. The
//! checks use only the manifest, so the generator can change without invalidating an archive.

mod feeds;
mod generator;

use crate::client::{Client, send_get, send_post};
use crate::harness::{Process, Sandbox, fetch_metric, wait_until};
use crate::salvage_sources::hash_files;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use std::path::Path;
use std::{env, fs, process::Command};

const TABLE_NAME: &str = "inventory";
const DATA_DIRECTORY_NAME: &str = "node-0";
const MANIFEST_NAME: &str = "manifest.json";
const SPLIT_SIZE_BYTES: u64 = 32 << 10;
/// Above the number of any try that the generator sends.
const REPEATED_TRY: u32 = 10_000;
/// If this is set, the archive of the current build is kept at that path.
const OUTPUT_VARIABLE: &str = "COPPICE_TEST_ARCHIVE_OUTPUT";

#[derive(Default, Serialize, Deserialize)]
struct Manifest {
    /// Every item of the table once the pending transaction is recovered.
    items: Vec<Value>,
    /// The result of [`Server::list_partitions`].
    partitions: Vec<Value>,
    /// Acknowledged calls that add to numbers, so that a second execution would change an item.
    calls: Vec<RecordedCall>,
    /// The table has an index and a stream, as from format 9 on.
    #[serde(default)]
    has_feeds: bool,
}

#[derive(Serialize, Deserialize)]
struct RecordedCall {
    operation: String,
    call_id: u64,
    request: Value,
    response: Value,
}

/// The node of a one-node cluster.
struct Server {
    process: Process,
    client: Client,
    sandbox: Sandbox,
}

impl Server {
    fn start_node(sandbox: Sandbox) -> Self {
        Self::start_shards(sandbox, 1, "")
    }

    fn start_shards(sandbox: Sandbox, shard_count: usize, flags: &str) -> Self {
        // Without splits by heat, the tree does not depend on the speed of the machine.
        let limits = format!("--split-size {SPLIT_SIZE_BYTES} --split-write-rate 1000000 --split-read-rate 1000000");
        let process = sandbox.spawn_node(0, &format!("{limits} {flags} --memory 368MB --threads {}", 2 * shard_count));
        wait_until("the node listens", || send_get(&sandbox.get_url(0), "/health").is_some());
        Self { process, client: Client::new(vec![sandbox.get_url(0)]), sandbox }
    }

    /// Returns the structure of the tree once no split is due. Sizes and rates are estimates, and are omitted.
    fn list_partitions(&self) -> Vec<Value> {
        let mut tree = Value::Null;
        wait_until("every group has answered and no leaf is oversized", || {
            tree = self.sandbox.query_json(&self.sandbox.get_url(0), &format!("tree {TABLE_NAME}"));
            let is_oversized =
                |row: &Value| row["kind"] != "forwarder" && row["size_bytes"].as_u64() > Some(SPLIT_SIZE_BYTES);
            tree["unavailable_groups"] == json!([]) && !tree["partitions"].as_array().unwrap().iter().any(is_oversized)
        });
        let fields = [
            "id",
            "parent_ids",
            "depth",
            "kind",
            "group_id",
            "generation",
            "start_fraction",
            "end_fraction",
            "hash_key",
        ];
        let select_fields =
            |partition: &Value| fields.map(|name| (name, partition[name].clone())).into_iter().collect();
        tree["partitions"].as_array().unwrap().iter().map(select_fields).collect()
    }

    fn fetch_metric(&self, name: &str) -> f64 {
        fetch_metric(&self.sandbox.get_url(0), name)
    }

    fn wait_for_intent_resolution(&self) {
        wait_until("no intent or outcome marker remains", || {
            let activity = send_post(&self.sandbox.get_url(0), "/admin/activity", &json!({})).unwrap_or_default();
            activity["intent_count"] == 0 && activity["unavailable_groups"] == json!([])
        });
    }

    fn assert_items(&mut self, expected_items: &[Value]) {
        let page = self.client.call_operation("Scan", &json!({"TableName": TABLE_NAME})).unwrap();
        assert_eq!((&page["Count"], page.get("LastEvaluatedKey")), (&json!(expected_items.len()), None));
        for item in expected_items {
            assert!(page["Items"].as_array().unwrap().contains(item), "the scan lacks item={item}");
            let request = json!({"TableName": TABLE_NAME, "Key": get_key(item)});
            assert_eq!(&self.client.call_operation("GetItem", &request).unwrap()["Item"], item);
        }
    }

    /// Asserts that retry records and ledger entries answer a repetition of `call`.
    fn repeat_call(&mut self, call: &RecordedCall) {
        let RecordedCall { operation, call_id, request, response } = call;
        assert_eq!(self.client.send_tries(operation, request, (*call_id).into(), REPEATED_TRY).as_ref(), Ok(response));
        if request.get("ClientRequestToken").is_some() {
            assert_eq!(self.client.call_operation(operation, request).as_ref(), Ok(response));
            let mut other_request = request.clone();
            other_request["TransactItems"].as_array_mut().unwrap().pop();
            let error = self.client.call_operation(operation, &other_request).unwrap_err();
            assert_eq!(error, "IdempotentParameterMismatchException");
        }
    }
}

fn get_key(item: &Value) -> Value {
    json!({"player": item["player"], "slot": item["slot"]})
}

fn run_tar(sandbox: &Sandbox, mode: &str, archive_path: &Path, arguments: &[&str]) {
    let mut command = Command::new("tar");
    command.args([mode, "--gzip", "--file"]).arg(archive_path).args(arguments).current_dir(sandbox.get_path(""));
    assert!(command.status().unwrap().success(), "command={command:?}");
}

/// Checks the whole contents of an archive, and returns whether a transaction in it needed recovery.
fn check_archive(archive_path: &Path) -> bool {
    let sandbox = Sandbox::new();
    run_tar(&sandbox, "--extract", archive_path, &[]);
    let mut manifest: Manifest = serde_json::from_slice(&fs::read(sandbox.get_path(MANIFEST_NAME)).unwrap()).unwrap();
    let moved_from_flag = sandbox.find_moved_from_flag(0);
    let mut server = Server::start_shards(sandbox, 1, &moved_from_flag);
    assert_eq!(server.list_partitions(), manifest.partitions);
    let table_names = server.client.call_operation("ListTables", &json!({})).unwrap()["TableNames"].take();
    assert_eq!(table_names, json!([TABLE_NAME]));

    server.wait_for_intent_resolution();
    let has_recovered = server.fetch_metric("coppice_transaction_recoveries_total") > 0.0;
    server.assert_items(&manifest.items);
    manifest.calls.iter().for_each(|call| server.repeat_call(call));
    if manifest.has_feeds {
        server.assert_feeds(&manifest.items);
    }

    let new_item = json!({"player": {"S": "new"}, "slot": {"N": "0"}});
    server.client.call_operation("PutItem", &json!({"TableName": TABLE_NAME, "Item": new_item})).unwrap();
    manifest.items.push(new_item);
    server.assert_items(&manifest.items);

    for shard_count in [2, 1] {
        drop(server.process);
        server = Server::start_shards(server.sandbox, shard_count, "");
        wait_until("the replicas are spread over the shards", || {
            ["coppice_shards", "coppice_shards_with_replicas"].map(|name| server.fetch_metric(name))
                == [shard_count as f64; 2]
        });
        server.assert_items(&manifest.items);
    }
    has_recovered
}

#[test]
fn test_committed_data_directories_are_read_whole() {
    let entries = fs::read_dir(Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/data")).unwrap();
    let archive_paths: Vec<_> = entries.map(|entry| entry.unwrap().path()).collect();
    assert!(!archive_paths.is_empty());
    for path in archive_paths {
        assert!(check_archive(&path), "no transaction was recovered in archive={}", path.display());
    }
}

#[test]
fn test_unconverted_data_directory_of_each_release_is_salvaged_whole_and_stays_unchanged() {
    for format in ["1", "3", "4", "8-7d50ad21"] {
        let mut server = Server::start_node(Sandbox::new());
        let url = server.sandbox.get_url(0);
        server.sandbox.expect_success(&format!("init --endpoint {url}"));
        let sandbox = Sandbox::new();
        let path = format!("{}/tests/data/coppice-0.1.0-format-{format}.tar.gz", env!("CARGO_MANIFEST_DIR"));
        run_tar(&sandbox, "--extract", path.as_ref(), &[]);
        let expected_digests = hash_files(&sandbox.get_path(DATA_DIRECTORY_NAME));
        sandbox.expect_success(&format!("salvage --data-dir {DATA_DIRECTORY_NAME} --endpoint {url}"));
        let manifest: Manifest = serde_json::from_slice(&fs::read(sandbox.get_path(MANIFEST_NAME)).unwrap()).unwrap();
        server.assert_items(&manifest.items);
        assert_eq!(hash_files(&sandbox.get_path(DATA_DIRECTORY_NAME)), expected_digests, "format={format}");
    }
}

#[test]
fn test_status_names_a_kept_store_until_it_is_deleted() {
    let sandbox = Sandbox::new();
    run_tar(
        &sandbox,
        "--extract",
        &Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/data/coppice-0.1.0-format-8.tar.gz"),
        &[],
    );
    let flags = sandbox.find_moved_from_flag(0);
    let Server { process, sandbox, .. } = Server::start_shards(sandbox, 1, &flags);
    drop(process);
    // The conversion keeps nothing on a volume that other programs have filled.
    let kept_path = sandbox.get_path("node-0/before-conversion");
    fs::create_dir_all(&kept_path).unwrap();
    let server = Server::start_shards(sandbox, 1, &flags);
    let read_status = || {
        let output = server.sandbox.run_command(&format!("status --endpoint {}", server.sandbox.get_url(0)));
        String::from_utf8(output.stdout).unwrap()
    };
    wait_until("the status names the directory", || read_status().contains("delete `before-conversion`"));
    fs::remove_dir_all(kept_path).unwrap();
    wait_until("the status omits it", || {
        let text = read_status();
        text.contains("nodes up") && !text.contains("before-conversion")
    });
}

#[test]
fn test_generated_data_directory_is_read_whole() {
    let directory = tempfile::TempDir::new().unwrap();
    let archive_path = directory.path().join("data.tar.gz");
    // The kill races with the second phase of the last transaction, which starts 10 ms after the acknowledgment.
    wait_until("a generated directory has pending intents", || {
        generator::write_archive(&archive_path);
        check_archive(&archive_path)
    });
    if let Some(output_path) = env::var_os(OUTPUT_VARIABLE) {
        fs::copy(archive_path, output_path).unwrap();
    }
}
