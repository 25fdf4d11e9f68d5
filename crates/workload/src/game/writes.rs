//! Sends the game's writes, and resolves those whose outcome is unknown.
//!
//! Invariant: a slot stays pending until its write's outcome is known, from the answer or from a later read. Only an
//! acknowledged write counts as throughput.

use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use serde::Deserialize;
use serde_json::Value;

use super::bulk::read_records;
use super::key::{Holder, Key};
use super::planner::{SlotWrite, WritePlan};
use super::record::{Record, decode_slot};
use super::request::append_write_request;
use super::traffic::GameTraffic;
use crate::arguments::Variant;
use crate::client::{CallError, Exchange};
use crate::report::{Completion, RequestClass, RequestResult};

/// Returns whether a BatchWriteItem response reports that every item was written.
pub(super) fn is_batch_complete(exchange: &Exchange) -> bool {
    let response = exchange.parse_response::<Value>();
    response.is_ok_and(|response| response["UnprocessedItems"].as_object().is_none_or(|tables| tables.is_empty()))
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct BatchWriteResponse<'a> {
    #[serde(borrow)]
    unprocessed_items: BTreeMap<String, Vec<WriteRequest<'a>>>,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
enum WriteRequest<'a> {
    #[serde(rename_all = "PascalCase")]
    PutRequest {
        #[serde(borrow)]
        item: Record<'a>,
    },
}

/// Returns the keys that a BatchWriteItem has not written. It has written all others.
pub(super) fn list_unprocessed_keys(exchange: &Exchange) -> Result<Vec<Key>> {
    let response: BatchWriteResponse = exchange.parse_response()?;
    response.unprocessed_items.values().flatten().map(|WriteRequest::PutRequest { item }| item.parse_key()).collect()
}

impl GameTraffic {
    pub(super) async fn execute_write(self: &Rc<Self>, plan: WritePlan, exchange: &mut Exchange) -> Completion {
        let context = &self.client.context;
        let is_non_commuting = context.arguments.variant == Some(Variant::NonCommuting);
        let operation = append_write_request(exchange.start_body(), &self.population, &plan, is_non_commuting);
        let slot_holders = plan.list_item_writes().map(|write| write.key.holder);
        let holders = slot_holders.chain(plan.accounts.iter().map(|write| write.holder));
        let mut completion = Completion {
            class: plan.class,
            result: RequestResult::Failed,
            item_write_count: plan.count_item_writes(),
            written_players: holders.filter_map(Holder::get_player).collect(),
        };
        let previous_market_count = self.market_update_count.get();
        match self.client.call_operation(operation, exchange).await {
            Ok(()) if plan.class == RequestClass::BatchWrite && !is_batch_complete(exchange) => {
                let Some(unprocessed_keys) = context.report_error(list_unprocessed_keys(exchange)) else {
                    self.resolve_later(plan, Duration::ZERO);
                    return completion;
                };
                if unprocessed_keys.len() < plan.slots.len() {
                    self.last_write_time.set(Instant::now());
                }
                self.end_writes(plan, |write| !unprocessed_keys.contains(&write.key));
            }
            Ok(()) => {
                completion.result = RequestResult::Succeeded;
                self.last_write_time.set(Instant::now());
                self.acknowledged_update_count.update(|count| count + plan.accounts.len() as u64);
                if plan.accounts.iter().any(|write| write.holder == Holder::Market) {
                    self.market_update_count.update(|count| count.max(previous_market_count + 1));
                }
                self.end_writes(plan, |_| true);
            }
            Err(error @ (CallError::TimedOut(_) | CallError::Unanswered(_))) => {
                self.unknown_update_count.update(|count| count + plan.accounts.len() as u64);
                let has_arrived = matches!(error, CallError::TimedOut(_));
                self.resolve_later(
                    plan,
                    if has_arrived { Duration::ZERO } else { context.arguments.max_network_delay },
                );
            }
            Err(error) => {
                if let CallError::ConditionFailed(action_index) = error {
                    completion.result = RequestResult::ConditionFailed;
                    context.report_error(check_failed_condition(&plan, action_index));
                }
                self.end_writes(plan, |_| false);
            }
        }
        completion
    }

