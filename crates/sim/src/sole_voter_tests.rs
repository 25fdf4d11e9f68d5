//! A cluster of one machine, whose log has the only copy of each write.

use std::time::Duration;

use anyhow::{Result, ensure};
use coppicedb_controller::AdminRequest;
use fastrand::Rng;

use crate::client::WriteOutcome;
use crate::operator::POLL_INTERVAL;
use crate::profile::Profile;
use crate::simulation::{Simulation, run_simulation};
use crate::workloads::ItemAddress;
use crate::world::Termination;

const SEED_COUNT: u64 = 40;
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(30);

/// Cuts the power right after an acknowledged write. Fails if a later read lacks that write, and returns whether any
/// read was answered.
async fn read_after_power_loss(simulation: &Simulation, is_last_frame_erased: bool) -> Result<bool> {
    simulation.get_world().fault_phase_end = Duration::ZERO;
    simulation.get_world().add_machine();
    while simulation.send_admin_request_to(0, AdminRequest::Init).await.is_none() {
        simulation.sleep_for(POLL_INTERVAL).await;
    }
    let address = ItemAddress::new(simulation.create_table("items").await?, 1, 1);
    while !matches!(simulation.write_item(address.build_put(1, 0, None)).await?, WriteOutcome::Applied { .. }) {}
    {
        let mut world = simulation.get_world();
        world.stop_process(0, Termination::PowerLoss);
        if is_last_frame_erased {
            world.machines[0].may_be_damaged = true;
            world.machines[0].disk.erase_last_log_frames();
        }
        world.start_process(0);
    }
    let deadline = simulation.get_time() + RECOVERY_TIMEOUT;
    while simulation.get_time() < deadline {
        if let Some(items) = simulation.read_items([address.build_key()]).await {
            ensure!(items[0].is_some(), "a read lacks an acknowledged write");
            return Ok(true);
        }
        simulation.sleep_for(POLL_INTERVAL).await;
    }
    Ok(false)
}

fn run_seeds(is_last_frame_erased: bool) {
    for seed in 0..SEED_COUNT {
        let mut rng = Rng::with_seed(seed);
        let profile =
            Profile { machine_count: 1, gateway_only_count: 0, retry_percent: 0, ..Profile::generate(&mut rng) };
        let report = run_simulation(profile, rng, async move |simulation| {
            let phase = read_after_power_loss(&simulation, is_last_frame_erased);
            let is_available = simulation.run_phase("power loss", 4 * RECOVERY_TIMEOUT, phase).await?;
            ensure!(is_available || is_last_frame_erased, "the node serves no read after a plain power loss");
            Ok(())
        });
        assert_eq!(report.failure, None, "seed={seed}");
    }
}

#[test]
fn test_sole_voter_serves_every_acknowledged_write_after_power_loss() {
    run_seeds(false);
}

#[test]
fn test_sole_voter_never_serves_without_a_write_of_its_destroyed_last_frame() {
    run_seeds(true);
}
