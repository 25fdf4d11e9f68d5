//! The settings of one run. Thresholds are tiny and random, so that rare paths run constantly.

use std::ops::Range;
use std::time::Duration;

use coppicedb_controller::PlannerConfig;
use coppicedb_node::BatchingConfig;
use coppicedb_partition::{ConflictRule, PartitionConfig, TurnLimit};
use coppicedb_protocol::{ClusterSettings, SplitLimits};
use coppicedb_replica::ReplicaConfig;
use coppicedb_router::{FlowConfig, RouterConfig};
use coppicedb_storage::StorageConfig;
use fastrand::Rng;

use crate::faults::Fault;
use crate::topology::Topology;
use crate::world::MachineIndex;

pub(crate) const MAX_MACHINE_COUNT: usize = 7;
const MAX_GATEWAY_ONLY_COUNT: usize = 2;
/// Two clocks then differ by less than the margin that nodes apply to deadlines.
pub(crate) const MAX_CLOCK_DRIFT: f64 = 0.003;

/// Returns a value whose logarithm is uniform, so that every order of magnitude is equally likely.
pub(crate) fn choose_magnitude(rng: &mut Rng, range: Range<f64>) -> f64 {
    range.start * (range.end / range.start).powf(rng.f64())
}

/// Returns a duration whose logarithm is uniform.
pub(crate) fn choose_duration(rng: &mut Rng, milliseconds: Range<f64>) -> Duration {
    Duration::from_secs_f64(choose_magnitude(rng, milliseconds) / 1e3)
}

/// The costs that matter on a large cluster of small machines. By default there are none.
#[derive(Debug, Default)]
pub(crate) struct Hardware {
    /// The CPU time of sending or receiving one frame.
    pub frame_cost: Duration,
    /// The CPU time of executing one byte of the messages in a frame.
    pub byte_cost: Duration,
    /// The CPU time of sending or receiving one byte, bulk data included.
    pub transfer_byte_cost: Duration,
    /// The CPU time of one client request at its gateway.
    pub request_cost: Duration,
    /// The percentage of pairs of machines whose first packet takes up to seconds.
    pub slow_connection_percent: u8,
}

#[derive(Debug)]
pub(crate) struct Profile {
    pub machine_count: usize,
    /// The machines that follow the first `machine_count`, and run gateway-only nodes.
    pub gateway_only_count: usize,
    /// Each start of a machine has up to this many active shards.
    pub max_shard_count: u8,
    /// Nodes are given the addresses of this many machines.
    pub max_join_address_count: usize,
    pub hardware: Hardware,
    pub topology: Topology,
    /// Faults begin with the first start and last this long. They pause until the cluster is fully replicated.
    pub bootstrap_fault_duration: Duration,
    pub fault_phase_duration: Duration,
    /// The kinds of fault that this run injects. A subset reaches states that the full set would cut short.
    pub faults: Vec<Fault>,
    pub fault_interval_ms: f64,
    pub network_latency: Duration,
    pub disk_latency: Duration,
    /// The most time that a node collects inputs before a turn, and by which a timer is late.
    pub turn_delay: Duration,
    /// A turn processes its first frames before it receives its other inputs.
    pub has_early_inputs: bool,
    /// Wall clocks differ and jump at each start, and monotonic clocks drift.
    pub has_clock_skew: bool,
    /// The number of tasks that split and migrate random leaves.
    pub operator_count: usize,
    /// The percentage of tries that the client abandons, or whose response it loses.
    pub retry_percent: u8,
    /// Item queues and the requests in flight have limits that ordinary traffic reaches.
    pub has_small_queues: bool,
    /// A backup runs, and restores from it are checked.
    pub has_backup: bool,
    /// Indexes and streams are created, deleted and checked.
    pub has_feeds: bool,
    pub settings: ClusterSettings,
    pub partition: PartitionConfig,
    pub planner: PlannerConfig,
    pub replica: ReplicaConfig,
    pub router: RouterConfig,
    pub batching: BatchingConfig,
    pub storage: StorageConfig,
}

