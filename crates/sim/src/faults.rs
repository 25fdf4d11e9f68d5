//! Injects faults. Each one is a task that undoes its fault before it ends, and any number of them overlap.
//!
//! Invariant: each key is lost on at most one host at a time. The next such fault waits until every group is fully
//! replicated again.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use anyhow::Result;
use coppicedb_controller::{AdminRequest, AdminResponse};
use coppicedb_protocol::GroupId;
use fastrand::Rng;

use crate::latent_damage::{corrupt_stores, wait_until_repaired};
use crate::profile::{MAX_MACHINE_COUNT, choose_duration};
use crate::simulation::Simulation;
use crate::topology::DomainKind;
use crate::world::{Input, MachineIndex, Termination, Volume};

const MIN_MACHINE_COUNT: usize = 3;
/// Repeated pauses last this much longer than other faults, so that most make their node degraded.
const MAX_DETECTION_DURATION: Duration = Duration::from_secs(5);
const DISK_CAPACITY_BYTES: u64 = 1 << 40;

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Fault {
    ResetConnections,
    DelayLinks,
    StallLinks,
    BlockLinks,
    CrashProcess,
    RestartProcess,
    RebootCleanly,
    ChangeShardCount,
    CutPower,
    CutHostPower,
    CutZonePower,
    CutAllPower,
    PauseProcess,
    PauseRepeatedly,
    FreezeMachine,
    DelayDisk,
    StallDisk,
    FillDisk,
    FailDisk,
    StopController,
    EraseDisk,
    EraseHost,
    RestoreOldDisk,
    RestoreStoppedDisk,
    TrustRebootedDisk,
    RunDiskCopy,
    CorruptLog,
    LoseStore,
    CorruptStores,
    DestroyMachine,
    AddMachine,
    DrainMachine,
    RestartRemovedNode,
    InterruptRepair,
}

impl Fault {
    pub const ALL: [Self; 34] = [
        Self::ResetConnections,
        Self::DelayLinks,
        Self::StallLinks,
        Self::BlockLinks,
        Self::CrashProcess,
        Self::RestartProcess,
        Self::RebootCleanly,
        Self::ChangeShardCount,
        Self::CutPower,
        Self::CutHostPower,
        Self::CutZonePower,
        Self::CutAllPower,
        Self::PauseProcess,
        Self::PauseRepeatedly,
        Self::FreezeMachine,
        Self::DelayDisk,
        Self::StallDisk,
        Self::FillDisk,
        Self::FailDisk,
        Self::StopController,
        Self::EraseDisk,
        Self::EraseHost,
        Self::RestoreOldDisk,
        Self::RestoreStoppedDisk,
        Self::TrustRebootedDisk,
        Self::RunDiskCopy,
        Self::CorruptLog,
        Self::LoseStore,
        Self::CorruptStores,
        Self::DestroyMachine,
        Self::AddMachine,
        Self::DrainMachine,
        Self::RestartRemovedNode,
        Self::InterruptRepair,
    ];

    /// Faults that leave the cluster available are more frequent, so that most of a run carries traffic.
    fn get_weight(self) -> usize {
        match self {
            Self::CutHostPower | Self::CutZonePower | Self::CutAllPower | Self::StopController | Self::AddMachine => 1,
            Self::ResetConnections | Self::DelayLinks | Self::StallLinks | Self::BlockLinks => 6,
            _ => 3,
        }
    }

    fn is_data_lost(self) -> bool {
        matches!(
            self,
            Self::EraseDisk
                | Self::EraseHost
                | Self::RestoreOldDisk
                | Self::RestoreStoppedDisk
                | Self::TrustRebootedDisk
                | Self::RunDiskCopy
                | Self::CorruptLog
                | Self::LoseStore
                | Self::CorruptStores
                | Self::DestroyMachine
                | Self::DrainMachine
                | Self::RestartRemovedNode
                | Self::InterruptRepair
        )
    }
}