    fn end_writes(&self, plan: WritePlan, is_applied: impl Fn(&SlotWrite) -> bool) {
        let mut planner = self.planner.borrow_mut();
        for write in &plan.slots {
            self.client.context.report_error(match self.write_ahead_queue {
                Some(_) => planner.inventory.end_write(write.slot_index, is_applied(write)),
                None => planner.end_write(write, is_applied(write)),
            });
        }
        if let Some(queue) = &self.write_ahead_queue
            && !plan.slots.iter().any(is_applied)
        {
            queue.borrow_mut().enqueue_plan(plan, true);
        }
    }

    /// Reads the slots of `plan` after `arrival_delay` and `--in-doubt-delay`, by which time the write has applied or never
    /// will.
    fn resolve_later(self: &Rc<Self>, plan: WritePlan, arrival_delay: Duration) {
        let delay = self.client.context.arguments.in_doubt_delay;
        self.last_in_doubt_deadline.update(|deadline| deadline.max(Instant::now() + arrival_delay + delay));
        if plan.slots.is_empty() {
            return;
        }
        // A fill's reads would count as clients' traffic, to which the nodes' batch writes yield.
        if self.planner.borrow().is_idempotent() {
            self.uncertain_fill_slots.borrow_mut().extend(plan.slots.iter().map(|write| write.slot_index));
            return self.end_writes(plan, |_| false);
        }
        self.in_doubt_count.update(|count| count + 1);
        let traffic = self.clone();
        tokio::task::spawn_local(async move {
            tokio::time::sleep(arrival_delay).await;
            let mut unresolved_plan = Some(plan);
            while let Some(plan) = unresolved_plan {
                tokio::time::sleep(delay).await;
                unresolved_plan = traffic.resolve_write(plan).await;
            }
            traffic.in_doubt_count.update(|count| count - 1);
        });
    }

    /// Returns `plan` if its slots should be read again. After the resolution deadline they stay pending, and their shard
    /// stores no digest.
    async fn resolve_write(&self, plan: WritePlan) -> Option<WritePlan> {
        let context = &self.client.context;
        let _permit = self.resolver_permits.acquire().await;
        if self.resolution_deadline.get().is_some_and(|deadline| Instant::now() > deadline) {
            return None;
        }
        let writes: Vec<SlotWrite> = plan.list_item_writes().collect();
        let keys: Vec<Key> = writes.iter().map(|write| write.key).collect();
        let begin_read =
            |write: &SlotWrite| self.planner.borrow().inventory.begin_read(write.slot_index).with_key(write.key);
        let starts: Vec<_> = writes.iter().map(begin_read).collect();
        let mut applied_flags = vec![false; keys.len()];
        let result = read_records(&self.client, &self.population, &keys, |index, record| {
            let observed = decode_slot(keys[index], record)?;
            applied_flags[index] = observed.has_same_content(writes[index].new_state);
            // A fill may overwrite unknown content.
            if plan.is_fill { Ok(()) } else { self.planner.borrow_mut().inventory.check_read(starts[index], observed) }
        });
        if result.await.is_err() {
            return Some(plan);
        }
        if !plan.is_fill && applied_flags.contains(&true) && applied_flags.contains(&false) {
            context.report_violation(format!("partial transaction: keys={keys:?}, applied={applied_flags:?}"));
        }
        let is_applied = |write: &SlotWrite| keys.iter().zip(&applied_flags).any(|entry| entry == (&write.key, &true));
        self.end_writes(plan, is_applied);
        None
    }
}

/// Only the market's balance can fail a condition. Any other failure means that the stored data is wrong.
fn check_failed_condition(plan: &WritePlan, action_index: usize) -> Result<()> {
    if let Some(write) = plan.list_item_writes().nth(action_index) {
        anyhow::bail!("stale read or lost write: a condition found {:?} not in state {:?}", write.key, write.old_state);
    }
    let account = plan.accounts.get(action_index - plan.list_item_writes().count());
    let is_withdrawal = account.is_some_and(|write| write.holder == Holder::Market && write.amount < 0);
    ensure!(is_withdrawal, "a true condition failed on the account of {:?}", account.map(|write| write.holder));
    Ok(())
}
