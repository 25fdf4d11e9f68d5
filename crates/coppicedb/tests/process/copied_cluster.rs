//! Data directories that start at new addresses, as copies or because their nodes have moved.

use crate::client::{Client, build_table_definition, send_get};
use crate::harness::{Cluster, PEER_PORT_OFFSET, Process, Sandbox, wait_until};
use serde_json::json;
use std::{fs, net::TcpListener, process::Command};

const ORIGINAL_INDEXES: [u16; 3] = [0, 1, 2];
const COPY_INDEXES: [u16; 3] = [3, 4, 5];
const ORIGINAL_KEY_FILE: &str = "original.key";

fn format_address(sandbox: &Sandbox, index: u16) -> String {
    format!("127.0.0.1:{}", sandbox.first_port + PEER_PORT_OFFSET + index)
}

fn create_key(sandbox: &Sandbox, key_file: &str) {
    sandbox.expect_success(&format!("keygen --cluster-key-file {key_file} --credentials-file {key_file}.credentials"));
}

fn start_node(sandbox: &Sandbox, index: u16, join_indexes: [u16; 3], key_file: &str) -> Option<Process> {
    start_moved_node(sandbox, index, None, join_indexes, key_file)
}

/// Returns `None` if the node refuses its directory.
fn start_moved_node(
    sandbox: &Sandbox,
    index: u16,
    previous_index: Option<u16>,
    join_indexes: [u16; 3],
    key_file: &str,
) -> Option<Process> {
    let move_flag = previous_index.map(|index| format!("--moved-from {}", format_address(sandbox, index)));
    start_with_flags(sandbox, index, &move_flag.unwrap_or_default(), join_indexes, key_file)
}

/// Returns `None` if the node refuses its directory.
fn start_confirmed_node(sandbox: &Sandbox, index: u16, previous_index: u16, join_indexes: [u16; 3]) -> Option<Process> {
    let move_flags = format!("--moved-from {} --confirm-move", format_address(sandbox, previous_index));
    start_with_flags(sandbox, index, &move_flags, join_indexes, ORIGINAL_KEY_FILE)
}

fn start_with_flags(
    sandbox: &Sandbox,
    index: u16,
    move_flags: &str,
    join_indexes: [u16; 3],
    key_file: &str,
) -> Option<Process> {
    let count_refusals = || {
        let log = fs::read_to_string(sandbox.get_path("commands.log")).unwrap_or_default();
        log.matches("a new --cluster-key-file").count()
    };
    let previous_refusal_count = count_refusals();
    let is_refused = || count_refusals() > previous_refusal_count;
    let join_list = join_indexes.map(|index| format_address(sandbox, index)).join(",");
    let flags = format!("--join {join_list} --cluster-key-file {key_file} {move_flags}");
    let process = sandbox.spawn_node(index, &flags);
    wait_until("the node listens or is refused", || {
        is_refused() || send_get(&sandbox.get_url(index.into()), "/health").is_some()
    });
    (!is_refused()).then_some(process)
}

fn start_nodes(sandbox: &Sandbox, indexes: [u16; 3], key_file: &str) -> [Process; 3] {
    indexes.map(|index| start_node(sandbox, index, indexes, key_file).expect("the node was refused"))
}

/// Starts each copy with a `--moved-from` that names its original.
fn start_moved_copies(sandbox: &Sandbox, key_file: &str) -> [Option<Process>; 3] {
    ORIGINAL_INDEXES
        .map(|index| start_moved_node(sandbox, COPY_INDEXES[usize::from(index)], Some(index), COPY_INDEXES, key_file))
}

fn create_client(sandbox: &Sandbox, index: u16) -> Client {
    Client::new(vec![sandbox.get_url(index.into())])
}

fn put_item(sandbox: &Sandbox, index: u16, id: u32) {
    let body = json!({"TableName": "events", "Item": {"id": {"N": id.to_string()}}});
    create_client(sandbox, index).call_operation("PutItem", &body).unwrap();
}

