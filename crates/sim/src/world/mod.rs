//! The machines and the network, advanced by one queue of events in virtual time.
//!
//! Invariant: events run in the order of their time and then of their creation, and all randomness comes from `rng`.

mod configurations;
mod machine;
mod network;
mod ownership;
mod process;
mod sizes;
mod usage;
mod volume;

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use coppicedb_protocol::{GroupId, NodeId, Term};
use fastrand::Rng;
use futures::channel::oneshot;
use xxhash_rust::xxh3::Xxh3Default;

use self::configurations::ConfigurationMonitor;
#[cfg(test)]
pub(crate) use self::machine::UNIX_SECONDS;
pub(crate) use self::machine::{Machine, MachineIndex, Termination, build_address};
use self::network::{Frame, Network};
pub(crate) use self::process::Input;
use self::process::Worker;
pub(crate) use self::usage::Usage;
pub(crate) use self::volume::Volume;
use crate::profile::{MAX_MACHINE_COUNT, Profile};
use crate::{Counters, SeedReport};

/// Identifies one run of a node's process. It is unique among all machines.
type ProcessId = u64;

/// One shard of a machine.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Endpoint {
    pub machine: MachineIndex,
    shard_index: u8,
}

pub(crate) enum Event {
    Wakeup(oneshot::Sender<()>),
    StartProcess(MachineIndex),
    RunTurn(Endpoint, ProcessId),
    RunJob(Endpoint, ProcessId, Worker),
    DeliverFrame(Frame),
    ReportDisconnect { sender: Endpoint, process_id: ProcessId, receiver: Endpoint },
}

pub(crate) struct World {
    pub now: Duration,
    pub rng: Rng,
    pub machines: Vec<Machine>,
    pub network: Network,
    pub fault_phase_end: Duration,
    pub upgrade: crate::upgrades::Upgrade,
    /// Added to the wall clock of each process that starts.
    pub wall_clock_lead: Duration,
    /// The periods in which a monotonic clock stands still. Each can make a deadline pass that much later.
    pub freezes: Vec<std::ops::Range<Duration>>,
    /// The ids of the data directories that no longer exist.
    pub lost_node_ids: BTreeSet<NodeId>,
    /// The run ends when this count reaches zero.
    pub running_check_count: usize,
    /// The scenario has rolled back all voters of a group.
    pub is_rolled_back: bool,
    pub profile: Rc<Profile>,
    events: BTreeMap<(Duration, u64), Event>,
    last_id: u64,
    /// The highest term in which each data group has served.
    highest_terms: BTreeMap<GroupId, Term>,
    configuration_monitor: ConfigurationMonitor,
    /// An event has completed a future that a task may be waiting for.
    has_wakeup: bool,
    failure: Option<String>,
    digest: Xxh3Default,
    counters: Counters,
}

impl World {
    pub fn new(profile: Rc<Profile>, rng: Rng) -> Self {
        Self {
            now: Duration::ZERO,
            rng,
            machines: Vec::new(),
            network: Network::new(profile.machine_count.max(MAX_MACHINE_COUNT) + profile.gateway_only_count),
            fault_phase_end: Duration::MAX,
            upgrade: Default::default(),
            wall_clock_lead: Duration::ZERO,
            freezes: Vec::new(),
            lost_node_ids: BTreeSet::new(),
            running_check_count: 0,
            is_rolled_back: false,
            profile,
            events: BTreeMap::new(),
            last_id: 0,
            highest_terms: BTreeMap::new(),
            configuration_monitor: ConfigurationMonitor::default(),
            has_wakeup: false,
            failure: None,
            digest: Xxh3Default::new(),
            counters: Counters::new(),
        }
    }

    pub fn allocate_id(&mut self) -> u64 {
        self.last_id += 1;
        self.last_id
    }

    pub fn schedule_event(&mut self, time: Duration, event: Event) {
        let key = (time.max(self.now), self.allocate_id());
        self.events.insert(key, event);
    }

    /// Runs events until a task can proceed. Returns false once the run has ended.
    pub fn run_until_wakeup(&mut self) -> bool {
        while self.failure.is_none() && self.running_check_count > 0 {
            if std::mem::take(&mut self.has_wakeup) {
                return true;
            }
            let ((time, _), event) = self.events.pop_first().expect("the scenario always has a timeout");
            self.now = time;
            match event {
                Event::Wakeup(sender) => self.has_wakeup = sender.send(()).is_ok(),
                Event::StartProcess(index) => self.start_process(index),
                Event::RunTurn(endpoint, process_id) => self.run_turn(endpoint, process_id),
                Event::RunJob(endpoint, process_id, worker) => self.run_job(endpoint, process_id, worker),
                Event::DeliverFrame(frame) => self.deliver_frame(frame),
                Event::ReportDisconnect { sender, process_id, receiver } => {
                    self.report_disconnect(sender, process_id, receiver);
                }
            }
        }
        false
    }

    /// A rollback of all disks takes terms and configurations back.
    pub fn forget_leaders(&mut self) {
        self.highest_terms.clear();
        self.configuration_monitor = ConfigurationMonitor::default();
    }

    pub fn report_failure(&mut self, message: String) {
        self.failure.get_or_insert(format!("at time={:?}: {message}", self.now));
    }

    pub fn add_count(&mut self, name: &'static str, count: u64) {
        *self.counters.entry(name).or_default() += count;
    }

    pub fn take_report(&mut self) -> SeedReport {
        if self.failure.is_none() {
            (0..self.machines.len()).for_each(|index| self.stop_process(index, Termination::Crash));
        }
        SeedReport {
            failure: self.failure.take(),
            digest: self.digest.digest(),
            counters: std::mem::take(&mut self.counters),
        }
    }

    /// Returns a delay of about `mean`, with a long tail.
    fn choose_latency(&mut self, mean: Duration) -> Duration {
        let max_factor = if self.rng.u8(..100) == 0 { 10.0 } else { 1.0 };
        mean.mul_f64(0.5 + self.rng.f64() * max_factor)
    }
}
