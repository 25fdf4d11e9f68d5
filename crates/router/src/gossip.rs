//! Spreads routes by pulling changes from a few peers.
//!
//! Invariant: one of a node's sources is its successor on the ring of live nodes, so every change reaches every node.
//! With random sources alone, about one node in twenty would be no node's source. The other sources are pseudo-random,
//! which makes the number of hops logarithmic, and stable, which keeps their cursors valid. They are chosen again
//! while no source has ever answered, because the map marks no node as down without the controller.
//!
//! A gateway-only node is no source: it creates no route, and its routes outlive a rollback of all data nodes.

use crate::{RouteCache, RouteCursor, RouterContext, RouterMessage};
use coppicedb_protocol::{ClusterMap, MonotonicTime, NodeId, NodeState};
use std::time::Duration;
use xxhash_rust::xxh3::xxh3_64_with_seed;

const SOURCE_COUNT: usize = 3;
const PAGE_ROUTE_COUNT: usize = 1_024;
/// The interval of a source without changes doubles up to this multiple of the configured one.
const MAX_INTERVAL_FACTOR: u32 = 8;

struct Source {
    node_id: NodeId,
    cursor: RouteCursor,
    interval: Duration,
    due: MonotonicTime,
}

pub(crate) struct Gossip {
    /// Distinguishes this process's change log from those of the node's earlier processes. Never 0.
    log_id: u64,
    interval: Duration,
    sources: Vec<Source>,
    /// How often the sources were chosen again because none had answered.
    replacement_count: u64,
}

impl Gossip {
    pub fn new(log_id: u64, interval: Duration) -> Self {
        Self { log_id, interval, sources: Vec::new(), replacement_count: 0 }
    }

    pub fn choose_sources(&mut self, local_id: NodeId, map: &ClusterMap, now: MonotonicTime) {
        let live_nodes = map.nodes.values().filter(|node| matches!(node.state, NodeState::Up | NodeState::Draining));
        let data_nodes = live_nodes.filter(|node| !node.is_gateway_only);
        let mut peers: Vec<NodeId> = data_nodes.map(|node| node.id).filter(|&id| id != local_id).collect();
        let successor = peers.iter().find(|&&id| id > local_id).or(peers.first()).copied();
        if peers.len() > SOURCE_COUNT {
            let seed = local_id.0.wrapping_add(self.replacement_count << 48);
            let get_rank = |id: &NodeId| (Some(*id) != successor, xxh3_64_with_seed(&id.0.to_le_bytes(), seed));
            peers.select_nth_unstable_by_key(SOURCE_COUNT, get_rank);
        }
        peers.truncate(SOURCE_COUNT);
        self.sources.retain(|source| peers.contains(&source.node_id));
        for node_id in peers {
            if self.sources.iter().all(|source| source.node_id != node_id) {
                self.sources.push(Source {
                    node_id,
                    cursor: RouteCursor::default(),
                    interval: self.interval,
                    due: now,
                });
            }
        }
    }

    pub fn clear_sources(&mut self) {
        self.sources.clear();
    }

    pub fn get_next_deadline(&self) -> Option<MonotonicTime> {
        self.sources.iter().map(|source| source.due).min()
    }

    pub fn handle_tick(&mut self, context: &mut RouterContext<'_>, local_id: NodeId) {
        let max_interval = self.interval * MAX_INTERVAL_FACTOR;
        let is_silent = |source: &Source| source.cursor == RouteCursor::default() && source.interval == max_interval;
        if self.sources.iter().all(is_silent) && self.sources.iter().any(|source| source.due <= context.now) {
            self.replacement_count += 1;
            self.choose_sources(local_id, context.map, context.now);
        }
        for source in self.sources.iter_mut().filter(|source| source.due <= context.now) {
            context.transport.send_message(source.node_id, RouterMessage::GetRoutes(source.cursor));
            source.interval = (source.interval * 2).min(max_interval);
            source.due = context.now + source.interval;
        }
    }

    /// Returns the answer to [`RouterMessage::GetRoutes`], or `None` if `cursor` is this process's and nothing changed after it.
    pub fn get_page(&self, cache: &RouteCache, cursor: RouteCursor, map: &ClusterMap) -> Option<RouterMessage> {
        let is_first_pull = cursor.log_id != self.log_id;
        let sequence = if is_first_pull { 0 } else { cursor.sequence };
        let (routes, sequence, has_more) = cache.get_changes(sequence, PAGE_ROUTE_COUNT);
        let cursor = RouteCursor { log_id: self.log_id, sequence };
        (is_first_pull || !routes.is_empty()).then_some(RouterMessage::Routes {
            routes,
            cursor,
            has_more,
            map_position: map.get_position(),
        })
    }

    /// Records that a page ending at `cursor` arrived from `node_id`.
    pub fn advance_cursor(&mut self, node_id: NodeId, cursor: RouteCursor, has_more: bool, now: MonotonicTime) {
        let source = self.sources.iter_mut().find(|source| source.node_id == node_id && source.cursor != cursor);
        if let Some(source) = source {
            source.cursor = cursor;
            source.interval = self.interval;
            source.due = if has_more { now } else { now + self.interval };
        }
    }
}