fn scan_ids(sandbox: &Sandbox, index: u16) -> Vec<u32> {
    let response = create_client(sandbox, index).call_operation("Scan", &json!({"TableName": "events"})).unwrap();
    let items = response["Items"].as_array().unwrap().iter();
    let mut ids: Vec<_> = items.map(|item| item["id"]["N"].as_str().unwrap().parse().unwrap()).collect();
    ids.sort_unstable();
    ids
}

/// Returns the directories of a stopped cluster that has the item with id 0, and their copies.
fn create_copied_cluster() -> Sandbox {
    let sandbox = Sandbox::new();
    create_key(&sandbox, ORIGINAL_KEY_FILE);
    let nodes = start_nodes(&sandbox, ORIGINAL_INDEXES, ORIGINAL_KEY_FILE);
    let url = sandbox.get_url(0);
    sandbox.expect_success(&format!("init --endpoint {url} --init-token-file original.init-token"));
    wait_until("every node has replicas", || {
        let status = sandbox.query_json(&url, "status");
        let nodes = status["nodes"].as_array().into_iter().flatten();
        nodes.filter(|node| node["replica_count"].as_u64() > Some(0)).count() == ORIGINAL_INDEXES.len()
    });
    sandbox.expect_success(&format!("status --wait-healthy --wait-timeout 120 --endpoint {url}"));
    create_client(&sandbox, 0).create_table("events");
    ORIGINAL_INDEXES.into_iter().for_each(|index| put_item(&sandbox, index, 0));
    drop(nodes);
    for indexes in ORIGINAL_INDEXES.into_iter().zip(COPY_INDEXES) {
        let paths = <[u16; 2]>::from(indexes).map(|index| sandbox.get_path(&format!("node-{index}")));
        assert!(Command::new("cp").arg("-a").args(paths).status().unwrap().success());
    }
    sandbox
}

#[test]
fn test_copy_of_a_running_cluster_is_refused_until_it_is_separated() {
    let sandbox = create_copied_cluster();
    let originals = start_nodes(&sandbox, ORIGINAL_INDEXES, ORIGINAL_KEY_FILE);
    let assert_copies_refused = || assert!(start_moved_copies(&sandbox, ORIGINAL_KEY_FILE).iter().all(Option::is_none));
    assert_copies_refused();
    put_item(&sandbox, 0, 1);
    drop(originals);
    assert_copies_refused();

    let _originals = start_nodes(&sandbox, ORIGINAL_INDEXES, ORIGINAL_KEY_FILE);
    create_key(&sandbox, "copy.key");
    for index in COPY_INDEXES {
        fs::remove_file(sandbox.get_path(&format!("node-{index}/duplicate-node"))).unwrap();
    }
    let _copies = start_moved_copies(&sandbox, "copy.key").map(Option::unwrap);
    put_item(&sandbox, COPY_INDEXES[0], 2);
    put_item(&sandbox, 0, 3);
    assert_eq!(ORIGINAL_INDEXES.map(|index| scan_ids(&sandbox, index)), [[0, 1, 3]; 3]);
    assert_eq!(COPY_INDEXES.map(|index| scan_ids(&sandbox, index)), [[0, 2]; 3]);
    let has_marker = |index| sandbox.get_path(&format!("node-{index}/address-changed")).exists();
    assert_eq!((ORIGINAL_INDEXES.map(has_marker), COPY_INDEXES.map(has_marker)), ([false; 3], [true; 3]));
}

