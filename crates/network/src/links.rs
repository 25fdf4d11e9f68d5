//! Chooses the path of the frames for each peer: the direct connection, or a detour through one relay.
//!
//! A peer that closes its connection, or leaves a request unanswered, is probed directly and then through possible
//! relays. The first relay that returns a probe becomes the detour, until a direct probe returns.
//!
//! If no relay reaches both nodes directly, a later probe can find a *long* detour, whose hops may be detours.
//!
//! Invariants: a frame takes one path and is never sent again, so it arrives at most once. A detour uses only direct
//! connections, a long one only those and detours that are not long, and a hop of the grid any of the three. A peer
//! without traffic is not probed.

use crate::flush_delays::FlushDelays;
use crate::frame::RelayPurpose;
use crate::grid::{Grid, list_grid_candidates};
use coppicedb_protocol::{ClusterMap, MonotonicTime, NodeId, NodeState};
use rustc_hash::{FxHashMap, FxHashSet};
use smallvec::SmallVec;
use std::time::Duration;

const CHECK_INTERVAL: Duration = Duration::from_millis(50);
/// The time that a request or a probe has for its reply. On a large cluster, probes would add to an overload.
const BASE_REPLY_TIMEOUT: Duration = Duration::from_millis(250);
const REPLY_TIMEOUT_PER_NODE: Duration = Duration::from_micros(750);
/// The interval between rounds of probes doubles up to this many reply timeouts.
const MAX_PROBE_INTERVAL_FACTOR: u32 = 4;
/// While a request is unanswered, this many rounds of probes are sent even without new traffic.
const MIN_PROBE_ROUND_COUNT: u32 = 4;
/// From this round on, probes accept a long detour, unless the cluster is sparse.
const FIRST_LONG_PROBE_ROUND: u32 = 3;

/// In a sparse cluster, a round of probes may open new connections with a probability of this over the node count.
const WIDE_SEARCH_WEIGHT: usize = 32;

/// No try waits longer for its reply, so the loss of an older frame does not matter.
const GRID_FRAME_LIFETIME: Duration = Duration::from_secs(3);
/// A relay of the grid that has lost a peer's frames gets no more of them for this long.
const GRID_AVOIDANCE: Duration = Duration::from_secs(10);
/// The reply timeout grows by this multiple of the recent round trips of probes, which shrinks by `ROUND_TRIP_DECAY` at
/// each check. An overloaded peer then does not look unreachable.
const ROUND_TRIP_FACTOR: u32 = 4;
const ROUND_TRIP_DECAY: f64 = 0.995;

/// A path through a relay.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Detour {
    pub relay: NodeId,
    /// Each of its two hops may be a detour that is not long.
    pub is_long: bool,
}

/// What the node must do for a link.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum LinkEvent {
    /// Sends a probe to `node_id`, directly or through `relay`.
    SendProbe { node_id: NodeId, relay: Option<Detour> },
    /// Tells `origin` that frames which it relayed to `node_id` through this node may be lost.
    ReportLoss { origin: NodeId, node_id: NodeId },
    /// Tells this node that frames for it may have been lost at a relay which it does not use.
    ReportLostReplies(NodeId),
    /// Frames for this node may have been lost, although it may be running.
    FramesLost(NodeId),
}

