//! Keeps a jump of the wall clock across a restart from expiring items.
//!
//! A node stores the time on which the cluster has agreed. If its clock is much later at the next start, it was either
//! stopped for that long or the clock is wrong, so time to live continues from the stored time.
//!
//! Invariant: the node confirms a time beyond the stored one and its own running time only if two other machines have
//! confirmed it, an operator has, its clock has shown it for a day of running time, or it is at most
//! [`MAX_JUMP_SECONDS`] later.

use super::shared::SharedState;
use crate::atomic_file::write_file_atomically;
use coppicedb_controller::{AdminRequest, AdminResponse};
use serde::{Deserialize, Serialize};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant, UNIX_EPOCH};

/// Holds a [`PassedTime`] as JSON.
const FILE_NAME: &str = "passed-time";
/// Covers a reboot and [`STORE_INTERVAL`].
const MAX_JUMP_SECONDS: u64 = 600;
const CONFIRMATION_SECONDS: u64 = 24 * 60 * 60;
const UPDATE_INTERVAL: Duration = Duration::from_secs(1);
const STORE_INTERVAL: Duration = Duration::from_secs(60);

static MAX_CONFIRMED_SECONDS: AtomicU64 = AtomicU64::new(u64::MAX);

/// Returns the latest Unix time that this process may confirm for time to live.
pub fn read_max_confirmed_seconds() -> u64 {
    MAX_CONFIRMED_SECONDS.load(Ordering::Relaxed)
}

fn read_clock_seconds() -> u64 {
    UNIX_EPOCH.elapsed().unwrap_or_default().as_secs()
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct PassedTime {
    /// A Unix time that has passed.
    passed_seconds: u64,
    /// It stays for its whole day, because a clock that was corrected can return to its wrong time.
    jump: Option<Jump>,
}

/// A reading of the clock, continued by the running time since.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Jump {
    clock_seconds: u64,
    age_seconds: u64,
}

impl PassedTime {
    /// Returns the first time of a new directory, whose clock can share a jump that the other nodes hold back.
    fn from_agreed_time(passed_seconds: u64, clock_seconds: u64) -> Self {
        let mut time = Self { passed_seconds, jump: None };
        time.detect_jump(clock_seconds);
        time
    }

    fn is_far_behind(&self, clock_seconds: u64) -> bool {
        clock_seconds.saturating_sub(self.passed_seconds) > MAX_JUMP_SECONDS
    }

    fn detect_jump(&mut self, clock_seconds: u64) {
        if self.jump.is_none() && self.is_far_behind(clock_seconds) {
            self.jump = Some(Jump { clock_seconds, age_seconds: 0 });
        }
    }

    /// `confirmed_seconds` is the time on which the cluster agrees, or an operator's.
    fn advance_time(&mut self, elapsed_seconds: u64, clock_seconds: u64, confirmed_seconds: Option<u64>) {
        let continued_seconds = self.passed_seconds.saturating_add(elapsed_seconds);
        let Some(mut jump) = self.jump.take() else {
            return self.passed_seconds = confirmed_seconds.unwrap_or(continued_seconds);
        };
        self.passed_seconds = continued_seconds.max(confirmed_seconds.unwrap_or(0));
        jump.clock_seconds = jump.clock_seconds.saturating_add(elapsed_seconds);
        jump.age_seconds = jump.age_seconds.saturating_add(elapsed_seconds);
        if jump.clock_seconds.saturating_sub(clock_seconds) > MAX_JUMP_SECONDS {
            self.jump = Some(Jump { clock_seconds, age_seconds: 0 });
        } else if jump.age_seconds < CONFIRMATION_SECONDS {
            self.jump = Some(jump);
        } else {
            // A later jump needs a day of its own.
            self.passed_seconds = self.passed_seconds.max(jump.clock_seconds);
            self.detect_jump(clock_seconds);
        }
        if !self.is_far_behind(clock_seconds) {
            self.passed_seconds = self.passed_seconds.max(clock_seconds);
        }
    }

    fn get_max_confirmed_seconds(&self) -> u64 {
        if self.jump.is_some() { self.passed_seconds } else { u64::MAX }
    }
}

/// Maintains the file and the result of [`read_max_confirmed_seconds`].
pub struct JumpGuard {
    path: PathBuf,
    /// `None` until the cluster first agrees on a time.
    time: Option<PassedTime>,
}

impl JumpGuard {
    /// Must precede the start of the shards. `confirmed_seconds` is `--confirmed-time`.
    pub fn from_directory(data_directory: &Path, confirmed_seconds: Option<u64>) -> Self {
        let path = data_directory.join(FILE_NAME);
        let clock_seconds = read_clock_seconds();
        let mut time: Option<PassedTime> =
            std::fs::read(&path).ok().and_then(|text| serde_json::from_slice(&text).ok());
        if let Some(time) = &mut time {
            match confirmed_seconds.unwrap_or(0) {
                seconds if seconds <= clock_seconds => time.passed_seconds = time.passed_seconds.max(seconds),
                seconds => tracing::warn!(seconds, clock_seconds, "ignoring --confirmed-time, which is in the future"),
            }
            time.detect_jump(clock_seconds);
            time.advance_time(0, clock_seconds, None);
            MAX_CONFIRMED_SECONDS.store(time.get_max_confirmed_seconds(), Ordering::Relaxed);
            if time.is_far_behind(clock_seconds) {
                tracing::warn!(
                    jump_seconds = clock_seconds - time.passed_seconds,
                    "the node was stopped for long, or the wall clock is wrong; time to live lags by jump_seconds until \
                     two other machines confirm the time, or for a day; see --confirmed-time"
                );
            }
        }
        Self { path, time }
    }

