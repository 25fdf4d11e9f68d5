//! Time to live counts the wall clock of a node with keys only if it is synchronized or trusted.

use crate::harness::{Cluster, Sandbox, wait_until};
use coppicedb_api::Credentials;
use serde_json::json;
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
