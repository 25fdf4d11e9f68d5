//! Runs fixed seeds, the regression seeds and a replay.

use std::num::NonZeroUsize;

use coppicedb_sim::{
    CampaignReport, FIRST_EARLY_INPUT_SEED, FIRST_FIVE_VOTER_SEED, FIRST_LOST_GROUP_SEED, FIRST_OLD_COPY_SEED,
    FIRST_OMITTED_NODE_SEED, FIRST_UPGRADE_SEED, run_campaign, run_seed,
};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// About two minutes of work for one core.
const SEEDS_PER_CORE: u64 = 200;
/// Every machine with ten or more cores runs the same seeds, and so reaches the same result.
const MAX_SEED_COUNT: u64 = 2_000;
const EARLY_INPUT_SEED_COUNT: u64 = 30;
const OLD_COPY_SEED_COUNT: u64 = 60;
const OMITTED_NODE_SEED_COUNT: u64 = 30;
const LOST_GROUP_SEED_COUNT: u64 = 30;
const FIVE_VOTER_SEED_COUNT: u64 = 15;
const MAX_FIVE_VOTER_BATCH_COUNT: u64 = 5;
const UPGRADE_SEED_COUNT: u64 = 30;
/// The rare faults and outcomes that the simulator counts itself.
const BRANCH_NAMES: &[&str] = &[
    "archived stream records deleted",
    "archived stream records read",
    "block damaged",
    "call id reused",
    "consumer overtaken by trimming",
    "damage detected",
    "disk trusted",
    "earlier call with a canceled token answered",
    "consistent index read",
    "consistent local index read",
    "snapshot page",
    "restored index verified",
    "feed deleted",
    "index page checked",
    "index verified",
    "late first try on a new table",
    "link cut for the rest of the run",
    "machine added",
    "machine destroyed",
    "machine drained",
    "manifest expired",
    "move canceled",
    "node removed",
    "old disk restored",
    "order of hash keys verified",
    "order of items verified",
    "rejoin waited for a lost node",
    "repair waited for a removal",
    "restore verified",
    "retired shard deleted",
    "retry refused",
    "several disks of a host erased",
    "start with a current marker",
    "stop after an I/O error",
    "stream ended",
    "stream record expired",
    "stream resharded",
    "stream verified",
    "table deleted",
    "token reused",
    "transfers of a stream verified",
    "write acknowledged to a retry",
    "write retried on a new table",
    "write timed out",
];

fn count_cores() -> NonZeroUsize {
    std::thread::available_parallelism().unwrap_or(NonZeroUsize::MIN)
}

fn run_seeds(seeds: impl Iterator<Item = u64> + Send) -> CampaignReport {
    let report = run_campaign(seeds, count_cores(), 5, |_, _| {});
    assert_eq!(report.failures, [], "replay a seed with: cargo run -p coppicedb-sim -- --seed SEED --trace");
    report
}

#[test]
fn test_fixed_seeds_pass_and_reach_every_counted_branch() {
    let counters = run_seeds(0..MAX_SEED_COUNT.min(SEEDS_PER_CORE * count_cores().get() as u64)).counters;
    // The nodes' counters are always present. The simulator's own appear once their branch has run.
    for name in counters.keys().copied().chain(BRANCH_NAMES.iter().copied()) {
        assert!(counters.get(name).is_some_and(|&count| count > 0), "no seed reached the branch name={name:?}");
    }
}

#[test]
fn test_old_copy_seeds_pass() {
    let counters = run_seeds(FIRST_OLD_COPY_SEED..FIRST_OLD_COPY_SEED + OLD_COPY_SEED_COUNT).counters;
    for name in ["all disks rolled back", "cluster restarted after its copy", "one-node copy took a write"] {
        assert!(counters.contains_key(name), "no seed reached the branch name={name:?}");
    }
}

#[test]
fn test_omitted_node_seeds_pass() {
    let counters = run_seeds(FIRST_OMITTED_NODE_SEED..FIRST_OMITTED_NODE_SEED + OMITTED_NODE_SEED_COUNT).counters;
    for name in
        ["rollback omitted a machine", "feeds verified across a rollback", "stream verified", "restore verified"]
    {
        assert!(counters.contains_key(name), "no seed reached the branch name={name:?}");
    }
}

#[test]
fn test_lost_group_seeds_pass() {
    let counters = run_seeds(FIRST_LOST_GROUP_SEED..FIRST_LOST_GROUP_SEED + LOST_GROUP_SEED_COUNT).counters;
    for name in ["group recovered", "survivor has an old disk", "write lost by a recovery"] {
        assert!(counters.get(name).is_some_and(|&count| count > 0), "no seed reached the branch name={name:?}");
    }
}

#[test]
fn test_upgrade_seeds_pass() {
    let counters = run_seeds(FIRST_UPGRADE_SEED..FIRST_UPGRADE_SEED + UPGRADE_SEED_COUNT).counters;
    for name in ["release rolled back", "finalization failed", "upgrade finalized", "old release refused"] {
        assert!(counters.contains_key(name), "no seed reached the branch name={name:?}");
    }
}

#[test]
fn test_five_voter_seeds_pass() {
    let mut missing_names = vec!["map version with five voters", "machine destroyed", "write lost by a recovery"];
    // About one seed in ten destroys a machine, and any change to the nodes changes which. Every seed that runs must pass.
    for batch_index in 0..MAX_FIVE_VOTER_BATCH_COUNT {
        let first_seed = FIRST_FIVE_VOTER_SEED + batch_index * FIVE_VOTER_SEED_COUNT;
        let counters = run_seeds(first_seed..first_seed + FIVE_VOTER_SEED_COUNT).counters;
        missing_names.retain(|name| counters.get(name).is_none_or(|&count| count == 0));
        if missing_names.is_empty() {
            return;
        }
    }
    panic!("no seed reached the branches missing_names={missing_names:?}");
}

#[test]
fn test_early_input_seeds_pass() {
    let report = run_seeds(FIRST_EARLY_INPUT_SEED..FIRST_EARLY_INPUT_SEED + EARLY_INPUT_SEED_COUNT);
    assert!(report.seed_count > 0);
}

#[test]
fn test_regression_seeds_pass() {
    let lines = include_str!("regression-seeds.txt").lines().filter(|line| !line.starts_with('#'));
    let report = run_seeds(lines.map(|line| line.split(' ').next().unwrap().parse().unwrap()));
    assert!(report.seed_count > 0);
}

#[test]
fn test_seed_replays_exactly_on_any_thread() {
    let first_runs = [1, 2, 3, 4].map(run_seed);
    let second_runs = std::thread::spawn(|| [4, 3, 2, 1].map(run_seed)).join().unwrap();
    assert!(first_runs.iter().eq(second_runs.iter().rev()), "first_runs={first_runs:?}, second_runs={second_runs:?}");
    assert_ne!(first_runs[0].digest, first_runs[1].digest);
}
