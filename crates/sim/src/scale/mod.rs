//! One large cluster of slow machines: founding, cold tables, cold gateways, and the loss of machines.
//!
//! Invariant: nodes have their default timeouts, so what goes wrong here goes wrong on real machines of this speed.

mod disturbances;
mod index_reads;
mod monitor;
mod surge;
mod traffic;

use std::rc::Rc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use coppicedb_controller::{AdminRequest, AdminResponse, PlannerConfig};
use coppicedb_node::{BatchingConfig, REQUEST_TIMEOUT};
use coppicedb_partition::PartitionConfig;
use coppicedb_protocol::{ClientRequest, ClusterSettings, GroupId};
use coppicedb_replica::ReplicaConfig;
use coppicedb_router::RouterConfig;
use coppicedb_storage::StorageConfig;
use fastrand::Rng;
use futures::StreamExt;

use self::disturbances::Disturbance;
use self::monitor::{Monitor, RESOLUTION_TIMEOUT, count_in_doubt_transactions};
use self::surge::Surge;
use self::traffic::{SMALL_LEAF_TABLE_NAME, Traffic};
use crate::SeedReport;
use crate::operator::POLL_INTERVAL;
use crate::partial_partition::NEVER;
use crate::profile::{Hardware, Profile};
use crate::simulation::{Simulation, run_simulation};
use crate::topology::Topology;
use crate::workloads::ItemAddress;
use crate::world::{Input, MachineIndex, Termination};

const ZONE_COUNT: usize = 3;
const JOIN_ADDRESS_COUNT: usize = 3;
const SLOW_MACHINE_FACTOR: u32 = 3;
const PHASE_TIMEOUT: Duration = Duration::from_secs(150);
/// The overload's duration before its machines are destroyed.
const OVERLOAD_LEAD_DURATION: Duration = Duration::from_secs(10);
/// The duration of a fault, and of the observation after it.
const FAULT_DURATION: Duration = Duration::from_secs(15);
/// The item caches of all nodes, which reserve most of their memory at the start.
const MAX_TOTAL_CACHE_BYTES: u64 = 2 << 30;
/// The size of the items for which those of a surge stand.
const REAL_ITEM_BYTES: u16 = 2_000;
/// The CPU time of sending or receiving such an item. A leader does that three times, so it serves 6,000 writes/s.
const ITEM_TRANSFER_COST: Duration = Duration::from_micros(40);
/// The bytes that a write takes in a frame beside its item's padding.
const WRITE_OVERHEAD_BYTES: u32 = 200;
/// The size of a group under `--groups`. It exceeds the items of the other phases.
const SMALL_GROUP_BYTES: usize = 16 << 10;
const GROUP_WRITE_CONCURRENCY: usize = 16;
const GROUP_WRITE_INTERVAL: Duration = Duration::from_secs(2);

/// A phase that can be left out. Phases run in this order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Phase {
    /// Sends `status`, `tree` and `hot-keys`.
    Inspection,
    /// Stops all replicas of the controller.
    ControllerDown,
    /// Cuts the links from 2% of the machines to half of the others, for the rest of the run.
    PartialPartition,
    /// Destroys 1% of the machines, all in one zone.
    MachineLoss,
    /// Multiplies the traffic, and destroys 2% of the machines meanwhile, all in one zone.
    Overload,
    /// Cuts the power of one zone, and restores it.
    ZoneLoss,
    /// Restarts every process at once, which empties every route cache.
    ColdStart,
}

