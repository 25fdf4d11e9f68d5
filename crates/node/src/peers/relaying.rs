//! Completes a turn's frames, and passes on those of other nodes.
//!
//! Invariant: a relay passes a frame on unchanged and at most once.

use super::{Frame, Path, Peers};
use crate::frame::{Header, LinkMessage, Message, RelayPurpose, decode_messages};
use crate::links::Links;
use bytes::Bytes;
use coppicedb_protocol::{ClusterMap, MonotonicTime, NodeId, PeerAddress, encode_into};
use std::time::Duration;

/// A larger frame costs more to copy through a relay than to send alone.
const MAX_GRID_FRAME_BYTES: usize = 32 << 10;

impl Frame {
    fn is_relayable(&self) -> bool {
        self.path == Path::Current && !self.has_replica_message && !self.avoids_grid
    }

    fn is_small_and_relayable(&self) -> bool {
        self.is_relayable() && (1..MAX_GRID_FRAME_BYTES).contains(&self.bytes.len())
    }
}

/// Returns whether `message` relays a frame with a Raft message.
fn contains_replica_message(message: &LinkMessage) -> bool {
    let (LinkMessage::Forward { frame, .. } | LinkMessage::Forwarded { frame, .. }) = message else { return false };
    let Some((_, messages)) = Header::read_from(frame) else { return false };
    let mut is_found = false;
    decode_messages(messages, |message| is_found |= matches!(message, Message::Replica(_))).is_ok() && is_found
}

impl Peers {
    /// Passes a frame of `origin` on to its receiver, or tells `origin` that it is dropped. A relay therefore queues no
    /// more for a peer than its backlog limit.
    pub fn forward_frame(&mut self, map: &ClusterMap, origin: NodeId, purpose: RelayPurpose, frame: Bytes) {
        let Some((Header { receiver, .. }, _)) = Header::read_from(&frame) else { return };
        let Some(origin_address) = self.peers.get(&origin).map(|peer| peer.address.clone()) else { return };
        let message = LinkMessage::Forwarded { origin: origin_address, purpose, frame };
        let is_sent = receiver != self.node_id
            && !self.is_backlogged(receiver)
            && self.send_relay_message(map, receiver, purpose, message);
        if purpose == RelayPurpose::Probe {
            return;
        }
        if is_sent {
            self.links.observe_forward(origin, receiver);
            self.counters.forwarded_frame_count += 1;
        } else {
            self.send_message(map, origin, Message::Link(LinkMessage::ForwardFailed(receiver)));
        }
    }

    /// Completes the frames that are due with `header`, whose receiver is replaced.
    pub fn flush_frames(&mut self, map: &ClusterMap, header: Header, frames: &mut Vec<(PeerAddress, Vec<u8>)>) {
        while let Some(&(_, node_id)) = self.flush_timers.first().filter(|timer| timer.0 <= self.now) {
            self.flush_timers.pop_first();
            self.expedite_frame(node_id);
        }
        let is_batch_due = !self.pending_node_ids.is_empty() && self.batching.start_batch(map.nodes.len(), self.now);
        let uses_grid = is_batch_due && self.should_use_grid(map);
        // Frames that are relayed close first, so that each joins the open frame of its relay.
        if is_batch_due && (uses_grid || self.batching.is_sparse(map.nodes.len())) {
            self.close_grid_frames(uses_grid, self.batching.is_sparse(map.nodes.len()));
            self.write_frames(map, header, frames);
        }
        self.close_frames(|links, node_id, frame| {
            (frame.path == Path::Current && links.get_detour(node_id).is_some()).then_some(Path::Current)
        });
        self.write_frames(map, header, frames);
        self.close_frames(|_, _, frame| (is_batch_due || frame.has_replica_message).then_some(frame.path));
        self.counters.holding_turn_count += u64::from(!self.pending_node_ids.is_empty());
        self.write_frames(map, header, frames);
    }

