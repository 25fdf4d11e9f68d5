//! What a leader uses of its node, and the node's rules for refusing a request and for sending a reply.

use super::delivery_window::{DeliveryCharge, DeliveryWindow, Destination};
use crate::bulk::{FillStep, ShardBudget, is_feed_fill};
use crate::message::{Message, Reply};
use crate::peers::Peers;
use coppicedb_budget::Step;
use coppicedb_model::TableId;
use coppicedb_protocol::{
    ClusterMap, FeedResponse, GroupError, GroupId, GroupRequest, GroupResponse, GroupResult, HybridClock, Limit,
    MAX_CLEANUP_DELAY, MonotonicTime, NodeId, Overload,
};
use coppicedb_replica::{BarrierToken, ReplicaHost};
use coppicedb_router::{RESERVATION_FORMAT_VERSION, RouteCache, TryId};
use std::time::Duration;

/// The most cached routes that are added to a redirect, beside those of the request's own keys.
const MAX_ADDED_ROUTE_COUNT: usize = 128;
/// A reply with more item bytes is withheld while its requester is backlogged. Gateways limit only their requests'
/// size.
const LARGE_REPLY_BYTES: usize = 8 << 10;
/// About what a page of a backfill, or a chunk of a load, adds to a queue.
const FILL_STEP_BYTES: u64 = 256 << 10;

/// Where the reply to a request goes.
#[derive(Clone, Copy)]
pub(crate) struct Requester {
    pub node_id: NodeId,
    pub try_id: TryId,
    pub group_id: GroupId,
    /// See [`GroupRequest::is_cleanup`].
    pub is_cleanup: bool,
    /// See [`crate::bulk::classify_request`].
    pub bulk_step: Option<Step>,
    /// The reply releases it.
    pub delivery_charge: Option<DeliveryCharge>,
}

/// The parts of the node that leaders use.
pub(crate) struct GroupContext<'a> {
    pub host: &'a mut ReplicaHost,
    pub peers: &'a mut Peers,
    pub clock: &'a mut HybridClock,
    pub map: &'a ClusterMap,
    pub routes: &'a RouteCache,
    pub now: MonotonicTime,
}

/// Decides whether the stores of a group can take the writes that fill feeds.
struct WriteAdmission<'a> {
    host: &'a ReplicaHost,
    map: &'a ClusterMap,
    budget: &'a mut ShardBudget,
    now: MonotonicTime,
}

impl WriteAdmission<'_> {
    /// A backfill or a load yields before a store of the group reaches the backlog at which clients' writes are shed.
    fn admit_fill_step(&mut self, step: FillStep, group_id: GroupId, size_bytes: u64) -> bool {
        let storage = self.host.get_storage();
        let member_ids = self.map.groups.get(&group_id).map_or(&[][..], |group| &group.members);
        let is_behind =
            storage.is_near_write_backlog() || storage.is_log_busy() || self.host.should_pause_bulk_writes(group_id);
        self.budget.admit_fill_step(step, size_bytes, member_ids, is_behind, self.now)
    }

    fn admit_delivery(&mut self, (feed_id, group_id): Destination, size_bytes: u64, is_urgent: bool) -> bool {
        // The group's leader decides which records of a stream a full disk takes.
        if self.host.lacks_space(group_id) {
            return self.map.feeds.get_feed(feed_id).is_some_and(|feed| feed.get_stream().is_some());
        }
        let is_saturated = self.host.is_backlogged(group_id) || self.host.get_storage().get_health().is_backlogged;
        !is_saturated
            && (is_urgent
                || !self.map.is_feed_loading(feed_id)
                || self.admit_fill_step(FillStep::Delivery, group_id, size_bytes))
    }
}

