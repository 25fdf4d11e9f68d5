//! Spreads routes by pulling changes from a few peers.
//!
//! Invariant: one of a node's sources is its successor on the ring of live nodes, so every change reaches every node.
//! With random sources alone, about one node in twenty would be no node's source. The other sources are pseudo-random,
//! which makes the number of hops logarithmic, and stable, which keeps their cursors valid.
//!
//! The map marks no node as down without the controller. So while the successor is silent, the node after it on the
//! ring is a source too, and so on. The other sources are chosen again if all are silent.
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
/// A source is silent once this many pulls in a row have had no answer.
const MAX_UNANSWERED_COUNT: u32 = 3;
/// This many silent successors stay sources, so that their return is noticed.
const MAX_SILENT_SUCCESSOR_COUNT: usize = 8;
/// The first format version in which a source without changes answers too.
const EMPTY_PAGE_FORMAT_VERSION: u32 = 10;

struct Source {
    node_id: NodeId,
    cursor: RouteCursor,
    interval: Duration,
    due: MonotonicTime,
    /// The pulls since the last answer.
    unanswered_count: u32,
    /// The number of nodes between this node and the source on the ring, if the source was chosen as a successor.
    ring_index: Option<usize>,
}

pub(crate) struct Gossip {
    /// Distinguishes this process's change log from those of the node's earlier processes. Never 0.
    log_id: u64,
    interval: Duration,
    sources: Vec<Source>,
    /// How often the sources were chosen again because all were silent.
    replacement_count: u64,
    /// The nodes on the ring before the first one that is not known to be silent.
    silent_successor_count: usize,
}

impl Gossip {
    pub fn new(log_id: u64, interval: Duration) -> Self {
        Self { log_id, interval, sources: Vec::new(), replacement_count: 0, silent_successor_count: 0 }
    }

    pub fn choose_sources(&mut self, local_id: NodeId, map: &ClusterMap, now: MonotonicTime) {
        let live_nodes = map.nodes.values().filter(|node| matches!(node.state, NodeState::Up | NodeState::Draining));
        let data_nodes = live_nodes.filter(|node| !node.is_gateway_only);
        let mut peers: Vec<NodeId> = data_nodes.map(|node| node.id).filter(|&id| id != local_id).collect();
        let predecessor_count = peers.partition_point(|&id| id < local_id);
        peers.rotate_left(predecessor_count);
        self.silent_successor_count %= peers.len().max(1);
        let last_index = self.silent_successor_count;
        let ring_indexes = (0..last_index.min(MAX_SILENT_SUCCESSOR_COUNT)).chain([last_index]);
        let successors: Vec<_> = ring_indexes.filter_map(|index| Some((*peers.get(index)?, Some(index)))).collect();
        if peers.len() > SOURCE_COUNT {
            let seed = local_id.0.wrapping_add(self.replacement_count << 48);
            let get_rank = |id: &NodeId| xxh3_64_with_seed(&id.0.to_le_bytes(), seed);
            peers[1..].select_nth_unstable_by_key(SOURCE_COUNT - 1, get_rank);
        }
        peers.truncate(SOURCE_COUNT);
        // A node that is chosen twice keeps its ring index.
        let chosen: Vec<_> = peers.into_iter().map(|node_id| (node_id, None)).chain(successors).collect();
        self.sources.retain(|source| chosen.iter().any(|&(node_id, _)| node_id == source.node_id));
        for (node_id, ring_index) in chosen {
            match self.sources.iter_mut().find(|source| source.node_id == node_id) {
                Some(source) => source.ring_index = ring_index,
                None => self.sources.push(Source {
                    node_id,
                    cursor: RouteCursor::default(),
                    interval: self.interval,
                    due: now,
                    unanswered_count: 0,
                    ring_index,
                }),
            }
        }
    }

    pub fn clear_sources(&mut self) {
        self.sources.clear();
        self.silent_successor_count = 0;
    }

    pub fn get_next_deadline(&self) -> Option<MonotonicTime> {
        self.sources.iter().map(|source| source.due).min()
    }

    pub fn handle_tick(&mut self, context: &mut RouterContext<'_>, local_id: NodeId) {
        let max_interval = self.interval * MAX_INTERVAL_FACTOR;
        let is_silent = |source: &Source| {
            source.unanswered_count >= MAX_UNANSWERED_COUNT
                && (context.format_version >= EMPTY_PAGE_FORMAT_VERSION || source.cursor == RouteCursor::default())
        };
        // The last pull of a source has had its whole interval once the next one is due.
        let is_last_successor_silent = self.sources.iter().any(|source| {
            source.due <= context.now && source.ring_index == Some(self.silent_successor_count) && is_silent(source)
        });
        if is_last_successor_silent {
            self.replacement_count += u64::from(self.sources.iter().all(is_silent));
            self.silent_successor_count += 1;
            self.choose_sources(local_id, context.map, context.now);
        }
        for source in self.sources.iter_mut().filter(|source| source.due <= context.now) {
            context.transport.send_message(source.node_id, RouterMessage::GetRoutes(source.cursor));
            source.unanswered_count = source.unanswered_count.saturating_add(1);
            source.interval = (source.interval * 2).min(max_interval);
            source.due = context.now + source.interval;
        }
    }

    /// Returns the answer to [`RouterMessage::GetRoutes`]. Before [`EMPTY_PAGE_FORMAT_VERSION`] there is none if `cursor`
    /// is this process's and nothing changed after it.
    pub fn get_page(
        &self,
        context: &RouterContext<'_>,
        cache: &RouteCache,
        cursor: RouteCursor,
    ) -> Option<RouterMessage> {
        let is_first_pull = cursor.log_id != self.log_id;
        let sequence = if is_first_pull { 0 } else { cursor.sequence };
        let (routes, sequence, has_more) = cache.get_changes(sequence, PAGE_ROUTE_COUNT);
        let cursor = RouteCursor { log_id: self.log_id, sequence };
        let is_answered = is_first_pull || !routes.is_empty() || context.format_version >= EMPTY_PAGE_FORMAT_VERSION;
        is_answered.then(|| RouterMessage::Routes {
            routes,
            cursor,
            has_more,
            map_position: context.map.get_position(),
        })
    }

    /// Records that a page ending at `cursor` arrived from `node_id`.
    pub fn advance_cursor(
        &mut self,
        context: &RouterContext<'_>,
        local_id: NodeId,
        node_id: NodeId,
        cursor: RouteCursor,
        has_more: bool,
    ) {
        let Some(source) = self.sources.iter_mut().find(|source| source.node_id == node_id) else { return };
        source.unanswered_count = 0;
        if source.cursor != cursor {
            source.cursor = cursor;
            source.interval = self.interval;
            source.due = if has_more { context.now } else { context.now + self.interval };
        }
        if let Some(ring_index) = source.ring_index.filter(|&index| index < self.silent_successor_count) {
            self.silent_successor_count = ring_index;
            self.choose_sources(local_id, context.map, context.now);
        }
    }
}