#[derive(Default)]
struct Link {
    detour: Option<Detour>,
    /// A frame has arrived on the direct connection since it last closed.
    is_connected: bool,
    /// The direct connection has closed or was refused, and no frame has arrived on it since.
    is_closed: bool,
    /// The peer's latest frame came through the grid, so the peer does not watch this link for its replies.
    is_unwatched: bool,
    /// The relay of the peer's latest frame, apart from probes.
    inbound_relay: Option<NodeId>,
    /// When the oldest frame that awaits a reply is overdue.
    reply_due_at: Option<MonotonicTime>,
    /// The number of rounds of probes since the current path became suspect.
    probe_round_count: Option<u32>,
    next_probe_at: MonotonicTime,
    /// The number of searches for a relay among all connected peers.
    wide_search_count: u32,
    /// A frame was sent since the last round of probes.
    has_traffic: bool,
    /// Until then, a frame that took a detour is older than the last direct probe, and its detour is not adopted.
    keeps_direct_until: MonotonicTime,
    /// The relay of the latest frame that was sent through the grid, and when.
    grid_relay: Option<(NodeId, MonotonicTime)>,
    /// Like `grid_relay`, for the latest frame whose relay the peer's own frames avoided.
    avoided_grid_relay: Option<(NodeId, MonotonicTime)>,
    /// The last relay of the grid that lost frames, and when.
    failed_grid_relay: Option<(NodeId, MonotonicTime)>,
    /// The nodes whose frames were forwarded on this link since its last failure.
    origins: FxHashSet<NodeId>,
}

pub(crate) struct Links {
    events: Vec<LinkEvent>,
    /// The number of times that a peer's frames moved to a new detour.
    detour_count: u64,
    node_id: NodeId,
    links: FxHashMap<NodeId, Link>,
    /// For each process with a detour to one of its shards, that relay. Its other shards are probed through it at once.
    process_relays: FxHashMap<NodeId, Detour>,
    pub flush_delays: FlushDelays,
    reply_timeout: Duration,
    average_round_trip: Duration,
    /// Bounds each sample in proportion to the node count, because a probe that a partition delayed looks like an
    /// overload.
    max_round_trip: Duration,
    next_check_at: MonotonicTime,
    rng: fastrand::Rng,
}

impl Links {
    pub fn new(node_id: NodeId, seed: u64) -> Self {
        Self {
            events: Vec::new(),
            detour_count: 0,
            node_id,
            links: FxHashMap::default(),
            process_relays: FxHashMap::default(),
            flush_delays: FlushDelays::default(),
            reply_timeout: BASE_REPLY_TIMEOUT,
            average_round_trip: Duration::ZERO,
            max_round_trip: Duration::ZERO,
            next_check_at: MonotonicTime::default(),
            rng: fastrand::Rng::with_seed(seed),
        }
    }

    pub fn pop_event(&mut self) -> Option<LinkEvent> {
        self.events.pop()
    }

    pub fn get_started_detour_count(&self) -> u64 {
        self.detour_count
    }

    pub fn get_detour(&self, node_id: NodeId) -> Option<Detour> {
        self.links.get(&node_id)?.detour
    }

    /// Returns whether the path to `node_id` can be a hop of a detour that `is_long` or not.
    fn is_usable_hop(&self, node_id: NodeId, is_long: bool) -> bool {
        self.get_detour(node_id).is_none_or(|detour| is_long && !detour.is_long)
    }

    pub fn count_detours(&self) -> usize {
        self.links.values().filter(|link| link.detour.is_some()).count()
    }

    /// Records a frame for `node_id`, and returns its detour. `reply_delay` is the time for which the receiver may
    /// delay the reply by design, if one is expected.
    pub fn observe_send(
        &mut self,
        node_id: NodeId,
        reply_delay: Option<Duration>,
        now: MonotonicTime,
    ) -> Option<Detour> {
        let timeout = self.reply_timeout + self.flush_delays.get_delay(node_id, now) * ROUND_TRIP_FACTOR;
        let link = self.links.entry(node_id).or_default();
        link.has_traffic = true;
        let reply_delay = reply_delay.or(link.is_unwatched.then_some(Duration::ZERO));
        if let Some(due) = reply_delay.map(|delay| now + delay + timeout) {
            link.reply_due_at = Some(link.reply_due_at.map_or(due, |previous| previous.min(due)));
        }
        link.detour
    }

