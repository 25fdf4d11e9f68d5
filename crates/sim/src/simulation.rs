//! The executor of one run, and the handle through which its tasks reach the world.

use std::cell::{RefCell, RefMut};
use std::collections::BTreeMap;
use std::ops::Range;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::rc::Rc;
use std::time::Duration;

use anyhow::Result;
use fastrand::Rng;
use futures::channel::oneshot;
use futures::executor::{LocalPool, LocalSpawner};
use futures::future::{Either, RemoteHandle, select};
use futures::task::LocalSpawnExt;

use crate::lost_groups::run_lost_group_simulation;
use crate::old_copies::run_old_copy_simulation;
use crate::omitted_nodes::run_omitted_node_simulation;
use crate::profile::{Profile, choose_duration};
use crate::scenario::run_scenario;
use crate::upgrades::run_upgrade_simulation;
use crate::world::{Event, World};

/// How often each counted branch ran, by name.
pub type Counters = BTreeMap<&'static str, u64>;

/// The result of one seed.
#[derive(Debug, PartialEq, Eq)]
pub struct SeedReport {
    /// The first check that failed, or the message of a panic.
    pub failure: Option<String>,
    /// A hash of the time and content of every frame.
    pub digest: u64,
    /// The branches that ran.
    pub counters: Counters,
}

/// From this seed on, the turns of the ordinary scenario have two parts, as those of the production runtime do.
pub const FIRST_EARLY_INPUT_SEED: u64 = 500_000_000;
/// From this seed on, old copies of disks give the cluster a second history.
pub const FIRST_OLD_COPY_SEED: u64 = 1_000_000_000;
/// From this seed on, a rollback of all disks leaves out one machine.
pub const FIRST_OMITTED_NODE_SEED: u64 = 1_500_000_000;
/// From this seed on, groups lose their quorum permanently, and are recovered.
pub const FIRST_LOST_GROUP_SEED: u64 = 2_000_000_000;
/// From this seed on, the ordinary scenario includes a rolling upgrade.
pub const FIRST_UPGRADE_SEED: u64 = 3_000_000_000;
/// From this seed on, the cluster has enough machines for five replicas of the controller. One seed in three loses three.
pub const FIRST_FIVE_VOTER_SEED: u64 = 4_000_000_000;

/// Runs the simulation that `seed` determines.
pub fn run_seed(seed: u64) -> SeedReport {
    let mut rng = Rng::with_seed(seed);
    if seed >= FIRST_FIVE_VOTER_SEED {
        let profile = Profile::generate_large(&mut rng);
        return if seed.is_multiple_of(3) {
            run_simulation(profile, rng, async |simulation| simulation.run_group_loss().await)
        } else {
            run_simulation(profile, rng, run_scenario)
        };
    }
    if seed >= FIRST_UPGRADE_SEED {
        return run_upgrade_simulation(rng);
    }
    if seed >= FIRST_LOST_GROUP_SEED {
        return run_lost_group_simulation(rng);
    }
    if seed >= FIRST_OMITTED_NODE_SEED {
        return run_omitted_node_simulation(rng);
    }
    if seed >= FIRST_OLD_COPY_SEED {
        return run_old_copy_simulation(rng);
    }
    let profile = Profile { has_early_inputs: seed >= FIRST_EARLY_INPUT_SEED, ..Profile::generate(&mut rng) };
    run_simulation(profile, rng, run_scenario)
}

/// Runs `scenario` and the checks that it starts.
pub(crate) fn run_simulation<F>(profile: Profile, rng: Rng, scenario: impl FnOnce(Simulation) -> F) -> SeedReport
where
    F: Future<Output = Result<()>> + 'static,
{
    let profile = Rc::new(profile);
    tracing::info!(?profile);
    let world = Rc::new(RefCell::new(World::new(Rc::clone(&profile), rng)));
    let result = catch_unwind(AssertUnwindSafe(|| {
        let mut pool = LocalPool::new();
        let simulation = Simulation { world: Rc::clone(&world), spawner: pool.spawner(), profile };
        simulation.spawn_check(scenario(simulation.clone()));
        loop {
            let now = simulation.get_time();
            tracing::info_span!("task", ?now).in_scope(|| pool.run_until_stalled());
            if !simulation.get_world().run_until_wakeup() {
                break;
            }
        }
    }));
    let mut world = world.borrow_mut();
    if let Err(payload) = result {
        let message = payload.downcast_ref::<String>().map(String::as_str).or(payload.downcast_ref::<&str>().copied());
        world.report_failure(format!("panic: {}", message.unwrap_or_default()));
    }
    world.take_report()
}