/// The size and the hardware of the cluster.
#[derive(Clone, Debug, clap::Parser)]
pub struct ScaleOptions {
    /// The number of machines.
    #[arg(long, default_value_t = 100, value_parser = clap::value_parser!(u16).range(9..=2_000))]
    pub nodes: u16,
    /// Lowers the size of a group, and writes items until the cluster has this many groups [default: one for each machine].
    #[arg(long)]
    pub groups: Option<u16>,
    /// The number of leaves of the table with the small size limit, for each machine.
    #[arg(long, default_value_t = 200, value_parser = clap::value_parser!(u16).range(1..))]
    pub leaves_per_node: u16,
    /// Item writes per second for each machine. The split limits are in proportion: the defaults apply at 250.
    #[arg(long, default_value_t = 25, value_parser = clap::value_parser!(u16).range(1..))]
    pub write_rate: u16,
    /// The write rate at which a leaf splits [default: twice --write-rate].
    #[arg(long)]
    pub split_write_rate: Option<u32>,
    /// Seconds over which the machines start.
    #[arg(long, default_value_t = 30)]
    pub start_seconds: u16,
    /// Seconds of traffic before the first fault.
    #[arg(long, default_value_t = 40)]
    pub load_seconds: u16,
    /// The multiple of the traffic that the overload phase offers.
    #[arg(long, default_value_t = 4, value_parser = clap::value_parser!(u16).range(1..))]
    pub overload_factor: u16,
    /// Seconds of overload after its machines are destroyed.
    #[arg(long, default_value_t = 45)]
    pub overload_seconds: u16,
    /// Microseconds of CPU time to send or to receive a frame.
    #[arg(long, default_value_t = 300)]
    pub frame_cost_us: u16,
    /// This many machines of one zone share a core, like several nodes on one real machine.
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u16).range(1..))]
    pub nodes_per_core: u16,
    /// The percentage of machines that are three times slower.
    #[arg(long, default_value_t = 5)]
    pub slow_machine_percent: u8,
    /// The percentage of pairs of machines whose first packet takes 0.5 to 4 s.
    #[arg(long, default_value_t = 10)]
    pub slow_connection_percent: u8,
    /// Also cuts the links from 2% of the machines to half of the others before the cluster is bootstrapped.
    #[arg(long)]
    pub partition_at_start: bool,
    /// The phases to leave out.
    #[arg(long, value_delimiter = ',')]
    pub skip: Vec<Phase>,
    /// The conditions to apply before the first fault, one after another.
    #[arg(long, value_delimiter = ',')]
    pub disturbances: Vec<Disturbance>,
    /// Seconds for which each disturbance lasts.
    #[arg(long, default_value_t = 10)]
    pub disturbance_seconds: u16,
    /// Packets per second that each machine's network carries, in both directions together [default: no limit].
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..))]
    pub packet_rate: Option<u32>,
    /// The same for the machines of the disturbance `saturated-links`.
    #[arg(long, default_value_t = 1_000, value_parser = clap::value_parser!(u32).range(1..))]
    pub saturated_packet_rate: u32,
    /// The surges of writes to offer before the disturbances, one after another.
    #[arg(long, value_delimiter = ',')]
    pub surges: Vec<Surge>,
    /// Seconds for which each surge lasts.
    #[arg(long, default_value_t = 20)]
    pub surge_seconds: u16,
    /// Writes per second of a surge for each machine.
    #[arg(long, default_value_t = 125)]
    pub surge_write_rate: u16,
    /// Gives a surge items of this size, and charges CPU time for every byte sent or received. An item stands for one
    /// of 2 KB, to save memory: the cost of a byte, the migration rate, chunks and the log are in proportion.
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..))]
    pub surge_item_bytes: Option<u16>,
    /// Seconds for which a table with a global index gets writes and consistent reads of that index, before the surges.
    #[arg(long)]
    pub index_read_seconds: Option<u16>,
    /// Microseconds that a frame typically takes between two machines.
    #[arg(long, default_value_t = 500)]
    pub network_latency_us: u32,
    /// Seconds between two lines of measurements.
    #[arg(long, default_value_t = 5, value_parser = clap::value_parser!(u16).range(1..))]
    pub report_seconds: u16,
    /// Determines the run.
    #[arg(long, default_value_t = 0)]
    pub seed: u64,
}

/// Runs the cluster that `options` describes, and passes each line of measurements to `print_line`.
pub fn run_scale(options: ScaleOptions, print_line: impl Fn(&str) + 'static) -> SeedReport {
    let mut rng = Rng::with_seed(options.seed);
    let profile = build_profile(&options, &mut rng);
    run_simulation(profile, rng, |simulation| async move {
        let monitor = Rc::new(Monitor::new(simulation.clone(), Box::new(print_line)));
        let report_interval = Duration::from_secs(options.report_seconds.into());
        let _reports = simulation.spawn_task(Rc::clone(&monitor).print_periodically(report_interval));
        let _checks = simulation.spawn_task(Rc::clone(&monitor).check_intent_ages());
        Scenario { simulation, monitor, options }.run_phases().await
    })
}