    /// Records a frame from `node_id`. It does not show that frames for that node arrive.
    pub fn observe_frame(&mut self, node_id: NodeId, purpose: Option<RelayPurpose>) {
        let link = self.links.entry(node_id).or_default();
        link.is_connected |= purpose.is_none();
        link.is_closed &= purpose.is_some();
        link.is_unwatched = matches!(purpose, Some(RelayPurpose::Grid { .. }));
        if link.probe_round_count.is_none() && !link.is_unwatched {
            link.reply_due_at = None;
        }
    }

    /// Starts probes of `node_id`. Its unrelated frames may have hidden from [`Self::handle_tick`] that a reply is
    /// overdue.
    pub fn observe_lost_reply(&mut self, node_id: NodeId, now: MonotonicTime) {
        let link = self.links.entry(node_id).or_default();
        link.reply_due_at = Some(now);
        link.mark_suspect(now);
    }

    pub fn set_inbound_relay(&mut self, node_id: NodeId, relay: Option<NodeId>) {
        self.links.entry(node_id).or_default().inbound_relay = relay;
    }

    /// Returns whether the frames of `node_id` avoid `relay`. That peer then does not watch the path for its replies.
    pub fn is_relay_avoided(&self, node_id: NodeId, relay: NodeId) -> bool {
        self.links.get(&node_id).is_some_and(|link| link.avoids_relay(relay))
    }

    pub fn is_connected(&self, node_id: NodeId) -> bool {
        self.links.get(&node_id).is_some_and(|link| link.is_connected)
    }

    /// Returns the first of `relays` that works for `node_id`, and records that a frame goes through it.
    ///
    /// It prefers one that is not saturated, and then for replies that of the peer's latest frame. Only the sender of a
    /// frame learns that its relay has stopped, so the loss of a reply on another path needs a report.
    pub fn choose_grid_relay(
        &mut self,
        node_id: NodeId,
        relays: impl Iterator<Item = NodeId>,
        has_request: bool,
        now: MonotonicTime,
    ) -> Option<NodeId> {
        let Link { failed_grid_relay: failure, inbound_relay, .. } = *self.links.entry(node_id).or_default();
        let inbound_relay = inbound_relay.filter(|_| !has_request);
        let failed_relay = failure.filter(|&(_, failed_at)| now - failed_at < GRID_AVOIDANCE).map(|(relay, _)| relay);
        let mut relays: SmallVec<[NodeId; 2]> = relays.collect();
        relays.sort_by_key(|&relay| (self.flush_delays.get_delay(relay, now), Some(relay) != inbound_relay));
        let relay = relays.into_iter().find(|&relay| {
            let link = self.links.entry(relay).or_default();
            // A relay that is passed over must still be probed, or it would never be used again.
            link.has_traffic = true;
            let is_stopped = link.is_closed && link.detour.is_none();
            Some(relay) != failed_relay && !is_stopped && link.probe_round_count.is_none_or(|count| count <= 1)
        })?;
        let link = self.links.entry(node_id).or_default();
        link.grid_relay = Some((relay, now));
        if link.avoids_relay(relay) {
            link.avoided_grid_relay = link.grid_relay;
        }
        Some(relay)
    }

    /// Returns whether the path to `node_id` can be a hop of a detour that `is_long` or not. If a detour prevents that,
    /// the direct connection is probed, because it may have healed while the node had no traffic for that peer.
    pub fn check_hop(&mut self, node_id: NodeId, is_long: bool) -> bool {
        let is_usable = self.is_usable_hop(node_id, is_long);
        let Some(detoured_link) = self.links.get_mut(&node_id).filter(|_| !is_usable) else { return true };
        detoured_link.has_traffic = true;
        false
    }

    /// Records that a frame of `origin` is forwarded to `node_id`.
    pub fn observe_forward(&mut self, origin: NodeId, node_id: NodeId) {
        self.links.entry(node_id).or_default().origins.insert(origin);
    }

