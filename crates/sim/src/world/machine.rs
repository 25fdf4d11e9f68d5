//! A machine's disk and the life cycle of its process.
//!
//! Invariant: a node stops by itself, or finds its disk damaged, only after a fault that explains it.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use coppicedb_node::{
    Node, NodeConfig, Shard, ShardConfig, SharedVerdicts, combine_restart_checks, summarize_truncated_records,
};
use coppicedb_protocol::{MonotonicTime, NodeId, PeerAddress, format_shard_address, parse_shard_address};
use coppicedb_storage::{OpenError, Opened, Storage, StorageConfig};
use coppicedb_store::memory::StoreDiskImage;

use super::process::{Process, ShardThread};
use super::volume::{Volume, VolumeImage};
use super::{Endpoint, Event, Usage, World};
use crate::profile::{MAX_CLOCK_DRIFT, choose_duration};
use crate::topology::DomainKind;

pub(crate) type MachineIndex = usize;

/// What the wall clock of every machine shows to time to live.
pub(crate) const UNIX_SECONDS: u64 = 1_800_000_000;
const ADDRESS_PREFIX: &str = "machine:";
const START_UNIX_TIME: Duration = Duration::from_secs(1_800_000_000);
const RESTART_DELAY: Duration = Duration::from_millis(300);

pub(crate) fn build_address(index: MachineIndex) -> PeerAddress {
    format!("{ADDRESS_PREFIX}{index}").into()
}

pub(super) fn build_shard_address(endpoint: Endpoint) -> PeerAddress {
    format_shard_address(&build_address(endpoint.machine), endpoint.shard_index)
}

