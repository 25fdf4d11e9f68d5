//! Decides when the shards of a busy process send their frames for another process on a few connections, its trunks.
//!
//! With a connection for each remote shard, a turn in a large cluster has about one message for each, and every message
//! costs a packet. A trunk carries the frames between all shards of two processes, at the price of a further change of
//! thread. See `journal/decisions/930-trunks.md`.
//!
//! Invariant: only latency depends on these choices.

use crate::BatchingConfig;
use coppicedb_protocol::{ClusterMap, MonotonicTime, NodeState, PeerAddress};
use rustc_hash::FxHashMap;
use std::ops::RangeInclusive;
use std::time::Duration;

const RATE_WINDOW: Duration = Duration::from_millis(250);
/// A shard stops using trunks below this share of the rate at which it starts, since each change can reorder frames.
const HYSTERESIS_FACTOR: f64 = 0.5;
/// While the network of many processes has queues, a packet costs more than a change of thread, so this share of the rate suffices.
const QUEUEING_RATE_FACTOR: f64 = 0.25;
/// The write interval is a multiple of the median queueing delay, so it grows until the network keeps up with the
/// packets. Each peer adds packets, so the multiple rises by one for this many processes, within `DELAY_FACTORS`.
const PROCESSES_PER_DELAY_FACTOR: usize = 8;
const DELAY_FACTORS: RangeInclusive<usize> = 2..=6;
/// That interval is at most this multiple of its minimum.
const MAX_INTERVAL_FACTOR: u32 = 16;
/// The interval of one link is at least this multiple of that link's own queueing delay, so that all peers of a slow
/// machine send it fewer packets, and not only the machine itself.
const LINK_DELAY_FACTOR: u32 = 2;
/// That interval is at most this multiple of the minimum.
const MAX_LINK_INTERVAL_FACTOR: u32 = 64;

/// The shards at the two ends of a connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Trunk {
    pub owner_index: u8,
    pub remote_index: u8,
}

pub(crate) struct Trunks {
    config: BatchingConfig,
    process_address: PeerAddress,
    shard_count: usize,
    is_busy: bool,
    /// The median queueing delay of the frames that the shard receives.
    pub queueing_delay: Duration,
    window_started_at: MonotonicTime,
    /// The shard's total of sent messages at `window_started_at`.
    window_message_count: u64,
    /// The position of each process among the sorted addresses of the map with `map_version`.
    ranks: FxHashMap<PeerAddress, usize>,
    map_version: u64,
}

impl Trunks {
    pub fn new(config: BatchingConfig, process_address: PeerAddress, shard_count: usize) -> Self {
        Self {
            config,
            process_address,
            shard_count,
            is_busy: false,
            queueing_delay: Duration::ZERO,
            window_started_at: MonotonicTime::default(),
            window_message_count: 0,
            ranks: FxHashMap::default(),
            map_version: 0,
        }
    }

    /// `message_count` is the total that the shard has sent.
    pub fn observe_load(&mut self, message_count: u64, map: &ClusterMap, now: MonotonicTime) {
        let elapsed = now - self.window_started_at;
        if elapsed < RATE_WINDOW || self.shard_count == 1 {
            return;
        }
        let rate = (message_count - self.window_message_count) as f64 / elapsed.as_secs_f64();
        (self.window_started_at, self.window_message_count) = (now, message_count);
        let threshold_factor = if self.is_busy { HYSTERESIS_FACTOR } else { 1.0 };
        let has_queues = self.queueing_delay >= self.config.min_queueing_delay.mul_f64(threshold_factor)
            && map.count_processes() >= self.config.min_node_count;
        let min_rate = self.config.min_trunk_message_rate * if has_queues { QUEUEING_RATE_FACTOR } else { 1.0 };
        self.is_busy = rate >= min_rate * threshold_factor;
        if self.is_busy && self.map_version != map.version {
            let processes = map.nodes.values().filter(|node| node.shard_index == 0 && node.state != NodeState::Removed);
            let mut addresses: Vec<_> = processes.map(|node| node.peer_address.clone()).collect();
            addresses.sort_unstable();
            addresses.dedup();
            self.ranks = addresses.into_iter().zip(0..).collect();
            self.map_version = map.version;
        }
    }

