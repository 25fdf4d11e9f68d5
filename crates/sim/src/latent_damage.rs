//! Damages stored blocks and files on several machines at once. The damage stays latent until a read meets it, or until a scrub.
//!
//! Invariant: the machines lose disjoint sets of keys, also where a commit moves a lost value to another key.

use std::time::Duration;

use coppicedb_partition::{ITEM_COLUMN, STAGED_ITEM_COLUMN};
use coppicedb_protocol::Column;
use coppicedb_storage::SpaceId;
use fastrand::Rng;

use crate::simulation::Simulation;

const SCRUB_INTERVAL: Duration = Duration::from_millis(500);

/// Spreads the damage over `duration`, and returns when all of it is repaired.
pub(crate) async fn corrupt_stores(simulation: &Simulation, rng: &mut Rng, duration: Duration) {
    let mut machines = simulation.get_world().list_machines();
    rng.shuffle(&mut machines);
    // Only a single machine can lose a table that has several columns.
    machines.truncate(if rng.u8(..4) == 0 { 1 } else { rng.usize(2..=machines.len()) });
    // Either the machines divide the items among them, or the columns.
    let divides_items = machines.len() > 1 && rng.bool();
    let block_count = rng.u32(2..40);
    let find_owner = |space: SpaceId, key: &[u8]| {
        let class = match Column(space.0 as u8) {
            ITEM_COLUMN if divides_items => key.iter().map(|&byte| usize::from(byte)).sum(),
            _ if divides_items => return None,
            STAGED_ITEM_COLUMN => usize::from(ITEM_COLUMN.0),
            column => usize::from(column.0),
        };
        Some(machines[class % machines.len()])
    };
    for _ in 0..block_count {
        let machine = machines[rng.usize(..machines.len())];
        let disk = simulation.get_world().machines[machine].disk.choose_disk(rng).clone();
        match rng.u8(..8) {
            0 => disk.damage_manifest_copy(),
            1..4 if !divides_items => {
                if disk.damage_table(|space| find_owner(space, &[]) == Some(machine)) {
                    simulation.get_world().add_count("table file damaged", 1);
                }
            }
            _ => {
                if disk.damage_block(|space, key| find_owner(space, key) == Some(machine)) {
                    simulation.get_world().add_count("block damaged", 1);
                }
            }
        }
        simulation.sleep_for(duration / block_count).await;
    }
    wait_until_repaired(simulation).await;
    simulation.wait_until_replicated(None).await;
}

/// Scrubs every disk until no replica has a lost key, not even after a restart.
pub(crate) async fn wait_until_repaired(simulation: &Simulation) {
    loop {
        let mut is_repaired = true;
        for machine in simulation.get_world().machines.iter().filter(|machine| !machine.is_retired) {
            is_repaired &= !machine.disk.scrub_engines();
            is_repaired &= machine
                .process
                .as_ref()
                .is_some_and(|process| process.iterate_nodes().all(|node| node.get_replica_host().is_intact()));
        }
        if is_repaired {
            return;
        }
        simulation.sleep_for(SCRUB_INTERVAL).await;
    }
}
