//! Commuting updates on a few hot accounts: transfers, conditional withdrawals, balance checks and plain deposits.
//!
//! Every write also adds 1 to an attribute named after it, so an item shows exactly which writes it contains. The
//! accounts form branches, and a branch is retired after a fixed number of writes, which keeps the items small.
//! The accounts of every other branch share a hash key, so that one page holds them all.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;

use anyhow::{Context, Result, ensure};
use coppicedb_model::{Item, TableId, WriteFailure, WriteKind};
use coppicedb_protocol::{ItemWrite, ReturnedItems};

use super::replay::{AccountState, Branch, Entry, Observation, Posting, Status};
use super::{ItemAddress, format_numbers, get_number, get_sort_number, parse_condition, require_success};
use crate::client::WriteOutcome;
use crate::profile::choose_magnitude;
use crate::simulation::Simulation;

const WRITES_PER_BRANCH: usize = 60;
const ENTRY_PREFIX: &str = "entry";

pub(super) struct Bank {
    simulation: Simulation,
    table_id: TableId,
    account_count: usize,
    branches: RefCell<Vec<Branch>>,
}

fn read_state(item: Option<&Item>) -> Result<AccountState> {
    let mut entry_indexes = BTreeSet::new();
    for (name, value) in item.into_iter().flat_map(Item::iterate_attributes) {
        if let Some(index) = name.strip_prefix(ENTRY_PREFIX) {
            ensure!(value.as_i64() == Some(1), "bank: a write was applied twice to item={item:?}");
            entry_indexes.insert(index.parse()?);
        }
    }
    Ok(AccountState { balance: item.and_then(|item| get_number(item, "balance")).unwrap_or(0), entry_indexes })
}

impl Bank {
    pub fn new(simulation: Simulation, table_id: TableId) -> Self {
        let account_count = simulation.fork_rng().usize(2..=4);
        Self { simulation, table_id, account_count, branches: RefCell::default() }
    }

    fn build_address(&self, branch: usize, account: usize) -> ItemAddress {
        let hash_key = branch * self.account_count + if branch.is_multiple_of(2) { 0 } else { account };
        ItemAddress::new(self.table_id, hash_key as u64, account as u64)
    }

    pub async fn run_traffic(self: &Rc<Self>) -> Result<()> {
        let interval_ms = choose_magnitude(&mut self.simulation.fork_rng(), 10.0..80.0);
        self.simulation.generate_load(interval_ms, || Rc::clone(self).execute_operation()).await;
        Ok(())
    }

    async fn execute_operation(self: Rc<Self>) -> Result<()> {
        if self.branches.borrow().last().is_none_or(|branch| branch.entries.len() >= WRITES_PER_BRANCH) {
            self.branches.borrow_mut().push(Branch::default());
        }
        let branch = self.branches.borrow().len() - 1;
        let mut rng = self.simulation.fork_rng();
        let mut accounts: Vec<_> = (0..self.account_count).collect();
        rng.shuffle(&mut accounts);
        let amount = rng.i64(1..=30);
        let withdrawal = Posting { account: accounts[0], change: -amount, min_balance: Some(amount) };
        let deposit = Posting { account: accounts[1], change: amount, min_balance: None };
        let check = accounts.get(2).map(|&account| Posting { account, change: 0, min_balance: Some(rng.i64(1..=20)) });
        let postings = match rng.u8(..100) {
            0..8 => return self.read_accounts(branch, &accounts[..1]).await.map(drop),
            8..18 => return self.read_accounts(branch, &accounts).await.map(drop),
            18..30 => return self.scan_accounts(branch, accounts[0]).await,
            30..44 => vec![deposit],
            44..52 => vec![withdrawal],
            52..62 => [withdrawal, deposit].into_iter().chain(check).collect(),
            _ => vec![withdrawal, deposit],
        };
        let is_transfer = postings.len() > 1;
        self.post_entry(branch, postings).await?;
        if is_transfer && rng.u8(..4) == 0 {
            // This deposit can reach the account before the commit of the acknowledged transfer.
            self.post_entry(branch, vec![deposit]).await?;
        }
        Ok(())
    }

