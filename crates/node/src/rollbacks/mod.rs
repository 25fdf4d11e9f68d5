//! Keeps a node that a rollback has left out from mixing its later state with that of the restored nodes; see
//! `docs/internals/control-plane.md`.
//!
//! Invariant: if a node has a stamp of a peer, it handles no message of a later process of that peer until that process
//! has shown the stamp, or each of its groups has a voter that was not rolled back. Its replicas send it only queries.
//! The record with a stamp of that process precedes in the log whatever its messages change.

mod distant_peers;
mod inquiry;
mod lineage;
mod notices;
mod sequences;
mod stamps;

use self::inquiry::{Inquiry, InquiryContext, InquiryVerdict, RolledBackPeer};
use self::lineage::{DiskLineage, DiskStamp};
use self::notices::ConflictNotice;
use self::sequences::{PeerSequence, load_peer_sequences};
use crate::DeclaredHistory;
use crate::dispatch::Origin;
use crate::message::Message;
use crate::node::Node;
use crate::peers::is_known_node;
use coppicedb_network::Sender;
use coppicedb_protocol::{DecodeError, MonotonicTime, NodeId, PeerAddress, decode};
use coppicedb_replica::{DiskObjection, ReplicaHost, ReplicaMessage};
use coppicedb_storage::LogSequence;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// The first format version whose nodes exchange stamps.
const LINEAGE_FORMAT_VERSION: u32 = 10;
const LINEAGE_RECORD_KEY: &str = "disk-stamps";
/// The least time between two ticks, and between two queries to one peer.
const TICK_INTERVAL: Duration = Duration::from_millis(100);
/// The least time between two writes of the record. An idle cluster writes none.
const STORE_INTERVAL: Duration = Duration::from_millis(500);
/// How long a message waits for the check of its sender or its receiver.
const HOLD_TIMEOUT: Duration = Duration::from_secs(1);
const MAX_HELD_MESSAGE_COUNT: usize = 16_384;
/// An admitted peer shows for this long after its latest frame that the cluster was not rolled back.
const LIVE_PEER_TIMEOUT: Duration = Duration::from_secs(2);
/// An answer or a notice counts for this long unless it is repeated.
const EVIDENCE_TIMEOUT: Duration = Duration::from_secs(10);

/// The messages with which nodes detect rollbacks.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum LineageMessage {
    /// The stamps of the sender and of the other members of its groups, for the process of the receiver that it has checked.
    Stamps { receiver_incarnation: u64, stamps: Vec<(NodeId, DiskStamp)> },
    /// Asks whether the receiver's directory has had this stamp.
    Query(DiskStamp),
    /// The sender's directory has had the queried stamp. Its latest one follows, unless it cannot store one.
    Current(Option<DiskStamp>),
    /// It has not. `groups` has the voters of each group of the sender's process, and `led_groups` those of each replica
    /// of the sender that has a leader.
    RolledBack {
        lost_stamp: DiskStamp,
        groups: Vec<Vec<NodeId>>,
        led_groups: Vec<Vec<NodeId>>,
        removed_ids: Vec<NodeId>,
        /// The process of each voter in `groups` that is not the first shard of its process.
        process_ids: BTreeMap<NodeId, NodeId>,
        history_ids: Vec<u64>,
        is_lost_before_history: bool,
        /// The directory has the counter of `lost_stamp`, but its log ended before the sequence.
        lacks_only_sequence: bool,
    },
    /// The sender works with the receiver, which has lost its stamps up to `lost_counter`.
    Repaired { lost_counter: u64 },
    /// The sender ignores the receiver, whose state is earlier than its own.
    Conflict(ConflictNotice),
    /// The sender has synced its log up to this sequence.
    SyncedSequence(u64),
    /// Asks for [`Self::Stamps`], although the sender is in no group of the receiver.
    GetStamps,
}

impl LineageMessage {
    /// Returns whether the message belongs to the periodic exchange of stamps, and not to the check of a peer.
    pub fn is_periodic(&self) -> bool {
        matches!(self, Self::Stamps { .. } | Self::GetStamps)
    }
}