impl GroupContext<'_> {
    fn split_admission(&mut self) -> (&mut DeliveryWindow, WriteAdmission<'_>) {
        let Peers { delivery_window, budget, .. } = self.peers;
        (delivery_window, WriteAdmission { host: self.host, map: self.map, budget, now: self.now })
    }

    /// Charges `request` to the window of deliveries, if it is one.
    pub(super) fn admit_delivery(
        &mut self,
        requester: &mut Requester,
        request: &GroupRequest,
    ) -> Result<(), GroupError> {
        let Some((feed_id, size_bytes)) = request.measure_delivery() else { return Ok(()) };
        // Without reservations, a sender cannot say that a delivery is urgent.
        let is_urgent = self.host.get_storage().get_format_versions().active < RESERVATION_FORMAT_VERSION;
        let (delivery_window, mut admission) = self.split_admission();
        let can_write = || admission.admit_delivery((feed_id, requester.group_id), size_bytes, is_urgent);
        requester.delivery_charge = Some(delivery_window.admit_delivery(requester, feed_id, size_bytes, can_write)?);
        Ok(())
    }

    /// Grants the reservations of deliveries for which there is room, and refuses those that have timed out.
    pub fn answer_reservations(&mut self) {
        for (requester, error) in self.peers.delivery_window.remove_expired(self.now) {
            self.send_reply(requester, Err(error));
        }
        loop {
            let now = self.now;
            let (delivery_window, mut admission) = self.split_admission();
            let can_write =
                |destination, size_bytes, is_urgent| admission.admit_delivery(destination, size_bytes, is_urgent);
            let Some(requester) = delivery_window.grant_reservation(now, can_write) else { return };
            self.send_reply(requester, Ok(GroupResponse::Feed(Box::new(FeedResponse::Done))));
        }
    }

    pub fn send_reply(&mut self, requester: Requester, mut result: GroupResult) {
        if let Some(charge) = requester.delivery_charge {
            self.peers.delivery_window.finish_delivery(charge, self.now);
        }
        if let Err(GroupError::Redirect(routes)) = &mut result {
            self.routes.add_newer_routes(routes, MAX_ADDED_ROUTE_COUNT);
        } else if result.as_ref().is_ok_and(|response| response.count_item_bytes() > LARGE_REPLY_BYTES)
            && self.peers.network.is_backlogged(requester.node_id)
        {
            // A write was executed, so its reply counts as lost. The gateway then gets the result through a retry.
            let overload = Overload::from_backlog(Limit::ReplyBacklog, requester.group_id);
            let is_write = matches!(result, Ok(GroupResponse::Write(_) | GroupResponse::Vote(_)));
            result = Err(if is_write { GroupError::Unknown } else { GroupError::Overloaded(overload) });
        }
        let max_delay = if requester.is_cleanup && result.is_ok() { MAX_CLEANUP_DELAY } else { Duration::ZERO };
        let bulk_charge =
            requester.bulk_step.and_then(|step| self.peers.budget.charge_request(step, &result, self.now));
        let reply = Reply { bulk_charge, ..self.peers.create_reply(requester.try_id, result) };
        self.peers.send_within(requester.node_id, Message::Reply(reply), max_delay);
    }

    /// Sends the `result` of a client's write before the barrier `token` has passed, if the gateway's own follower can
    /// tell when it does. Returns whether it was sent.
    pub(super) fn delegate_reply(&mut self, requester: Requester, token: BarrierToken, result: &GroupResult) -> bool {
        if let Ok(response @ (GroupResponse::Write(_) | GroupResponse::Vote(_))) = result
            && requester.bulk_step.is_none()
            && let Some(condition) = self.host.delegate_barrier(requester.group_id, token, requester.node_id)
            && response.count_item_bytes() <= LARGE_REPLY_BYTES
        {
            let reply = self.peers.create_reply(requester.try_id, result.clone());
            self.peers.send_message(requester.node_id, Message::DelegatedReply(condition, reply));
            return true;
        }
        false
    }

    /// Returns why `request` must not be executed. Only client writes and the fills of feeds are shed: commits, releases and recovery free
    /// resources, so they proceed until `deadline`.
    pub(super) fn find_refusal(
        &mut self,
        group_id: GroupId,
        request: &GroupRequest,
        deadline: MonotonicTime,
    ) -> Option<GroupError> {
        if self.now >= deadline {
            return Some(GroupError::Expired);
        }
        if !request.is_client_write() {
            let must_yield = is_feed_fill(self.map, request)
                && !self.split_admission().1.admit_fill_step(FillStep::Enqueue, group_id, FILL_STEP_BYTES);
            return must_yield.then(|| GroupError::Overloaded(Overload::from_backlog(Limit::StorageBacklog, group_id)));
        }
        // A backup frees the change logs, and a failed job its tables, only while it can save its state. A full disk also
        // causes a backlog, which lasts until then.
        if self.host.lacks_space(group_id) {
            return (!self.is_backup_state_write(request)).then_some(GroupError::DiskFull);
        }
        let is_in_batch = matches!(request, GroupRequest::Write { call, .. } if call.is_in_batch);
        let get_members = || self.map.groups.get(&group_id).map_or(&[][..], |group| &group.members);
        let is_paused = is_in_batch && self.host.should_pause_bulk_writes(group_id);
        let is_shed = is_in_batch && !self.peers.budget.admit_batch_write(request, get_members(), is_paused, self.now);
        let limit = if (is_shed && !is_paused) || self.host.get_storage().get_health().is_backlogged {
            Limit::StorageBacklog
        } else if is_shed || self.host.is_backlogged(group_id) {
            Limit::ReplicationBacklog
        } else {
            return None;
        };
        Some(GroupError::Overloaded(Overload::from_backlog(limit, group_id)))
    }

    fn is_backup_state_write(&self, request: &GroupRequest) -> bool {
        let GroupRequest::Write { write, .. } = request else { return false };
        self.map.tables.get(&TableId::from_key(&write.key)).is_some_and(|table| table.get_kind().is_backup_state())
    }

    pub(super) fn create_not_leader_error(&self, group_id: GroupId) -> GroupError {
        let leader = self.host.get_leader_node(group_id).filter(|&leader| leader != self.peers.node_id);
        GroupError::NotLeader { leader }
    }
}
