//! Executes the history planner's operations over HTTP, and records them.
//!
//! A register is one item: `entries` is its list, and its group is the hash key. Invariant: one thread records the
//! whole history with one clock, on keys that no other process or run uses.

use std::cell::RefCell;
use std::io::Write;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Instant;

use anyhow::{Context as _, Result, ensure};
use serde_json::{Value, json};

use crate::client::{CallError, Client, Exchange, generate_uuid};
use crate::context::Context;
use crate::driver::Traffic;
use crate::history::{
    Access, History, Operation, OperationKind, Outcome, Planner, REGISTERS_PER_GROUP, RegisterId, check_history,
};
use crate::report::{Completion, HistorySummary, RequestClass, RequestResult};

const ACTIVE_GROUP_COUNT: u64 = 4;
/// Bounds the memory of the record to about 1 GB.
const MAX_OPERATION_COUNT: usize = 2_000_000;

pub(crate) struct HistoryTraffic {
    client: Client,
    table: String,
    key_prefix: String,
    clock_origin: Instant,
    planner: RefCell<Planner>,
    operations: RefCell<Vec<Operation>>,
    /// Set when the workload beside which the history clients run has ended.
    should_stop: Arc<AtomicBool>,
}

impl HistoryTraffic {
    pub fn new(context: &Arc<Context>, table: String, should_stop: Arc<AtomicBool>) -> Rc<Self> {
        Rc::new(Self {
            client: Client::new(context),
            table,
            key_prefix: generate_uuid().to_string(),
            clock_origin: Instant::now(),
            planner: RefCell::new(Planner::new(fastrand::u64(..), ACTIVE_GROUP_COUNT)),
            operations: RefCell::default(),
            should_stop,
        })
    }

    /// Reads every register once more, checks the history and writes it to `--history`.
    pub async fn finish_history(&self) -> Result<HistorySummary> {
        let context = &self.client.context;
        context.report_error(self.read_all_registers().await.context("the final reads of the history failed"));
        let history = History { operations: self.operations.take() };
        check_history(&history).iter().for_each(|anomaly| context.report_violation(format!("history: {anomaly}")));
        if let Some(path) = &context.arguments.history {
            let write_file = || {
                let mut writer = std::io::BufWriter::new(std::fs::File::create(path)?);
                serde_json::to_writer(&mut writer, &history)?;
                writer.flush()
            };
            write_file().with_context(|| format!("cannot write --history={}", path.display()))?;
        }
        let count_outcomes = |outcomes: &[Outcome]| {
            history.operations.iter().filter(|operation| outcomes.contains(&operation.outcome)).count() as u64
        };
        Ok(HistorySummary {
            operation_count: history.operations.len() as u64,
            acknowledged_count: count_outcomes(&[Outcome::Acknowledged]),
            unknown_count: count_outcomes(&[Outcome::TimedOut, Outcome::Unknown]),
        })
    }

    async fn read_all_registers(&self) -> Result<()> {
        let queries = self.planner.borrow().plan_final_reads(self.get_time_ns());
        for mut query in queries {
            let (name, request) = self.build_request(&query);
            self.store_read_results(&mut query, &self.client.call_with_json(name, &request).await?)?;
            query.outcome = Outcome::Acknowledged;
            query.completed_at_ns = self.get_time_ns();
            self.operations.borrow_mut().push(query);
        }
        Ok(())
    }

    fn get_time_ns(&self) -> u64 {
        self.clock_origin.elapsed().as_nanos() as u64
    }

    fn build_key(&self, register: RegisterId) -> Value {
        let hash_key = format!("{}#{}", self.key_prefix, register / REGISTERS_PER_GROUP);
        json!({"pk": {"S": hash_key}, "sk": {"S": register.to_string()}})
    }

    /// Returns the name of the transaction action for `access`, and its parameters.
    fn build_action(&self, access: &Access) -> (&'static str, Value) {
        let mut action = json!({"TableName": self.table, "Key": self.build_key(access.get_register())});
        match access.get_expected_length() {
            Some(0) => action["ConditionExpression"] = json!("attribute_not_exists(entries)"),
            Some(length) => {
                action["ConditionExpression"] = json!("size(entries) = :length");
                action["ExpressionAttributeValues"][":length"] = json!({"N": length.to_string()});
            }
            None => {}
        }
        match access {
            Access::Read { .. } => ("Get", action),
            Access::Check { .. } => ("ConditionCheck", action),
            Access::Append { write_id, .. } => {
                action["UpdateExpression"] = json!("SET entries = list_append(if_not_exists(entries, :empty), :new)");
                action["ExpressionAttributeValues"][":empty"] = json!({"L": []});
                action["ExpressionAttributeValues"][":new"] = json!({"L": [{"N": write_id.to_string()}]});
                ("Update", action)
            }
        }
    }