/// Starts faults until `end`, and returns when all are undone. No data is lost unless `is_replicated` is set.
pub(crate) async fn inject_faults(simulation: Simulation, end: Duration, is_replicated: bool) -> Result<()> {
    let mut rng = simulation.fork_rng();
    let faults = simulation.profile.faults.iter().flat_map(|&fault| std::iter::repeat_n(fault, fault.get_weight()));
    let faults: Vec<_> = faults.collect();
    let is_repair_pending = Rc::new(Cell::new(!is_replicated));
    let mut tasks = Vec::new();
    while simulation.get_time() < end {
        let machine = simulation.get_world().choose_machine();
        if !is_repair_pending.get() {
            let machine = &mut simulation.get_world().machines[machine];
            machine.backup = Some(machine.disk.create_image());
        }
        if let Some(&fault) =
            rng.choice(&faults).filter(|fault| !fault.is_data_lost() || !is_repair_pending.replace(true))
        {
            let machine = simulation.get_world().choose_machine();
            let duration = choose_duration(&mut rng, 20.0..8e3);
            let injection =
                Injection { simulation: simulation.clone(), rng: rng.fork(), machine, duration, phase_end: end };
            let is_repair_pending = Rc::clone(&is_repair_pending);
            tasks.push(simulation.spawn_task(async move {
                injection.inject_fault(fault).await?;
                is_repair_pending.set(is_repair_pending.get() && !fault.is_data_lost());
                Ok::<_, anyhow::Error>(())
            }));
        }
        let interval_ms = 2.0 * rng.f64() * simulation.profile.fault_interval_ms;
        simulation.sleep_for(Duration::from_secs_f64(interval_ms / 1e3)).await;
    }
    futures::future::try_join_all(tasks).await.map(drop)
}

impl Simulation {
    /// Pauses the process of `machine` for a tenth of the time until `end`.
    pub async fn pause_repeatedly(self, machine: MachineIndex, pause_duration: Duration, end: Duration) {
        while self.get_time() < end {
            let now = self.get_time();
            if let Some(process) = &mut self.get_world().machines[machine].process {
                process.pause_until(now, now + pause_duration, false);
            }
            self.sleep_for(10 * pause_duration).await;
        }
    }
}

struct Injection {
    simulation: Simulation,
    rng: Rng,
    machine: MachineIndex,
    duration: Duration,
    phase_end: Duration,
}