impl Profile {
    pub fn generate(rng: &mut Rng) -> Self {
        let fault_percent = rng.u8(20..=80);
        let faults: Vec<_> = Fault::ALL.into_iter().filter(|_| rng.u8(..100) < fault_percent).collect();
        let has_small_queues = rng.u8(..5) == 0;
        Self {
            has_small_queues,
            max_join_address_count: MAX_MACHINE_COUNT,
            hardware: Hardware::default(),
            machine_count: [3, 3, 3, 4, 4, 5, 5, 6, MAX_MACHINE_COUNT][rng.usize(..9)],
            max_shard_count: [1, 1, 2, 3][rng.usize(..4)],
            topology: Topology::generate(rng),
            bootstrap_fault_duration: if rng.u8(..4) == 0 { choose_duration(rng, 1e3..5e3) } else { Duration::ZERO },
            fault_phase_duration: choose_duration(rng, 8e3..25e3),
            fault_interval_ms: choose_magnitude(rng, 150.0..2e3),
            network_latency: choose_duration(rng, 0.05..4.0),
            disk_latency: choose_duration(rng, 0.1..8.0),
            turn_delay: choose_duration(rng, 0.01..1.0),
            has_early_inputs: false,
            has_clock_skew: rng.bool(),
            operator_count: 1 << rng.u32(..4),
            retry_percent: rng.u8(..30),
            settings: generate_settings(rng),
            partition: generate_partition_config(rng, faults.contains(&Fault::FreezeMachine), has_small_queues),
            planner: PlannerConfig { min_job_group_count: rng.clone().usize(..20), ..PlannerConfig::default() },
            replica: generate_replica_config(rng),
            router: RouterConfig {
                flow: generate_flow_config(rng, has_small_queues),
                max_unreserved_delivery_bytes: choose_magnitude(&mut rng.clone(), 100.0..2e6) as u64,
                gossip_interval: choose_duration(rng, 50.0..5e3),
                is_gossip_frozen: rng.u8(..8) == 0,
                ..RouterConfig::default()
            },
            storage: StorageConfig {
                segment_bytes: choose_magnitude(rng, 16e3..500e3) as u64,
                write_buffer_bytes: choose_magnitude(rng, 20e3..1e6) as u64,
                checkpoint_log_bytes: choose_magnitude(rng, 200e3..8e6) as u64,
                max_unsynced_bytes: choose_magnitude(rng, 30e3..8e6) as u64,
                cache_bytes: choose_magnitude(rng, 1e3..1e6) as u64,
                max_skipped_key_count: 2,
                max_scan_step_work: 2,
                reserved_disk_bytes: 1 << 20,
                latest_format_version: coppicedb_storage::LATEST_FORMAT_VERSION,
            },
            batching: BatchingConfig {
                min_node_count: rng.usize(..2 * MAX_MACHINE_COUNT),
                min_queueing_delay: choose_duration(rng, 0.01..1.0),
                max_flush_delay: choose_duration(rng, 0.5..5.0),
                grid_frames_per_column: rng.f64() / 2.0,
                max_mesh_node_count: rng.usize(..MAX_MACHINE_COUNT),
                min_trunk_message_rate: [0.0, 100.0, 400.0, f64::MAX][rng.clone().usize(..) % 4],
                min_trunks_per_shard: 1,
                min_trunk_write_interval: choose_duration(&mut rng.clone(), 0.02..0.3),
            },
            faults,
            has_backup: rng.clone().u64(..).is_multiple_of(6),
            has_feeds: rng.clone().u64(..) % 5 < 2,
            gateway_only_count: [0, 0, 0, 0, 0, 0, 1, MAX_GATEWAY_ONLY_COUNT][rng.clone().usize(..8)],
        }
    }

    /// Returns a profile whose controller has five replicas, until machines leave.
    pub fn generate_large(rng: &mut Rng) -> Self {
        let profile = Self::generate(rng);
        Self {
            machine_count: rng.usize(9..=10),
            max_shard_count: 1,
            topology: Topology::with_separate_hosts(rng.usize(1..=4)),
            settings: ClusterSettings { groups_per_thread: 1, ..profile.settings },
            gateway_only_count: 0,
            ..profile
        }
    }

    pub fn is_gateway_only(&self, machine: MachineIndex) -> bool {
        (self.machine_count..self.machine_count + self.gateway_only_count).contains(&machine)
    }
}

fn generate_settings(rng: &mut Rng) -> ClusterSettings {
    ClusterSettings {
        split_limits: SplitLimits {
            size_bytes: choose_magnitude(rng, 300.0..20e3) as u64,
            write_rate: choose_magnitude(rng, 5.0..300.0) as u32,
            read_rate: choose_magnitude(rng, 10.0..500.0) as u32,
        },
        migration_rate: choose_magnitude(rng, 3e3..3e6) as u64,
        groups_per_thread: if rng.u8(..4) == 0 { 2 } else { 1 },
        replacement_timeout: choose_duration(rng, 2e3..15e3),
        ..ClusterSettings::default()
    }
}

