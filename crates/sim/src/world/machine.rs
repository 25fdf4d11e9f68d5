//! A machine's disk and the life cycle of its process.
//!
//! Invariant: a node stops by itself, or finds its disk damaged, only after a fault that explains it.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use coppicedb_node::{Node, NodeConfig, summarize_truncated_records};
use coppicedb_protocol::{MonotonicTime, NodeId, PeerAddress};
use coppicedb_storage::memory::{DiskImage, MemoryDisk};
use coppicedb_storage::{OpenError, Opened, Storage};

use super::process::Process;
use super::{Event, ProcessId, Usage, World};
use crate::profile::{MAX_CLOCK_DRIFT, choose_duration};
use crate::topology::DomainKind;

pub(crate) type MachineIndex = usize;

const ADDRESS_PREFIX: &str = "machine:";
const START_UNIX_TIME: Duration = Duration::from_secs(1_800_000_000);
const RESTART_DELAY: Duration = Duration::from_millis(300);

pub(super) fn build_address(index: MachineIndex) -> PeerAddress {
    format!("{ADDRESS_PREFIX}{index}").into()
}

pub(super) fn parse_address(address: &str) -> MachineIndex {
    address[ADDRESS_PREFIX.len()..].parse().expect("nodes know only the addresses of machines")
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Termination {
    /// The process ends. Its writes stay in the page cache.
    Crash,
    /// Unsynced writes are kept, lost or torn, and peers get no reset.
    PowerLoss,
}

pub(crate) struct Machine {
    pub address: PeerAddress,
    pub disk: MemoryDisk,
    pub process: Option<Process>,
    /// The id in the data directory, as of the last start.
    pub node_id: Option<NodeId>,
    /// An earlier state of the data directory.
    pub backup: Option<DiskImage>,
    /// It has left the cluster, and its process never starts again.
    pub is_retired: bool,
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

impl Machine {
    pub(super) fn get_process_id(&self) -> Option<ProcessId> {
        self.process.as_ref().map(|process| process.id)
    }
}

impl World {
    /// Adds a machine with an empty disk, and starts its process.
    pub fn add_machine(&mut self) {
        let index = self.machines.len();
        let disk_seed = self.rng.u64(..);
        let disk = MemoryDisk::new(disk_seed);
        disk.set_cold(disk_seed.is_multiple_of(3));
        self.machines.push(Machine {
            address: build_address(index),
            disk,
            process: None,
            node_id: None,
            backup: None,
            is_retired: false,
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

    /// Returns the machines that are not retired.
    pub fn list_machines(&self) -> Vec<MachineIndex> {
        (0..self.machines.len()).filter(|&index| !self.machines[index].is_retired).collect()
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
        self.machines.iter().position(|machine| machine.node_id == Some(node_id))
    }

    /// Empties the data directory of a machine whose process has stopped.
    pub fn erase_disk(&mut self, index: MachineIndex) {
        let machine = &mut self.machines[index];
        tracing::info!(machine = index, node_id = ?machine.node_id, "disk erased");
        machine.disk.restore_image(&DiskImage::default());
        self.lost_node_ids.extend(machine.node_id.take());
        (machine.backup, machine.may_be_damaged) = (None, false);
    }

    fn choose_unix_time(&mut self) -> Duration {
        let unix_time = START_UNIX_TIME + self.now;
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
        NodeConfig {
            join_addresses: data_machines.take(self.profile.max_join_address_count).map(build_address).collect(),
            is_gateway_only: self.profile.is_gateway_only(index),
            machine: format!("host-{}", self.profile.topology.get_domain(DomainKind::Host, index)),
            zone: format!("zone-{}", self.profile.topology.get_domain(DomainKind::Zone, index)),
            thread_count: 1,
            settings: self.profile.settings.clone(),
            partition: self.profile.partition.clone(),
            replica: self.profile.replica.clone(),
            router: self.profile.router.clone(),
            batching: self.profile.batching,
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
        let mut result = Storage::open(machine.disk.create_disk(), self.profile.storage.clone());
        if machine.may_be_damaged && matches!(result, Err(OpenError::Damaged(_))) {
            let config = self.profile.storage.clone();
            result = Storage::open_with_truncation(machine.disk.create_disk(), config, summarize_truncated_records);
            self.add_count("damage detected", 1);
        }
        let Opened { storage, log_worker, checkpoint_worker, recovery } = match result {
            Ok(opened) => opened,
            Err(OpenError::Io(_)) if self.now <= self.machines[index].disk_full_until => {
                return self.schedule_event(self.now + RESTART_DELAY, Event::StartProcess(index));
            }
            Err(error) => return self.handle_fatal_error(index, &error),
        };
        let is_current = recovery.is_current;
        self.add_count(if is_current { "start with a current marker" } else { "start without a marker" }, 1);
        let (config, unix_time, seed) = (self.build_node_config(index), self.choose_unix_time(), self.rng.u64(..));
        let node = match Node::open(config, storage, recovery, MonotonicTime(0), unix_time, seed) {
            Ok(node) => node,
            Err(error) => return self.handle_fatal_error(index, &error),
        };
        let node_id = node.get_node_id();
        tracing::info!(%node_id, is_current, "process started");
        let drift = if self.profile.has_clock_skew { MAX_CLOCK_DRIFT * (2.0 * self.rng.f64() - 1.0) } else { 0.0 };
        let process = Process::new(self.allocate_id(), node, log_worker, checkpoint_worker, self.now, 1.0 + drift);
        let machine = &mut self.machines[index];
        self.lost_node_ids.extend(machine.node_id.replace(node_id).filter(|&previous| previous != node_id));
        machine.process = Some(process);
        self.schedule_turn(index, self.now);
    }

    /// Acts as the process supervisor: quarantines a damaged directory, and starts the process again.
    pub(super) fn handle_fatal_error(&mut self, index: MachineIndex, error: &dyn std::error::Error) {
        tracing::info!(%error, "process failed");
        let Machine { may_be_damaged, has_failing_disk, .. } = self.machines[index];
        self.stop_process(index, Termination::Crash);
        if has_failing_disk {
            self.add_count("stop after an I/O error", 1);
        } else if may_be_damaged {
            self.erase_disk(index);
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
            self.machines[index].disk.fail_after(self.rng.u64(..4));
            process.run_pending_jobs();
            for (name, count) in process.list_counters() {
                self.add_count(name, count);
            }
            if self.profile.is_gateway_only(index) {
                self.check_gateway_only_node(&process.node);
            }
            self.close_connections(index, termination == Termination::Crash);
            self.has_wakeup = true;
        }
        if termination == Termination::PowerLoss {
            self.machines[index].disk.lose_power();
        }
    }
}