impl Injection {
    async fn inject_fault(mut self, fault: Fault) -> Result<()> {
        tracing::info!(?fault, machine = self.machine, duration = ?self.duration, "injecting a fault");
        let simulation = self.simulation.clone();
        let machine = self.machine;
        let end = simulation.get_time() + self.duration;
        let machines = simulation.get_world().list_machines();
        let can_retire = simulation.profile.is_gateway_only(machine)
            || simulation.get_world().list_data_machines().len() > MIN_MACHINE_COUNT;
        match fault {
            Fault::ResetConnections | Fault::DelayLinks | Fault::StallLinks | Fault::BlockLinks => {
                self.inject_link_fault(fault, &machines, end);
                simulation.sleep_until(end).await;
            }
            Fault::CrashProcess => self.stop_machines(&[machine], Termination::Crash).await,
            Fault::RestartProcess => {
                simulation.get_world().push_input(machine, Input::Shutdown);
                simulation.sleep_randomly(10.0..1e3).await;
                self.stop_machines(&[machine], Termination::Crash).await;
            }
            Fault::RebootCleanly => {
                let termination = self.issue_resume_tokens().await;
                self.stop_machines(&[machine], termination).await;
            }
            Fault::RestoreStoppedDisk => self.restore_stopped_disk().await,
            Fault::TrustRebootedDisk => self.trust_rebooted_disk().await,
            Fault::ChangeShardCount => {
                simulation.get_world().machines[machine].shard_count =
                    self.rng.u8(1..=simulation.profile.max_shard_count);
                self.stop_machines(&[machine], Termination::Crash).await;
            }
            Fault::CutPower => self.stop_machines(&[machine], Termination::PowerLoss).await,
            Fault::CutHostPower => self.cut_domain_power(DomainKind::Host).await,
            Fault::CutZonePower => self.cut_domain_power(DomainKind::Zone).await,
            Fault::CutAllPower => self.cut_all_power(&machines).await,
            Fault::PauseProcess | Fault::FreezeMachine => {
                self.pause_process(end, fault == Fault::FreezeMachine);
                simulation.sleep_until(end).await;
            }
            Fault::PauseRepeatedly => {
                let pause_duration = choose_duration(&mut self.rng, 20.0..100.0);
                simulation
                    .pause_repeatedly(machine, pause_duration, self.phase_end.min(end + MAX_DETECTION_DURATION))
                    .await;
            }
            Fault::DelayDisk | Fault::StallDisk | Fault::FillDisk | Fault::FailDisk => {
                self.inject_disk_fault(fault, end).await;
            }
            Fault::StopController => self.stop_machines(&self.list_controller_quorum(), Termination::Crash).await,
            Fault::AddMachine if simulation.get_world().machines.len() < MAX_MACHINE_COUNT => {
                simulation.count_branch("machine added");
                simulation.get_world().add_machine();
            }
            Fault::EraseDisk | Fault::RestoreOldDisk | Fault::RunDiskCopy | Fault::CorruptLog | Fault::LoseStore => {
                self.damage_disk(fault).await
            }
            Fault::EraseHost => self.erase_host().await,
            Fault::CorruptStores => corrupt_stores(&simulation, &mut self.rng, self.duration).await,
            Fault::DestroyMachine if can_retire => {
                simulation.count_branch("machine destroyed");
                self.retire_machine().await;
            }
            Fault::DrainMachine if can_retire => self.drain_machine().await,
            Fault::RestartRemovedNode => self.restart_removed_node().await,
            Fault::InterruptRepair if can_retire => self.interrupt_repair().await,
            Fault::AddMachine | Fault::DestroyMachine | Fault::DrainMachine | Fault::InterruptRepair => {}
        }
        Ok(())
    }

    /// Selects the links between one or several machines and the others, in one direction or in both.
    fn inject_link_fault(&mut self, fault: Fault, machines: &[MachineIndex], end: Duration) {
        let side_size = if self.rng.bool() { 1 } else { self.rng.usize(1..machines.len()) };
        let side = self.rng.choose_multiple(machines.iter().copied(), side_size);
        let direction = self.rng.u8(..4);
        let is_partial = self.rng.u8(..3) == 0;
        let factor = self.rng.u32(5..100);
        let mut world = self.simulation.get_world();
        for (&inner, &outer) in side.iter().flat_map(|inner| machines.iter().map(move |outer| (inner, outer))) {
            if side.contains(&outer) || (is_partial && self.rng.bool()) {
                continue;
            }
            let pairs = [(direction != 0).then_some((inner, outer)), (direction != 1).then_some((outer, inner))];
            for (sender, receiver) in pairs.into_iter().flatten() {
                tracing::debug!(sender, receiver, "link fault injected");
                let link = &mut world.network.links[sender][receiver];
                match fault {
                    Fault::DelayLinks => link.slowdown = (factor, end),
                    Fault::StallLinks => link.stalled_until = link.stalled_until.max(end),
                    Fault::BlockLinks => link.blocked_until = link.blocked_until.max(end),
                    _ => {
                        link.stalled_until = Duration::ZERO;
                        world.fail_link(sender, receiver, self.rng.u8(..4) > 0);
                    }
                }
            }
        }
    }

    fn pause_process(&self, end: Duration, is_clock_frozen: bool) {
        let mut world = self.simulation.get_world();
        let now = world.now;
        world.freezes.extend(is_clock_frozen.then_some(now..end));
        if let Some(process) = &mut world.machines[self.machine].process {
            process.pause_until(now, end, is_clock_frozen);
        }
    }

