//! The clients' traffic and the checks of its results. All workloads run at once, each on a table of its own.

mod bank;
mod contention;
#[cfg(test)]
mod expiry_tests;
mod overwrites;
mod queues;
mod receipts;
mod registers;
mod replay;
mod reused_ids;
mod trades;

use std::rc::Rc;

use anyhow::{Result, bail, ensure};
use coppicedb_model::{
    Condition, Item, Key, KeyAttribute, KeyRange, KeySchema, KeyType, TableId, Update, WriteAction, WriteKind,
    build_key,
};
use coppicedb_node::REQUEST_TIMEOUT;
use coppicedb_protocol::{ClientRequest, ClientResponse, ItemWrite, ReturnedItems, TransactionResult};
use futures::future::{try_join, try_join_all, try_join4, try_join5};

use self::bank::Bank;
use self::overwrites::Overwrites;
use self::queues::Queues;
pub(crate) use self::receipts::{Receipts, TimedWrite, check_real_time_order};
use self::registers::Registers;
pub(crate) use self::registers::SCRATCH_TABLE_NAME;
use self::reused_ids::check_reused_ids;
use self::trades::Trades;
use crate::simulation::Simulation;

/// Without faults, a request succeeds within this many calls.
const MAX_FAULT_FREE_CALL_COUNT: u32 = 3;

/// Returns the schema of every table: the strings `pk` and `sk`.
pub(crate) fn build_schema() -> KeySchema {
    let build_attribute = |name: &str| KeyAttribute { name: name.into(), key_type: KeyType::String };
    KeySchema { hash_key: build_attribute("pk"), sort_key: Some(build_attribute("sk")) }
}

/// An item's table and key attributes, from which its writes are built. Values are integers, written as `:name`.
#[derive(Clone, Debug)]
pub(crate) struct ItemAddress {
    table_id: TableId,
    hash_key: String,
    sort_key: String,
}

