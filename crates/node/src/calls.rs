//! Requests that the node's own components send to groups through the router, and the other outputs of its leaders.

use crate::groups::LeadershipId;
use crate::message::Message;
use crate::node::Node;
use coppicedb_model::TableId;
use coppicedb_protocol::{
    CallIdentity, GroupId, GroupRequest, GroupResult, JobResponse, LeaderOutput, Limit, MonotonicTime, Overload,
};
use coppicedb_router::RouterMessage;
use std::time::Duration;

/// How long a call of a leader is retried.
const CALL_TIMEOUT: Duration = Duration::from_secs(3);
/// A client request that needs a call is refused while the node has this many in flight.
const MAX_CALL_COUNT: u64 = 4_096;

/// Who receives the result of a call through the router.
pub(crate) enum CallOrigin {
    Leader { id: LeadershipId, call_id: u64 },
    Agent { call_id: u64 },
    Catalog { token: u64, call: Option<CallIdentity> },
    Job { token: u64 },
    ExpiryPermit { expires_at: MonotonicTime },
    RetryLookup { index: usize },
    RetryListing { table_id: TableId, group_id: GroupId },
}

impl Node {
    /// Returns an overload of `limit` if the node cannot start a further call for a client. Lookups and table
    /// operations each count only their own calls, so that calls to an unavailable group refuse no table operation.
    pub(crate) fn check_call_count(&self, limit: Limit) -> Result<(), Overload> {
        let call_count = if limit == Limit::RetryLookups { self.lookup_call_count } else { self.catalog_call_count };
        if call_count < MAX_CALL_COUNT { Ok(()) } else { Err(Overload::new(limit, None, call_count, MAX_CALL_COUNT)) }
    }

    /// Sends `request` to `group_id`, or else to the owner of its key. The default of `deadline` is [`CALL_TIMEOUT`]
    /// from now.
    pub(crate) fn start_call(
        &mut self,
        origin: CallOrigin,
        group_id: impl Into<Option<GroupId>>,
        request: GroupRequest,
        deadline: Option<MonotonicTime>,
    ) {
        self.lookup_call_count += u64::from(matches!(origin, CallOrigin::RetryLookup { .. }));
        self.catalog_call_count += u64::from(matches!(origin, CallOrigin::Catalog { .. }));
        let token = self.call_origins.insert(origin) as u64;
        let deadline = deadline.unwrap_or(self.now + CALL_TIMEOUT);
        self.run_router(|router, context| router.submit_call(context, token, group_id, request, deadline));
    }

    /// Stops sending the writes or the catalog change of the client request with `client_token`.
    pub(crate) fn withdraw_calls(&mut self, client_token: u64) {
        self.router.set_withdrawn(client_token, true);
        let is_own =
            |origin: &CallOrigin| matches!(origin, CallOrigin::Catalog { token, .. } if *token == client_token);
        if let Some((call_token, _)) = self.call_origins.iter().find(|(_, origin)| is_own(origin)) {
            self.router.withdraw_call(call_token as u64);
        }
    }

    pub(crate) fn finish_call(&mut self, token: u64, result: GroupResult) {
        match self.call_origins.remove(token as usize) {
            CallOrigin::Leader { id, call_id } => {
                self.run_groups(|groups, context| groups.handle_call_result(context, id, call_id, result));
            }
            CallOrigin::Agent { call_id } => {
                self.run_agent(|agent, now, _| agent.handle_call_result(now, call_id, result))
            }
            CallOrigin::Catalog { token, call } => {
                self.catalog_call_count -= 1;
                self.finish_catalog_request(token, call, result);
            }
            CallOrigin::Job { token } => self.respond_to_job(token, JobResponse::Call(result)),
            CallOrigin::ExpiryPermit { expires_at } => self.grant_expiry_permit(expires_at, result),
            CallOrigin::RetryLookup { index } => {
                self.lookup_call_count -= 1;
                self.finish_lookup_call(index, result);
            }
            CallOrigin::RetryListing { table_id, group_id } => self.finish_listing_call(table_id, group_id, result),
        }
    }

    pub(crate) fn execute_leader_output(&mut self, id: LeadershipId, output: LeaderOutput) {
        match output {
            LeaderOutput::Call { call_id, group_id, request } => {
                self.start_call(CallOrigin::Leader { id, call_id }, group_id, request, None);
            }
            LeaderOutput::Resume(request_id) => {
                self.run_groups(|groups, context| groups.resume_request(context, id, request_id));
            }
            LeaderOutput::CallOwner { call_id, request } => {
                self.start_call(CallOrigin::Leader { id, call_id }, None, request, None);
            }
            // No coordinator collects votes after its request's deadline.
            LeaderOutput::Recover { attempt, ledger_key, keys, min_age } if min_age > crate::REQUEST_TIMEOUT => {
                self.run_router(|router, context| router.recover_attempt(context, attempt, ledger_key, keys));
            }
            LeaderOutput::Recover { attempt, ledger_key, keys, .. } => {
                self.run_router(|router, context| router.check_attempt(context, attempt, ledger_key, keys));
            }
            LeaderOutput::Wound(attempt) => {
                self.peers.send_message(attempt.node_id, Message::Router(RouterMessage::Wound(attempt)));
            }
            LeaderOutput::AwaitCommit(attempt) => {
                if attempt.node_id != self.get_node_id() {
                    let message = Message::Router(RouterMessage::AwaitCommit(attempt));
                    self.peers.send_message(attempt.node_id, message);
                }
            }
            LeaderOutput::AskVotes { attempt, keys } => {
                let message = RouterMessage::AskVotes { group_id: id.group_id, attempt, keys };
                self.peers.send_message(attempt.node_id, Message::Router(message));
            }
            LeaderOutput::AskDelegation { attempt, keys } => {
                let message = RouterMessage::AskDelegation { group_id: id.group_id, attempt, keys };
                self.peers.send_message(attempt.node_id, Message::Router(message));
            }
            LeaderOutput::PublishRoute(route) => self.router.insert_route(route, &self.map),
            LeaderOutput::Reply { .. } => unreachable!("replies are sent when their barrier passes"),
        }
    }
}
