//! Completes a turn's frames, and passes on those of other nodes.
//!
//! Invariant: a relay passes a frame on unchanged and at most once.

use super::{Frame, Network, Path};
use crate::frame::{Envelope, Header, LinkMessage, RelayPurpose, decode_messages};
use crate::links::{Detour, Links};
use crate::{Payload, TrafficClass};
use bytes::Bytes;
use coppicedb_protocol::{MonotonicTime, NodeId, PeerAddress, Timestamp, encode_into};
use serde::de::DeserializeOwned;

/// A larger frame costs more to copy through a relay than to send alone.
const MAX_GRID_FRAME_BYTES: usize = 32 << 10;

impl Frame {
    fn is_relayable(&self) -> bool {
        self.path == Path::Current && self.class == TrafficClass::Relayable
    }

    fn is_small_and_relayable(&self) -> bool {
        self.is_relayable() && (1..MAX_GRID_FRAME_BYTES).contains(&self.bytes.len())
    }
}

/// Returns whether `frame` has a message of [`TrafficClass::Immediate`].
fn contains_immediate_message<M: Payload + DeserializeOwned>(frame: &[u8]) -> bool {
    let Some((_, messages)) = Header::read_from(frame) else { return false };
    let mut is_found = false;
    let check_message = |envelope: Envelope<M>| {
        is_found |= matches!(envelope, Envelope::Payload(message) if message.get_class() == TrafficClass::Immediate);
    };
    decode_messages(messages, check_message).is_ok() && is_found
}

impl Network {
    /// Passes a frame of `origin` on to its receiver, or tells `origin` that it is dropped. A relay therefore queues no
    /// more for a peer than its backlog limit.
    pub(super) fn forward_frame<M: Payload + DeserializeOwned>(
        &mut self,
        origin: NodeId,
        purpose: RelayPurpose,
        frame: Bytes,
    ) {
        let Some((Header { receiver, .. }, _)) = Header::read_from(&frame) else { return };
        let Some(origin_address) = self.peers.get(&origin).map(|peer| peer.address.clone()) else { return };
        let is_delayed = !self.links.flush_delays.get_delay(receiver, self.now).is_zero();
        let is_immediate = is_delayed && purpose.is_detour() && contains_immediate_message::<M>(&frame);
        let message = LinkMessage::Forwarded { origin: origin_address, purpose, frame };
        let is_sent = receiver != self.node_id
            && !self.is_backlogged(receiver)
            && self.send_relay_message(receiver, purpose, message, is_immediate);
        if purpose.is_probe() {
            return;
        }
        if is_sent {
            self.links.observe_forward(origin, receiver);
            self.counters.forwarded_frame_count += 1;
        } else {
            self.append_link_message(origin, Path::Current, LinkMessage::ForwardFailed(receiver));
        }
    }

    /// Appends the frames that are due to `frames`. `clock` must cover every timestamp in their messages.
    pub fn flush_frames(&mut self, clock: Timestamp, frames: &mut Vec<(PeerAddress, Vec<u8>)>) {
        let header = Header {
            format_version: self.format_version,
            latest_format_version: self.latest_format_version,
            cluster_id: self.map.cluster_id,
            sender: self.node_id,
            receiver: NodeId::default(),
            incarnation: self.incarnation,
            sent_at: self.now,
            clock,
            history: Default::default(),
        };
        while let Some(&(_, node_id)) = self.flush_timers.first().filter(|timer| timer.0 <= self.now) {
            self.flush_timers.pop_first();
            self.expedite_frame(node_id);
        }
        let is_batch_due = !self.pending_node_ids.is_empty() && self.batching.start_batch(self.process_count, self.now);
        let uses_grid = is_batch_due && self.should_use_grid();
        // Frames that are relayed close first, so that each joins the open frame of its relay.
        if is_batch_due && (uses_grid || self.batching.is_sparse(self.process_count)) {
            self.close_grid_frames(uses_grid, self.batching.is_sparse(self.process_count));
            self.write_frames(header, frames);
        }
        self.close_frames(|links, node_id, frame| {
            (frame.path == Path::Current && links.get_detour(node_id).is_some()).then_some(Path::Current)
        });
        self.write_frames(header, frames);
        self.close_frames(|_, _, frame| (is_batch_due || frame.class == TrafficClass::Immediate).then_some(frame.path));
        self.counters.delayed_flush_count += u64::from(!self.pending_node_ids.is_empty());
        self.write_frames(header, frames);
    }

    /// Makes the open frame for `node_id`, if there is one, leave with the next batch.
    pub fn expedite_frame(&mut self, node_id: NodeId) {
        let frame = self.peers.get_mut(&node_id).map(|peer| &mut peer.frame);
        if let Some(frame) = frame.filter(|frame| !frame.is_urgent && !frame.bytes.is_empty()) {
            frame.is_urgent = true;
            self.pending_node_ids.push(node_id);
        }
    }