fn format_numbers(numbers: &[(&str, i64)]) -> String {
    numbers.iter().map(|(name, value)| format!(r#""{name}":{{"N":"{value}"}}"#)).collect::<Vec<_>>().join(",")
}

pub(crate) fn parse_condition(text: &str, values: &[(&str, i64)]) -> Condition {
    Condition::parse(text, &format!("{{{}}}", format_numbers(values))).expect("a workload's condition is valid")
}

pub(crate) fn get_number(item: &Item, name: &str) -> Option<i64> {
    item.get_attribute(name)?.as_i64()
}

pub(crate) fn get_sort_number(item: &Item) -> Option<u64> {
    item.get_attribute("sk")?.as_str()?.parse().ok()
}

impl ItemAddress {
    pub(crate) fn new(table_id: TableId, hash_key: u64, sort_key: u64) -> Self {
        Self { table_id, hash_key: hash_key.to_string(), sort_key: format!("{sort_key:05}") }
    }

    pub(crate) fn build_key(&self) -> Key {
        build_key(self.table_id, self.hash_key.as_bytes(), self.sort_key.as_bytes())
    }

    /// Returns the range of all items with this hash key.
    pub(crate) fn build_range(&self) -> KeyRange {
        KeyRange::from_prefix(&build_key(self.table_id, self.hash_key.as_bytes(), &[]))
    }

    fn format_key(&self) -> String {
        format!(r#""pk":{{"S":"{}"}},"sk":{{"S":"{}"}}"#, self.hash_key, self.sort_key)
    }

    fn build_write(&self, kind: WriteKind, condition: Option<Condition>) -> ItemWrite {
        let action = WriteAction { kind, condition };
        let returned_items = ReturnedItems::default();
        ItemWrite { key: self.build_key(), action, returned_items }
    }

    /// Puts an item with the number `revision` and `padding_bytes` of other data.
    pub(crate) fn build_put(&self, revision: i64, padding_bytes: usize, condition: Option<Condition>) -> ItemWrite {
        let revision = format_numbers(&[("revision", revision)]);
        let padding = "x".repeat(padding_bytes);
        let item = Item::from_json(&format!(r#"{{{},{revision},"pad":{{"S":"{padding}"}}}}"#, self.format_key()));
        self.build_write(WriteKind::Put(item.expect("a workload's item is valid")), condition)
    }

    /// `values` is the members of a JSON object.
    pub(crate) fn build_update(&self, text: &str, values: &str, condition: Option<Condition>) -> ItemWrite {
        let update = Update::parse(text, &format!("{{{}}}", self.format_key()), &format!("{{{values}}}"));
        self.build_write(WriteKind::Update(update.expect("a workload's update is valid")), condition)
    }
}

/// Repeats `call` until it returns a value, which shows progress once the faults have ended.
async fn require_success<T>(description: &str, mut call: impl AsyncFnMut() -> Result<Option<T>>) -> Result<T> {
    for _ in 0..MAX_FAULT_FREE_CALL_COUNT {
        if let Some(value) = call().await? {
            return Ok(value);
        }
    }
    bail!("no progress: {description} failed in call_count={MAX_FAULT_FREE_CALL_COUNT} calls without any fault")
}

pub(crate) struct Workloads {
    simulation: Simulation,
    pub table_ids: [TableId; 4],
    registers: Rc<Registers>,
    bank: Rc<Bank>,
    trades: Trades,
    queues: Queues,
    overwrites: Rc<Overwrites>,
}

impl Workloads {
    pub async fn create_tables(simulation: &Simulation) -> Result<Self> {
        let create_table = |name| simulation.create_table(name);
        let [registers, bank, trades, queues] = ["registers", "bank", "trades", "queues"].map(create_table);
        let table_ids: [TableId; 4] = try_join4(registers, bank, trades, queues).await?.into();
        Ok(Self {
            simulation: simulation.clone(),
            table_ids,
            registers: Rc::new(Registers::new(simulation.clone(), table_ids[0])),
            bank: Rc::new(Bank::new(simulation.clone(), table_ids[1])),
            trades: Trades::new(simulation.clone(), table_ids[2]),
            queues: Queues::new(simulation.clone(), table_ids[3]),
            overwrites: Rc::new(Overwrites::new(simulation.clone(), [table_ids[2], table_ids[1]])),
        })
    }

    /// Returns when the fault phase has ended and every call has an outcome.
    pub async fn run_traffic(&self) -> Result<()> {
        let registers = self.registers.run_traffic();
        let bank = self.bank.run_traffic();
        let queues = try_join(self.queues.run_traffic(), check_reused_ids(&self.simulation, self.table_ids[3]));
        try_join5(registers, bank, self.trades.run_traffic(), queues, self.overwrites.run_traffic()).await.map(drop)
    }

    /// Reads everything, checks it against the recorded calls, and requires that new writes succeed.
    pub async fn verify_results(&self) -> Result<()> {
        let registers = self.registers.verify_history();
        let bank = self.bank.verify_accounts();
        try_join4(registers, bank, self.trades.verify_owners(), self.queues.verify_entries()).await?;
        self.overwrites.verify_revisions().await?;
        contention::check_contention(&self.simulation, &self.table_ids).await
    }

    /// Requires that every gateway commits a transaction on all tables, and reads its items back.
    pub async fn check_gateways(&self) -> Result<()> {
        let simulation = &self.simulation;
        let check_gateway = async |machine| {
            let addresses = self.table_ids.map(|id| ItemAddress::new(id, u64::MAX - 1 - machine as u64, 0));
            let send = |request| simulation.send_request_to(machine, request, simulation.get_time() + REQUEST_TIMEOUT);
            require_success(&format!("a transaction through machine={machine}"), async || {
                let writes = addresses.iter().map(|address| address.build_put(0, 0, None)).collect();
                let result = send(ClientRequest::Transaction(simulation.build_transaction(writes))).await;
                Ok(matches!(result, Some(Ok(ClientResponse::Transaction(TransactionResult::Committed(_)))))
                    .then_some(()))
            })
            .await?;
            let items = require_success(&format!("a read through machine={machine}"), async || {
                let result = send(ClientRequest::Read(addresses.iter().map(ItemAddress::build_key).collect(), 1)).await;
                Ok(if let Some(Ok(ClientResponse::Items(items))) = result { Some(items) } else { None })
            })
            .await?;
            ensure!(items.iter().all(Option::is_some), "machine={machine} read items={items:?} after their commit");
            Ok(())
        };
        let machines = simulation.get_world().list_machines();
        try_join_all(machines.into_iter().map(check_gateway)).await.map(drop)
    }
}