pub(super) fn parse_address(address: &str) -> Endpoint {
    let (process_address, shard_index) = parse_shard_address(address);
    let machine = process_address[ADDRESS_PREFIX.len()..].parse().expect("nodes know only the addresses of machines");
    Endpoint { machine, shard_index }
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Termination {
    /// The process ends. Its writes stay in the page cache.
    Crash,
    /// Unsynced writes are kept, lost or torn, and peers get no reset.
    PowerLoss,
}

pub(crate) struct Machine {
    pub disk: Volume,
    /// The number of active shards at the next start.
    pub shard_count: u8,
    pub process: Option<Process>,
    /// The id of shard 0, as of the last start.
    pub node_id: Option<NodeId>,
    /// The ids of all shards, by index.
    shard_ids: BTreeMap<u8, NodeId>,
    /// An earlier state of the data directory.
    pub backup: Option<VolumeImage>,
    /// It has left the cluster, and its process never starts again.
    pub is_retired: bool,
    /// It has another history than the cluster, so no client, operator or fault chooses it, and no check reads it.
    pub is_abandoned: bool,
    pub has_join_addresses: bool,
    /// A fault has corrupted the data directory.
    pub may_be_damaged: bool,
    /// A fault makes the disk's operations fail until the next start.
    pub has_failing_disk: bool,
    pub disk_full_until: Duration,
    pub disk_stalled_until: Duration,
    /// Disk jobs take this many times longer until the given time.
    pub disk_slowdown: (u32, Duration),
    /// Turns take this many times longer.
    pub cpu_slowdown: u32,
    /// When its core is free. Machines that share this cell take turns on one core.
    pub core_busy_until: Rc<Cell<Duration>>,
    pub usage: Usage,
}

impl World {
    /// Adds a machine with an empty disk, and starts its process.
    pub fn add_machine(&mut self) {
        let index = self.machines.len();
        let max_shard_count = self.profile.max_shard_count;
        let write_buffer_bytes = self.profile.storage.write_buffer_bytes;
        let rng = &mut self.rng;
        self.machines.push(Machine {
            disk: Volume::new(rng, max_shard_count.into(), write_buffer_bytes),
            shard_count: if rng.bool() { max_shard_count } else { rng.u8(1..=max_shard_count) },
            shard_ids: BTreeMap::new(),
            process: None,
            node_id: None,
            backup: None,
            is_retired: false,
            is_abandoned: false,
            has_join_addresses: true,
            may_be_damaged: false,
            has_failing_disk: false,
            disk_full_until: Duration::ZERO,
            disk_stalled_until: Duration::ZERO,
            disk_slowdown: (1, Duration::ZERO),
            cpu_slowdown: 1,
            core_busy_until: Default::default(),
            usage: Usage::default(),
        });
        self.start_process(index);
    }

    /// Returns the machines that are neither retired nor abandoned.
    pub fn list_machines(&self) -> Vec<MachineIndex> {
        (0..self.machines.len())
            .filter(|&index| !self.machines[index].is_retired && !self.machines[index].is_abandoned)
            .collect()
    }

    /// Returns the machines that are neither retired nor gateway-only.
    pub fn list_data_machines(&self) -> Vec<MachineIndex> {
        self.list_machines().into_iter().filter(|&index| !self.profile.is_gateway_only(index)).collect()
    }

    /// Returns the machines that are not retired and share the host or the zone of `machine`.
    pub fn list_domain_machines(&self, kind: DomainKind, machine: MachineIndex) -> Vec<MachineIndex> {
        let get_domain = |index| self.profile.topology.get_domain(kind, index);
        self.list_machines().into_iter().filter(|&index| get_domain(index) == get_domain(machine)).collect()
    }

    pub fn choose_machine(&mut self) -> MachineIndex {
        let indexes = self.list_machines();
        indexes[self.rng.usize(..indexes.len())]
    }

    pub fn find_machine(&self, node_id: NodeId) -> Option<MachineIndex> {
        self.machines.iter().position(|machine| machine.shard_ids.values().any(|&id| id == node_id))
    }

    /// Empties the data directory of a machine whose process has stopped.
    pub fn erase_disk(&mut self, index: MachineIndex) {
        let machine = &mut self.machines[index];
        tracing::info!(machine = index, node_id = ?machine.node_id, "disk erased");
        machine.backup = None;
        machine.may_be_damaged = false;
        for shard_index in 0..self.profile.max_shard_count {
            self.erase_shard(Endpoint { machine: index, shard_index });
        }
    }

    /// Empties the directory of a shard that has stopped.
    pub(super) fn erase_shard(&mut self, endpoint: Endpoint) {
        let machine = &mut self.machines[endpoint.machine];
        machine.disk.get_disk(endpoint.shard_index.into()).restore_image(&StoreDiskImage::default());
        self.lost_node_ids.extend(machine.shard_ids.remove(&endpoint.shard_index));
        machine.node_id = machine.shard_ids.get(&0).copied();
    }

    fn choose_unix_time(&mut self) -> Duration {
        let unix_time = START_UNIX_TIME + self.now + self.wall_clock_lead;
        let skew = choose_duration(&mut self.rng, 1.0..1e9);
        match self.rng.u8(..40) {
            _ if !self.profile.has_clock_skew => unix_time,
            0 => Duration::ZERO,
            1 => Duration::MAX,
            2..20 => unix_time - skew,
            _ => unix_time + skew,
        }
    }

    fn build_node_config(&self, index: MachineIndex) -> NodeConfig {
        let machine_count = self.machines.len().max(self.profile.machine_count);
        let data_machines = (0..machine_count).filter(|&index| !self.profile.is_gateway_only(index));
        let data_machines = data_machines.filter(|_| self.machines[index].has_join_addresses);
        NodeConfig {
            join_addresses: data_machines.take(self.profile.max_join_address_count).map(build_address).collect(),
            is_gateway_only: self.profile.is_gateway_only(index),
            machine: format!("host-{}", self.profile.topology.get_domain(DomainKind::Host, index)),
            zone: format!("zone-{}", self.profile.topology.get_domain(DomainKind::Zone, index)),
            settings: self.profile.settings.clone(),
            partition: self.profile.partition.clone(),
            planner: self.profile.planner,
            replica: self.profile.replica.clone(),
            router: self.profile.router.clone(),
            batching: self.profile.batching,
            read_unix_seconds: || UNIX_SECONDS,
            ..NodeConfig::new(build_address(index))
        }
    }

    /// Does nothing if the process is running.
    pub fn start_process(&mut self, index: MachineIndex) {
        let machine = &mut self.machines[index];
        if machine.process.is_some() || machine.is_retired {
            return;
        }
        let _span = tracing::info_span!("node", machine = index, now = ?self.now).entered();
        machine.has_failing_disk = false;
        let active_count = machine.shard_count;
        let Some(threads) = self.open_storages(index).and_then(|storages| self.open_shards(index, storages)) else {
            return;
        };
        let shard_count = threads.len() as u8;
        let drift = if self.profile.has_clock_skew { MAX_CLOCK_DRIFT * (2.0 * self.rng.f64() - 1.0) } else { 0.0 };
        self.machines[index].process =
            Some(Process::new(self.allocate_id(), threads, active_count, self.now, 1.0 + drift));
        (0..shard_count).for_each(|shard_index| self.schedule_turn(Endpoint { machine: index, shard_index }, self.now));
    }

    /// After a failure, schedules another start and returns `None`.
    fn open_storages(&mut self, index: MachineIndex) -> Option<Vec<Opened>> {
        let machine = &self.machines[index];
        let mut storages = Vec::new();
        for shard_index in 0..machine.shard_count.max(machine.disk.count_stored_shards() as u8) {
            let disk = self.machines[index].disk.get_disk(shard_index.into());
            let latest_format_version =
                self.upgrade.get_latest_version(index, self.profile.storage.latest_format_version);
            let config = StorageConfig { latest_format_version, ..self.profile.storage.clone() };
            let mut result = disk.open_disk().and_then(|disk| Storage::open(disk, config.clone()));
            if self.machines[index].may_be_damaged && matches!(result, Err(OpenError::Damaged(_))) {
                let open_storage =
                    |disk| Storage::open_with_truncation(disk, config.clone(), summarize_truncated_records);
                result = disk.open_disk().and_then(open_storage);
                self.add_count("damage detected", 1);
            }
            match result {
                Ok(opened) => storages.push(opened),
                Err(OpenError::Io(_)) if self.now <= self.machines[index].disk_full_until => {
                    self.schedule_event(self.now + RESTART_DELAY, Event::StartProcess(index));
                    return None;
                }
                Err(OpenError::NewerFormat { .. }) => {
                    self.handle_newer_format(index);
                    self.schedule_event(self.now + RESTART_DELAY, Event::StartProcess(index));
                    return None;
                }
                Err(error) => {
                    self.handle_fatal_error(Endpoint { machine: index, shard_index }, &error);
                    return None;
                }
            }
        }
        combine_restart_checks(storages.iter_mut().map(|opened| &mut opened.recovery));
        let is_current = storages[0].recovery.is_current;
        self.add_count(if is_current { "start with a current marker" } else { "start without a marker" }, 1);
        Some(storages)
    }

    /// After a failure, schedules another start and returns `None`.
    fn open_shards(&mut self, machine: MachineIndex, storages: Vec<Opened>) -> Option<Vec<ShardThread>> {
        let mut threads = Vec::new();
        let mut shard_ids = BTreeMap::new();
        let shared_verdicts = Some(SharedVerdicts::default());
        for (index, Opened { storage, log_worker, checkpoint_worker, recovery }) in (0..).zip(storages) {
            let active_count = self.machines[machine].shard_count.into();
            let is_current = recovery.is_current;
            let config = ShardConfig { index, active_count, process_id: shard_ids.get(&0).copied() };
            let node_config =
                NodeConfig { shared_verdicts: shared_verdicts.clone(), ..self.build_node_config(machine) };
            let unix_time = self.choose_unix_time();
            let seed = self.rng.u64(..);
            let shard = Shard::open(config, node_config, storage, recovery, MonotonicTime(0), unix_time, seed)
                .inspect_err(|error| self.handle_fatal_error(Endpoint { machine, shard_index: index }, error))
                .ok()?;
            self.check_opened_version(shard.get_node(), is_current);
            let node_id = shard.get_node().get_node_id();
            tracing::info!(%node_id, ?config, is_current, "shard started");
            shard_ids.insert(index, node_id);
            threads.push(ShardThread::new(shard, log_worker, checkpoint_worker));
        }
        // A restored backup can bring back a shard that was deleted.
        let machine = &mut self.machines[machine];
        self.lost_node_ids.extend(machine.shard_ids.values());
        self.lost_node_ids.retain(|lost_id| !shard_ids.values().any(|id| id == lost_id));
        machine.node_id = shard_ids.get(&0).copied();
        machine.shard_ids = shard_ids;
        Some(threads)
    }

    /// Acts as the process supervisor: quarantines a damaged directory, and starts the process again.
    pub(super) fn handle_fatal_error(&mut self, endpoint: Endpoint, error: &dyn std::error::Error) {
        let index = endpoint.machine;
        tracing::info!(%error, "process failed");
        let Machine { may_be_damaged, has_failing_disk, .. } = self.machines[index];
        self.stop_process(index, Termination::Crash);
        if has_failing_disk {
            self.add_count("stop after an I/O error", 1);
        } else if may_be_damaged {
            self.erase_shard(endpoint);
            self.machines[index].backup = None;
            self.machines[index].may_be_damaged = false;
        } else {
            self.report_failure(format!("machine={index} stopped without a disk fault: {error}"));
        }
        self.schedule_event(self.now + RESTART_DELAY, Event::StartProcess(index));
    }

    fn check_gateway_only_node(&mut self, node: &Node) {
        self.add_count("gateway-only node stopped", 1);
        let node_id = node.get_node_id();
        let is_placed = node.get_map().groups.values().any(|group| group.target_members.contains(&node_id));
        let forwarded_count = node.get_metrics().peers.forwarded_frame_count;
        if is_placed || forwarded_count > 0 {
            self.report_failure(format!(
                "gateway-only node_id={node_id} has is_placed={is_placed}, forwarded_count={forwarded_count}"
            ));
        }
    }

    pub fn stop_process(&mut self, index: MachineIndex, termination: Termination) {
        if let Some(mut process) = self.machines[index].process.take() {
            tracing::info!(machine = index, ?termination, "process stopped");
            for shard_index in 0..self.profile.max_shard_count {
                self.machines[index].disk.get_disk(shard_index.into()).fail_after(self.rng.u64(..4));
            }
            for thread in process.iterate_threads_mut() {
                thread.run_pending_jobs();
                for (name, count) in thread.list_counters() {
                    self.add_count(name, count);
                }
            }
            self.machines[index].disk.run_pending_merges();
            if self.profile.is_gateway_only(index) {
                process.iterate_nodes().for_each(|node| self.check_gateway_only_node(node));
            }
            self.close_connections(index, termination == Termination::Crash);
            self.has_wakeup = true;
        }
        if termination == Termination::PowerLoss {
            self.machines[index].disk.lose_power();
        }
    }
}
