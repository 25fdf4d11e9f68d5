//! An operator who runs only the commands that `status` advises, while one machine is absent and the others reboot.
//!
//! Invariants: once the other faults have ended, every group serves without that machine. After its return or its
//! replacement, every group has all its replicas again, and every acknowledged write.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use coppicedb_controller::{AdminRequest, AdminResponse, ClusterStatus, NodeStatus};
use coppicedb_model::TableId;
use coppicedb_protocol::{ClientRequest, ClientResponse, NodeState};
use fastrand::Rng;
use futures::future::select;

use crate::faults::{Fault, inject_faults};
use crate::operator::POLL_INTERVAL;
use crate::profile::{MAX_MACHINE_COUNT, Profile, choose_duration};
use crate::scenario::PHASE_TIMEOUT;
use crate::simulation::{Simulation, run_simulation};
use crate::workloads::ItemAddress;
use crate::world::{MachineIndex, Termination};

const DEFAULT_SEEDS: Range<u64> = 0..30;
const WRITE_TIMEOUT: Duration = Duration::from_secs(1);
/// A status can be stale for an election timeout.
const STABLE_POLL_COUNT: u32 = 5;

/// Removes the lost nodes that `status` names, and trusts the running ones while it names an absent node.
async fn apply_remedies(simulation: &Simulation, status: &ClusterStatus, rng: &mut Rng) {
    let lost_ids = simulation.get_world().lost_node_ids.clone();
    let awaited_ids: BTreeSet<_> = status.groups.iter().flat_map(|group| group.waiting_for.clone()).collect();
    let blocking_nodes = status.nodes.iter().filter(|node| node.state != NodeState::Removed);
    let needs_remedy = status.blocked_moves.iter().any(|blocked| !blocked.waits_for_timeout);
    let blocking_ids = blocking_nodes.map(|node| node.id).filter(|_| needs_remedy);
    for node_id in awaited_ids.iter().copied().chain(blocking_ids).filter(|id| lost_ids.contains(id)) {
        // The operator does not know at once that a machine is lost.
        if rng.u8(..4) == 0 {
            simulation.remove_node(node_id).await;
        }
    }
    let is_answering = |node_id| status.nodes.iter().any(|node| node.id == node_id && node.up);
    if !awaited_ids.into_iter().all(is_answering)
        && let Some(node) = rng.choice(Vec::from_iter(status.nodes.iter().filter(|node| node.up)))
        && let Some(AdminResponse::Message(confirmation)) =
            simulation.send_admin_request(AdminRequest::TrustDisk { node_id: node.id }).await
        && confirmation.message.contains("is trusted")
    {
        simulation.count_branch("disk trusted");
    }
}

async fn follow_status(simulation: &Simulation) -> Result<()> {
    let mut rng = simulation.fork_rng();
    loop {
        simulation.sleep_for(POLL_INTERVAL).await;
        if let Some(status) = simulation.get_status().await {
            apply_remedies(simulation, &status, &mut rng).await;
        }
    }
}

async fn write_items(simulation: &Simulation, table_id: TableId, addresses: &RefCell<Vec<ItemAddress>>) -> Result<()> {
    for hash_key in 0.. {
        let address = ItemAddress::new(table_id, hash_key, 0);
        let request = ClientRequest::Write(address.build_put(0, 0, None), simulation.create_call());
        let result = simulation.send_request(request, simulation.get_time() + WRITE_TIMEOUT).await;
        if matches!(result, Some(Ok(ClientResponse::Write(Ok(_))))) {
            addresses.borrow_mut().push(address);
        }
        simulation.sleep_randomly(50.0..300.0).await;
    }
    Ok(())
}

async fn wait_until_available(simulation: &Simulation) -> Result<()> {
    let mut stable_count = 0;
    while stable_count < STABLE_POLL_COUNT {
        simulation.sleep_for(POLL_INTERVAL).await;
        let is_available = simulation.get_status().await.is_some_and(|status| status.unavailable_group_count == 0);
        stable_count = if is_available { stable_count + 1 } else { 0 };
    }
    Ok(())
}

/// Cuts the power of a random data machine, which no other fault then starts.
fn stop_random_machine(simulation: &Simulation, rng: &mut Rng) -> MachineIndex {
    let mut world = simulation.get_world();
    let machine = rng.choice(world.list_data_machines()).expect("the cluster has data machines");
    tracing::info!(machine, "machine absent");
    world.stop_process(machine, if rng.bool() { Termination::Crash } else { Termination::PowerLoss });
    world.machines[machine].is_retired = true;
    machine
}

fn start_absent_machine(simulation: &Simulation, machine: MachineIndex) {
    let mut world = simulation.get_world();
    world.machines[machine].is_retired = false;
    world.start_process(machine);
}

/// What becomes of the first absent machine.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Absence {
    /// It returns with its disk.
    Temporary,
    /// It returns with an empty disk.
    Erased,
    /// The operator removes it, and it then returns with its disk.
    Removed,
    /// A new machine takes its role.
    Replaced,
}

