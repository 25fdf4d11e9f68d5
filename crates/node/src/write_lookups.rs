//! Asks every data group whether another try of a plain write was executed on a deleted table.
//!
//! A hit renews the record, so it is reported only after the controller has renewed the table's name too. Without the
//! name, no gateway would look for the record.
//!
//! Invariant: a lookup ends as a miss only if every group has shown that it has no record.

use crate::calls::CallOrigin;
use crate::node::Node;
use crate::recreated_tables::PendingWrite;
use coppicedb_controller::encode_catalog_request;
use coppicedb_model::TableId;
use coppicedb_protocol::{
    AMBIGUOUS_CALL_REASON, CallIdentity, CatalogRequest, CatalogResponse, ClientError, ClientResponse, ClientResult,
    FailureCause, GroupId, GroupRequest, GroupResponse, GroupResult, Limit, MonotonicTime,
};

pub(crate) const UNAVAILABLE_GROUP_REASON: &str = "a replica group that may hold another try is unavailable";
const DELETED_TABLE_REASON: &str = "another try may have been executed on a deleted table with that name";

/// What waits for a lookup.
pub(crate) enum LookupOwner {
    /// A write to a table that was created again, which is routed after a miss.
    Write(PendingWrite),
    /// A [`coppicedb_protocol::ClientRequest::FindWrites`].
    Query { token: u64, calls: Vec<CallIdentity>, deadline: MonotonicTime },
}

enum Stage {
    FindingName,
    AskingGroups { unanswered_count: usize, has_failed: bool, recorded_result: Option<ClientResult> },
    RenewingName(ClientResult),
}

pub(crate) struct WriteLookup {
    owner: LookupOwner,
    table_name: String,
    stage: Stage,
}

impl Node {
    pub(crate) fn start_lookup(&mut self, owner: LookupOwner, table_name: String) {
        let is_query = matches!(owner, LookupOwner::Query { .. });
        let index = self.write_lookups.insert(WriteLookup { owner, table_name, stage: Stage::FindingName });
        if let Err(overload) = self.check_call_count(Limit::RetryLookups) {
            self.fail_lookup(index, overload);
        } else if is_query {
            self.ask_controller(index, |name| CatalogRequest::FindDeleted { name });
        } else {
            self.ask_groups(index, self.map.iterate_active_data_groups().map(|group| group.id).collect());
        }
    }

    fn start_lookup_call(&mut self, index: usize, group_id: GroupId, request: GroupRequest) {
        let (LookupOwner::Write(PendingWrite { deadline, .. }) | LookupOwner::Query { deadline, .. }) =
            self.write_lookups[index].owner;
        self.start_call(CallOrigin::RetryLookup { index }, group_id, request, Some(deadline));
    }

    fn ask_controller(&mut self, index: usize, create_request: fn(String) -> CatalogRequest) {
        let request = encode_catalog_request(create_request(self.write_lookups[index].table_name.clone()));
        self.start_lookup_call(index, GroupId::CONTROLLER, request);
    }

    fn ask_groups(&mut self, index: usize, group_ids: Vec<GroupId>) {
        let lookup = &mut self.write_lookups[index];
        let (calls, table_id, returned_paths) = match &lookup.owner {
            LookupOwner::Write(PendingWrite { write, call, .. }) => {
                (vec![*call], TableId::from_key(&write.key), write.get_returned_paths())
            }
            LookupOwner::Query { calls, .. } => (calls.clone(), TableId(u32::MAX), None),
        };
        let unanswered_count = calls.len() * group_ids.len();
        if unanswered_count == 0 {
            return self.fail_lookup(index, DELETED_TABLE_REASON);
        }
        lookup.stage = Stage::AskingGroups { unanswered_count, has_failed: false, recorded_result: None };
        for call in calls {
            for &group_id in &group_ids {
                let request = GroupRequest::FindWrite { call, table_id, returned_paths: returned_paths.clone() };
                self.start_lookup_call(index, group_id, request);
            }
        }
    }

    pub(crate) fn finish_lookup_call(&mut self, index: usize, result: GroupResult) {
        let Stage::AskingGroups { unanswered_count, has_failed, recorded_result } =
            &mut self.write_lookups[index].stage
        else {
            return self.finish_controller_call(index, result);
        };
        match result {
            Ok(GroupResponse::Write(result)) => *recorded_result = Some(Ok(ClientResponse::Write(result))),
            Ok(GroupResponse::AmbiguousCall) => {
                *recorded_result = Some(Err(ClientError::Unknown(AMBIGUOUS_CALL_REASON.into())));
            }
            Ok(GroupResponse::Done) => {}
            _ => *has_failed = true,
        }
        *unanswered_count -= 1;
        if *unanswered_count > 0 {
            return;
        }
        match recorded_result.take() {
            Some(result) => {
                self.write_lookups[index].stage = Stage::RenewingName(result);
                self.ask_controller(index, |name| CatalogRequest::RenewDeleted { name });
            }
            None if *has_failed => self.fail_lookup(index, UNAVAILABLE_GROUP_REASON),
            None => self.finish_with_miss(index),
        }
    }

    fn finish_controller_call(&mut self, index: usize, result: GroupResult) {
        let response = self.decode_catalog_result(result);
        let WriteLookup { owner, stage, .. } = &self.write_lookups[index];
        match (stage, owner, response) {
            (Stage::FindingName, _, Some(CatalogResponse::NotFound)) => self.finish_with_miss(index),
            (Stage::FindingName, _, Some(CatalogResponse::DataGroups(group_ids))) => self.ask_groups(index, group_ids),
            (Stage::RenewingName(recorded_result), LookupOwner::Write(pending), response) => {
                let error = ClientError::Unknown(DELETED_TABLE_REASON.into());
                self.respond(pending.token, if response.is_some() { recorded_result.clone() } else { Err(error) });
                self.write_lookups.remove(index);
            }
            (Stage::RenewingName(_), &LookupOwner::Query { token, .. }, _) => {
                self.respond(token, Err(ClientError::Unknown(DELETED_TABLE_REASON.into())));
                self.write_lookups.remove(index);
            }
            _ => self.fail_lookup(index, DELETED_TABLE_REASON),
        }
    }

    fn finish_with_miss(&mut self, index: usize) {
        match self.write_lookups.remove(index).owner {
            LookupOwner::Write(pending) => self.route_write(pending),
            LookupOwner::Query { token, .. } => self.respond(token, Err(ClientError::TableDropped)),
        }
    }

    fn fail_lookup(&mut self, index: usize, cause: impl Into<FailureCause>) {
        match self.write_lookups.remove(index).owner {
            LookupOwner::Write(pending) => self.refuse_write(pending, cause),
            LookupOwner::Query { token, .. } => self.respond(token, Err(ClientError::Refused(cause.into()))),
        }
    }
}
