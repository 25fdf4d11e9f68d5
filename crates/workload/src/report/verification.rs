//! What the checks found.
//!
//! Invariant: totals are sums over the verifying processes, and are compared only when every process is included once.

use std::collections::BTreeSet;
use std::fmt;

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};

const MAX_MESSAGE_COUNT: usize = 20;

/// Wrong answers and wrong stored data.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Violations {
    /// The number of violations.
    pub count: u64,
    /// The descriptions of the first 20.
    pub messages: Vec<String>,
}

impl Violations {
    pub(crate) fn add_message(&mut self, message: String) {
        self.merge_from(&Self { count: 1, messages: vec![message] });
    }

    pub(crate) fn merge_from(&mut self, other: &Self) {
        self.count += other.count;
        self.messages
            .extend(other.messages.iter().take(MAX_MESSAGE_COUNT.saturating_sub(self.messages.len())).cloned());
    }
}

/// The result of the verify phase.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Verification {
    /// The processes whose shares are included.
    pub process_indexes: BTreeSet<u32>,
    /// The number of processes that share the verification.
    pub process_count: u32,
    /// Items that were read back.
    pub item_count: u64,
    /// Generator threads that left no complete checkpoint. Their items are checked for damage and duplicates, not loss.
    pub unproven_shard_count: u64,
    /// Generator threads that did not finish a run with `--write-ahead`, and are judged by the writes that they
    /// recorded.
    #[serde(default)]
    pub interrupted_shard_count: u64,
    /// Wallets and guild banks that were read back.
    pub account_count: u64,
    /// The currency in those accounts.
    pub gold: u128,
    /// The currency with which those accounts were created.
    pub initial_gold: u128,
    /// The updates that those accounts have counted.
    pub update_count: u64,
    /// The account updates that were acknowledged to the generator threads of these shares.
    pub min_update_count: u64,
    /// `min_update_count` plus the updates with an unknown outcome; `None` if a process without `--write-ahead` did not
    /// finish its run.
    pub max_update_count: Option<u64>,
}

impl Verification {
    /// Returns whether the shares of all processes are included, so that currency is checked.
    pub fn is_complete(&self) -> bool {
        self.process_indexes.len() == self.process_count as usize
    }

    pub(crate) fn add_totals(&mut self, other: &Self) {
        self.item_count += other.item_count;
        self.unproven_shard_count += other.unproven_shard_count;
        self.interrupted_shard_count += other.interrupted_shard_count;
        self.account_count += other.account_count;
        self.gold += other.gold;
        self.initial_gold += other.initial_gold;
        self.update_count += other.update_count;
        self.min_update_count += other.min_update_count;
        self.max_update_count = self.max_update_count.zip(other.max_update_count).map(|(left, right)| left + right);
    }

    pub(crate) fn merge_from(&mut self, other: &Self) -> Result<()> {
        let count = self.process_count;
        let other_count = other.process_count;
        ensure!(count == other_count, "verifications with process_count={count} and {other_count} cannot be merged");
        for index in &other.process_indexes {
            ensure!(self.process_indexes.insert(*index), "the verification of process_index={index} is given twice");
        }
        self.add_totals(other);
        Ok(())
    }

    /// Returns the violations that only the totals show.
    pub fn check_totals(&self) -> Vec<String> {
        let Self { gold, initial_gold, update_count, min_update_count, .. } = *self;
        let max_update_count = self.max_update_count.unwrap_or(u64::MAX);
        let checks = [
            (gold != initial_gold, format!("currency is not conserved: gold={gold}, initial_gold={initial_gold}")),
            (
                update_count < min_update_count,
                format!("lost account update: update_count={update_count}, min_update_count={min_update_count}"),
            ),
            (
                update_count > max_update_count,
                format!("duplicated account update: update_count={update_count}, max_update_count={max_update_count}"),
            ),
        ];
        checks.into_iter().filter(|(is_violated, _)| *is_violated && self.is_complete()).map(|check| check.1).collect()
    }
}

impl fmt::Display for Verification {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "Checked the owner and content of {} items", self.item_count)?;
        if self.is_complete() {
            writeln!(formatter, " and the currency in {} accounts", self.account_count)?;
        } else {
            let included_count = self.process_indexes.len();
            let process_count = self.process_count;
            writeln!(
                formatter,
                "; currency needs the merged summaries of all processes ({included_count} of {process_count})"
            )?;
        }
        if self.interrupted_shard_count > 0 {
            let count = self.interrupted_shard_count;
            writeln!(formatter, "{count} generator threads were interrupted, and judged by their recorded writes")?;
        }
        if self.unproven_shard_count > 0 {
            let count = self.unproven_shard_count;
            writeln!(
                formatter,
                "{count} generator threads left no checkpoint; a loss of their items would not be detected"
            )?;
        }
        Ok(())
    }
}