    /// Adopts the detour that `node_id` has chosen. A node that only replies would otherwise not notice the failure.
    pub fn adopt_detour(&mut self, node_id: NodeId, detour: Detour, now: MonotonicTime) {
        let is_relay_reachable = self.is_usable_hop(detour.relay, detour.is_long);
        let link = self.links.entry(node_id).or_default();
        if now < link.keeps_direct_until || !is_relay_reachable {
            return;
        }
        if let Some(current) = &mut link.detour {
            // The peer's frames can be older than the probe that has shortened the detour.
            *current =
                Detour { is_long: detour.is_long && (current.is_long || current.relay != detour.relay), ..detour };
        } else {
            self.start_detour(node_id, detour, now);
        }
    }

    /// Handles a probe that has returned through `relay`, or directly. Returns whether that ended a detour.
    pub fn observe_probe_reply(
        &mut self,
        node_id: NodeId,
        relay: Option<Detour>,
        round_trip: Duration,
        now: MonotonicTime,
    ) -> bool {
        if relay.is_none() {
            self.average_round_trip = (self.average_round_trip * 7 + round_trip.min(self.max_round_trip)) / 8;
        }
        let is_relay_reachable = relay.is_none_or(|detour| self.is_usable_hop(detour.relay, detour.is_long));
        let link = self.links.entry(node_id).or_default();
        match relay {
            // A connection that is this slow would be suspect again at once.
            None if link.detour.is_some() && round_trip > self.reply_timeout => {}
            None => return self.restore_direct_path(node_id, now),
            Some(_) if !is_relay_reachable => {}
            Some(detour) if !detour.is_long && link.detour == Some(Detour { is_long: true, ..detour }) => {
                link.detour = relay;
                link.probe_round_count = None;
                link.reply_due_at = None;
            }
            Some(_) if link.probe_round_count.is_none() => {}
            Some(_) if relay == link.detour => {
                link.probe_round_count = None;
                link.reply_due_at = None;
            }
            Some(detour) => self.start_detour(node_id, detour, now),
        }
        false
    }

    /// Records that the direct connection works in both directions. Returns whether that ended a detour.
    pub fn restore_direct_path(&mut self, node_id: NodeId, now: MonotonicTime) -> bool {
        let link = self.links.entry(node_id).or_default();
        let detour = link.detour.take();
        let was_suspect = link.probe_round_count.take().is_some();
        link.reply_due_at = None;
        link.keeps_direct_until = now + self.reply_timeout;
        if detour.is_some() {
            tracing::info!(peer = %node_id, "the direct connection to a peer works again");
            if was_suspect {
                self.events.push(LinkEvent::FramesLost(node_id));
            }
        }
        detour.is_some()
    }

    /// Handles the end of the direct connection. Returns whether the node's frames used it.
    pub fn observe_disconnect(&mut self, node_id: NodeId, now: MonotonicTime) -> bool {
        let link = self.links.entry(node_id).or_default();
        link.is_connected = false;
        link.is_closed = true;
        let is_direct = link.detour.is_none();
        if is_direct {
            link.mark_suspect(now);
            self.fail_direct_path(node_id, now);
        }
        is_direct
    }

    /// Notes that frames for `node_id` may have been lost at `relay`. Returns whether any recent one went there.
    pub fn observe_relay_loss(&mut self, node_id: NodeId, relay: NodeId, now: MonotonicTime) -> bool {
        let Some(link) = self.links.get_mut(&node_id).filter(|link| link.uses_relay(relay, now)) else { return false };
        if link.detour.take_if(|detour| detour.relay == relay).is_some() {
            link.mark_suspect(now);
            self.events.extend(link.origins.drain().map(|origin| LinkEvent::ReportLoss { origin, node_id }));
        }
        // A report to a peer without a connection would need one, and every neighbour of the relay would dial many.
        if link.avoided_grid_relay.take().is_some_and(|usage| is_recent_use(usage, relay, now)) && link.is_connected {
            self.events.push(LinkEvent::ReportLostReplies(node_id));
        }
        link.grid_relay = None;
        link.failed_grid_relay = Some((relay, now));
        true
    }