fn build_profile(options: &ScaleOptions, rng: &mut Rng) -> Profile {
    let mut settings = ClusterSettings::default();
    settings.split_limits.write_rate = options.split_write_rate.unwrap_or(2 * u32::from(options.write_rate));
    settings.split_limits.read_rate = 3 * settings.split_limits.write_rate;
    if options.groups.is_some() {
        settings.group_size_bytes = SMALL_GROUP_BYTES as u64;
    }
    let mut partition = PartitionConfig::default();
    let mut storage = StorageConfig::from_memory_budget(64 << 20);
    let mut hardware = Hardware {
        frame_cost: Duration::from_micros(options.frame_cost_us.into()),
        byte_cost: Duration::from_nanos(300),
        transfer_byte_cost: Duration::ZERO,
        request_cost: Duration::from_micros(100),
        slow_connection_percent: options.slow_connection_percent,
    };
    if let Some(item_bytes) = options.surge_item_bytes {
        let scale_size = |size_bytes: u64| size_bytes * u64::from(item_bytes) / u64::from(REAL_ITEM_BYTES);
        settings.migration_rate = scale_size(settings.migration_rate);
        partition.chunk_size_bytes = scale_size(partition.chunk_size_bytes as u64) as usize;
        storage.checkpoint_log_bytes = scale_size(storage.checkpoint_log_bytes);
        hardware.byte_cost = Duration::ZERO;
        hardware.transfer_byte_cost = ITEM_TRANSFER_COST / (u32::from(item_bytes) + WRITE_OVERHEAD_BYTES);
    }
    let cache_bytes = storage.cache_bytes.min(MAX_TOTAL_CACHE_BYTES / u64::from(options.nodes));
    Profile {
        machine_count: options.nodes.into(),
        gateway_only_count: 0,
        max_shard_count: 1,
        max_join_address_count: JOIN_ADDRESS_COUNT,
        hardware,
        topology: Topology::with_separate_hosts(ZONE_COUNT),
        network_latency: Duration::from_micros(options.network_latency_us.into()),
        disk_latency: Duration::from_millis(1),
        turn_delay: Duration::ZERO,
        has_clock_skew: false,
        retry_percent: 0,
        settings,
        partition,
        planner: PlannerConfig::default(),
        replica: ReplicaConfig::default(),
        router: RouterConfig::default(),
        batching: BatchingConfig::default(),
        storage: StorageConfig { segment_bytes: 256 << 10, cache_bytes, ..storage },
        ..Profile::generate(rng)
    }
}

struct Scenario {
    simulation: Simulation,
    monitor: Rc<Monitor>,
    options: ScaleOptions,
}

impl Scenario {
    async fn run_phases(&self) -> Result<()> {
        let simulation = &self.simulation;
        simulation.get_world().fault_phase_end = Duration::ZERO;
        self.run_phase("founding", self.bootstrap_cluster()).await?;
        if let Some(group_count) = self.options.groups {
            self.run_phase("groups", self.create_groups(group_count.into())).await?;
        }
        self.observe_cluster("idle", Duration::from_secs(10)).await;
        let traffic = Traffic::create_tables(simulation.clone(), Rc::clone(&self.monitor), &self.options).await?;
        let requests = simulation.spawn_task(Rc::clone(&traffic).send_requests());
        self.observe_cluster("cold tables", Duration::from_secs(self.options.load_seconds.into())).await;
        if let Some(seconds) = self.options.index_read_seconds {
            self.run_index_reads(Duration::from_secs(seconds.into())).await?;
        }
        for &surge in &self.options.surges {
            self.run_surge(surge, &traffic).await?;
        }
        for &disturbance in &self.options.disturbances {
            self.run_disturbance(disturbance, &traffic).await?;
        }
        for phase in <Phase as clap::ValueEnum>::value_variants() {
            if !self.options.skip.contains(phase) {
                self.run_optional_phase(*phase, &traffic).await?;
            }
        }
        drop(requests);
        self.monitor.begin_phase("resolution");
        simulation.run_phase("resolution", RESOLUTION_TIMEOUT, self.wait_until_resolved()).await?;
        self.run_phase("verification", traffic.verify_items()).await?;
        simulation.get_world().check_ownership().map(drop)
    }

