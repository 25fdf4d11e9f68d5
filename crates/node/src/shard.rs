//! One of the nodes that a process runs, each on a thread and a data directory of its own.
//!
//! Invariant: a shard's directory is deleted only after [`Shard::is_evacuated`], so a lower shard count loses nothing.

use crate::{Node, NodeConfig, NodeError, Output};
use coppicedb_network::{Multiplexer, PeerEvent, ShardMessage};
use coppicedb_protocol::{MonotonicTime, NodeId, PeerAddress, format_shard_address};
use coppicedb_storage::{Recovery, Storage};
use std::time::Duration;

/// A shard that uses trunks syncs its log no more often than it writes to them, up to this interval. With many shards, each
/// would otherwise sync for almost every write.
const MAX_SYNC_INTERVAL: Duration = Duration::from_millis(1);

/// The role of a shard in its process.
#[derive(Clone, Copy, Debug)]
pub struct ShardConfig {
    /// The position of the shard in its process.
    pub index: u8,
    /// A shard with this index or a higher one is retired: it serves no client, and gives up its replicas.
    pub active_count: usize,
    /// The node id of shard 0. Only that shard, which is opened first, has `None`.
    pub process_id: Option<NodeId>,
}

impl ShardConfig {
    /// Returns whether the shard runs only until its replicas have moved.
    pub fn is_retired(&self) -> bool {
        usize::from(self.index) >= self.active_count
    }
}

/// Makes all shards of a process rejoin if any of them has failed its restart check. A new shard has none to fail.
pub fn combine_restart_checks<'a>(recoveries: impl IntoIterator<Item = &'a mut Recovery>) {
    let recoveries: Vec<_> = recoveries.into_iter().collect();
    let is_new = |recovery: &Recovery| recovery.checkpoint_state.is_none() && recovery.records.is_empty();
    if recoveries.iter().any(|recovery| !recovery.is_current && !is_new(recovery)) {
        recoveries.into_iter().for_each(|recovery| recovery.is_current = false);
    }
}

/// A [`Node`] behind its share of the process's connections. Inputs from peers and turns go through the shard, and all
/// other inputs to [`Self::get_node_mut`].
pub struct Shard {
    node: Node,
    multiplexer: Multiplexer,
    config: ShardConfig,
}

fn pass_event(node: &mut Node, event: PeerEvent<'_>) {
    match event {
        PeerEvent::Frame(source, frame) => node.handle_frame(source, frame),
        PeerEvent::Disconnect(address) => node.handle_disconnect(address),
        PeerEvent::Backlog(addresses) => node.set_backlogged_peers(addresses),
    }
}

impl Shard {
    /// Like [`Node::open`]. `node_config` is the same for all shards of the process.
    pub fn open(
        config: ShardConfig,
        mut node_config: NodeConfig,
        storage: Storage,
        recovery: Recovery,
        now: MonotonicTime,
        unix_time: Duration,
        seed: u64,
    ) -> Result<Self, NodeError> {
        assert_eq!(config.index == 0, config.process_id.is_none(), "only shard 0 has no process_id: {config:?}");
        node_config.peer_address = format_shard_address(&node_config.peer_address, config.index);
        node_config.process_id = config.process_id;
        node_config.shard_index = config.index.into();
        node_config.is_gateway_only |= config.is_retired();
        let multiplexer = Multiplexer::new(node_config.peer_address.clone(), config.active_count, node_config.batching);
        Ok(Self { node: Node::open(node_config, storage, recovery, now, unix_time, seed)?, multiplexer, config })
    }

    /// Returns the node, for inspection.
    pub fn get_node(&self) -> &Node {
        &self.node
    }

    /// Returns the node, for requests, storage events and the shutdown.
    pub fn get_node_mut(&mut self) -> &mut Node {
        &mut self.node
    }

    /// Queues a payload that arrived on this shard's connection to `peer`.
    pub fn handle_payload(&mut self, peer: &PeerAddress, payload: &[u8]) {
        self.multiplexer.handle_payload(peer, payload, |event| pass_event(&mut self.node, event));
    }

    /// Notes that this shard's connection to `peer` closed or could not be opened.
    pub fn handle_disconnect(&mut self, peer: &PeerAddress) {
        self.multiplexer.handle_disconnect(peer, |event| pass_event(&mut self.node, event));
    }

    /// Queues an entry of another shard's [`Output::shard_messages`].
    pub fn handle_message(&mut self, message: ShardMessage) {
        self.multiplexer.handle_message(message, |event| pass_event(&mut self.node, event));
    }

    /// Replaces the list of this shard's connections that have a backlog.
    pub fn set_backlogged_peers(&mut self, peers: Vec<PeerAddress>) {
        self.multiplexer.set_backlogged_peers(peers, |event| pass_event(&mut self.node, event));
    }

    /// Like [`Node::finish_turn`]. `output.frames` must be empty, and receives the payloads for this shard's
    /// connections.
    pub fn finish_turn(&mut self, now: MonotonicTime, output: &mut Output) -> Result<(), NodeError> {
        assert!(output.frames.is_empty(), "the payloads of the previous turn were not sent");
        self.node.sync_interval =
            self.multiplexer.observe_load(&mut self.node.peers.network, now).min(MAX_SYNC_INTERVAL);
        self.node.finish_turn(now, output)?;
        for (destination, frame) in output.frames.drain(..) {
            self.multiplexer.send_frame(destination, frame);
        }
        self.multiplexer.take_output(now, &mut output.frames, &mut output.shard_messages);
        Ok(())
    }

    /// Like [`Node::get_next_deadline`].
    pub fn get_next_deadline(&self) -> MonotonicTime {
        self.multiplexer.get_next_write().into_iter().fold(self.node.get_next_deadline(), Ord::min)
    }

    /// Returns whether the shard is retired and no group needs it any more, so that it can stop and be deleted.
    pub fn is_evacuated(&self) -> bool {
        let node = &self.node;
        let node_id = self.node.get_node_id();
        self.config.is_retired()
            && node.map.nodes.get(&node_id).is_some_and(|record| record.is_gateway_only)
            && node.host.list_groups().is_empty()
            && node.agent.get_health(node.now).is_fully_replicated
            && node
                .map
                .groups
                .values()
                .all(|group| !group.members.iter().chain(&group.target_members).any(|&id| id == node_id))
    }
}
