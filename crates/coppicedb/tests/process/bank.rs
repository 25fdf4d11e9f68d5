//! A load whose exact result is known: every call is retried until it is acknowledged, and adds to balances.
//!
//! A lost write, a write that is applied twice and a partial transaction each change a final balance.

use crate::client::Client;
use crate::harness::wait_until;
use serde_json::{Value, json};
use std::sync::atomic::{AtomicBool, AtomicI64, AtomicU64, Ordering::SeqCst};
use std::{sync::Arc, thread};

pub const TABLE_NAME: &str = "accounts";
const ACCOUNT_COUNT: usize = 64;
const THREAD_COUNT: usize = 8;

struct State {
    expected_balances: [AtomicI64; ACCOUNT_COUNT],
    acknowledged_count: AtomicU64,
    should_stop: AtomicBool,
}

pub struct Bank {
    state: Arc<State>,
    threads: Vec<thread::JoinHandle<Vec<Value>>>,
}

fn build_update(account_index: usize, amount: i64) -> Value {
    json!({
        "TableName": TABLE_NAME,
        "Key": {"id": {"N": account_index.to_string()}},
        "UpdateExpression": "ADD balance :amount",
        "ExpressionAttributeValues": {":amount": {"N": amount.to_string()}},
    })
}

/// Sends one deposit or one transaction over three accounts.
fn send_random_write(client: &mut Client, state: &State) {
    let amount = fastrand::i64(1..1_000_000);
    let amounts: &[i64] = if fastrand::u8(..4) == 0 { &[amount] } else { &[amount, amount, -2 * amount] };
    let changes: Vec<_> = fastrand::choose_multiple(0..ACCOUNT_COUNT, amounts.len()).into_iter().zip(amounts).collect();
    if let [(index, &amount)] = changes[..] {
        client.call_operation("UpdateItem", &build_update(index, amount)).unwrap();
    } else {
        let items: Vec<_> =
            changes.iter().map(|&(index, &amount)| json!({"Update": build_update(index, amount)})).collect();
        let request = json!({"TransactItems": items, "ClientRequestToken": format!("{:x}", fastrand::u128(..))});
        client.call_operation("TransactWriteItems", &request).unwrap();
    }
    for (index, &amount) in changes {
        state.expected_balances[index].fetch_add(amount, SeqCst);
    }
    state.acknowledged_count.fetch_add(1, SeqCst);
}

impl Bank {
    /// Creates the table, starts the writers and waits for their first acknowledgments.
    pub fn start_load(create_client: impl Fn() -> Client) -> Self {
        create_client().create_table(TABLE_NAME);
        let state = Arc::new(State {
            expected_balances: [const { AtomicI64::new(0) }; ACCOUNT_COUNT],
            acknowledged_count: AtomicU64::new(0),
            should_stop: AtomicBool::new(false),
        });
        let spawn_writer = |_| {
            let mut client = create_client();
            let state = Arc::clone(&state);
            thread::spawn(move || {
                while !state.should_stop.load(SeqCst) {
                    send_random_write(&mut client, &state);
                }
                client.retried_errors
            })
        };
        let bank = Self { threads: (0..THREAD_COUNT).map(spawn_writer).collect(), state };
        bank.wait_for_progress();
        bank
    }

    /// Waits for enough further acknowledgments to have touched every group.
    pub fn wait_for_progress(&self) {
        let expected_count = self.state.acknowledged_count.load(SeqCst) + 500;
        wait_until("more writes are acknowledged", || {
            assert!(!self.threads.iter().any(|thread| thread.is_finished()), "a writer failed");
            self.state.acknowledged_count.load(SeqCst) >= expected_count
        });
    }

    /// Stops the writers, and returns the errors that servers answered them with.
    pub fn stop_load(&mut self) -> Vec<Value> {
        self.state.should_stop.store(true, SeqCst);
        self.threads.drain(..).flat_map(|thread| thread.join().unwrap()).collect()
    }

    /// Stops the writers and compares every balance with the acknowledged writes.
    pub fn assert_balances(&mut self, mut client: Client) {
        self.stop_load();
        for (index, expected_balance) in self.state.expected_balances.iter().enumerate() {
            let request = json!({"TableName": TABLE_NAME, "Key": {"id": {"N": index.to_string()}}});
            let response = client.call_operation("GetItem", &request).unwrap();
            let balance = response["Item"]["balance"]["N"].as_str().unwrap_or("0");
            assert_eq!(balance, expected_balance.load(SeqCst).to_string(), "account_index={index}");
        }
    }
}

impl Drop for Bank {
    fn drop(&mut self) {
        self.state.should_stop.store(true, SeqCst);
    }
}
