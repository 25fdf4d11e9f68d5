//! Time to live counts the wall clock of a node with keys only if it is synchronized or trusted, and has not jumped.

use crate::client::{Client, send_get};
use crate::harness::{Cluster, PEER_PORT_OFFSET, Sandbox, wait_until};
use coppicedb_api::Credentials;
use rustix::process::Signal;
use serde_json::{Value, json};
use std::time::{Duration, UNIX_EPOCH};

/// Two passes of the expiry scan.
const OBSERVATION_DURATION: Duration = Duration::from_secs(11);

fn is_machine_synchronized() -> bool {
    // SAFETY: `timex` consists of integers, so zeros are valid. With `modes` 0, the call only fills it in.
    unsafe {
        let mut state: libc::timex = std::mem::zeroed();
        libc::adjtimex(&mut state) >= 0 && state.maxerror < 16_000_000
    }
}

fn check_expiry(flags: &str, should_expire: bool) {
    let sandbox = Sandbox::new();
    sandbox.expect_success("keygen --access-key-only --role admin --credentials-file credentials");
    let cluster = Cluster::start_in(sandbox, flags);
    let mut client = cluster.create_client();
    client.access_key =
        Some(Credentials::load(&cluster.sandbox.get_path("credentials")).unwrap().get_default_key().clone());
    client.create_table("items");
    let expiry = (UNIX_EPOCH.elapsed().unwrap().as_secs() - 60).to_string();
    let put = json!({"TableName": "items", "Item": {"id": {"N": "1"}, "expiry": {"N": expiry}}});
    client.call_operation("PutItem", &put).unwrap();
    let setting =
        json!({"TableName": "items", "TimeToLiveSpecification": {"AttributeName": "expiry", "Enabled": true}});
    client.call_operation("UpdateTimeToLive", &setting).unwrap();
    let mut is_deleted = || client.call_operation("Scan", &json!({"TableName": "items"})).unwrap()["Count"] == 0;
    if should_expire {
        wait_until("the item has expired", is_deleted);
    } else {
        std::thread::sleep(OBSERVATION_DURATION);
        assert!(!is_deleted(), "an unsynchronized clock has deleted the item");
    }

    let status = cluster
        .sandbox
        .expect_success(&format!("status --credentials-file credentials --endpoint {}", cluster.nodes[0].api_url));
    let log = std::fs::read_to_string(cluster.sandbox.get_path("node-0.log")).unwrap();
    assert_eq!([status, log].map(|text| text.contains("--trust-clock")), [!should_expire; 2]);
    assert_eq!(cluster.fetch_metric(0, "coppice_clock_unsynchronized"), f64::from(!should_expire));
}

#[test]
fn test_node_with_keys_expires_items_only_if_its_clock_is_synchronized() {
    check_expiry("--credentials-file credentials", is_machine_synchronized());
}

#[test]
fn test_trusted_clock_expires_items() {
    check_expiry("--credentials-file credentials --trust-clock", true);
}

#[test]
fn test_loopback_node_without_keys_trusts_its_clock() {
    check_expiry("", true);
}

const HOUR_SECONDS: u64 = 3_600;

fn read_passed_seconds(sandbox: &Sandbox, node_index: usize) -> Option<u64> {
    let text = std::fs::read(sandbox.get_path(&format!("node-{node_index}/passed-time"))).ok()?;
    serde_json::from_slice::<Value>(&text).unwrap()["passed_seconds"].as_u64()
}

/// Has the effect of a clock that jumps by two hours, to its present reading, while the node is stopped.
fn add_clock_jump(sandbox: &Sandbox, node_index: usize) {
    let record = json!({"passed_seconds": UNIX_EPOCH.elapsed().unwrap().as_secs() - 2 * HOUR_SECONDS});
    std::fs::write(sandbox.get_path(&format!("node-{node_index}/passed-time")), record.to_string()).unwrap();
}

#[test]
fn test_jump_across_a_restart_deletes_no_live_item_until_it_is_confirmed() {
    let sandbox = Sandbox::new();
    let start_node = |flags: &str| {
        let process = sandbox.spawn_node(0, &format!("--trust-clock {flags}"));
        wait_until("the node listens", || send_get(&sandbox.get_url(0), "/health").is_some());
        process
    };
    let node = start_node("");
    sandbox.expect_success(&format!("init --endpoint {}", sandbox.get_url(0)));
    let mut client = Client::new(vec![sandbox.get_url(0)]);
    client.create_table("items");
    let now = UNIX_EPOCH.elapsed().unwrap().as_secs();
    for age_hours in [1, 3] {
        let expiry = (now - age_hours * HOUR_SECONDS).to_string();
        let item = json!({"id": {"N": age_hours.to_string()}, "expiry": {"N": expiry}});
        client.call_operation("PutItem", &json!({"TableName": "items", "Item": item})).unwrap();
    }
    drop(node);
    add_clock_jump(&sandbox, 0);

    let node = start_node("");
    let setting =
        json!({"TableName": "items", "TimeToLiveSpecification": {"AttributeName": "expiry", "Enabled": true}});
    client.call_operation("UpdateTimeToLive", &setting).unwrap();
    let mut scan_items = || client.call_operation("Scan", &json!({"TableName": "items"})).unwrap();
    wait_until("an item has expired", || scan_items()["Count"] != 2);
    // Another restart confirms nothing.
    drop(node);
    let node = start_node("");
    std::thread::sleep(OBSERVATION_DURATION);
    assert_eq!(scan_items()["Items"][0]["id"]["N"], "1", "the live item was deleted");

    drop(node);
    let _node = start_node(&format!("--confirmed-time {now}"));
    wait_until("the other item has expired", || scan_items()["Count"] == 0);
}

#[test]
fn test_machines_that_kept_running_confirm_the_time_of_a_long_stop() {
    let sandbox = Sandbox::new();
    let addresses = [0, 1, 2].map(|index| format!("127.0.0.1:{}", sandbox.first_port + PEER_PORT_OFFSET + index));
    let start_node = |index: u16| {
        sandbox.spawn_node(index, &format!("--trust-clock --machine m{index} --join {}", addresses.join(",")))
    };
    let mut nodes = [0, 1, 2].map(start_node);
    wait_until("the nodes listen", || (0..3).all(|index| send_get(&sandbox.get_url(index), "/health").is_some()));
    sandbox.expect_success(&format!("init --endpoint {}", sandbox.get_url(0)));
    sandbox.expect_success(&format!("status --wait-healthy --wait-timeout 120 --endpoint {}", sandbox.get_url(0)));
    wait_until("the time is stored", || (0..3).all(|index| read_passed_seconds(&sandbox, index).is_some()));
    for (index, node) in nodes.iter_mut().enumerate() {
        node.signal_and_wait(Signal::KILL);
        add_clock_jump(&sandbox, index);
        let restarted_seconds = UNIX_EPOCH.elapsed().unwrap().as_secs();
        *node = start_node(index as u16);
        wait_until("the jump is confirmed", || read_passed_seconds(&sandbox, index) >= Some(restarted_seconds));
    }
}