#[derive(Default)]
struct PeerSession {
    /// From the peer's latest frame.
    incarnation: Option<u64>,
    /// The process of the peer whose messages are handled.
    admitted_incarnation: Option<u64>,
    /// It is `None` after the loss of the connection.
    last_frame_at: Option<MonotonicTime>,
    /// A frame has arrived since the last announcement.
    is_active: bool,
    /// A replica has sent it a message since then. A removed member gets some too.
    has_replica_output: bool,
    /// It has sent [`LineageMessage::GetStamps`] since then.
    has_requested_stamps: bool,
    /// The [`RollbackDetector::stamp_version`] that this process of the peer has got.
    announced_version: u64,
    /// The latest [`LineageMessage::SyncedSequence`] that the peer was sent.
    reported_sequence: u64,
    queried_at: Option<MonotonicTime>,
    /// The last counter whose loss this process has accepted.
    repaired_counter: Option<u64>,
}

/// The stamps of a node, and what it has concluded from them.
#[derive(Default)]
pub(crate) struct RollbackDetector {
    lineage: DiskLineage,
    /// This run's latest durable stamp.
    synced_stamp: Option<DiskStamp>,
    /// The record that is being written, and its stamp if that is new.
    unsynced_record: Option<(LogSequence, Option<DiskStamp>)>,
    /// The sum of the map's version and the replicas' commit indexes at the latest stamp. `None` makes a new stamp due.
    stamped_progress: Option<u64>,
    has_unstored_stamps: bool,
    /// One of those shows a change. Without a new stamp, an idle node would pass for current after a rollback.
    has_peer_changed: bool,
    /// The sequences that peers have reported last, the latest first.
    latest_sequences: Vec<PeerSequence>,
    has_unstored_sequences: bool,
    /// Enough peers show that the cluster was not rolled back.
    is_confirmed: bool,
    /// Grows whenever an announcement would differ from the previous one.
    stamp_version: u64,
    /// The nodes outside its groups with which this node exchanges stamps.
    distant_peer_ids: Vec<NodeId>,
    /// The version of the map from which those were selected.
    selection_map_version: Option<u64>,
    next_tick: MonotonicTime,
    next_store: MonotonicTime,
    sessions: FxHashMap<NodeId, PeerSession>,
    held_messages: Vec<(MonotonicTime, NodeId, Origin, Message)>,
    held_outputs: Vec<(MonotonicTime, NodeId, ReplicaMessage)>,
    inquiry: Option<Inquiry>,
    /// The cluster was rolled back without this node. It lasts until the process ends.
    is_abandoned: bool,
    /// The latest [`LineageMessage::Conflict`] of each peer.
    conflict_notices: BTreeMap<NodeId, (MonotonicTime, ConflictNotice)>,
    /// The peers that are not checked yet, and for which a replica has had a message in this turn.
    unchecked_receivers: Vec<NodeId>,
    /// The peers whose [`LineageMessage::Current`] waits for the sync of this run's first stamp.
    unanswered_peers: BTreeSet<NodeId>,
}

impl RollbackDetector {
    pub fn load(
        host: &ReplicaHost,
        history: Option<DeclaredHistory>,
        unix_time: Duration,
        is_disk_current: bool,
    ) -> Result<Self, DecodeError> {
        let record = host.get_node_record(LINEAGE_RECORD_KEY).map(|record| decode(record)).transpose()?;
        let mut lineage: DiskLineage = record.unwrap_or_default();
        load_peer_sequences(host, &mut lineage)?;
        let recovered_sequence = host.get_storage().get_synced_sequence().0;
        history.into_iter().for_each(|history| lineage.declare_history(history, recovered_sequence));
        lineage.begin_run(unix_time.as_millis() as u64, !is_disk_current);
        if host.find_disk_objection() == Some(DiskObjection::TruncatedLog) {
            lineage.record_truncation();
        }
        Ok(Self { lineage, ..Self::default() })
    }

    /// Notes a frame of the process `incarnation` of `node_id`, and returns whether its messages need no check.
    fn observe_frame(&mut self, now: MonotonicTime, node_id: NodeId, incarnation: u64) -> bool {
        let session = self.sessions.entry(node_id).or_default();
        (session.is_active, session.last_frame_at) = (true, Some(now));
        if session.incarnation.replace(incarnation) != Some(incarnation) {
            (session.announced_version, session.queried_at) = (0, None);
            if self.lineage.get_peer_stamp(node_id).is_none_or(|stamp| stamp.run_id == incarnation) {
                session.admitted_incarnation = Some(incarnation);
            }
        }
        session.admitted_incarnation == Some(incarnation)
    }

