//! Settings that a measurement changes inside a running cluster (journal/443-fewer-hops-and-frames.md).

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

/// A setting, in the order of [`DEFAULTS`].
#[derive(Clone, Copy)]
#[allow(missing_docs)]
pub enum Experiment {
    CleanupDelayMs,
    CommitDelayMs,
    WithholdsEntries,
    WithheldKb,
    LateQuorumMs,
    MinLateQuorumMs,
    /// 1 holds the second hop like any request, and 2 sends it at once.
    ThreeHopReads,
    /// 1 lets only the gateway's own replica answer, and 2 any follower.
    ThreeHopWrites,
    UncommittedEntries,
    MaxHoldMs,
    UsesGrid,
}

const DEFAULTS: [(&str, u64); 11] = [
    ("cleanup", 10),
    ("commit", 10),
    ("withhold", 0),
    ("withheld_kb", 64),
    ("late", 10),
    ("min_late", 2),
    ("reads", 0),
    ("writes", 0),
    ("entries", 8),
    ("hold", 30),
    ("grid", 1),
];

static VALUES: [AtomicU64; DEFAULTS.len()] = [const { AtomicU64::new(u64::MAX) }; DEFAULTS.len()];

impl Experiment {
    /// Returns the current value.
    pub fn get_value(self) -> u64 {
        match VALUES[self as usize].load(Ordering::Relaxed) {
            u64::MAX => DEFAULTS[self as usize].1,
            value => value,
        }
    }

    /// Returns the current value of a setting in milliseconds.
    pub fn get_duration(self) -> Duration {
        Duration::from_millis(self.get_value())
    }

    /// Keeps applying the `name=value` words in the file that `COPPICE_EXPERIMENT_FILE` names.
    pub fn watch_file() {
        let Some(path) = std::env::var_os("COPPICE_EXPERIMENT_FILE") else { return };
        let read_file = move || {
            let text = std::fs::read_to_string(&path).unwrap_or_default();
            for ((name, default), value) in DEFAULTS.iter().zip(&VALUES) {
                let mut words = text.split_whitespace();
                let parsed = words.find_map(|word| word.strip_prefix(name)?.strip_prefix('=')?.parse().ok());
                value.store(parsed.unwrap_or(*default), Ordering::Relaxed);
            }
        };
        read_file();
        std::thread::spawn(move || {
            loop {
                std::thread::sleep(Duration::from_millis(250));
                read_file();
            }
        });
    }
}
