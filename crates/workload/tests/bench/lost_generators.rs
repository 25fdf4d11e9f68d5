//! The verification is complete, and finds wrong data, although one of two generators is destroyed, loses its gateway
//! or is still running.

use std::sync::{Arc, Mutex, mpsc};
use std::time::SystemTime;

use coppicedb_model::Item;
use coppicedb_workload::Summary;
use serde_json::Value;

use crate::mock::{Fault, ItemKey, MockServer, Store, get_action_key};
use crate::{assert_verified, assert_violation, try_command, try_command_at};

const FLAGS: &str = "purlane --players 100 --write-ahead --concurrency 4 --request-timeout 2 --in-doubt-delay 0.2";
/// More than one batch of planned writes has, so that the last checkpoint is not the first.
const CRAFT_COUNT: usize = 80;

/// The writes of generator 1 that its gateway has served.
#[derive(Default)]
struct ServedWrites {
    /// The tool that each craft updates beside two other items, as it was before.
    tools: Vec<(ItemKey, Item)>,
    has_run_ended: bool,
}

impl ServedWrites {
    /// Returns whether to serve `request`. The gateway fails after `CRAFT_COUNT` crafts, or before the last checkpoint.
    fn observe_request(&mut self, store: &Store, request: &Value) -> bool {
        self.has_run_ended |= request["Item"]["open_writes"]["B"] == "AA==";
        if self.has_run_ended || self.tools.len() == CRAFT_COUNT {
            return false;
        }
        let actions = &request["TransactItems"];
        if actions[0]["Put"].is_object() && actions[1]["Update"].is_object() {
            let key = get_action_key(&actions[1]["Update"]);
            self.tools.push((key.clone(), store.items[&key].clone()));
        }
        true
    }
}

struct Scenario {
    server: MockServer,
    failing_gateway_url: String,
    served_writes: Arc<Mutex<ServedWrites>>,
}

impl Scenario {
    fn fill_population() -> Self {
        let server = MockServer::start_server(Fault::None);
        for index in 0..2 {
            let command = format!("{FLAGS} --phases create,fill --process-count 2 --process-index {index}");
            try_command(&server, &command).unwrap();
        }
        let served_writes = Arc::<Mutex<ServedWrites>>::default();
        let gateway_writes = served_writes.clone();
        let failing_gateway_url =
            server.add_gateway(move |store, request| gateway_writes.lock().unwrap().observe_request(store, request));
        Self { server, failing_gateway_url, served_writes }
    }

    fn verify_population(&self) -> Summary {
        try_command(&self.server, "purlane --phases verify --threads 1 --setup-timeout 600").unwrap()
    }

    #[track_caller]
    fn assert_change_is_found(&self, expected_text: &str, change_store: impl FnOnce(&mut Store)) {
        let original_items = self.server.lock_store().items.clone();
        change_store(&mut self.server.lock_store());
        assert_violation(&self.verify_population(), expected_text);
        self.server.lock_store().items = original_items;
    }

    fn assert_wrong_data_is_found(&self) {
        // A planned delete excuses the absence of its item, so one item is not enough.
        self.assert_change_is_found("lost", |store| {
            for key in list_cold_keys(store) {
                store.items.remove(&key);
            }
        });
        self.assert_change_is_found("has two owners", |store| {
            let keys = list_cold_keys(store);
            let copy = store.items[&keys[0]].to_json().replace(&keys[0].2, &keys[1].2);
            store.items.insert(keys[1].clone(), Item::from_json(&copy).unwrap());
        });
        let (tool_key, old_tool) = self.served_writes.lock().unwrap().tools.last().unwrap().clone();
        self.assert_change_is_found("lost", |store| _ = store.items.insert(tool_key, old_tool));
        self.assert_change_is_found("currency is not conserved", |store| {
            let (key, old_wallet) = store.previous_items.iter().find(|(key, _)| key.2 == "wallet").unwrap();
            store.items.insert(key.clone(), old_wallet.clone());
        });
    }
}

/// Returns the keys of ten items that generator 1 owns in the least popular inventory.
fn list_cold_keys(store: &Store) -> Vec<ItemKey> {
    let keys = (0..75).step_by(2).map(|slot| crate::build_slot_key(99, slot));
    keys.filter(|key| store.items.contains_key(key)).take(10).collect()
}

fn run_generator(url: &str, flags: &str) -> Summary {
    let start_at = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs() + 1;
    let process_flags = format!("--process-count 2 --process-index 1 --start-at {start_at}");
    try_command_at(url, &format!("{FLAGS} --phases run --writes-only --duration 5 {process_flags} {flags}")).unwrap()
}

#[test]
fn test_destroyed_generator_is_verified() {
    let scenario = Scenario::fill_population();
    run_generator(&scenario.failing_gateway_url, "--setup-timeout 1");
    let summary = scenario.verify_population();
    assert_verified(&summary);
    let verification = summary.verification.unwrap();
    assert!(verification.interrupted_shard_count == 1 && verification.max_update_count.is_some(), "{verification:?}");
    scenario.assert_wrong_data_is_found();
}

#[test]
fn test_violation_outlives_the_generator_that_found_it() {
    let scenario = Scenario::fill_population();
    scenario.server.lock_store().fault = Fault::LoseWrite;
    run_generator(&scenario.server.url, "");
    assert_violation(&scenario.verify_population(), "a run of shard_index=1 found: stale read or lost write");
}

#[test]
fn test_generator_that_loses_its_gateway_is_verified() {
    let scenario = Scenario::fill_population();
    let run = run_generator(&scenario.failing_gateway_url, &format!("--fallback-endpoints {}", scenario.server.url));
    assert!(run.is_clean(), "{run}");
    let summary = scenario.verify_population();
    assert_verified(&summary);
    assert_eq!(summary.verification.unwrap().interrupted_shard_count, 0);
    scenario.assert_wrong_data_is_found();
}

#[test]
fn test_verification_waits_for_slow_generator() {
    let scenario = Scenario::fill_population();
    let (sender, receiver) = mpsc::channel();
    let served_writes = scenario.served_writes.clone();
    let url = scenario.server.add_gateway(move |store, request| {
        served_writes.lock().unwrap().observe_request(store, request);
        if request["TransactItems"].is_array() {
            sender.send(()).unwrap();
        }
        true
    });
    std::thread::scope(|scope| {
        scope.spawn(|| run_generator(&url, ""));
        receiver.recv().unwrap();
        assert_verified(&scenario.verify_population());
    });
    scenario.assert_wrong_data_is_found();
}
