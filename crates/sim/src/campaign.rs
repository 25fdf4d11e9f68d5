//! Runs many seeds in parallel.

use std::num::NonZeroUsize;
use std::sync::Mutex;

use crate::{Counters, SeedReport, run_seed};

/// The results of many seeds.
#[derive(Debug, Default)]
pub struct CampaignReport {
    /// The number of seeds that ran.
    pub seed_count: u64,
    /// The message of each failed seed, in ascending order of seed.
    pub failures: Vec<(u64, String)>,
    /// The sums of the seeds' counters.
    pub counters: Counters,
}

/// Runs `seeds` on `thread_count` threads, and starts no further seed after `max_failure_count` failures.
/// `on_failure` gets each failure as it occurs.
pub fn run_campaign(
    seeds: impl Iterator<Item = u64> + Send,
    thread_count: NonZeroUsize,
    max_failure_count: usize,
    on_failure: impl Fn(u64, &str) + Sync,
) -> CampaignReport {
    const POISONED: &str = "run_seed catches every panic";
    let state = Mutex::new((seeds, CampaignReport::default()));
    let take_seed = || {
        let (seeds, report) = &mut *state.lock().expect(POISONED);
        seeds.next().filter(|_| report.failures.len() < max_failure_count)
    };
    std::thread::scope(|scope| {
        for _ in 0..thread_count.get() {
            scope.spawn(|| {
                while let Some(seed) = take_seed() {
                    let SeedReport { failure, counters, .. } = run_seed(seed);
                    failure.iter().for_each(|message| on_failure(seed, message));
                    let (_, report) = &mut *state.lock().expect(POISONED);
                    report.seed_count += 1;
                    report.failures.extend(failure.map(|message| (seed, message)));
                    for (name, count) in counters {
                        *report.counters.entry(name).or_default() += count;
                    }
                }
            });
        }
    });
    let (_, mut report) = state.into_inner().expect(POISONED);
    report.failures.sort();
    report
}