    /// Returns the number of trunks between two processes with at most `shard_count` shards, if they use trunks.
    fn count_trunks(&self, shard_count: usize) -> Option<usize> {
        let peer_count = self.ranks.len().checked_sub(1).filter(|&count| self.is_busy && count > 0)?;
        Some((self.config.min_trunks_per_shard * shard_count).div_ceil(peer_count)).filter(|&count| count < shard_count)
    }

    /// Returns the trunk for the shard `destination_index` of the process at `address`. Both processes choose the same
    /// ones, so their packets also carry each other's acknowledgments, and consecutive ranks divide the trunks of a
    /// process evenly between its shards.
    pub fn choose_trunk(&self, address: &str, remote_shard_count: usize, destination_index: u8) -> Option<Trunk> {
        let destination_index = Some(usize::from(destination_index)).filter(|&index| index < remote_shard_count)?;
        let trunk_count = self.count_trunks(self.shard_count.max(remote_shard_count))?;
        let rank_sum = self.ranks.get(address)? + self.ranks.get(&self.process_address)?;
        let number = rank_sum * trunk_count + destination_index % trunk_count;
        Some(Trunk {
            owner_index: (number % self.shard_count) as u8,
            remote_index: (number % remote_shard_count) as u8,
        })
    }

    /// Returns the least time between two writes to any connection, which is zero without trunks.
    pub fn get_write_interval(&self, queueing_delay: Duration) -> Duration {
        let min_interval = self.config.min_trunk_write_interval;
        let factor =
            (self.ranks.len() / PROCESSES_PER_DELAY_FACTOR).clamp(*DELAY_FACTORS.start(), *DELAY_FACTORS.end());
        let interval = (queueing_delay * factor as u32).clamp(min_interval, min_interval * MAX_INTERVAL_FACTOR);
        self.count_trunks(self.shard_count).map_or(Duration::ZERO, |_| interval)
    }

    /// Returns the least time between two writes to a process whose frames have the queueing delay `link_delay`.
    pub fn get_link_interval(&self, link_delay: Duration) -> Duration {
        (link_delay * LINK_DELAY_FACTOR).min(self.config.min_trunk_write_interval * MAX_LINK_INTERVAL_FACTOR)
    }
}

#[cfg(test)]
pub(crate) mod tests {
    use super::*;
    use coppicedb_protocol::{NodeId, NodeRecord};

    /// Its processes have the addresses `a:1`, `b:1` and so on.
    pub(crate) fn create_map(process_count: u8) -> ClusterMap {
        let create_node = |index| {
            let id = NodeId(u64::from(index) + 1);
            (id, NodeRecord { peer_address: format_address(index), ..NodeRecord::from_id(id) })
        };
        ClusterMap { version: 1, nodes: (0..process_count).map(create_node).collect(), ..ClusterMap::default() }
    }

    fn format_address(index: u8) -> PeerAddress {
        format!("{}:1", char::from(b'a' + index)).into()
    }

    fn create_busy_trunks(index: u8, process_count: u8, shard_count: usize) -> Trunks {
        let mut trunks = Trunks::new(BatchingConfig::default(), format_address(index), shard_count);
        trunks.observe_load(1_000_000, &create_map(process_count), MonotonicTime::default() + RATE_WINDOW);
        trunks
    }