    /// Returns the time at which a frame that waits for more messages must leave.
    pub fn get_next_flush(&self) -> MonotonicTime {
        let next_batch = (!self.pending_node_ids.is_empty()).then(|| self.batching.get_next_batch());
        let next_timer = self.flush_timers.first().map(|timer| timer.0);
        next_batch.into_iter().chain(next_timer).min().unwrap_or(MonotonicTime(u64::MAX))
    }

    fn should_use_grid(&mut self) -> bool {
        if !self.batching.is_enabled(self.process_count) {
            return false;
        }
        self.grid.apply_map(&self.map, self.node_id, self.now);
        let node_ids = self.pending_node_ids.iter().filter(|&&node_id| self.grid.list_relays(node_id).next().is_some());
        let frames = node_ids.filter_map(|node_id| self.peers.get(node_id)).map(|peer| &peer.frame);
        let frames = frames.filter(|frame| frame.is_small_and_relayable());
        let (frame_count, message_count) =
            frames.fold((0, 0), |sums, frame| (sums.0 + 1, sums.1 + frame.message_count));
        // The frames of a process's shards for one destination already share a write.
        let frame_count = frame_count * self.process_count / self.map.nodes.len().max(1);
        self.batching.is_grid_cheaper(frame_count, message_count, self.grid.get_width())
    }

    /// With `avoids_dials`, a frame for a node without a connection takes the grid at any load and size.
    fn close_grid_frames(&mut self, is_cheaper: bool, avoids_dials: bool) {
        let grid = std::mem::take(&mut self.grid);
        let now = self.now;
        self.close_frames(|links, node_id, frame| {
            let prefers_grid = (is_cheaper && frame.is_small_and_relayable())
                || (avoids_dials && frame.is_relayable() && !links.is_connected(node_id));
            prefers_grid
                .then(|| links.choose_grid_relay(node_id, grid.list_relays(node_id), frame.reply_delay.is_some(), now))
                .flatten()
                .map(Path::Grid)
        });
        self.grid = grid;
    }

    /// Closes the pending frames for which `choose_path` returns a path.
    fn close_frames(&mut self, mut choose_path: impl FnMut(&mut Links, NodeId, &Frame) -> Option<Path>) {
        self.pending_node_ids.retain(|&node_id| {
            let peer = self.peers.get_mut(&node_id).filter(|peer| !peer.frame.bytes.is_empty());
            let Some(peer) = peer else { return false };
            let Some(path) = choose_path(&mut self.links, node_id, &peer.frame) else { return true };
            peer.frame.path = path;
            self.closed_frames.push(peer.take_frame(node_id));
            false
        });
    }

    /// Moves each closed frame to `frames`, or into a frame for its relay.
    fn write_frames(&mut self, header: Header, frames: &mut Vec<(PeerAddress, Vec<u8>)>) {
        let mut index = 0;
        while let Some((receiver, address, frame)) = self.closed_frames.get_mut(index) {
            index += 1;
            let receiver = *receiver;
            let Frame { mut bytes, path, reply_delay, flush_at, class, .. } = std::mem::take(frame);
            if let Some(flush_at) = flush_at {
                self.flush_timers.remove(&(flush_at, receiver));
            }
            let history = self.map.create_history_stamp(self.peers.get(&receiver).and_then(|peer| peer.map_version));
            Header { receiver, history, ..header }.write_to(&mut bytes);
            // Each hop of the grid is watched by its own sender.
            let is_traffic = matches!(path, Path::Current | Path::Direct);
            let detour = is_traffic.then(|| self.links.observe_send(receiver, reply_delay, self.now)).flatten();
            let (relay, purpose) = match (path, detour) {
                (Path::Current, Some(Detour { relay, is_long: false })) => (relay, RelayPurpose::Detour),
                (Path::Current, Some(Detour { relay, is_long: true })) => (relay, RelayPurpose::LongDetour),
                (Path::Grid(relay), _) => {
                    self.counters.grid_frame_count += 1;
                    let needs_reply = reply_delay.is_some() || self.links.is_relay_avoided(receiver, relay);
                    (relay, RelayPurpose::Grid { needs_reply })
                }
                (Path::Fixed(Some(Detour { relay, is_long: false })), _) => (relay, RelayPurpose::Probe),
                (Path::Fixed(Some(Detour { relay, is_long: true })), _) => (relay, RelayPurpose::LongProbe),
                (Path::Current | Path::Direct | Path::Fixed(None), _) => {
                    if let Some(delay) = self.batching.get_reported_delay(self.process_count) {
                        self.counters.saturation_report_count += 1;
                        encode_into(&Envelope::<()>::Link(LinkMessage::Saturated(delay)), &mut bytes);
                    }
                    frames.push((address.clone(), bytes));
                    continue;
                }
            };
            let message = LinkMessage::Forward { purpose, frame: bytes.into() };
            self.send_relay_message(relay, purpose, message, class == TrafficClass::Immediate);
        }
        self.closed_frames.clear();
    }