#[derive(Clone)]
pub(crate) struct Simulation {
    world: Rc<RefCell<World>>,
    spawner: LocalSpawner,
    pub profile: Rc<Profile>,
}

impl Simulation {
    /// The result must not be held across an `await`.
    pub fn get_world(&self) -> RefMut<'_, World> {
        self.world.borrow_mut()
    }

    pub fn get_time(&self) -> Duration {
        self.get_world().now
    }

    /// Returns whether the phase of faults and random traffic is still running.
    pub fn is_fault_phase(&self) -> bool {
        let world = self.get_world();
        world.now < world.fault_phase_end
    }

    pub fn fork_rng(&self) -> Rng {
        self.get_world().rng.fork()
    }

    pub fn count_branch(&self, name: &'static str) {
        self.get_world().add_count(name, 1);
    }

    pub async fn sleep_until(&self, time: Duration) {
        let (sender, receiver) = oneshot::channel();
        self.get_world().schedule_event(time, Event::Wakeup(sender));
        receiver.await.expect("the world outlives its tasks");
    }

    pub async fn sleep_for(&self, duration: Duration) {
        self.sleep_until(self.get_time() + duration).await;
    }

    /// See [`choose_duration`].
    pub async fn sleep_randomly(&self, milliseconds: Range<f64>) {
        let duration = choose_duration(&mut self.get_world().rng, milliseconds);
        self.sleep_for(duration).await;
    }

    /// Returns the output of `future`, or `None` at `deadline`.
    pub async fn await_until<T>(&self, deadline: Duration, future: impl Future<Output = T>) -> Option<T> {
        match select(std::pin::pin!(future), std::pin::pin!(self.sleep_until(deadline))).await {
            Either::Left((output, _)) => Some(output),
            Either::Right(_) => None,
        }
    }

    /// Starts a task that is canceled when its handle is dropped.
    pub fn spawn_task<T: 'static>(&self, task: impl Future<Output = T> + 'static) -> RemoteHandle<T> {
        self.spawner.spawn_local_with_handle(task).expect("the executor outlives its tasks")
    }

    /// Starts a task whose error fails the run. The run waits for it: see [`World::running_check_count`].
    pub fn spawn_check(&self, task: impl Future<Output = Result<()>> + 'static) {
        self.get_world().running_check_count += 1;
        let simulation = self.clone();
        let task = async move {
            let result = task.await;
            let mut world = simulation.get_world();
            world.running_check_count -= 1;
            if let Err(error) = result {
                world.report_failure(format!("{error:#}"));
            }
        };
        self.spawner.spawn_local(task).expect("the executor outlives its tasks");
    }

    /// Starts the tasks of `create_task` in bursts until the fault phase ends, and returns when all have finished.
    pub async fn generate_load<F>(&self, mean_interval_ms: f64, mut create_task: impl FnMut() -> F)
    where
        F: Future<Output = Result<()>> + 'static,
    {
        const MAX_TASK_COUNT: usize = 40;
        let mut rng = self.fork_rng();
        let permit = Rc::new(());
        while self.is_fault_phase() {
            let burst_size = if rng.u8(..4) == 0 { rng.usize(1..=10) } else { 1 };
            for _ in 0..burst_size.min(MAX_TASK_COUNT + 1 - Rc::strong_count(&permit)) {
                let task = create_task();
                let permit = Rc::clone(&permit);
                self.spawn_check(async move {
                    let _permit = permit;
                    task.await
                });
            }
            let interval_ms = 2.0 * rng.f64() * mean_interval_ms * burst_size as f64;
            self.sleep_for(Duration::from_secs_f64(interval_ms / 1e3)).await;
        }
        while Rc::strong_count(&permit) > 1 {
            self.sleep_for(Duration::from_millis(100)).await;
        }
    }
}