    async fn run_optional_phase(&self, phase: Phase, traffic: &Traffic) -> Result<()> {
        let machines = self.simulation.get_world().list_machines();
        let first_zone = machines.iter().copied().filter(|index| index % ZONE_COUNT == 0);
        match phase {
            Phase::Inspection => return self.run_phase("inspection", self.inspect_cluster()).await,
            Phase::ControllerDown => {
                self.interrupt_machines("controller down", self.find_controllers()?, Termination::Crash).await
            }
            Phase::PartialPartition => self.cut_links(&machines),
            Phase::ZoneLoss => self.interrupt_machines("zone down", first_zone.collect(), Termination::PowerLoss).await,
            Phase::MachineLoss => self.destroy_machines(first_zone.rev().take(machines.len().div_ceil(100))),
            Phase::Overload => {
                traffic.set_rate_factor(self.options.overload_factor);
                self.observe_cluster("overload", OVERLOAD_LEAD_DURATION).await;
                self.destroy_machines(first_zone.rev().take(machines.len().div_ceil(50)));
                let duration = self.options.overload_seconds;
                let served_count = traffic.get_served_count();
                self.observe_cluster("overload without some machines", Duration::from_secs(duration.into())).await;
                self.simulation
                    .get_world()
                    .add_count("served in the overload", traffic.get_served_count() - served_count);
                traffic.set_rate_factor(1);
            }
            Phase::ColdStart => {
                let mut world = self.simulation.get_world();
                machines.iter().for_each(|&index| world.stop_process(index, Termination::Crash));
                machines.iter().for_each(|&index| world.start_process(index));
            }
        }
        self.run_phase(&format!("recovery from {phase:?}"), async {
            self.simulation.sleep_for(FAULT_DURATION).await;
            self.wait_until_healthy().await
        })
        .await
    }

    fn cut_links(&self, machines: &[MachineIndex]) {
        let mut rng = self.simulation.fork_rng();
        let mut world = self.simulation.get_world();
        for machine in rng.choose_multiple(machines.iter().copied(), machines.len().div_ceil(50)) {
            for &peer in machines.iter().filter(|_| rng.bool()) {
                world.network.links[machine][peer].stalled_until = NEVER;
                world.network.links[peer][machine].stalled_until = NEVER;
            }
        }
    }

    fn destroy_machines(&self, machines: impl Iterator<Item = MachineIndex>) {
        let mut world = self.simulation.get_world();
        for index in machines {
            world.stop_process(index, Termination::PowerLoss);
            world.machines[index].is_retired = true;
        }
    }

    async fn run_phase(&self, name: &str, phase: impl Future<Output = Result<()>>) -> Result<()> {
        self.monitor.begin_phase(name);
        self.simulation.run_phase(name, PHASE_TIMEOUT, phase).await
    }

    async fn observe_cluster(&self, name: &str, duration: Duration) {
        self.monitor.begin_phase(name);
        self.simulation.sleep_for(duration).await;
    }

    /// Sends `init` when half of the machines have started, so the others join a running cluster.
    async fn bootstrap_cluster(&self) -> Result<()> {
        let simulation = &self.simulation;
        let mut rng = self.simulation.fork_rng();
        let machine_count = simulation.profile.machine_count;
        let interval = Duration::from_secs(self.options.start_seconds.into()) / machine_count as u32;
        let mut initialization = None;
        if self.options.partition_at_start {
            // A node that reaches no join address cannot join.
            self.cut_links(&Vec::from_iter(JOIN_ADDRESS_COUNT..machine_count));
        }
        for index in 0..machine_count {
            simulation.get_world().add_machine();
            simulation.get_world().network.interfaces[index].limit_packet_rate(self.options.packet_rate);
            if rng.u8(..100) < self.options.slow_machine_percent {
                simulation.get_world().machines[index].cpu_slowdown = SLOW_MACHINE_FACTOR;
            }
            if !(index / ZONE_COUNT).is_multiple_of(self.options.nodes_per_core.into()) {
                let machines = &mut simulation.get_world().machines;
                machines[index].core_busy_until = Rc::clone(&machines[index - ZONE_COUNT].core_busy_until);
            }
            if index == machine_count / 2 {
                let (sender, receiver) = futures::channel::oneshot::channel();
                simulation.get_world().push_input(0, Input::Admin(AdminRequest::Init, sender));
                initialization = Some(receiver);
            }
            simulation.sleep_for(interval).await;
        }
        initialization.context("no machine got init")?.await??;
        self.wait_until_healthy().await
    }

