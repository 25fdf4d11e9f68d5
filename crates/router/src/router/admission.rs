//! Starts a client's request once flow control admits it, or refuses it.

use super::Router;
use crate::RouterContext;
use crate::addressing::{Resolver, Target};
use crate::calls::{Calls, Owner};
use crate::coordinator::Coordinator;
use crate::flow::{Admission, PendingRequest};
use crate::operation::{Operation, Step};
use crate::read::ReadTransaction;
use crate::scan::Scan;
use coppicedb_protocol::{
    AttemptId, ClientError, ClientRequest, ClientResponse, FailureCause, GroupRequest, MonotonicTime, Overload, Page,
    ReadItems, ReadMode,
};

impl Router {
    /// Starts a data request, whose result appears in [`RouterOutput::responses`] shortly after `deadline` at the
    /// latest. Catalog requests belong to the control plane and are refused.
    pub fn submit_request(
        &mut self,
        context: &mut RouterContext<'_>,
        token: u64,
        request: ClientRequest,
        deadline: MonotonicTime,
    ) {
        let waiting_count = self.calls.flow.get_waiting_count();
        self.admit_request(context, PendingRequest::new(token, request, deadline, context.now), false);
        self.counters.delayed_request_count += (self.calls.flow.get_waiting_count() - waiting_count) as u64;
    }

    fn admit_request(&mut self, context: &mut RouterContext<'_>, pending: PendingRequest, has_waited: bool) {
        let Calls { routes, flow, outages, .. } = &mut self.calls;
        let mut group_ids = Resolver { routes, map: context.map }.list_groups(&pending.request);
        if pending.deferred_refusal.is_some() {
            // The ledger key's group is the first.
            group_ids.truncate(1);
        }
        let find_refusal = |&id| outages.find_refusal(id, || flow.count_client_calls(id), context.now);
        let admission = match group_ids.iter().find_map(find_refusal) {
            Some(overload) => Admission::Refused(pending, overload),
            None => flow.admit_request(pending, &group_ids, has_waited, context.now),
        };
        match admission {
            Admission::Started(pending) => self.start_request(context, pending),
            Admission::Queued => {}
            Admission::Refused(pending, overload) => self.handle_refusal(context, pending, overload),
        }
    }

    /// Refuses `pending`, after a check of its token if it is a transaction and only an item's group is unresponsive.
    /// An overloaded group that answers causes no check, which would add load for each refused request.
    fn handle_refusal(&mut self, context: &mut RouterContext<'_>, mut pending: PendingRequest, overload: Overload) {
        let Calls { routes, outages, .. } = &self.calls;
        let resolver = Resolver { routes, map: context.map };
        if let ClientRequest::Transaction(transaction) = &pending.request
            && pending.deferred_refusal.is_none()
            && context.now < pending.deadline
            && let Target::Group(ledger_group_id) = resolver.resolve_client_key(&transaction.ledger_key)
            && overload.group_id.is_some_and(|id| id != ledger_group_id && outages.is_unresponsive(id, context.now))
        {
            pending.deferred_refusal = Some(overload);
            return self.admit_request(context, pending, false);
        }
        self.refuse_request(pending.token, &pending.request, overload);
    }

    /// Starts the waiting requests that have their credits, and refuses those that have timed out.
    pub(super) fn serve_waiting_requests(&mut self, context: &mut RouterContext<'_>) {
        let resolver = Resolver { routes: &self.calls.routes, map: context.map };
        let round_trip = self.calls.round_trips.get_median();
        for (pending, overload) in
            self.calls.flow.handle_tick(resolver, context.queueing_delay, round_trip, context.now)
        {
            match overload {
                Some(overload) => self.handle_refusal(context, pending, overload),
                None => self.admit_request(context, pending, true),
            }
        }
        while let Some(pending) = self.calls.flow.pop_ready_request(context.now) {
            self.admit_request(context, pending, true);
        }
    }

    fn start_request(&mut self, context: &mut RouterContext<'_>, pending: PendingRequest) {
        let PendingRequest { token, request, deadline, deferred_refusal, .. } = pending;
        match request {
            _ if Some(deadline) <= self.max_obsolete_deadline => {
                self.refuse_request(token, &request, "the node's cluster map was replaced after a rollback of disks");
            }
            ClientRequest::Write(write, call) => {
                self.calls.start_call(
                    Owner::Client { token },
                    None,
                    GroupRequest::Write { write, call },
                    None,
                    deadline,
                );
            }
            ClientRequest::Read(keys, _) if keys.is_empty() => {
                self.respond(token, Ok(ClientResponse::Items(ReadItems::new())), 0);
            }
            ClientRequest::Read(keys, _) if keys.len() == 1 => {
                let priority = AttemptId { time: context.clock.issue_timestamp(), node_id: self.node_id };
                let request = GroupRequest::Read { keys, mode: ReadMode::Complete, priority };
                self.calls.start_call(Owner::Client { token }, None, request, None, deadline);
            }
            ClientRequest::Read(keys, _) => {
                self.start_operation(context, token, |step| {
                    Operation::Read(ReadTransaction::start(step, keys, deadline))
                });
            }
            ClientRequest::Scan(scan, _) | ClientRequest::Query(scan, _) if scan.range.is_empty() => {
                self.respond(token, Ok(ClientResponse::Page(Page::default())), 0);
            }
            ClientRequest::Scan(scan, _) => {
                self.start_operation(context, token, |step| Operation::Scan(Scan::start(step, scan, deadline)));
            }
            ClientRequest::Query(scan, _) => {
                self.start_operation(context, token, |step| Operation::Scan(Scan::start_query(step, scan, deadline)));
            }
            ClientRequest::Transaction(transaction) => {
                let start = |step: &mut Step<'_>| {
                    Operation::Transaction(Coordinator::start(step, transaction, deferred_refusal, deadline))
                };
                self.start_operation(context, token, start);
            }
            ClientRequest::Catalog(_) | ClientRequest::Job(_) | ClientRequest::FindWrites { .. } => {
                self.refuse_request(token, &request, "the request has no keys to route")
            }
        }
        self.run_calls(context);
    }

    /// Fails `request` without executing it. The outcome of a write is unknown if an earlier try of its call exists.
    pub fn refuse_request(&mut self, token: u64, request: &ClientRequest, cause: impl Into<FailureCause>) {
        let error = match request.get_call() {
            Some(call) if call.is_possible_retry() => ClientError::Unknown(cause.into()),
            _ => ClientError::Refused(cause.into()),
        };
        self.push_response(token, Err(error));
    }
}