/// Follows the advice of a removed node that runs. It is emptied once no group is unavailable.
async fn erase_removed_machine(simulation: &Simulation, machine: MachineIndex) -> Result<()> {
    let Some(node_id) = simulation.get_world().machines[machine].node_id else { return Ok(()) };
    loop {
        simulation.remove_node(node_id).await;
        simulation.sleep_for(POLL_INTERVAL).await;
        let is_member = |node: &NodeStatus| node.id == node_id && node.state != NodeState::Removed;
        if let Some(status) = simulation.get_status().await
            && !status.nodes.iter().any(is_member)
            && status.unavailable_group_count == 0
        {
            simulation.replace_disk(machine);
            return Ok(());
        }
    }
}

async fn run_outages(simulation: &Simulation) -> Result<()> {
    let mut rng = simulation.fork_rng();
    let inject_brief_faults = async |rng: &mut Rng| {
        let end = simulation.get_time() + choose_duration(rng, 1e3..8e3);
        inject_faults(simulation.clone(), end, false).await
    };
    let absence = [Absence::Temporary, Absence::Erased, Absence::Removed, Absence::Replaced][rng.usize(..4)];
    tracing::info!(?absence);
    let first_machine = stop_random_machine(simulation, &mut rng);
    if matches!(absence, Absence::Erased | Absence::Replaced) {
        simulation.get_world().erase_disk(first_machine);
    }
    inject_brief_faults(&mut rng).await?;
    if rng.bool() {
        simulation.run_phase("service without a machine", PHASE_TIMEOUT, wait_until_available(simulation)).await?;
    }
    // The machine returns in the middle of further remedies, and another one can be absent by then.
    inject_brief_faults(&mut rng).await?;
    let second_machine = rng.bool().then(|| stop_random_machine(simulation, &mut rng));
    let node_id = simulation.get_world().machines[first_machine].node_id;
    if let Some(node_id) = node_id.filter(|_| absence == Absence::Removed) {
        let removal = async {
            while simulation.send_admin_request(AdminRequest::RemoveNode { node_id }).await.is_none() {
                simulation.sleep_for(POLL_INTERVAL).await;
            }
            Ok(())
        };
        simulation.run_phase("first removal", PHASE_TIMEOUT, removal).await?;
    }
    if absence == Absence::Replaced && simulation.get_world().machines.len() < MAX_MACHINE_COUNT {
        simulation.get_world().add_machine();
    } else {
        start_absent_machine(simulation, first_machine);
    }
    inject_brief_faults(&mut rng).await?;
    second_machine.into_iter().for_each(|machine| start_absent_machine(simulation, machine));
    if absence == Absence::Removed {
        simulation.run_phase("removal", PHASE_TIMEOUT, erase_removed_machine(simulation, first_machine)).await?;
    }
    let replication = async {
        simulation.wait_until_replicated(None).await;
        Ok(())
    };
    simulation.run_phase("replication", PHASE_TIMEOUT, replication).await
}

async fn run_scenario(simulation: Simulation) -> Result<()> {
    simulation.run_phase("bootstrap", PHASE_TIMEOUT, simulation.bootstrap_cluster()).await?;
    let table_id = simulation.run_phase("table", PHASE_TIMEOUT, simulation.create_table("writes")).await?;
    let addresses = RefCell::new(Vec::new());
    let background =
        select(Box::pin(follow_status(&simulation)), Box::pin(write_items(&simulation, table_id, &addresses)));
    select(Box::pin(run_outages(&simulation)), Box::pin(async { background.await.factor_first().0 }))
        .await
        .factor_first()
        .0?;
    for address in addresses.take() {
        let read = async {
            loop {
                if let Some(items) = simulation.read_items([address.build_key()]).await {
                    break items.into_iter().next().context("the read has no result");
                }
                simulation.sleep_for(POLL_INTERVAL).await;
            }
        };
        let item = simulation.run_phase("read", PHASE_TIMEOUT, read).await?;
        ensure!(item.is_some(), "the acknowledged write to address={address:?} is lost");
    }
    simulation.run_phase("checksums", 2 * PHASE_TIMEOUT, simulation.check_replicas(true)).await
}

/// `REMEDY_SEEDS=START..END` selects other seeds, and `REMEDY_TRACE=1` prints their traces.
#[test]
fn test_advice_of_status_leads_back_to_full_replication() {
    let seeds = std::env::var("REMEDY_SEEDS").map_or(DEFAULT_SEEDS, |text| {
        let (start, end) = text.split_once("..").expect("REMEDY_SEEDS is START..END");
        start.parse().unwrap()..end.parse().unwrap()
    });
    if std::env::var_os("REMEDY_TRACE").is_some() {
        tracing_subscriber::fmt().without_time().with_ansi(false).with_max_level(tracing::Level::DEBUG).init();
    }
    let mut failures = Vec::new();
    for seed in seeds {
        let mut rng = Rng::with_seed(seed);
        let mut profile = Profile { has_backup: false, has_feeds: false, ..Profile::generate(&mut rng) };
        profile.bootstrap_fault_duration = Duration::ZERO;
        profile.faults.extend([Fault::CutPower, Fault::CutAllPower, Fault::RebootCleanly]);
        if let Some(failure) = run_simulation(profile, rng, run_scenario).failure {
            eprintln!("seed={seed} failed: {failure}");
            failures.push(seed);
        }
    }
    assert!(failures.is_empty(), "failed_seeds={failures:?}");
}