    /// Reads the hash key of `account` in pages. Each item is an observation of its own.
    async fn scan_accounts(&self, branch: usize, account: usize) -> Result<()> {
        let invoked_at = self.simulation.get_time();
        let range = self.build_address(branch, account).build_range();
        let Some(items) = self.simulation.scan_items(range.clone()).await? else { return Ok(()) };
        for account in 0..self.account_count {
            if range.contains(&self.build_address(branch, account).build_key()) {
                let item = items.iter().find(|item| get_sort_number(item) == Some(account as u64));
                let observation = Observation { invoked_at, states: vec![(account, read_state(item)?)] };
                self.branches.borrow_mut()[branch].observations.push(observation);
            }
        }
        Ok(())
    }

    async fn read_accounts(&self, branch: usize, accounts: &[usize]) -> Result<Option<()>> {
        let invoked_at = self.simulation.get_time();
        let keys = accounts.iter().map(|&account| self.build_address(branch, account).build_key());
        let Some(items) = self.simulation.read_items(keys).await else { return Ok(None) };
        let states = accounts.iter().zip(&items).map(|(&account, item)| Ok((account, read_state(item.as_ref())?)));
        let observation = Observation { invoked_at, states: states.collect::<Result<_>>()? };
        self.branches.borrow_mut()[branch].observations.push(observation);
        Ok(Some(()))
    }

    fn build_write(&self, branch: usize, entry_index: usize, posting: &Posting) -> ItemWrite {
        let address = self.build_address(branch, posting.account);
        let condition = posting.min_balance.map(|min| parse_condition("balance >= :min", &[(":min", min)]));
        let values = format_numbers(&[(":amount", posting.change.abs()), (":one", 1)]);
        let marker = format!("{ENTRY_PREFIX}{entry_index} :one");
        let write = match posting.change {
            0 => address.build_write(WriteKind::Check, condition),
            1.. => address.build_update(&format!("ADD balance :amount, {marker}"), &values, condition),
            _ => address.build_update(&format!("SET balance = balance - :amount ADD {marker}"), &values, condition),
        };
        ItemWrite { returned_items: ReturnedItems { old_on_failure: true, ..ReturnedItems::default() }, ..write }
    }

    async fn post_entry(&self, branch: usize, postings: Vec<Posting>) -> Result<()> {
        let invoked_at = self.simulation.get_time();
        let index = self.branches.borrow()[branch].entries.len();
        let entry = Entry { postings: postings.clone(), invoked_at, status: Status::Unknown };
        self.branches.borrow_mut()[branch].entries.push(entry);
        let mut writes: Vec<_> = postings.iter().map(|posting| self.build_write(branch, index, posting)).collect();
        let outcome = if writes.len() == 1 {
            let mut rng = self.simulation.fork_rng();
            writes[0].returned_items.old = rng.u8(..8) == 0;
            writes[0].returned_items.new = rng.u8(..6) == 0;
            self.simulation.write_item(writes.swap_remove(0)).await?
        } else {
            self.simulation.write_transaction(writes).await?
        };
        tracing::trace!(branch, index, ?postings, ?outcome, "bank entry");
        let branch = &mut self.branches.borrow_mut()[branch];
        let mut add_observation = |states| branch.observations.push(Observation { invoked_at, states });
        let status = match outcome {
            WriteOutcome::Applied { timestamp, old_item, new_item, .. } => {
                for item in old_item.iter().chain(&new_item) {
                    add_observation(vec![(postings[0].account, read_state(Some(item))?)]);
                }
                Status::Applied { timestamp, acknowledged_at: self.simulation.get_time() }
            }
            WriteOutcome::Rejected(rejections) => {
                let mut states = Vec::new();
                for (posting, rejection) in postings.iter().zip(rejections) {
                    let Some(rejection) = rejection else { continue };
                    let state = read_state(rejection.item.as_ref())?;
                    ensure!(
                        rejection.failure == WriteFailure::ConditionFailed && Some(state.balance) < posting.min_balance,
                        "bank: posting={posting:?} got rejection={rejection:?}"
                    );
                    states.push((posting.account, state));
                }
                add_observation(states);
                Status::NotApplied
            }
            WriteOutcome::Refused => Status::NotApplied,
            WriteOutcome::TimedOut => Status::Unknown,
        };
        branch.entries[index].status = status;
        Ok(())
    }

    pub async fn verify_accounts(&self) -> Result<()> {
        let accounts: Vec<_> = (0..self.account_count).collect();
        let branch_count = self.branches.borrow().len();
        for branch in 0..branch_count {
            require_success("the final read of the bank", async || self.read_accounts(branch, &accounts).await).await?;
            self.branches.borrow()[branch].check_replay().with_context(|| format!("bank branch={branch}"))?;
        }
        Ok(())
    }
}