    /// Returns whether a frame of `incarnation` is the first since the connection to that admitted process was lost.
    fn is_reconnection(&self, node_id: NodeId, incarnation: u64) -> bool {
        let session = self.sessions.get(&node_id).filter(|session| session.last_frame_at.is_none());
        session.is_some_and(|session| session.admitted_incarnation == Some(incarnation))
    }

    /// Notes the sync of the record that is being written.
    fn poll_record(&mut self, host: &ReplicaHost) {
        if let Some((_, stamp)) = self.unsynced_record.take_if(|(sequence, _)| host.is_synced(*sequence)) {
            self.synced_stamp = stamp.or(self.synced_stamp.take());
            self.stamp_version += 1;
        }
    }

    /// Keeps `stamp` if it is the latest of `node_id`.
    fn observe_stamp(&mut self, node_id: NodeId, stamp: DiskStamp) {
        let known_stamp = self.lineage.get_peer_stamp(node_id);
        let has_changed = known_stamp.is_none_or(|known| known.change_counter < stamp.change_counter);
        if self.lineage.observe_stamp(node_id, stamp) {
            self.has_unstored_stamps = true;
            self.has_peer_changed |= has_changed;
        }
    }

    /// Returns whether the latest frame of `node_id` came from a process that is not admitted yet.
    pub fn is_check_pending(&self, node_id: NodeId) -> bool {
        self.sessions.get(&node_id).is_some_and(|session| session.incarnation != session.admitted_incarnation)
    }

    /// Returns whether the node sends `node_id` nothing but a [`LineageMessage`].
    pub fn is_peer_excluded(&self, node_id: NodeId) -> bool {
        self.is_abandoned
            || self.inquiry.as_ref().is_some_and(|inquiry| inquiry.rolled_back_peers.contains_key(&node_id))
    }

    /// Returns `message` of a replica if it is to be sent now. Otherwise it waits for the check of its receiver. A query
    /// changes no log, and needs no check.
    pub fn screen_replica_output(
        &mut self,
        now: MonotonicTime,
        node_id: NodeId,
        message: ReplicaMessage,
    ) -> Option<ReplicaMessage> {
        let is_checked = match self.sessions.get_mut(&node_id).filter(|session| session.incarnation.is_some()) {
            Some(session) => {
                session.has_replica_output = true;
                session.incarnation == session.admitted_incarnation
            }
            None => self.lineage.get_peer_stamp(node_id).is_none(),
        };
        if !is_checked && !self.unchecked_receivers.contains(&node_id) {
            self.unchecked_receivers.push(node_id);
        }
        if self.is_peer_excluded(node_id) {
            return None;
        }
        if is_checked || message.is_query() {
            return Some(message);
        }
        if self.held_outputs.len() < MAX_HELD_MESSAGE_COUNT {
            self.held_outputs.push((now, node_id, message));
        }
        None
    }

    /// Drops the messages that must not follow the loss of the connection to `node_id`.
    pub fn handle_peer_lost(&mut self, node_id: NodeId) {
        self.held_messages.retain(|(_, sender_id, ..)| *sender_id != node_id);
        self.held_outputs.retain(|(_, receiver_id, _)| *receiver_id != node_id);
        self.conflict_notices.remove(&node_id);
        self.sessions.entry(node_id).and_modify(|session| session.last_frame_at = None);
    }
}

impl Node {
    /// Notes a frame of the process `incarnation` of `node_id`, and returns whether its messages need no check.
    pub(crate) fn observe_sender(&mut self, node_id: NodeId, incarnation: u64) -> bool {
        // A machine that is restored with its memory keeps its process, but loses its connections. The query precedes
        // every reply, so it rejoins before it can count one.
        let is_reconnection = self.peers.rollbacks.is_reconnection(node_id, incarnation);
        let is_admitted = self.peers.rollbacks.observe_frame(self.now, node_id, incarnation);
        if let Some(stamp) = self.peers.rollbacks.lineage.get_peer_stamp(node_id).filter(|_| is_reconnection) {
            self.send_lineage_message(node_id, LineageMessage::Query(stamp.clone()));
        }
        is_admitted
    }