    /// Sends the probes that are due. It needs no timer of its own, since a node has a turn at each heartbeat.
    /// `sparse_grid` is given if the cluster is too large for a connection between every two nodes.
    pub fn handle_tick(&mut self, map: &ClusterMap, sparse_grid: Option<&Grid>, now: MonotonicTime) {
        if now < self.next_check_at {
            return;
        }
        self.next_check_at = now + CHECK_INTERVAL;
        self.average_round_trip = self.average_round_trip.mul_f64(ROUND_TRIP_DECAY);
        self.max_round_trip = REPLY_TIMEOUT_PER_NODE * map.nodes.len() as u32;
        self.reply_timeout = BASE_REPLY_TIMEOUT + self.max_round_trip + self.average_round_trip * ROUND_TRIP_FACTOR;
        let detours =
            self.links.iter().filter_map(|(&id, link)| link.detour.map(|detour| (map.get_process_id(id), detour)));
        self.process_relays = detours.collect();
        let mut due_node_ids = Vec::new();
        for (&node_id, link) in &mut self.links {
            let has_unreachable_process =
                || now >= link.keeps_direct_until && self.process_relays.contains_key(&map.get_process_id(node_id));
            if link.reply_due_at.is_some_and(|due| due <= now || has_unreachable_process()) {
                link.mark_suspect(now);
            }
            let needs_probe = match link.probe_round_count {
                Some(count) => link.has_traffic || (link.reply_due_at.is_some() && count < MIN_PROBE_ROUND_COUNT),
                None => link.has_traffic && link.detour.is_some(),
            };
            if needs_probe && link.next_probe_at <= now {
                due_node_ids.push(node_id);
            }
        }
        for node_id in due_node_ids {
            self.send_probes(map, sparse_grid, node_id, now);
        }
    }

    /// The first round tries the current paths only, so that a peer which merely queues a request costs one probe.
    fn send_probes(&mut self, map: &ClusterMap, sparse_grid: Option<&Grid>, node_id: NodeId, now: MonotonicTime) {
        let link = self.links.entry(node_id).or_default();
        let max_interval = self.reply_timeout * MAX_PROBE_INTERVAL_FACTOR;
        let is_after_idle_time = now - link.next_probe_at > max_interval;
        link.has_traffic = false;
        link.next_probe_at = now + max_interval;
        self.events.push(LinkEvent::SendProbe { node_id, relay: None });
        // Both hops of a long detour can be direct, and only a detour that is not long can be a hop of another.
        let shortened_detour =
            link.detour.filter(|detour| detour.is_long).map(|detour| Detour { is_long: false, ..detour });
        self.events.extend(shortened_detour.map(|detour| LinkEvent::SendProbe { node_id, relay: Some(detour) }));
        let Some(round) = link.probe_round_count.map(|count| if is_after_idle_time { 0 } else { count }) else {
            return;
        };
        link.probe_round_count = Some(round + 1);
        link.next_probe_at = now + max_interval.min(self.reply_timeout * (1 << round.saturating_sub(2).min(8)));
        let mut relays = Vec::from_iter(link.detour.or(self.process_relays.get(&map.get_process_id(node_id)).copied()));
        if round > 0 {
            self.fail_direct_path(node_id, now);
            let is_long = round >= FIRST_LONG_PROBE_ROUND && sparse_grid.is_none();
            relays.extend(
                self.choose_relays(map, sparse_grid, node_id).into_iter().map(|relay| Detour { relay, is_long }),
            );
        }
        relays.sort_unstable();
        relays.dedup();
        self.events.extend(relays.into_iter().map(|relay| LinkEvent::SendProbe { node_id, relay: Some(relay) }));
    }