    async fn inject_disk_fault(&mut self, fault: Fault, end: Duration) {
        {
            let machine = &mut self.simulation.get_world().machines[self.machine];
            match fault {
                Fault::DelayDisk => machine.disk_slowdown = (self.rng.u32(5..50), end),
                Fault::StallDisk => machine.disk_stalled_until = machine.disk_stalled_until.max(end),
                Fault::FillDisk => {
                    machine.disk_full_until = machine.disk_full_until.max(end);
                    machine.disk.set_free_bytes(self.rng.u64(..2) * self.rng.u64(..100_000));
                }
                _ => {
                    machine.has_failing_disk = true;
                    machine.disk.choose_disk(&mut self.rng).fail_after(self.rng.u64(..8));
                }
            }
        }
        self.simulation.sleep_until(end).await;
        if fault == Fault::FillDisk {
            self.simulation.get_world().machines[self.machine].disk.set_free_bytes(DISK_CAPACITY_BYTES);
        }
    }

    async fn stop_machines(&self, machines: &[MachineIndex], termination: Termination) {
        for &machine in machines {
            self.simulation.get_world().stop_process(machine, termination);
        }
        self.simulation.sleep_for(self.duration).await;
        if self.simulation.profile.faults.contains(&Fault::CorruptLog) {
            // The returning machines are about to need these files. Their loss only causes snapshots.
            self.simulation.get_world().machines.iter().for_each(|machine| machine.disk.damage_spill_files());
        }
        for &machine in machines {
            self.simulation.get_world().start_process(machine);
            self.simulation.sleep_randomly(0.1..500.0).await;
        }
    }

    /// Returns how the process is to end. Some of these stops keep their restart marker after all.
    async fn issue_resume_tokens(&mut self) -> Termination {
        for input in [Input::Shutdown, Input::IssueResumeTokens] {
            self.simulation.get_world().push_input(self.machine, input);
            self.simulation.sleep_randomly(5.0..500.0).await;
        }
        if self.rng.u8(..3) == 0 { Termination::Crash } else { Termination::PowerLoss }
    }

    /// Copies a disk that has resume tokens, lets the machine run, and then restores the copy.
    async fn restore_stopped_disk(&mut self) {
        let termination = self.issue_resume_tokens().await;
        {
            let mut world = self.simulation.get_world();
            world.stop_process(self.machine, termination);
            let machine = &mut world.machines[self.machine];
            machine.backup = Some(machine.disk.create_image());
            world.start_process(self.machine);
        }
        self.simulation.sleep_randomly(10.0..2e3).await;
        self.damage_disk(Fault::RestoreOldDisk).await;
    }

    /// Cuts the power while a peer is unreachable. The operator's word is true, because no other fault replaces a disk.
    async fn trust_rebooted_disk(&mut self) {
        let isolation_end = self.isolate_other_machine(self.duration + Duration::from_secs(3));
        self.duration /= 4;
        self.stop_machines(&[self.machine], Termination::PowerLoss).await;
        let node_id = self.simulation.get_world().machines[self.machine].node_id;
        if let Some(node_id) = node_id
            && let Some(AdminResponse::Message(confirmation)) =
                self.simulation.send_admin_request_to(self.machine, AdminRequest::TrustDisk { node_id }).await
            && confirmation.message.contains("is trusted")
        {
            self.simulation.count_branch("disk trusted");
        }
        self.simulation.sleep_until(isolation_end).await;
        self.simulation.wait_until_replicated(None).await;
    }

    /// Half of the outages outlast the replacement timeout, so that repairs begin.
    async fn cut_domain_power(&mut self, kind: DomainKind) {
        if self.rng.bool() {
            self.duration += self.simulation.profile.settings.replacement_timeout;
        }
        let machines = self.simulation.get_world().list_domain_machines(kind, self.machine);
        self.stop_machines(&machines, Termination::PowerLoss).await;
    }