    /// Returns `message` if it is to be handled now. Otherwise it waits for the check of its sender.
    pub(crate) fn screen_message(&mut self, origin: Origin, message: Message) -> Option<Message> {
        let (Sender::Member(node_id) | Sender::Misdirected(node_id)) = origin.sender else { return Some(message) };
        let detector = &mut self.peers.rollbacks;
        let has_admitted = |session: &PeerSession| session.admitted_incarnation == Some(origin.incarnation);
        let is_admitted =
            !detector.is_abandoned && (origin.is_admitted || detector.sessions.get(&node_id).is_some_and(has_admitted));
        let message = match message {
            Message::Lineage(message) if is_admitted || !message.is_periodic() => {
                if matches!(origin.sender, Sender::Member(_)) {
                    self.handle_lineage_message(node_id, origin.incarnation, *message);
                }
                return None;
            }
            message if is_admitted => return Some(message),
            _ if detector.is_abandoned => return None,
            message => message,
        };
        let has_conflict =
            detector.inquiry.as_ref().is_some_and(|inquiry| inquiry.verdict == InquiryVerdict::GroupRolledBack);
        if detector.held_messages.len() < MAX_HELD_MESSAGE_COUNT
            && !(has_conflict && detector.is_peer_excluded(node_id))
        {
            detector.held_messages.push((self.now, node_id, origin, message));
        }
        self.query_peer(node_id);
        None
    }

    /// Returns whether the agent may send a message to `address`.
    pub(crate) fn admit_agent_output(&self, address: &PeerAddress) -> bool {
        let detector = &self.peers.rollbacks;
        let mut excluded_ids = detector.inquiry.iter().flat_map(|inquiry| inquiry.rolled_back_peers.keys());
        !detector.is_abandoned && !excluded_ids.any(|&id| self.peers.network.get_peer_address(id) == Some(address))
    }

    fn send_lineage_message(&mut self, node_id: NodeId, message: LineageMessage) {
        if node_id != self.get_node_id() {
            self.peers.send_message(node_id, Message::Lineage(Box::new(message)));
        }
    }

    fn query_peer(&mut self, node_id: NodeId) {
        let detector = &mut self.peers.rollbacks;
        let session = detector.sessions.entry(node_id).or_default();
        if session.queried_at.is_some_and(|queried_at| self.now - queried_at < TICK_INTERVAL) {
            return;
        }
        session.queried_at = Some(self.now);
        match (detector.lineage.get_peer_stamp(node_id).cloned(), session.incarnation) {
            (Some(stamp), _) => self.send_lineage_message(node_id, LineageMessage::Query(stamp)),
            // The stamps of other peers have replaced this one.
            (None, Some(incarnation)) => self.admit_peer(node_id, incarnation),
            (None, None) => {}
        }
    }