    /// Returns a node that shares a group with `node_id`, two to which this node is connected, and one that it could
    /// not reach earlier. A node that is still a leader reaches its followers, however few other nodes it reaches.
    /// Other choices would open connections, whose handshakes make an overloaded cluster probe even more.
    ///
    /// In a sparse cluster, most rounds use only the neighbours of `node_id` in the grid. Each other relay would dial
    /// it, and hundreds of handshakes keep a slow node from answering (journal/decisions/251-the-overload-repeated.md).
    fn choose_relays(&mut self, map: &ClusterMap, sparse_grid: Option<&Grid>, node_id: NodeId) -> Vec<NodeId> {
        let grid = sparse_grid.filter(|_| self.rng.usize(..map.nodes.len().max(1)) >= WIDE_SEARCH_WEIGHT);
        let link = self.links.entry(node_id).or_default();
        link.wide_search_count += u32::from(grid.is_none());
        let search_count = link.wide_search_count;
        let end_process_ids = [node_id, self.node_id].map(|id| map.get_process_id(id));
        let can_relay = |relay: &NodeId| {
            !end_process_ids.contains(&map.get_process_id(*relay))
                && map.nodes.get(relay).is_some_and(|node| node.can_relay())
        };
        let is_usable =
            |relay: &NodeId| can_relay(relay) && self.links.get(relay).is_none_or(|link| link.detour.is_none());
        let groups = map.groups.values().filter(|group| group.members.contains(&node_id));
        let mut group_peers: Vec<_> = groups.flat_map(|group| &group.members).copied().filter(is_usable).collect();
        let connected_links = self.links.iter().filter(|(_, link)| link.is_connected && link.is_direct());
        let mut candidates: Vec<_> = connected_links.map(|(&id, _)| id).filter(is_usable).collect();
        if let Some(grid) = grid {
            group_peers.retain(|&relay| self.is_connected(relay));
            candidates.retain(|&relay| grid.are_neighbours(relay, node_id));
            let neighbours = list_grid_candidates(map, grid, self.node_id, node_id).filter(is_usable);
            candidates.extend(self.rng.choose_multiple(neighbours, 2));
        }
        let mut relays = match grid {
            Some(_) => self.rng.choose_multiple(candidates, 2),
            None => {
                self.rng.shuffle(&mut candidates);
                select_next_processes(map, candidates, self.node_id.0 ^ node_id.0, search_count)
            }
        };
        relays.extend(self.rng.choice(group_peers));
        if grid.is_none() {
            // A link without traffic is not probed, so it can have healed long ago.
            let idle_links = self.links.iter().filter(|(_, link)| !link.is_direct() && !link.has_traffic);
            let is_up = |relay: &NodeId| map.nodes[relay].state == NodeState::Up;
            let idle_peers: Vec<_> = idle_links.map(|(&id, _)| id).filter(can_relay).filter(is_up).collect();
            relays.extend(self.rng.choice(idle_peers));
        }
        relays
    }

    fn start_detour(&mut self, node_id: NodeId, detour: Detour, now: MonotonicTime) {
        tracing::info!(peer = %node_id, relay = %detour.relay, "relaying the frames for an unreachable peer");
        let link = self.links.entry(node_id).or_default();
        link.detour = Some(detour);
        link.probe_round_count = None;
        link.reply_due_at = None;
        link.next_probe_at = now + self.reply_timeout;
        self.detour_count += 1;
        self.events.push(LinkEvent::FramesLost(node_id));
        self.fail_direct_path(node_id, now);
    }