    /// Runs indefinitely.
    pub async fn run_updates(mut self, shared: Arc<SharedState>) {
        let started_at = Instant::now();
        let (mut running_seconds, mut next_store_at) = (0, started_at);
        let mut was_lagging = false;
        loop {
            let is_lagging =
                self.time.is_none_or(|time| time.jump.is_some() && time.is_far_behind(read_clock_seconds()));
            let has_caught_up = std::mem::replace(&mut was_lagging, is_lagging) && !is_lagging;
            let should_store = has_caught_up || Instant::now() >= next_store_at;
            let agreed_seconds = if is_lagging || should_store { fetch_agreed_seconds(&shared).await } else { None };
            let previous_seconds = std::mem::replace(&mut running_seconds, started_at.elapsed().as_secs());
            self.time =
                self.time.or(agreed_seconds.map(|seconds| PassedTime::from_agreed_time(seconds, read_clock_seconds())));
            if let Some(time) = &mut self.time {
                time.advance_time(running_seconds - previous_seconds, read_clock_seconds(), agreed_seconds);
                MAX_CONFIRMED_SECONDS.store(time.get_max_confirmed_seconds(), Ordering::Relaxed);
                if should_store {
                    next_store_at = Instant::now() + STORE_INTERVAL;
                    store_time(self.path.clone(), *time).await;
                }
            }
            tokio::time::sleep(UPDATE_INTERVAL).await;
        }
    }
}

async fn fetch_agreed_seconds(shared: &SharedState) -> Option<u64> {
    match shared.call_admin(AdminRequest::Time).await {
        Some(Ok(AdminResponse::Time(time))) => time.expiry_unix_seconds,
        _ => None,
    }
}

/// A failure leaves an earlier time, which can only delay expiry.
async fn store_time(path: PathBuf, time: PassedTime) {
    let text = serde_json::to_string(&time).expect("integers can be serialized");
    let write = tokio::task::spawn_blocking(move || write_file_atomically(&path, &text, 0o600));
    if let Err(error) = write.await.expect("a panic ends the process") {
        tracing::warn!(%error, "cannot write {FILE_NAME} in --data-dir");
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HOUR: u64 = 3_600;
    const DAY: u64 = CONFIRMATION_SECONDS;
    const START: u64 = 1_800_000_000;

    /// Starts a node whose clock reads `clock_seconds`, and runs it alone. Returns by how much its expiry then lags.
    fn run_node(time: &mut PassedTime, clock_seconds: u64, running_seconds: u64) -> u64 {
        time.detect_jump(clock_seconds);
        time.advance_time(0, clock_seconds, None);
        time.advance_time(running_seconds, clock_seconds + running_seconds, None);
        (clock_seconds + running_seconds).saturating_sub(time.get_max_confirmed_seconds())
    }

    fn create_time() -> PassedTime {
        PassedTime { passed_seconds: START, jump: None }
    }

    #[test]
    fn test_only_a_jump_beyond_a_reboot_delays_expiry_and_only_for_a_day() {
        for (jump_seconds, running_seconds, expected_lag) in [(600, 0, 0), (601, DAY - 1, 601), (90 * DAY, DAY, 0)] {
            let lag = run_node(&mut create_time(), START + jump_seconds, running_seconds);
            assert_eq!(lag, expected_lag, "jump_seconds={jump_seconds}");
        }
    }

    #[test]
    fn test_corrected_clock_ends_the_lag_and_does_not_vouch_for_its_return() {
        let mut time = create_time();
        assert_eq!(run_node(&mut time, START + 90 * DAY, DAY - 10), 90 * DAY);
        time.advance_time(5, START + DAY + 100, None);
        assert_eq!(time.get_max_confirmed_seconds(), START + DAY + 100);
        time.advance_time(HOUR, START + 91 * DAY + HOUR, None);
        assert_eq!(time.get_max_confirmed_seconds(), START + DAY + 100 + HOUR);
    }

    #[test]
    fn test_new_node_confirms_no_jump_that_the_cluster_holds_back() {
        let limits =
            [5, HOUR].map(|lead| PassedTime::from_agreed_time(START, START + lead).get_max_confirmed_seconds());
        assert_eq!(limits, [u64::MAX, START]);
    }

    #[test]
    fn test_confirmed_jump_does_not_vouch_for_a_later_one() {
        let mut time = create_time();
        run_node(&mut time, START + HOUR, DAY - 10);
        assert_eq!(run_node(&mut time, START + 91 * DAY + HOUR - 10, 20), 90 * DAY);
    }

    #[test]
    fn test_lag_of_a_node_that_is_stopped_every_night_is_bounded() {
        let mut time = create_time();
        let lags = (1..100).map(|day| run_node(&mut time, START + day * DAY, 8 * HOUR));
        assert!(lags.max() < Some(5 * DAY));
    }
}