#[test]
fn test_nodes_move_from_addresses_that_are_closed_silent_or_held_by_another_node() {
    let sandbox = create_copied_cluster();
    // Node 1 moves to the address of node 0, and starts first. The address of node 2 accepts and never answers.
    fs::remove_dir_all(sandbox.get_path("node-0")).unwrap();
    fs::rename(sandbox.get_path("node-1"), sandbox.get_path("node-0")).unwrap();
    let _silent_listener = TcpListener::bind(format_address(&sandbox, 2)).unwrap();
    let indexes = [0, COPY_INDEXES[0], COPY_INDEXES[2]];
    let first_node = start_confirmed_node(&sandbox, 0, 1, indexes).unwrap();
    let nodes = [(COPY_INDEXES[0], 0), (COPY_INDEXES[2], 2)].map(|(index, previous_index)| {
        start_moved_node(&sandbox, index, Some(previous_index), indexes, ORIGINAL_KEY_FILE).unwrap()
    });
    put_item(&sandbox, 0, 1);
    drop((first_node, nodes));
    // A later start needs no flag, and ignores one that has remained.
    let _nodes = [(0, Some(1)), (COPY_INDEXES[0], None), (COPY_INDEXES[2], None)].map(|(index, previous_index)| {
        start_moved_node(&sandbox, index, previous_index, indexes, ORIGINAL_KEY_FILE).unwrap()
    });
    assert_eq!(indexes.map(|index| scan_ids(&sandbox, index)), [[0, 1]; 3]);
}

#[test]
fn test_copy_without_moved_from_is_refused_while_its_original_is_down() {
    let sandbox = create_copied_cluster();
    // The first copy is like a directory of version 8, and the second has a damaged address file.
    fs::remove_file(sandbox.get_path("node-3/advertised-address")).unwrap();
    fs::write(sandbox.get_path("node-4/advertised-address"), format!("{} 0\n", format_address(&sandbox, 4))).unwrap();
    for index in COPY_INDEXES {
        for previous_index in [None, Some(index), Some(6)] {
            let copy = start_moved_node(&sandbox, index, previous_index, COPY_INDEXES, ORIGINAL_KEY_FILE);
            assert!(copy.is_none(), "index={index} started with previous_index={previous_index:?}");
        }
    }
    let address_path = sandbox.get_path("node-0/advertised-address");
    fs::remove_file(&address_path).unwrap();
    let _originals = start_nodes(&sandbox, ORIGINAL_INDEXES, ORIGINAL_KEY_FILE);
    assert!(fs::read_to_string(address_path).unwrap().starts_with(&format_address(&sandbox, 0)));
    assert_eq!(scan_ids(&sandbox, 0), [0]);
}

#[test]
fn test_copy_with_the_old_key_is_refused_while_its_original_is_down() {
    let sandbox = create_copied_cluster();
    assert!(start_moved_copies(&sandbox, ORIGINAL_KEY_FILE).iter().all(Option::is_none), "a copy has started");
    // A copy can also have kept the join addresses of its original.
    let start_last_copy =
        |join_indexes| start_moved_node(&sandbox, COPY_INDEXES[2], Some(2), join_indexes, ORIGINAL_KEY_FILE);
    assert!(start_last_copy(ORIGINAL_INDEXES).is_none());
    let _originals = [0, 1].map(|index| start_node(&sandbox, index, ORIGINAL_INDEXES, ORIGINAL_KEY_FILE).unwrap());
    assert!(start_last_copy(COPY_INDEXES).is_none());

    create_key(&sandbox, "copy.key");
    let _copies = start_moved_copies(&sandbox, "copy.key").map(Option::unwrap);
    assert_eq!(scan_ids(&sandbox, COPY_INDEXES[0]), [0]);
}

#[test]
fn test_node_moves_without_a_confirmation_while_another_runs() {
    let sandbox = create_copied_cluster();
    let _original = start_node(&sandbox, 0, ORIGINAL_INDEXES, ORIGINAL_KEY_FILE).unwrap();
    // The second node is its own only join address, so it asks the nodes of its map.
    let _moved_nodes = [(1, ORIGINAL_INDEXES), (2, [2, 2, COPY_INDEXES[2]])].map(|(index, join_indexes)| {
        let new_index = COPY_INDEXES[usize::from(index)];
        start_moved_node(&sandbox, new_index, Some(index), join_indexes, ORIGINAL_KEY_FILE).unwrap()
    });
    put_item(&sandbox, COPY_INDEXES[2], 1);
    assert_eq!([0, COPY_INDEXES[1]].map(|index| scan_ids(&sandbox, index)), [[0, 1]; 2]);
}