    /// Reports the loss of the relayed frames, in either role, that were sent to `node_id`.
    fn fail_direct_path(&mut self, node_id: NodeId, now: MonotonicTime) {
        let origins = std::mem::take(&mut self.links.entry(node_id).or_default().origins);
        self.events.extend(origins.into_iter().map(|origin| LinkEvent::ReportLoss { origin, node_id }));
        let relayed_links = self.links.iter().filter(|(_, link)| link.uses_relay(node_id, now));
        for relayed_node_id in relayed_links.map(|(&id, _)| id).collect::<Vec<_>>() {
            self.observe_relay_loss(relayed_node_id, node_id, now);
            self.events.push(LinkEvent::FramesLost(relayed_node_id));
        }
    }
}

/// Returns the first of `candidates` in each of two processes. Successive values of `search_count` give all processes in
/// turn, in an order that depends on `seed`.
fn select_next_processes(map: &ClusterMap, mut candidates: Vec<NodeId>, seed: u64, search_count: u32) -> Vec<NodeId> {
    candidates.sort_by_key(|&id| fastrand::Rng::with_seed(map.get_process_id(id).0 ^ seed).u64(..));
    candidates.dedup_by_key(|id| map.get_process_id(*id));
    let first_index = 2 * search_count as usize % candidates.len().max(1);
    candidates.rotate_left(first_index);
    candidates.truncate(2);
    candidates
}

fn is_recent_use((used_relay, used_at): (NodeId, MonotonicTime), relay: NodeId, now: MonotonicTime) -> bool {
    used_relay == relay && now - used_at < GRID_FRAME_LIFETIME
}

impl Link {
    fn is_direct(&self) -> bool {
        self.detour.is_none() && self.probe_round_count.is_none()
    }

    fn uses_relay(&self, relay: NodeId, now: MonotonicTime) -> bool {
        self.detour.is_some_and(|detour| detour.relay == relay)
            || self.grid_relay.is_some_and(|usage| is_recent_use(usage, relay, now))
    }

    /// Returns whether the peer's latest frame came directly, or through another relay than `relay`.
    fn avoids_relay(&self, relay: NodeId) -> bool {
        self.inbound_relay.map_or(self.is_connected, |inbound_relay| inbound_relay != relay)
    }