    #[test]
    fn test_both_processes_choose_the_same_trunks_and_each_shard_owns_a_similar_number() {
        for (process_count, shard_count, expected_trunk_count) in [(24, 4, 1), (6, 2, 1), (6, 4, 2), (5, 16, 8)] {
            let list_trunks = |source: u8, destination: u8| -> std::collections::BTreeSet<u8> {
                let trunks = create_busy_trunks(source, process_count, shard_count);
                let choose_trunk = |index| trunks.choose_trunk(&format_address(destination), shard_count, index);
                (0..shard_count as u8).map(|index| choose_trunk(index).unwrap().owner_index).collect()
            };
            for source in 0..process_count {
                let mut owned_counts = vec![0; shard_count];
                for destination in (0..process_count).filter(|&index| index != source) {
                    let indexes = list_trunks(source, destination);
                    assert_eq!((indexes.len(), &indexes), (expected_trunk_count, &list_trunks(destination, source)));
                    indexes.iter().for_each(|&index| owned_counts[usize::from(index)] += 1);
                }
                owned_counts.sort_unstable();
                assert!(owned_counts[shard_count - 1] - owned_counts[0] <= 2, "owned_counts={owned_counts:?}");
            }
        }
    }

    #[test]
    fn test_processes_of_different_sizes_share_one_connection_that_any_of_their_shards_can_own() {
        let mut owner_indexes = std::collections::BTreeSet::new();
        for index in 1..24 {
            let trunk = create_busy_trunks(0, 24, 4).choose_trunk(&format_address(index), 2, 1).unwrap();
            let reverse_trunk = create_busy_trunks(index, 24, 2).choose_trunk("a:1", 4, 3).unwrap();
            assert_eq!(reverse_trunk, Trunk { owner_index: trunk.remote_index, remote_index: trunk.owner_index });
            owner_indexes.insert(trunk.owner_index);
        }
        assert_eq!(owner_indexes.len(), 4);
    }

    #[test]
    fn test_trunks_need_many_processes_several_shards_and_a_lasting_load() {
        for (process_count, shard_count) in [(3, 4), (24, 1)] {
            let trunks = create_busy_trunks(0, process_count, shard_count);
            assert_eq!(trunks.choose_trunk("b:1", shard_count, 0), None);
            assert_eq!(trunks.get_write_interval(Duration::from_secs(1)), Duration::ZERO);
        }
        let mut trunks = Trunks::new(BatchingConfig::default(), format_address(0), 4);
        let (mut message_count, mut now) = (0, MonotonicTime::default());
        for (rate, is_expected) in [(4_000, false), (6_000, true), (4_000, true), (2_000, false)] {
            (message_count, now) = (message_count + rate, now + Duration::from_secs(1));
            trunks.observe_load(message_count, &create_map(24), now);
            assert_eq!(trunks.choose_trunk("b:1", 4, 3).is_some(), is_expected, "rate={rate}");
            assert_eq!(trunks.get_write_interval(Duration::ZERO) > Duration::ZERO, is_expected, "rate={rate}");
            assert_eq!(trunks.choose_trunk("b:1", 3, 3), None, "a retired shard keeps its own connection");
        }
    }

    #[test]
    fn test_queues_in_a_large_cluster_start_trunks_at_a_lower_rate() {
        for (process_count, delay_us, is_expected) in [(24, 900, false), (24, 1_000, true), (6, 1_000, false)] {
            let mut trunks = Trunks::new(BatchingConfig::default(), format_address(0), 4);
            trunks.queueing_delay = Duration::from_micros(delay_us);
            trunks.observe_load(2_000, &create_map(process_count), MonotonicTime::default() + Duration::from_secs(1));
            let has_trunk = trunks.choose_trunk("b:1", 4, 3).is_some();
            assert_eq!(has_trunk, is_expected, "process_count={process_count}, delay_us={delay_us}");
        }
    }

    #[test]
    fn test_write_interval_grows_with_the_number_of_processes_up_to_a_limit() {
        let get_interval_ms = |(process_count, delay_ms)| {
            create_busy_trunks(0, process_count, 4).get_write_interval(Duration::from_millis(delay_ms)).as_millis()
        };
        assert_eq!([(6, 1), (24, 1), (100, 1), (100, 5)].map(get_interval_ms), [2, 3, 6, 8]);
    }
}