/// The copy has the same input as a node that has moved.
#[test]
#[should_panic(expected = "stated limit 278")]
fn test_copy_of_a_stopped_node_is_refused_although_it_joins_the_running_ones() {
    let sandbox = create_copied_cluster();
    let _originals = [0, 1].map(|index| start_node(&sandbox, index, ORIGINAL_INDEXES, ORIGINAL_KEY_FILE).unwrap());
    let copy = start_moved_node(&sandbox, COPY_INDEXES[2], Some(2), ORIGINAL_INDEXES, ORIGINAL_KEY_FILE);
    assert!(copy.is_none(), "stated limit 278");
}

#[test]
fn test_copy_of_a_waiting_node_is_refused() {
    let sandbox = Sandbox::new();
    create_key(&sandbox, ORIGINAL_KEY_FILE);
    drop(start_node(&sandbox, 0, ORIGINAL_INDEXES, ORIGINAL_KEY_FILE).unwrap());
    fs::rename(sandbox.get_path("node-0"), sandbox.get_path("node-1")).unwrap();
    assert!(start_node(&sandbox, 1, ORIGINAL_INDEXES, ORIGINAL_KEY_FILE).is_none());
}

#[test]
fn test_copy_with_a_new_key_stays_separate_while_its_original_is_down() {
    let sandbox = create_copied_cluster();
    create_key(&sandbox, "copy.key");
    let _originals = [0, 1].map(|index| start_node(&sandbox, index, ORIGINAL_INDEXES, ORIGINAL_KEY_FILE).unwrap());
    let _copies = start_moved_copies(&sandbox, "copy.key").map(Option::unwrap);
    put_item(&sandbox, COPY_INDEXES[2], 1);
    put_item(&sandbox, 0, 2);
    let _last_original = start_node(&sandbox, 2, ORIGINAL_INDEXES, ORIGINAL_KEY_FILE).unwrap();
    assert_eq!(ORIGINAL_INDEXES.map(|index| scan_ids(&sandbox, index)), [[0, 2]; 3]);
    assert_eq!(COPY_INDEXES.map(|index| scan_ids(&sandbox, index)), [[0, 1]; 3]);
}

#[test]
fn test_copy_deletes_no_object_of_the_stream_archive_until_it_is_confirmed() {
    let sandbox = Sandbox::new();
    let archive_flags = format!("--destination file://{} --local-retention 1s", sandbox.get_path("archive").display());
    let run_admin =
        |command: &str, index| sandbox.expect_success(&format!("{command} --endpoint {}", sandbox.get_url(index)));
    let count_objects = || {
        // An upload in progress is a file `NAME#NUMBER`, and not yet an object.
        let filter = ["-type", "f", "-name", "*-*", "!", "-name", "*#*"];
        let output = Command::new("find").arg(sandbox.get_path("archive")).args(filter).output();
        output.unwrap().stdout.iter().filter(|&&byte| byte == b'\n').count()
    };
    let start_single_node = |index: u16, flags: &str| {
        let process = sandbox.spawn_node(index, &format!("--join {} {flags}", format_address(&sandbox, index)));
        wait_until("the node listens", || send_get(&sandbox.get_url(index.into()), "/health").is_some());
        process
    };
    let original = start_single_node(0, "");
    run_admin("init", 0);
    run_admin(&format!("admin set-stream-archive {archive_flags}"), 0);
    let mut definition = build_table_definition("items");
    definition["StreamSpecification"] = json!({"StreamEnabled": true, "StreamViewType": "NEW_IMAGE"});
    let mut client = create_client(&sandbox, 0);
    client.call_operation("CreateTable", &definition).unwrap();
    for letter in ["x", "y"] {
        let item = json!({"id": {"N": "1"}, "text": {"S": letter.repeat(300_000)}});
        client.call_operation("PutItem", &json!({"TableName": "items", "Item": item})).unwrap();
    }
    wait_until("the records have moved", || count_objects() == 1);
    drop(original);

    assert!(
        Command::new("cp")
            .arg("-r")
            .args(["node-0", "node-1"].map(|name| sandbox.get_path(name)))
            .status()
            .unwrap()
            .success()
    );
    let _copy = start_single_node(1, &format!("--moved-from {}", format_address(&sandbox, 0)));
    create_client(&sandbox, 1).call_operation("DeleteTable", &json!({"TableName": "items"})).unwrap();
    let delete_streams = format!("admin delete-streams items --endpoint {}", sandbox.get_url(1));
    wait_until("the stream is deleted", || sandbox.run_command(&delete_streams).status.success());
    wait_until("status warns", || run_admin("status", 1).contains("this cluster can be a copy"));
    run_admin(&format!("admin set-stream-archive {archive_flags}"), 1);
    // An owner deletes within one pass of 2 s.
    std::thread::sleep(std::time::Duration::from_secs(5));
    assert_eq!(count_objects(), 1);
    run_admin(&format!("admin set-stream-archive {archive_flags} --take-over"), 1);
    wait_until("the object is deleted", || count_objects() == 0);
}

