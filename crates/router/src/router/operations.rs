//! Runs the steps of operations, and the loop that passes the results of calls to their owners.

use super::{Router, Slot};
use crate::addressing::{Resolver, Target};
use crate::calls::{Completion, Owner};
use crate::coordinator::Coordinator;
use crate::operation::{Operation, Step, Transition, convert_error};
use crate::resolution::Resolution;
use crate::{CallToken, RouterContext, RouterMessage, TryId};
use coppicedb_protocol::{
    AMBIGUOUS_CALL_REASON, AttemptId, ClientError, ClientResponse, GroupError, GroupRequest, GroupResponse, Keys,
    MonotonicTime, TransactionResult,
};
use smallvec::SmallVec;

impl Router {
    /// Runs `handler` if a coordinator still collects the votes of `attempt`.
    pub(super) fn run_coordinator(
        &mut self,
        context: &mut RouterContext<'_>,
        attempt: AttemptId,
        handler: impl FnOnce(&mut Coordinator, &mut Step<'_>),
    ) {
        let Some(&index) = self.coordinators.get(&attempt) else { return };
        self.step_operation(context, index, self.slots[index].phase, |operation, step| {
            if let Operation::Transaction(coordinator) = operation {
                handler(coordinator, step);
            }
            Transition::Continue
        });
        self.run_calls(context);
    }

    /// Tells the ledger key's owner the verdict, if this node has acknowledged `attempt` and still commits its data keys.
    pub(super) fn send_overdue_verdict(&mut self, context: &mut RouterContext<'_>, attempt: AttemptId) {
        let Some(&index) = self.commits.get(&attempt) else { return };
        self.step_operation(context, index, self.slots[index].phase, |operation, step| {
            if let Operation::Resolution(resolution) = operation {
                resolution.send_verdict(step);
            }
            Transition::Continue
        });
        self.run_calls(context);
    }

    pub(super) fn start_operation(
        &mut self,
        context: &mut RouterContext<'_>,
        token: u64,
        start: impl FnOnce(&mut Step<'_>) -> Operation,
    ) {
        let mut phase = 0;
        let mut step = Step {
            now: context.now,
            node_id: self.node_id,
            map: context.map,
            clock: context.clock,
            calls: &mut self.calls,
            index: self.slots.vacant_key(),
            phase: &mut phase,
            result_bytes: &mut 0,
            last_phase: &mut self.last_phase,
            retry_count: &mut self.counters.transaction_retry_count,
        };
        step.start_phase();
        let operation = start(&mut step);
        self.coordinators.extend(operation.get_running_attempt().map(|attempt| (attempt, step.index)));
        self.slots.insert(Slot {
            operation,
            phase,
            token,
            redirect_count: 0,
            result_bytes: 0,
            awaiting_node_ids: SmallVec::new(),
            is_obsolete: false,
        });
    }

    /// Runs `handler` on the operation at `index`, if it is still in `phase`.
    pub(super) fn step_operation(
        &mut self,
        context: &mut RouterContext<'_>,
        index: usize,
        phase: u64,
        handler: impl FnOnce(&mut Operation, &mut Step<'_>) -> Transition,
    ) {
        let Some(slot) = self.slots.get_mut(index).filter(|slot| slot.phase == phase) else { return };
        let mut step = Step {
            now: context.now,
            node_id: self.node_id,
            map: context.map,
            clock: context.clock,
            calls: &mut self.calls,
            index,
            phase: &mut slot.phase,
            result_bytes: &mut slot.result_bytes,
            last_phase: &mut self.last_phase,
            retry_count: &mut self.counters.transaction_retry_count,
        };
        let token = slot.token;
        let redirect_count = slot.redirect_count;
        let old_attempt = slot.operation.get_running_attempt();
        let transition = handler(&mut slot.operation, &mut step);
        let is_running = matches!(transition, Transition::Continue);
        let attempt = slot.operation.get_running_attempt().filter(|_| is_running);
        if let Some(old_attempt) = old_attempt.filter(|_| attempt != old_attempt) {
            self.coordinators.remove(&old_attempt);
            self.coordinators.extend(attempt.map(|attempt| (attempt, index)));
        }
        match transition {
            Transition::Continue => {}
            Transition::Respond(result) => {
                self.remove_slot(index);
                self.respond(token, result, redirect_count);
            }
            Transition::Commit(timestamp, resolution) => {
                self.commits.insert(resolution.attempt, index);
                slot.operation = Operation::Resolution(resolution);
                self.pending_flushes.extend(slot.awaiting_node_ids.drain(..));
                let response = ClientResponse::Transaction(TransactionResult::Committed(timestamp));
                self.respond(token, Ok(response), redirect_count);
            }
            Transition::Revoke(revocation) => {
                slot.operation = Operation::Revocation(revocation);
                self.respond(token, Err(convert_error(&GroupError::Unknown, true)), redirect_count);
            }
            Transition::ReleaseMarkers(keys) => self.finish_resolution(context, index, keys),
            Transition::Finish => self.finish_resolution(context, index, Keys::new()),
        }
    }

    fn remove_slot(&mut self, index: usize) -> Operation {
        let slot = self.slots.remove(index);
        self.calls.flow.release_result(slot.result_bytes);
        slot.operation
    }

    fn finish_resolution(&mut self, context: &mut RouterContext<'_>, index: usize, marker_keys: Keys) {
        let Operation::Resolution(Resolution { attempt, .. }) = self.remove_slot(index) else { return };
        for slot_indexes in [&mut self.recoveries, &mut self.commits] {
            if slot_indexes.get(&attempt) == Some(&index) {
                slot_indexes.remove(&attempt);
            }
        }
        let resolver = Resolver { routes: &self.calls.routes, map: context.map };
        let targets = resolver.resolve_request(&GroupRequest::Release { attempt, keys: marker_keys });
        for (index, target) in targets.iter().enumerate() {
            if let Target::Group(group_id) = *target
                && !targets[..index].contains(target)
                && let Some(node_id) = self.calls.leaders.choose_node(context, group_id)
            {
                context.transport.send_message(node_id, RouterMessage::ReleaseMarkers(group_id, attempt));
            }
        }
    }

    /// Passes results to their owners and sends the calls that are ready. Results go first, since they cancel calls.
    pub(super) fn run_calls(&mut self, context: &mut RouterContext<'_>) {
        loop {
            while let Some(completion) = self.calls.completions.pop_front() {
                self.deliver_completion(context, completion);
            }
            match self.calls.pop_ready_call(context.now) {
                Some((call_index, Owner::Operation { index, phase }))
                    if self.slots.get(index).is_none_or(|slot| slot.phase != phase) =>
                {
                    self.calls.remove_call(call_index);
                }
                Some((call_index, owner)) => {
                    if self.is_withdrawn(owner) {
                        self.calls.expire_client_write(call_index, context.now);
                    }
                    if matches!(owner, Owner::Operation { index, .. } if self.slots[index].is_obsolete) {
                        self.calls.mark_obsolete(call_index);
                    }
                    self.calls.send_call(context, call_index);
                }
                None => break,
            }
        }
        self.pending_flushes.drain(..).for_each(|node_id| context.transport.flush_messages(node_id));
    }

    /// Returns who waits for the reply to `try_id`, and until when. A transaction is not reported.
    pub fn find_call_token(&self, try_id: TryId) -> Option<(CallToken, MonotonicTime)> {
        let (owner, deadline) = self.calls.find_owner(try_id)?;
        let token = match owner {
            Owner::Client { token } => CallToken::Request(token),
            Owner::Operation { index, phase } => {
                let is_running_scan =
                    |slot: &&Slot| slot.phase == phase && matches!(slot.operation, Operation::Scan(_));
                CallToken::Request(self.slots.get(index).filter(is_running_scan)?.token)
            }
            Owner::External { token } => CallToken::Call(token),
            Owner::Detached => return None,
        };
        Some((token, deadline))
    }

    fn is_withdrawn(&self, owner: Owner) -> bool {
        match owner {
            Owner::Client { token } => self.withdrawn_tokens.contains(&token),
            Owner::Operation { index, .. } => self.withdrawn_tokens.contains(&self.slots[index].token),
            Owner::External { token } => self.withdrawn_call_tokens.contains(&token),
            Owner::Detached => false,
        }
    }

    fn deliver_completion(&mut self, context: &mut RouterContext<'_>, completion: Completion) {
        let Completion { owner, request, mut result, redirect_count } = completion;
        match owner {
            Owner::Client { token } => {
                let result = match result {
                    Ok(GroupResponse::Items { items, .. }) => Ok(ClientResponse::Items(items)),
                    Ok(GroupResponse::Write(result)) => Ok(ClientResponse::Write(result)),
                    Ok(GroupResponse::AmbiguousCall) => Err(ClientError::Unknown(AMBIGUOUS_CALL_REASON.into())),
                    result => {
                        let error = result.err().unwrap_or(GroupError::Unknown);
                        let is_maybe_applied = request.is_client_write() && error == GroupError::Unknown;
                        let is_retry = matches!(request, GroupRequest::Write { call, .. } if call.is_possible_retry());
                        Err(convert_error(&error, is_maybe_applied || is_retry))
                    }
                };
                self.respond(token, result, redirect_count);
            }
            Owner::Operation { index, phase } => {
                if let Some(slot) = self.slots.get_mut(index).filter(|slot| slot.phase == phase) {
                    slot.redirect_count = slot.redirect_count.max(redirect_count);
                    // A no vote holds no intent, so it can be replaced with a refusal.
                    let has_items = |response: &GroupResponse| response.count_item_bytes() > 0;
                    if request.is_item_read() || result.as_ref().is_ok_and(has_items) {
                        slot.result_bytes += self.calls.flow.charge_result(&mut result, slot.result_bytes);
                    }
                }
                self.step_operation(context, index, phase, |operation, step| match operation {
                    Operation::Read(transaction) => transaction.handle_result(step, request, result),
                    Operation::Scan(scan) => scan.handle_result(step, request, result),
                    Operation::Transaction(coordinator) => coordinator.handle_result(step, request, result),
                    Operation::Resolution(resolution) => resolution.handle_result(step, request, result),
                    Operation::Revocation(revocation) => revocation.handle_result(step, request, result),
                });
            }
            Owner::External { token } => self.output.call_results.push((token, result)),
            Owner::Detached => {}
        }
    }
}
