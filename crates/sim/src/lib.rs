//! Runs a cluster of real nodes in virtual time, under faults, and checks every promise.
//!
//! Invariant: a run is a function of its seed. The nodes, disks and network are state machines in one event queue
//! (`world`). Clients, faults and checks are tasks on a single-threaded executor, woken only by that queue.

mod backup;
mod campaign;
mod client;
mod faults;
mod feeds;
mod latent_damage;
mod lost_groups;
mod old_copies;
mod omitted_nodes;
mod operator;
mod partial_partition;
mod placement;
mod profile;
#[cfg(test)]
mod remedy_tests;
mod repairs;
mod scale;
mod scenario;
mod simulation;
#[cfg(test)]
mod sole_voter_tests;
mod topology;
mod upgrades;
mod workloads;
mod world;

pub use campaign::{CampaignReport, run_campaign};
pub use scale::{ScaleOptions, run_scale};
pub use simulation::{
    Counters, FIRST_EARLY_INPUT_SEED, FIRST_FIVE_VOTER_SEED, FIRST_LOST_GROUP_SEED, FIRST_OLD_COPY_SEED,
    FIRST_OMITTED_NODE_SEED, FIRST_UPGRADE_SEED, SeedReport, run_seed,
};