    /// Queues one hop of a relayed frame. Returns whether there is a path for it.
    fn send_relay_message(
        &mut self,
        node_id: NodeId,
        purpose: RelayPurpose,
        message: LinkMessage,
        is_immediate: bool,
    ) -> bool {
        let path = match purpose {
            RelayPurpose::Grid { .. } => Path::Current,
            _ if !self.links.check_hop(node_id, purpose.is_long()) => return false,
            _ if self.links.get_detour(node_id).is_some() => Path::Current,
            RelayPurpose::Detour | RelayPurpose::LongDetour => Path::Direct,
            RelayPurpose::Probe | RelayPurpose::LongProbe => {
                self.send_link_message(node_id, None, message);
                return true;
            }
        };
        // As on a direct connection, Raft messages are exempt from the flush delay for a saturated node.
        let is_delayed = !self.links.flush_delays.get_delay(node_id, self.now).is_zero();
        let ends_flush_delay = is_delayed && purpose.is_detour() && is_immediate;
        let has_address = self.append_link_message(node_id, path, message);
        if ends_flush_delay {
            self.expedite_frame(node_id);
        }
        has_address
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::BatchingConfig;
    use crate::frame::HEADER_BYTES;
    use crate::network::Peer;
    use coppicedb_protocol::{ClusterMap, NodeRecord};
    use std::time::Duration;

    #[derive(serde::Serialize, serde::Deserialize)]
    struct TestMessage {
        is_immediate: bool,
    }

    impl Payload for TestMessage {
        fn get_class(&self) -> TrafficClass {
            if self.is_immediate { TrafficClass::Immediate } else { TrafficClass::Relayable }
        }

        fn get_reply_delay(&self) -> Option<Duration> {
            None
        }
    }

    /// Returns the number of frames that a relay sends at once when it gets `message` for a saturated node.
    fn count_forwarded_frames(message: TestMessage) -> usize {
        let origin = NodeId(1);
        let relay = NodeId(2);
        let receiver = NodeId(3);
        let nodes = [origin, relay, receiver].map(|id| (id, NodeRecord::from_id(id))).into();
        let mut network = Network::new(relay, 1, BatchingConfig::default());
        network.apply_map(ClusterMap { nodes, ..ClusterMap::default() }.into());
        network.peers.insert(origin, Peer::new("origin".into()));
        network.links.flush_delays.set_delay(receiver, Duration::from_millis(200), network.now);
        let mut frame = vec![0; HEADER_BYTES];
        encode_into(&Envelope::Payload(message), &mut frame);
        Header { format_version: crate::FIRST_HEADER_VERSION, sender: origin, receiver, ..Header::default() }
            .write_to(&mut frame);
        network.forward_frame::<TestMessage>(origin, RelayPurpose::Detour, frame.into());
        let mut frames = Vec::new();
        network.flush_frames(Timestamp::default(), &mut frames);
        frames.len()
    }

    #[test]
    fn test_silent_relay_is_probed_if_the_receiver_of_a_reply_does_not_use_it() {
        let peer = NodeId(3);
        let nodes = (0..4).map(NodeId).map(|id| (id, NodeRecord::from_id(id))).collect();
        let map = std::sync::Arc::new(ClusterMap { version: 1, nodes, ..ClusterMap::default() });
        // Node 9 is no corner of the two nodes, so the reply cannot follow its request.
        let mut frame_counts = [NodeId(1), NodeId(9)].map(|inbound_relay| {
            let config = BatchingConfig { min_node_count: 0, max_mesh_node_count: 0, ..BatchingConfig::default() };
            let mut network = Network::new(NodeId(0), 1, config);
            network.apply_map(map.clone());
            network.links.set_inbound_relay(peer, Some(inbound_relay));
            network.send_message(peer, &TestMessage { is_immediate: false }, Duration::ZERO);
            let mut frames = Vec::new();
            network.flush_frames(Timestamp::default(), &mut frames);
            network.begin_turn(network.now + Duration::from_secs(1));
            network.check_links();
            while network.poll_event().is_some() {}
            network.flush_frames(Timestamp::default(), &mut frames);
            frames.len()
        });
        frame_counts.sort_unstable();
        assert_eq!(frame_counts, [1, 2]);
    }

    #[test]
    fn test_relay_does_not_delay_raft_messages_for_a_saturated_node() {
        assert_eq!(count_forwarded_frames(TestMessage { is_immediate: true }), 1);
        assert_eq!(count_forwarded_frames(TestMessage { is_immediate: false }), 0);
    }
}