    /// The disks usually stall first, so that much is unsynced.
    async fn cut_all_power(&mut self, machines: &[MachineIndex]) {
        let end = self.simulation.get_time() + choose_duration(&mut self.rng, 1.0..500.0);
        for &index in machines.iter().filter(|_| self.rng.u8(..8) > 0) {
            let machine = &mut self.simulation.get_world().machines[index];
            machine.disk_stalled_until = machine.disk_stalled_until.max(end + Duration::from_millis(1));
        }
        self.simulation.sleep_until(end).await;
        self.stop_machines(machines, Termination::PowerLoss).await;
    }

    /// Cuts another machine than the fault's off from all others, and returns the end of that time.
    fn isolate_other_machine(&mut self, duration: Duration) -> Duration {
        let mut world = self.simulation.get_world();
        let machines = world.list_machines();
        let end = world.now + duration;
        let others: Vec<_> = machines.iter().copied().filter(|&index| index != self.machine).collect();
        let isolated = others[self.rng.usize(..others.len())];
        tracing::info!(machine = isolated, ?duration, "machine isolated");
        for (sender, receiver) in machines.into_iter().flat_map(|other| [(isolated, other), (other, isolated)]) {
            let link = &mut world.network.links[sender][receiver];
            link.blocked_until = link.blocked_until.max(end);
        }
        end
    }

    fn list_controller_quorum(&self) -> Vec<MachineIndex> {
        let map = self.simulation.get_map();
        let world = self.simulation.get_world();
        let members = map.as_ref().and_then(|map| map.groups.get(&GroupId::CONTROLLER)).map(|group| &group.members);
        members.into_iter().flatten().filter_map(|&node_id| world.find_machine(node_id)).take(2).collect()
    }

    async fn damage_disk(&mut self, fault: Fault) {
        let simulation = self.simulation.clone();
        let index = self.machine;
        let termination = if self.rng.bool() { Termination::Crash } else { Termination::PowerLoss };
        let original_disk = if fault == Fault::RunDiskCopy { Some(self.run_disk_copy().await) } else { None };
        let mut isolation_end = Duration::ZERO;
        if self.rng.bool() {
            // The worst case: one replica lags, and the only other one that has the lost entries becomes unreachable.
            let lag = choose_duration(&mut self.rng, 50.0..2e3);
            let outage = choose_duration(&mut self.rng, 1e3..4e3);
            simulation.sleep_until(self.isolate_other_machine(lag)).await;
            isolation_end = self.isolate_other_machine(self.duration + outage);
        }
        // A new group has only one copy of its log.
        let is_settled = simulation.is_placement_settled();
        {
            let mut world = simulation.get_world();
            world.stop_process(index, termination);
            let machine = &mut world.machines[index];
            machine.may_be_damaged = fault == Fault::CorruptLog;
            let shard_disk = machine.disk.choose_disk(&mut self.rng).clone();
            match (fault, machine.backup.take()) {
                _ if let Some(disk) = original_disk => machine.disk = disk,
                (Fault::LoseStore, _) => shard_disk.lose_engine(),
                (Fault::CorruptLog, _) if is_settled && self.rng.u8(..3) == 0 => machine.disk.erase_last_log_frames(),
                (Fault::CorruptLog, _) => (0..self.rng.u8(1..20)).for_each(|_| shard_disk.flip_log_bit()),
                (Fault::RestoreOldDisk, Some(backup)) => {
                    machine.disk.restore_image(&backup);
                    world.add_count("old disk restored", 1);
                }
                _ => world.erase_disk(index),
            }
        }
        simulation.sleep_for(self.duration).await;
        simulation.get_world().start_process(index);
        simulation.sleep_until(isolation_end).await;
        if fault == Fault::LoseStore {
            wait_until_repaired(&simulation).await;
        }
        let is_rolled_back = matches!(fault, Fault::RestoreOldDisk | Fault::RunDiskCopy | Fault::CorruptLog);
        simulation.wait_until_replicated(is_rolled_back.then_some(index)).await;
        simulation.get_world().machines[index].may_be_damaged = false;
    }

