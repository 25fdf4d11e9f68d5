//! Checks a bank branch against the serial replay of its writes in timestamp order.
//!
//! Invariant: every reported violation is real. A write whose acknowledgment was lost has no known timestamp, so a
//! condition is checked as if each such deposit came first and each such withdrawal last.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use coppicedb_protocol::Timestamp;

/// What one write does to one account. A `change` of 0 only checks the balance.
#[derive(Clone, Copy, Debug)]
pub(super) struct Posting {
    pub account: usize,
    pub change: i64,
    pub min_balance: Option<i64>,
}

#[derive(Clone, Copy, Debug)]
pub(super) enum Status {
    Applied { timestamp: Timestamp, acknowledged_at: Duration },
    NotApplied,
    Unknown,
}

/// One plain write or transaction.
#[derive(Debug)]
pub(super) struct Entry {
    pub postings: Vec<Posting>,
    pub invoked_at: Duration,
    pub status: Status,
}

impl Entry {
    fn get_change(&self, account: usize) -> i64 {
        self.postings.iter().find(|posting| posting.account == account).map_or(0, |posting| posting.change)
    }

    fn get_timestamp(&self) -> Option<Timestamp> {
        if let Status::Applied { timestamp, .. } = self.status { Some(timestamp) } else { None }
    }
}

#[derive(Debug)]
pub(super) struct AccountState {
    pub balance: i64,
    /// The entries that have changed the account.
    pub entry_indexes: BTreeSet<usize>,
}

/// The states of some accounts at one point in time.
#[derive(Debug)]
pub(super) struct Observation {
    pub invoked_at: Duration,
    pub states: Vec<(usize, AccountState)>,
}

#[derive(Default)]
pub(super) struct Branch {
    pub entries: Vec<Entry>,
    /// The last one holds every account, after all entries.
    pub observations: Vec<Observation>,
}

impl Branch {
    pub fn check_replay(&self) -> Result<()> {
        let last = self.observations.last().context("the branch was never read")?;
        for observation in &self.observations {
            self.check_observation(observation).with_context(|| format!("observation={observation:?}"))?;
        }
        for (account, final_state) in &last.states {
            self.check_conditions(*account, final_state)?;
            let states = self.observations.iter().flat_map(|observation| &observation.states);
            let mut sets: Vec<_> =
                states.filter(|entry| entry.0 == *account).map(|entry| &entry.1.entry_indexes).collect();
            sets.sort_by_key(|set| set.len());
            sets.push(&final_state.entry_indexes);
            for pair in sets.windows(2) {
                ensure!(pair[0].is_subset(pair[1]), "reads of account={account} diverge: entry_indexes={pair:?}");
            }
        }
        Ok(())
    }

    /// An account holds a prefix of its entries, both in timestamp order and in real time, and an entry is in all its
    /// accounts or in none. Together with exact balances, that conserves money.
    fn check_observation(&self, observation: &Observation) -> Result<()> {
        for (account, state) in &observation.states {
            let included = state.entry_indexes.iter().map(|&index| &self.entries[index]);
            let expected: i64 = included.clone().map(|entry| entry.get_change(*account)).sum();
            ensure!(
                state.balance == expected && expected >= 0,
                "account={account} should have balance={expected} >= 0"
            );
            let latest_invocation = included.clone().map(|entry| entry.invoked_at).max().unwrap_or_default();
            let latest_timestamp = included.filter_map(Entry::get_timestamp).max();
            for (index, entry) in self.entries.iter().enumerate().filter(|(_, entry)| entry.get_change(*account) != 0) {
                let is_included = state.entry_indexes.contains(&index);
                match entry.status {
                    Status::NotApplied => ensure!(!is_included, "the refused entry={index} was applied"),
                    Status::Applied { timestamp, acknowledged_at } if !is_included => {
                        ensure!(acknowledged_at >= observation.invoked_at, "the acknowledged entry={index} is missing");
                        ensure!(acknowledged_at >= latest_invocation, "entry={index} is missing before a later one");
                        ensure!(Some(timestamp) > latest_timestamp, "entry={index} took effect out of timestamp order");
                    }
                    Status::Applied { .. } | Status::Unknown => {}
                }
                for (other, other_state) in observation.states.iter().filter(|state| entry.get_change(state.0) != 0) {
                    let is_atomic = other_state.entry_indexes.contains(&index) == is_included;
                    ensure!(is_atomic, "entry={index} is in only one of account={account} and account={other}");
                }
            }
        }
        Ok(())
    }

    fn check_conditions(&self, account: usize, final_state: &AccountState) -> Result<()> {
        for (index, entry) in self.entries.iter().enumerate() {
            let posting = entry.postings.iter().find(|posting| posting.account == account);
            let min_balance = posting.and_then(|posting| posting.min_balance);
            let Some((min_balance, timestamp)) = min_balance.zip(entry.get_timestamp()) else { continue };
            let others = final_state.entry_indexes.iter().filter(|&&other| other != index);
            let changes = others.map(|&other| &self.entries[other]).map(|other| match other.get_timestamp() {
                Some(other_timestamp) if other_timestamp < timestamp => other.get_change(account),
                Some(other_timestamp) if other_timestamp > timestamp => 0,
                _ => other.get_change(account).max(0),
            });
            let balance: i64 = changes.sum();
            ensure!(
                balance >= min_balance,
                "entry={index} needs min_balance={min_balance}, but account={account} replays to balance={balance}"
            );
        }
        Ok(())
    }
}