    /// Writes as many bytes as `group_count` groups hold, and waits until those exist.
    async fn create_groups(&self, group_count: usize) -> Result<()> {
        let simulation = &self.simulation;
        let table_id = simulation.create_table("group-sizes").await?;
        let write_item = async |hash_key: usize| {
            let write = ItemAddress::new(table_id, hash_key as u64, 0).build_put(0, SMALL_GROUP_BYTES, None);
            let request = ClientRequest::Write(write, simulation.create_call());
            while !matches!(
                simulation.send_request(request.clone(), simulation.get_time() + REQUEST_TIMEOUT).await,
                Some(Ok(_))
            ) {
                simulation.sleep_for(POLL_INTERVAL).await;
            }
        };
        let mut hash_keys = 0..group_count;
        while simulation.get_map().is_none_or(|map| map.groups.len() <= group_count) {
            futures::stream::iter(hash_keys.clone()).for_each_concurrent(GROUP_WRITE_CONCURRENCY, &write_item).await;
            simulation.sleep_for(GROUP_WRITE_INTERVAL).await;
            // The sizes that the groups report are estimates, which can be too low.
            hash_keys = hash_keys.end..hash_keys.end + group_count.div_ceil(50);
        }
        self.wait_until_healthy().await
    }

    /// Waits until the controller finds every group fully replicated, and every running node knows it.
    async fn wait_until_healthy(&self) -> Result<()> {
        let machines = self.simulation.get_world().list_machines();
        let is_healthy = async |index| {
            let response = self.simulation.send_admin_request_to(index, AdminRequest::Health).await;
            matches!(response, Some(AdminResponse::Health(health)) if health.is_fully_replicated)
        };
        while futures::future::join_all(machines.iter().map(|&index| is_healthy(index))).await.contains(&false) {
            self.simulation.sleep_for(POLL_INTERVAL).await;
        }
        Ok(())
    }

    /// Waits until the last requests have ended, and then until no transaction is in doubt.
    async fn wait_until_resolved(&self) -> Result<()> {
        self.simulation.sleep_for(REQUEST_TIMEOUT).await;
        while count_in_doubt_transactions(&self.simulation.get_world()) > 0 {
            self.simulation.sleep_for(POLL_INTERVAL).await;
        }
        Ok(())
    }

    fn find_controllers(&self) -> Result<Vec<MachineIndex>> {
        let map = self.simulation.get_map().context("a node is down")?;
        let members = map.groups[&GroupId::CONTROLLER].members.iter();
        Ok(members.filter_map(|&node_id| self.simulation.get_world().find_machine(node_id)).collect())
    }

    async fn interrupt_machines(&self, name: &str, machines: Vec<MachineIndex>, termination: Termination) {
        self.monitor.begin_phase(name);
        machines.iter().for_each(|&index| self.simulation.get_world().stop_process(index, termination));
        self.simulation.sleep_for(FAULT_DURATION).await;
        machines.iter().for_each(|&index| self.simulation.get_world().start_process(index));
    }

    async fn inspect_cluster(&self) -> Result<()> {
        let table = SMALL_LEAF_TABLE_NAME.to_owned();
        let hot_keys = AdminRequest::HotKeys { table: table.clone(), limit: 10 };
        for request in [AdminRequest::Status, AdminRequest::Tree { table }, hot_keys] {
            let started_at = self.simulation.get_time();
            let missing_count = match self.simulation.send_admin_request(request.clone()).await {
                Some(AdminResponse::Status(status)) => status.nodes.iter().filter(|node| !node.up).count(),
                Some(AdminResponse::Tree(tree)) => tree.unavailable_groups.len(),
                Some(AdminResponse::HotKeys(hot_keys)) => hot_keys.unavailable_groups.len(),
                response => anyhow::bail!("request={request:?} got response={response:?}"),
            };
            let duration = self.simulation.get_time() - started_at;
            self.monitor.print_line(&format!("{request:?} took {duration:.1?}, missing_count={missing_count}"));
            ensure!(missing_count < self.simulation.profile.machine_count, "request={request:?} lacks most answers");
        }
        Ok(())
    }
}