    /// Empties all disks of a host at once, if there are three hosts and no group has the fourth voter of a move.
    async fn erase_host(&self) {
        let simulation = &self.simulation;
        let machines = simulation.get_world().list_data_machines();
        let hosts = machines.iter().map(|&machine| simulation.profile.topology.get_domain(DomainKind::Host, machine));
        if hosts.collect::<BTreeSet<_>>().len() < MIN_MACHINE_COUNT || !simulation.is_placement_settled() {
            return;
        }
        let host_machines = simulation.get_world().list_domain_machines(DomainKind::Host, self.machine);
        if host_machines.len() > 1 {
            simulation.count_branch("several disks of a host erased");
        }
        for machine in host_machines {
            simulation.replace_disk(machine);
        }
        simulation.wait_until_replicated(None).await;
    }

    /// Runs a copy of the data directory without the restart marker, and returns the disk that has kept it.
    async fn run_disk_copy(&mut self) -> Volume {
        let original_disk = {
            let mut world = self.simulation.get_world();
            world.stop_process(self.machine, Termination::Crash);
            let disk = &world.machines[self.machine].disk;
            let original_disk = disk.copy_machine();
            disk.reboot();
            world.start_process(self.machine);
            original_disk
        };
        self.simulation.sleep_randomly(10.0..3e3).await;
        original_disk
    }

    /// Starts a node again with its data after the operator has declared it lost, and then empties its disk.
    async fn restart_removed_node(&mut self) {
        let simulation = &self.simulation;
        let index = self.machine;
        let Some(node_id) = simulation.get_world().machines[index].node_id else { return };
        simulation.get_world().stop_process(index, Termination::Crash);
        simulation.remove_node(node_id).await;
        simulation.get_world().start_process(index);
        simulation.sleep_for(self.duration).await;
        simulation.replace_disk(index);
        simulation.wait_until_replicated(None).await;
    }

    /// Brings a machine back in the middle of its repair, with its current disk, an old one or an empty one.
    async fn interrupt_repair(&mut self) {
        self.duration /= 4;
        let stall_duration = self.duration + choose_duration(&mut self.rng, 300.0..6e3);
        self.simulation.start_stalled_repair(self.machine, stall_duration).await;
        match self.rng.u8(..4) {
            0 => self.damage_disk(Fault::EraseDisk).await,
            1 => self.damage_disk(Fault::RestoreOldDisk).await,
            _ => {
                self.stop_machines(&[self.machine], Termination::Crash).await;
                self.simulation.wait_until_replicated(None).await;
            }
        }
    }

    async fn retire_machine(&mut self) {
        let node_id = {
            let mut world = self.simulation.get_world();
            let node_id = world.machines[self.machine].node_id;
            world.stop_process(self.machine, Termination::PowerLoss);
            world.erase_disk(self.machine);
            world.machines[self.machine].is_retired = true;
            node_id
        };
        if let Some(node_id) = node_id.filter(|_| self.rng.bool()) {
            self.simulation.remove_node(node_id).await;
        }
        self.simulation.wait_until_replicated(None).await;
    }

    async fn drain_machine(&mut self) {
        let Some(node_id) = self.simulation.get_world().machines[self.machine].node_id else { return };
        let response = self.simulation.send_admin_request(AdminRequest::DrainNode { node_id }).await;
        // The drain may have started without a response. Retiring the machine is safe in either case.
        while response.is_some() && self.simulation.get_time() < self.phase_end {
            self.simulation.sleep_for(Duration::from_millis(300)).await;
            if let Some(AdminResponse::Status(status)) = self.simulation.send_admin_request(AdminRequest::Status).await
                && status.nodes.iter().any(|node| node.id == node_id && node.replica_count == 0)
            {
                self.simulation.count_branch("machine drained");
                break;
            }
        }
        self.retire_machine().await;
    }
}