    fn build_request(&self, operation: &Operation) -> (&'static str, Value) {
        let list_actions = || -> Vec<Value> {
            let actions = operation.accesses.iter().map(|access| self.build_action(access));
            actions.map(|(name, parameters)| json!({name: parameters})).collect()
        };
        let (_, mut first_action) = self.build_action(&operation.accesses[0]);
        match operation.kind {
            OperationKind::Read => {
                first_action["ConsistentRead"] = json!(true);
                ("GetItem", first_action)
            }
            OperationKind::Write => ("UpdateItem", first_action),
            OperationKind::ReadTransaction => ("TransactGetItems", json!({"TransactItems": list_actions()})),
            OperationKind::WriteTransaction => {
                let token = generate_uuid().to_string();
                ("TransactWriteItems", json!({"TransactItems": list_actions(), "ClientRequestToken": token}))
            }
            OperationKind::Query => {
                let request = json!({
                    "TableName": self.table,
                    "ConsistentRead": true,
                    "KeyConditionExpression": "pk = :pk",
                    "ExpressionAttributeValues": {":pk": first_action["Key"]["pk"]},
                });
                ("Query", request)
            }
        }
    }

    /// Copies the lists in `response` into the reads of `operation`. A register that the response omits is empty.
    fn store_read_results(&self, operation: &mut Operation, response: &Value) -> Result<()> {
        let list_elements = |name| response[name].as_array().into_iter().flatten();
        let transaction_items = list_elements("Responses").filter_map(|element| element.get("Item"));
        ensure!(response.get("LastEvaluatedKey").is_none(), "a Query of a few small items returned a partial page");
        for item in response.get("Item").into_iter().chain(transaction_items).chain(list_elements("Items")) {
            let read = operation.accesses.iter_mut().find_map(|access| {
                let key = self.build_key(access.get_register());
                let Access::Read { write_ids, .. } = access else { return None };
                (key["pk"] == item["pk"] && key["sk"] == item["sk"] && write_ids.is_empty()).then_some(write_ids)
            });
            let parse_element = |element: &Value| element["N"].as_str()?.parse().ok();
            let list =
                item["entries"]["L"].as_array().and_then(|elements| elements.iter().map(parse_element).collect());
            let (read, list) =
                read.zip(list).with_context(|| format!("a history read returned the wrong item={item}"))?;
            *read = list;
        }
        Ok(())
    }
}

impl Traffic for HistoryTraffic {
    async fn execute_request(self: &Rc<Self>, exchange: &mut Exchange, _elapsed_fraction: f64) -> Option<Completion> {
        let mut operation = self.planner.borrow_mut().plan_operation(self.get_time_ns());
        let (name, request) = self.build_request(&operation);
        append!(exchange.start_body(), "{request}");
        let result = self.client.call_operation(name, exchange).await;
        operation.completed_at_ns = self.get_time_ns();
        operation.outcome = match result {
            Ok(()) => {
                let result =
                    exchange.parse_response().and_then(|response| self.store_read_results(&mut operation, &response));
                self.client.context.report_error(result).map_or(Outcome::Unknown, |()| Outcome::Acknowledged)
            }
            Err(CallError::ConditionFailed(access_index)) => Outcome::ConditionFailed { access_index },
            Err(CallError::Refused(_) | CallError::Rejected { .. }) => Outcome::Refused,
            Err(CallError::TimedOut(_)) => Outcome::TimedOut,
            Err(CallError::Unanswered(_)) => Outcome::Unknown,
        };
        self.planner.borrow_mut().observe_operation(&operation);
        let completion = describe_completion(&operation);
        self.operations.borrow_mut().push(operation);
        Some(completion)
    }

    fn is_exhausted(&self) -> bool {
        self.should_stop.load(Ordering::Relaxed) || self.operations.borrow().len() >= MAX_OPERATION_COUNT
    }
}

fn describe_completion(operation: &Operation) -> Completion {
    let class = match operation.kind {
        OperationKind::Read => RequestClass::GetItem,
        OperationKind::Write => RequestClass::UpdateItem,
        OperationKind::ReadTransaction => RequestClass::TransactGet,
        OperationKind::WriteTransaction => RequestClass::TransactWrite,
        OperationKind::Query => RequestClass::Query,
    };
    let result = match operation.outcome {
        Outcome::Acknowledged => RequestResult::Succeeded,
        Outcome::ConditionFailed { .. } => RequestResult::ConditionFailed,
        Outcome::Refused | Outcome::TimedOut | Outcome::Unknown => RequestResult::Failed,
    };
    let item_write_count = operation.accesses.iter().filter(|access| matches!(access, Access::Append { .. })).count();
    Completion { item_write_count, ..Completion::without_writes(class, result) }
}