    fn handle_lineage_message(&mut self, node_id: NodeId, incarnation: u64, message: LineageMessage) {
        tracing::trace!(peer = %node_id, lineage_message = ?message);
        let detector = &mut self.peers.rollbacks;
        match message {
            LineageMessage::Stamps { receiver_incarnation, stamps } => {
                detector.conflict_notices.remove(&node_id);
                if receiver_incarnation != self.peers.network.get_incarnation()
                    || !is_known_node(&self.agent, &self.host, node_id)
                {
                    return;
                }
                for (id, stamp) in stamps.into_iter().filter(|(id, _)| *id != self.peers.node_id) {
                    // Another node's later stamp must not replace the proof of a rollback.
                    if id == node_id || detector.inquiry.is_none() {
                        detector.observe_stamp(id, stamp);
                    }
                }
            }
            LineageMessage::GetStamps => detector.sessions.entry(node_id).or_default().has_requested_stamps = true,
            LineageMessage::Query(stamp) if detector.lineage.contains_stamp(&stamp) => {
                detector.unanswered_peers.insert(node_id);
            }
            LineageMessage::Query(lost_stamp) => {
                let history_ids = detector.lineage.history_ids.clone();
                let is_lost_before_history = detector.lineage.is_lost_before_history(&lost_stamp);
                let lacks_only_sequence = detector.lineage.contains_counter(&lost_stamp);
                // The restart marker, or the process, was rolled back together with the disk.
                let is_member = is_known_node(&self.agent, &self.host, node_id) && !self.map.is_node_removed(node_id);
                if is_member && detector.lineage.require_rejoin(&lost_stamp) {
                    tracing::warn!(peer = %node_id, "a peer knows of a later state of this data directory; rejoining");
                    detector.stamped_progress = None;
                    self.host.rejoin_with_outdated_disk();
                }
                let groups = self.list_voters_of_process();
                let statuses = self.host.list_groups().into_iter().filter_map(|id| self.host.get_status(id));
                let led_groups = statuses
                    .filter(|status| status.leader.is_some_and(|id| status.voters.contains(&id)))
                    .map(|status| status.voters)
                    .collect();
                let removed_ids = self.agent.iterate_removed_nodes().collect();
                let voters = groups.iter().flatten().map(|&id| (id, self.map.get_process_id(id)));
                let process_ids = voters.filter(|(id, process_id)| id != process_id).collect();
                let answer = LineageMessage::RolledBack {
                    lost_stamp,
                    groups,
                    led_groups,
                    removed_ids,
                    process_ids,
                    history_ids,
                    is_lost_before_history,
                    lacks_only_sequence,
                };
                self.send_lineage_message(node_id, answer);
            }
            LineageMessage::Current(stamp) => {
                stamp.into_iter().for_each(|stamp| self.store_stamp_of_new_run(node_id, stamp));
                self.handle_current_peer(node_id, incarnation);
            }
            LineageMessage::RolledBack {
                lost_stamp,
                groups,
                led_groups,
                removed_ids,
                process_ids,
                history_ids,
                is_lost_before_history,
                lacks_only_sequence,
            } => {
                let own_id = detector.lineage.history_ids.last().copied();
                // Sequences are known of few peers, so the others that work under the name can have lost as much.
                let is_established =
                    |id| !lacks_only_sequence && self.create_inquiry_context().is_history_established(id);
                let has_new_history =
                    history_ids.last().is_some_and(|id| !lost_stamp.history_ids.contains(id) && !is_established(*id));
                // Of two nodes that have the same new history, or two different ones, either can have the wrong disk.
                let is_successor = own_id.is_none_or(|id| history_ids.contains(&id) && history_ids.last() != Some(&id));
                if has_new_history && is_successor {
                    return self.abandon_history();
                }
                let peer = RolledBackPeer {
                    incarnation,
                    lost_counter: lost_stamp.counter,
                    has_new_history,
                    is_lost_before_history,
                    groups,
                    led_groups,
                    removed_ids,
                    process_ids,
                    answered_at: self.now,
                };
                self.handle_rolled_back_peer(node_id, peer);
            }
            LineageMessage::Repaired { lost_counter } => {
                if detector.lineage.record_repair(lost_counter) {
                    tracing::warn!(peer = %node_id, "this data directory is an old copy; its groups are repairing it");
                    (detector.stamped_progress, detector.next_store) = (None, self.now);
                }
            }
            LineageMessage::Conflict(notice) => self.handle_conflict_notice(node_id, notice),
            LineageMessage::SyncedSequence(sequence) => detector.observe_peer_sequence(node_id, incarnation, sequence),
        }
    }

    /// Returns the voters of each group of this shard, and of each that the map shows on another shard of its process.
    fn list_voters_of_process(&self) -> Vec<Vec<NodeId>> {
        let is_local = |id: &NodeId| self.map.nodes.get(id).is_some_and(|node| self.agent.is_in_own_process(node));
        let statuses = self.host.list_groups().into_iter().filter_map(|id| self.host.get_status(id));
        let other_groups = (self.map.groups.values())
            .filter(|group| !self.host.has_replica(group.id) && group.members.iter().any(is_local));
        statuses.map(|status| status.voters).chain(other_groups.map(|group| group.members.clone())).collect()
    }