#[test]
fn test_trailing_slash_names_the_same_stream_archive() {
    let sandbox = Sandbox::new();
    let format_command = |command: &str| format!("{command} --endpoint {}", sandbox.get_url(0));
    let change = format!("admin set-stream-archive --destination file://{}", sandbox.get_path("archive").display());
    let _node = sandbox.spawn_node(0, &format!("--join {}", format_address(&sandbox, 0)));
    wait_until("the node listens", || send_get(&sandbox.get_url(0), "/health").is_some());
    sandbox.expect_success(&format_command("init"));
    sandbox.expect_success(&format_command(&change));
    let mut definition = build_table_definition("items");
    definition["StreamSpecification"] = json!({"StreamEnabled": true, "StreamViewType": "NEW_IMAGE"});
    create_client(&sandbox, 0).call_operation("CreateTable", &definition).unwrap();
    sandbox.expect_success(&format_command(&format!("{change}/")));
}

#[test]
fn test_stream_archive_is_removed_before_the_objects_of_deleted_streams_only_with_a_flag() {
    let sandbox = Sandbox::new();
    let format_command = |command: &str| format!("{command} --endpoint {}", sandbox.get_url(0));
    let format_change = |name: &str| {
        format_command(&format!("admin set-stream-archive --destination file://{}", sandbox.get_path(name).display()))
    };
    let _node = sandbox.spawn_node(0, &format!("--join {}", format_address(&sandbox, 0)));
    wait_until("the node listens", || send_get(&sandbox.get_url(0), "/health").is_some());
    sandbox.expect_success(&format_command("init"));
    sandbox.expect_success(&format_change("archive"));
    // Like an unmounted volume, it lets no deletion finish.
    fs::rename(sandbox.get_path("archive"), sandbox.get_path("unmounted")).unwrap();
    let mut definition = build_table_definition("items");
    definition["StreamSpecification"] = json!({"StreamEnabled": true, "StreamViewType": "NEW_IMAGE"});
    let mut client = create_client(&sandbox, 0);
    client.call_operation("CreateTable", &definition).unwrap();
    client.call_operation("DeleteTable", &json!({"TableName": "items"})).unwrap();
    let removal = format_command("admin set-stream-archive --remove");
    wait_until("the stream is deleted", || {
        sandbox.run_command(&format_command("admin delete-streams items"));
        let output = sandbox.run_command(&removal);
        assert!(!output.status.success(), "the archive is removed");
        String::from_utf8_lossy(&output.stderr).contains("the objects of deleted streams")
    });
    sandbox.expect_failure(&format_change("other"), "the objects of deleted streams");
    sandbox.expect_success(&format!("{removal} --keep-objects"));
}

#[test]
fn test_local_cluster_starts_on_another_port_after_a_failed_first_start() {
    let sandbox = Sandbox::new();
    let waiting_node = sandbox.spawn_node(0, &format!("--peer-listen {}", format_address(&sandbox, 6)));
    wait_until("the node listens", || send_get(&sandbox.get_url(0), "/health").is_some());
    drop(waiting_node);
    Cluster::start_in(sandbox, "").wait_until_healthy();
}