    fn mark_suspect(&mut self, now: MonotonicTime) {
        if self.probe_round_count.is_none() {
            self.probe_round_count = Some(0);
            self.next_probe_at = now;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn test_frame_through_the_grid_does_not_hide_a_silent_link() {
        let mut links = Links::new(NodeId(1), 0);
        let peer = NodeId(2);
        let now = MonotonicTime::default() + Duration::from_secs(10);
        links.observe_send(peer, Some(Duration::ZERO), now);
        links.observe_frame(peer, Some(RelayPurpose::Grid { needs_reply: false }));
        links.handle_tick(&ClusterMap::default(), None, now + BASE_REPLY_TIMEOUT);
        assert_eq!(links.events, [LinkEvent::SendProbe { node_id: peer, relay: None }]);
    }

    #[test]
    fn test_reply_takes_the_relay_of_its_request_and_no_stopped_one() {
        let mut links = Links::new(NodeId(1), 0);
        let now = MonotonicTime::default();
        let [preferred, other] = [NodeId(2), NodeId(3)];
        let choose_relay =
            |links: &mut Links, peer| links.choose_grid_relay(NodeId(peer), [preferred, other].into_iter(), false, now);
        assert_eq!(choose_relay(&mut links, 4), Some(preferred));
        links.set_inbound_relay(NodeId(4), Some(other));
        assert_eq!(choose_relay(&mut links, 4), Some(other));
        assert_eq!(links.choose_grid_relay(NodeId(4), [preferred, other].into_iter(), true, now), Some(preferred));

        links.observe_disconnect(preferred, now);
        assert_eq!(choose_relay(&mut links, 5), Some(other));
        links.observe_frame(preferred, None);
        assert_eq!(choose_relay(&mut links, 6), Some(preferred));
    }

    fn build_sparse_cluster(local_id: NodeId) -> (ClusterMap, Grid) {
        let nodes = (0..1_024).map(NodeId).map(|id| (id, coppicedb_protocol::NodeRecord::from_id(id))).collect();
        let map = ClusterMap { version: 1, nodes, ..ClusterMap::default() };
        let mut grid = Grid::default();
        grid.apply_map(&map, local_id, MonotonicTime::default());
        (map, grid)
    }

    #[test]
    fn test_node_without_connections_tries_its_common_neighbours() {
        let (map, grid) = build_sparse_cluster(NodeId(0));
        let mut links = Links::new(NodeId(0), 0);
        let relays: FxHashSet<_> = (0..10).flat_map(|_| links.choose_relays(&map, Some(&grid), NodeId(33))).collect();
        assert_eq!(relays, FxHashSet::from_iter([NodeId(1), NodeId(32)]));
    }

    #[test]
    fn test_few_relays_of_a_sparse_cluster_have_to_dial_the_probed_node() {
        let local = NodeId(0);
        let peer = NodeId(1);
        let (map, grid) = build_sparse_cluster(local);
        let mut links = Links::new(local, 0);
        for &node_id in map.nodes.keys().filter(|&&node_id| grid.are_neighbours(local, node_id)) {
            links.observe_frame(node_id, None);
        }
        let relays: Vec<_> = (0..500).flat_map(|_| links.choose_relays(&map, Some(&grid), peer)).collect();
        let dial_count = relays.iter().filter(|&&relay| !grid.are_neighbours(relay, peer)).count();
        assert!(relays.len() == 1_000 && (1..50).contains(&dial_count), "dial_count={dial_count}");
    }

    #[test]
    fn test_idle_detour_is_checked_when_it_prevents_relaying() {
        let mut links = Links::new(NodeId(1), 0);
        let map = ClusterMap::default();
        let peer = NodeId(2);
        let now = MonotonicTime::default() + Duration::from_secs(10);
        links.adopt_detour(peer, Detour { relay: NodeId(3), is_long: false }, now);
        links.events.clear();
        links.handle_tick(&map, None, now + Duration::from_secs(10));
        assert_eq!(links.events, []);
        assert!(!links.check_hop(peer, false));
        links.handle_tick(&map, None, now + Duration::from_secs(11));
        assert_eq!(links.events, [LinkEvent::SendProbe { node_id: peer, relay: None }]);
    }

    #[test]
    fn test_search_tries_a_peer_that_was_unreachable_when_it_last_had_traffic() {
        let (map, _) = build_sparse_cluster(NodeId(0));
        let mut links = Links::new(NodeId(0), 0);
        links.observe_disconnect(NodeId(2), MonotonicTime::default());
        assert_eq!(links.choose_relays(&map, None, NodeId(1)), [NodeId(2)]);
    }

    #[test]
    fn test_search_tries_every_connected_peer_before_it_repeats_one() {
        let (map, _) = build_sparse_cluster(NodeId(0));
        let mut links = Links::new(NodeId(0), 0);
        (2..22).for_each(|id| links.observe_frame(NodeId(id), None));
        let mut relays = FxHashSet::default();
        for _ in 0..10 {
            relays.extend(links.choose_relays(&map, None, NodeId(1)));
        }
        assert_eq!(relays.len(), 20);
    }

    #[test]
    fn test_probes_that_a_partition_delayed_do_not_delay_the_next_search() {
        let mut links = Links::new(NodeId(1), 0);
        let map = ClusterMap::default();
        let peer = NodeId(2);
        let now = MonotonicTime::default() + Duration::from_secs(10);
        (0..10).for_each(|_| _ = links.observe_probe_reply(peer, None, Duration::from_secs(6), now));
        links.handle_tick(&map, None, now);
        links.observe_send(peer, Some(Duration::ZERO), now);
        links.handle_tick(&map, None, now + BASE_REPLY_TIMEOUT);
        assert_eq!(links.events, [LinkEvent::SendProbe { node_id: peer, relay: None }]);
    }
}
