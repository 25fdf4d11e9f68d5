//! Looks for the earlier tries of a plain write whose table was deleted and created again.
//!
//! Invariant: such a retry is routed only after every data group has said that it has no record of the call. The old
//! table's records can be in any group, and they no longer move, because every group logged the deletion before the name
//! became free.

use crate::node::{CallOrigin, Node};
use coppicedb_model::TableId;
use coppicedb_protocol::*;

/// A retry is refused while this many calls of the node are in flight.
const MAX_CALL_COUNT: usize = 4_096;

/// A retry that waits for the groups' answers.
pub(crate) struct RetryLookup {
    token: u64,
    request: ClientRequest,
    deadline: MonotonicTime,
    unanswered_count: usize,
    has_failed: bool,
    recorded_result: Option<WriteResult>,
}

impl Node {
    pub(crate) fn start_retry(&mut self, token: u64, write: ItemWrite, call: CallIdentity, deadline: MonotonicTime) {
        let table_id = TableId::from_key(&write.key);
        let request = ClientRequest::Write(write, call);
        if table_id >= self.map.next_table_id {
            return self.router.refuse_request(token, &request, "the node's cluster map does not have the table yet");
        }
        if !self.map.has_recent_predecessor(table_id) {
            return self.route_request(token, request, deadline);
        }
        if self.call_origins.len() >= MAX_CALL_COUNT {
            return self.router.refuse_request(token, &request, "too many retries on a new table are in flight");
        }
        let groups = self.map.groups.values().filter(|group| group.is_active && group.id != GroupId::CONTROLLER);
        let group_ids: Vec<_> = groups.map(|group| group.id).collect();
        let unanswered_count = group_ids.len();
        let lookup =
            RetryLookup { token, request, deadline, unanswered_count, has_failed: false, recorded_result: None };
        let index = self.retry_lookups.insert(lookup);
        for group_id in group_ids {
            let request = GroupRequest::FindWrite { call_id: call.id };
            self.start_call(CallOrigin::RetryLookup { index }, group_id, request, Some(deadline));
        }
    }

    pub(crate) fn finish_lookup_call(&mut self, index: usize, result: GroupResult) {
        let lookup = &mut self.retry_lookups[index];
        match result {
            Ok(GroupResponse::Write(result)) => lookup.recorded_result = Some(result),
            Ok(GroupResponse::Done) => {}
            _ => lookup.has_failed = true,
        }
        lookup.unanswered_count -= 1;
        if lookup.unanswered_count > 0 {
            return;
        }
        let RetryLookup { token, request, deadline, has_failed, recorded_result, .. } =
            self.retry_lookups.remove(index);
        match recorded_result {
            Some(result) => self.respond(token, Ok(ClientResponse::Write(result))),
            None if has_failed => self.router.refuse_request(
                token,
                &request,
                "a replica group that may hold an earlier try is unavailable",
            ),
            None => self.route_request(token, request, deadline),
        }
    }
}