fn generate_partition_config(rng: &mut Rng, has_frozen_clocks: bool, has_small_queues: bool) -> PartitionConfig {
    let defaults = PartitionConfig::default();
    // A frozen clock extends a request's deadline, which must stay within the lifetime of its records.
    let lifetime = if has_frozen_clocks { defaults.retry_record_lifetime } else { choose_duration(rng, 150.0..20e3) };
    let conflict_rule = match rng.u8(..8) {
        0 => ConflictRule::FAIL_FAST,
        1 => ConflictRule { shares_commuting_updates: false, ..ConflictRule::DEFAULT },
        _ => ConflictRule::DEFAULT,
    };
    PartitionConfig {
        conflict_rule,
        retry_record_lifetime: lifetime,
        ledger_lifetime: 2 * lifetime,
        recovery_delay: if rng.u8(..10) == 0 { Duration::from_secs(7) } else { choose_duration(rng, 20.0..1.5e3) },
        read_lock_timeout: choose_duration(rng, 5.0..100.0),
        traffic_window: choose_duration(rng, 100.0..600.0),
        merge_delay: choose_duration(rng, 200.0..4e3),
        max_leaf_count: PartitionConfig::default().max_leaf_count,
        max_queue_length: if has_small_queues && rng.bool() { 4 } else { defaults.max_queue_length },
        min_delegation_queue_length: usize::from(rng.clone().u8(..4) == 0),
        chunk_size_bytes: choose_magnitude(rng, 200.0..30e3) as usize,
        max_handoff_bytes: choose_magnitude(rng, 2e3..30e3) as usize,
        max_pending_update_bytes: PartitionConfig::default().max_pending_update_bytes,
        suspension_queueing_delay: Duration::ZERO,
        turn_limit: TurnLimit {
            min_node_count: rng.clone().usize(..30),
            max_request_count: 1 << (rng.clone().u64(..) % 4),
        },
        max_change_log_bytes: if has_small_queues { 20_000 } else { defaults.max_change_log_bytes },
        max_feed_queue_bytes: if has_small_queues { 5_000 } else { defaults.max_feed_queue_bytes },
        max_fill_backlog_bytes: choose_magnitude(&mut rng.clone(), 20e3..8e6) as u64,
        tombstone_delay: choose_duration(&mut rng.clone(), 10.0..1e3),
        max_tombstone_list_bytes: choose_magnitude(&mut rng.clone(), 100.0..1e6) as usize,
    }
}

fn generate_flow_config(rng: &mut Rng, has_small_queues: bool) -> FlowConfig {
    let min_credit_count = choose_magnitude(rng, 2.0..64.0) as u32;
    FlowConfig {
        max_memory_bytes: if has_small_queues && rng.bool() { 128 << 10 } else { 256 << 20 },
        target_delay: choose_duration(rng, 0.02..30.0),
        initial_credit_count: min_credit_count << rng.u32(..6),
        min_credit_count,
        ..FlowConfig::default()
    }
}

fn generate_replica_config(rng: &mut Rng) -> ReplicaConfig {
    let heartbeat_interval = choose_duration(rng, 50.0..100.0);
    ReplicaConfig {
        heartbeat_interval,
        election_timeout: heartbeat_interval * rng.u32(6..=10),
        lazy_batch_delay: choose_duration(rng, 1.0..50.0),
        max_batch_bytes: choose_magnitude(rng, 300.0..1e6) as usize,
        max_uncommitted_entries: rng.u64(1..=8),
        max_uncommitted_bytes: choose_magnitude(rng, 10e3..16e6) as usize,
        log_memory_bytes: choose_magnitude(rng, 3e3..4e6) as usize,
        min_spill_limit_bytes: choose_magnitude(rng, 10e3..100e6) as u64,
        snapshot_chunk_bytes: choose_magnitude(rng, 2e3..200e3) as usize,
        snapshot_bytes_per_second: choose_magnitude(rng, 500e3..50e6) as u64,
        catch_up_bytes_per_second: choose_magnitude(rng, 50e3..10e6) as u64,
        resume_token_lifetime: heartbeat_interval * 50,
        ..ReplicaConfig::default()
    }
}