    fn handle_current_peer(&mut self, node_id: NodeId, incarnation: u64) {
        if let Some(inquiry) = &mut self.peers.rollbacks.inquiry {
            inquiry.rolled_back_peers.remove(&node_id);
            inquiry.current_peers.insert(node_id);
        }
        self.admit_peer(node_id, incarnation);
        self.advance_inquiry();
    }

    fn handle_rolled_back_peer(&mut self, node_id: NodeId, peer: RolledBackPeer) {
        let detector = &mut self.peers.rollbacks;
        let session = detector.sessions.entry(node_id).or_default();
        // The peer has not recorded its repair yet.
        if session.admitted_incarnation == Some(peer.incarnation) && session.repaired_counter >= Some(peer.lost_counter)
        {
            return self.handle_current_peer(node_id, peer.incarnation);
        }
        session.admitted_incarnation.take_if(|incarnation| *incarnation == peer.incarnation);
        let is_first_proof = detector.inquiry.is_none();
        let inquiry = detector.inquiry.get_or_insert_with(|| Inquiry::new(self.now));
        inquiry.current_peers.remove(&node_id);
        if inquiry.rolled_back_peers.insert(node_id, peer).is_none() {
            tracing::warn!(peer = %node_id, "the data directory of a peer was rolled back; checking its groups");
        }
        self.advance_inquiry();
        if is_first_proof {
            self.peers.rollbacks.sessions.values_mut().for_each(|session| session.queried_at = None);
            self.query_inquired_peers();
        }
    }

    /// Handles the held and all later messages of the process `incarnation` of `node_id`.
    fn admit_peer(&mut self, node_id: NodeId, incarnation: u64) {
        let detector = &mut self.peers.rollbacks;
        let session = detector.sessions.entry(node_id).or_default();
        // A delayed answer of an earlier process says nothing about the current one.
        if session.incarnation != Some(incarnation) {
            return;
        }
        session.admitted_incarnation = Some(incarnation);
        let messages: Vec<_> = detector.held_messages.extract_if(.., |held| held.1 == node_id).collect();
        let outputs: Vec<_> = detector.held_outputs.extract_if(.., |held| held.1 == node_id).collect();
        outputs.into_iter().for_each(|(.., message)| self.peers.send_message(node_id, Message::Replica(message)));
        for (_, _, origin, message) in messages.into_iter().filter(|held| held.2.incarnation == incarnation) {
            self.handle_peer_message(origin, message);
        }
    }