    /// Makes the open frame for `node_id`, if there is one, leave with the next batch.
    pub(super) fn expedite_frame(&mut self, node_id: NodeId) {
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

    fn should_use_grid(&mut self, map: &ClusterMap) -> bool {
        if !self.batching.is_enabled(map.nodes.len()) {
            return false;
        }
        self.grid.apply_map(map, self.node_id, self.now);
        let node_ids = self.pending_node_ids.iter().filter(|&&node_id| self.grid.list_relays(node_id).next().is_some());
        let frames = node_ids.filter_map(|node_id| self.peers.get(node_id)).map(|peer| &peer.frame);
        let frames = frames.filter(|frame| frame.is_small_and_relayable());
        let (frame_count, message_count) =
            frames.fold((0, 0), |sums, frame| (sums.0 + 1, sums.1 + frame.message_count));
        self.batching.is_grid_cheaper(frame_count, message_count, self.grid.get_width())
    }

    /// With `avoids_dials`, a frame for a node without a connection takes the grid at any load and size.
    fn close_grid_frames(&mut self, is_cheaper: bool, avoids_dials: bool) {
        let (grid, now) = (std::mem::take(&mut self.grid), self.now);
        self.close_frames(|links, node_id, frame| {
            let prefers_grid = (is_cheaper && frame.is_small_and_relayable())
                || (avoids_dials && frame.is_relayable() && !links.is_connected(node_id));
            prefers_grid
                .then(|| links.choose_grid_relay(node_id, grid.list_relays(node_id), now))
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
    fn write_frames(&mut self, map: &ClusterMap, header: Header, frames: &mut Vec<(PeerAddress, Vec<u8>)>) {
        let mut index = 0;
        while let Some((receiver, address, frame)) = self.closed_frames.get_mut(index) {
            index += 1;
            let (receiver, Frame { mut bytes, path, reply_delay, flush_at, .. }) = (*receiver, std::mem::take(frame));
            if let Some(flush_at) = flush_at {
                self.flush_timers.remove(&(flush_at, receiver));
            }
            Header { receiver, ..header }.write_to(&mut bytes);
            // Each hop of the grid is watched by its own sender.
            let is_traffic = matches!(path, Path::Current | Path::Direct);
            let detour = is_traffic.then(|| self.links.observe_send(receiver, reply_delay, self.now)).flatten();
            let (relay, purpose) = match (path, detour) {
                (Path::Current, Some(relay)) => (relay, RelayPurpose::Detour),
                (Path::Grid(relay), _) => {
                    self.counters.grid_frame_count += 1;
                    (relay, RelayPurpose::Grid { needs_reply: reply_delay.is_some() })
                }
                (Path::Fixed(Some(relay)), _) => (relay, RelayPurpose::Probe),
                (Path::Current | Path::Direct | Path::Fixed(None), _) => {
                    if let Some(delay) = self.batching.get_reported_delay(map.nodes.len()) {
                        self.counters.saturation_report_count += 1;
                        encode_into(&Message::<()>::Link(LinkMessage::Saturated(delay)), &mut bytes);
                    }
                    frames.push((address.clone(), bytes));
                    continue;
                }
            };
            self.send_relay_message(map, relay, purpose, LinkMessage::Forward { purpose, frame: bytes.into() });
        }
        self.closed_frames.clear();
    }

    /// Queues one hop of a relayed frame. Returns whether there is a path for it.
    fn send_relay_message(
        &mut self,
        map: &ClusterMap,
        node_id: NodeId,
        purpose: RelayPurpose,
        message: LinkMessage,
    ) -> bool {
        let path = match purpose {
            RelayPurpose::Grid { .. } => Path::Current,
            _ if !self.links.check_direct_path(node_id) => return false,
            RelayPurpose::Detour => Path::Direct,
            RelayPurpose::Probe => {
                self.send_link_message(map, node_id, None, message);
                return true;
            }
        };
        // As on a direct connection, Raft messages are exempt from the hold for a saturated node.
        let is_held = !self.links.get_hold(node_id, self.now).is_zero();
        let ends_hold = is_held && purpose == RelayPurpose::Detour && contains_replica_message(&message);
        let has_address = self.append_message(map, node_id, path, Duration::ZERO, |_| Message::<()>::Link(message));
        if ends_hold {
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
    use coppicedb_protocol::NodeRecord;

    /// Returns the number of frames that a relay sends at once when it gets `message` for a saturated node.
    fn count_forwarded_frames(message: &Message) -> usize {
        let (origin, relay, receiver) = (NodeId(1), NodeId(2), NodeId(3));
        let nodes = [origin, relay, receiver].map(|id| (id, NodeRecord::from_id(id))).into();
        let map = ClusterMap { nodes, ..ClusterMap::default() };
        let header = Header { sender: origin, receiver, ..Header::default() };
        let mut peers = Peers::new(relay, 1, BatchingConfig::default());
        peers.observe_header("origin".into(), &header, None, peers.now);
        peers.links.set_hold(receiver, Duration::from_millis(200), peers.now);
        let mut frame = vec![0; HEADER_BYTES];
        encode_into(message, &mut frame);
        header.write_to(&mut frame);
        peers.forward_frame(&map, origin, RelayPurpose::Detour, frame.into());
        let mut frames = Vec::new();
        peers.flush_frames(&map, Header::default(), &mut frames);
        frames.len()
    }

    #[test]
    fn test_relay_does_not_hold_raft_messages_for_a_saturated_node() {
        // Only the replica crate can construct one, but zero bytes are a valid encoding.
        let (replica_message, _) = postcard::take_from_bytes(&[0; 64]).unwrap();
        assert_eq!(count_forwarded_frames(&Message::Replica(replica_message)), 1);
        assert_eq!(count_forwarded_frames(&Message::Agent(Bytes::new())), 0);
    }
}