    fn create_inquiry_context(&self) -> InquiryContext<'_> {
        let rolled_back_peers =
            self.peers.rollbacks.inquiry.iter().flat_map(|inquiry| inquiry.rolled_back_peers.values());
        InquiryContext {
            now: self.now,
            map: &self.map,
            former_process_ids: rolled_back_peers.flat_map(|peer| peer.process_ids.clone()).collect(),
            lineage: &self.peers.rollbacks.lineage,
            own_id: self.get_node_id(),
            replica_peers: self.host.list_replica_peers(),
            removed_ids: self.agent.iterate_removed_nodes().collect(),
            is_controller_reachable: self.agent.is_controller_reachable(self.now),
        }
    }

    /// While too few peers show that the cluster was not rolled back, gives the map and the routes only to the members of
    /// this node's groups. It has no recent stamps of other nodes, and a restored one would spread what it got.
    pub(crate) fn update_map_receivers(&mut self) {
        let context = self.create_inquiry_context();
        let is_live = |node_id: &&NodeId| {
            self.peers.rollbacks.sessions.get(node_id).is_some_and(|session| {
                session.incarnation == session.admitted_incarnation
                    && session.last_frame_at.is_some_and(|time| self.now - time < LIVE_PEER_TIMEOUT)
            })
        };
        let peer_ids = Vec::from_iter(context.replica_peers.iter().copied().filter(|&id| context.can_check_peer(id)));
        let live_count = peer_ids.iter().filter(is_live).count();
        let has_stamps = context.lineage.iterate_peers().any(|id| context.can_check_peer(id));
        let is_confirmed = (live_count > 0 && 2 * live_count >= peer_ids.len())
            || (context.is_controller_reachable && (live_count > 0 || peer_ids.is_empty()))
            // A new shard has the map of its process.
            || (!has_stamps && (self.agent.is_first_shard() || !self.is_lineage_active()));
        let node_ids = (!is_confirmed).then_some(context.replica_peers);
        if !std::mem::replace(&mut self.peers.rollbacks.is_confirmed, is_confirmed) && is_confirmed {
            self.peers.rollbacks.stamp_version += 1;
        }
        self.agent.restrict_map_receivers(node_ids);
    }

    /// Asks the peers that have not answered yet, and the rolled-back ones, whose groups can change.
    fn query_inquired_peers(&mut self) {
        let Some(inquiry) = &self.peers.rollbacks.inquiry else { return };
        let context = self.create_inquiry_context();
        let is_silent = |id: &NodeId| context.can_check_peer(*id) && !inquiry.current_peers.contains(id);
        let silent_ids = context.lineage.iterate_peers().filter(is_silent);
        let node_ids: Vec<_> = silent_ids.chain(inquiry.rolled_back_peers.keys().copied()).collect();
        node_ids.into_iter().for_each(|node_id| self.query_peer(node_id));
    }

    fn advance_inquiry(&mut self) {
        let Some(inquiry) = &self.peers.rollbacks.inquiry else { return };
        let verdict = inquiry.compute_verdict(&self.create_inquiry_context());
        let detector = &mut self.peers.rollbacks;
        let Some(inquiry) = detector.inquiry.as_mut().filter(|_| !detector.is_abandoned) else { return };
        let previous_verdict = std::mem::replace(&mut inquiry.verdict, verdict.clone());
        match verdict {
            InquiryVerdict::ClusterRolledBack => self.abandon_history(),
            InquiryVerdict::GroupRolledBack if previous_verdict != verdict => {
                tracing::error!("ignoring peers whose older disks belong to a rollback; see `coppice status`");
                self.send_conflict_notices();
            }
            InquiryVerdict::Repairable => {
                for (node_id, peer) in detector.inquiry.take().into_iter().flat_map(|inquiry| inquiry.rolled_back_peers)
                {
                    // Only a peer of its replicas has the stamps of its groups, so the repair leaves with an announcement.
                    let session = self.peers.rollbacks.sessions.entry(node_id).or_default();
                    (session.repaired_counter, session.announced_version) = (Some(peer.lost_counter), 0);
                    self.admit_peer(node_id, peer.incarnation);
                }
            }
            InquiryVerdict::GroupRolledBack | InquiryVerdict::Undecided(_) => {}
        }
    }

    fn is_lineage_active(&self) -> bool {
        self.host.get_storage().get_format_versions().active >= LINEAGE_FORMAT_VERSION
    }

    /// Call it in each turn, after the replicas have sent their messages.
    pub(crate) fn tick_rollback_detector(&mut self) {
        while let Some(node_id) = self.peers.rollbacks.unchecked_receivers.pop() {
            self.query_peer(node_id);
        }
        self.answer_current_peers();
        if self.now < self.peers.rollbacks.next_tick || !self.is_lineage_active() {
            return;
        }
        let detector = &mut self.peers.rollbacks;
        detector.next_tick = self.now + TICK_INTERVAL;
        detector.held_messages.retain(|(received_at, ..)| self.now - *received_at < HOLD_TIMEOUT);
        detector.held_outputs.retain(|(created_at, ..)| self.now - *created_at < HOLD_TIMEOUT);
        if let Some(inquiry) = &mut detector.inquiry {
            inquiry.rolled_back_peers.retain(|_, peer| self.now - peer.answered_at < EVIDENCE_TIMEOUT);
        }
        detector.inquiry.take_if(|inquiry| inquiry.rolled_back_peers.is_empty());
        detector.poll_record(&self.host);
        if self.now >= detector.next_store {
            detector.next_store = self.now + STORE_INTERVAL;
            self.store_lineage();
            self.request_distant_stamps();
            self.send_conflict_notices();
            self.publish_rollback_conflicts();
        }
        if !self.peers.rollbacks.is_abandoned {
            self.advance_inquiry();
            self.query_inquired_peers();
            self.update_map_receivers();
            self.announce_stamps();
        }
    }
}
