//! Concurrent transactions that put a few hot items, each on the condition that it raises their revisions.
//!
//! Invariant: an item's revision only grows, so a put that is applied out of order shows in a later read.

use std::cell::RefCell;
use std::rc::Rc;

use anyhow::{Result, ensure};
use coppicedb_model::TableId;
use coppicedb_protocol::Timestamp;

use super::{ItemAddress, get_number, parse_condition, require_success};
use crate::client::WriteOutcome;
use crate::profile::choose_magnitude;
use crate::simulation::Simulation;

const ITEM_COUNT: usize = 6;
/// No other workload uses the hash keys from here on.
const FIRST_HASH_KEY: u64 = 1 << 40;

struct Overwrite {
    item_indexes: Vec<usize>,
    /// Set once the transaction is acknowledged.
    timestamp: Option<Timestamp>,
    is_refused: bool,
}

pub(super) struct Overwrites {
    simulation: Simulation,
    addresses: [ItemAddress; ITEM_COUNT],
    /// Large puts fill batches and handoffs while they wait.
    max_padding_bytes: usize,
    /// The index of a transaction is the revision that it writes.
    overwrites: RefCell<Vec<Overwrite>>,
    /// The highest revision of each item that was acknowledged or read.
    min_revisions: RefCell<[Option<usize>; ITEM_COUNT]>,
}

impl Overwrites {
    pub fn new(simulation: Simulation, table_ids: [TableId; 2]) -> Self {
        let addresses =
            std::array::from_fn(|index| ItemAddress::new(table_ids[index % 2], FIRST_HASH_KEY + index as u64, 0));
        let max_padding_bytes = if simulation.fork_rng().u8(..3) == 0 { 4_000 } else { 100 };
        Self {
            simulation,
            addresses,
            max_padding_bytes,
            overwrites: RefCell::default(),
            min_revisions: RefCell::default(),
        }
    }

    pub async fn run_traffic(self: &Rc<Self>) -> Result<()> {
        let mut rng = self.simulation.fork_rng();
        let load = self.simulation.generate_load(choose_magnitude(&mut rng, 30.0..200.0), || {
            let overwrites = Rc::clone(self);
            let is_read = rng.u8(..5) == 0;
            async move { if is_read { overwrites.check_items().await.map(drop) } else { overwrites.put_items().await } }
        });
        load.await;
        Ok(())
    }

    async fn put_items(&self) -> Result<()> {
        let mut rng = self.simulation.fork_rng();
        let item_count = rng.usize(1..=2);
        let item_indexes = rng.choose_multiple(0..ITEM_COUNT, item_count);
        let revision = self.overwrites.borrow().len();
        let build_put = |&index: &usize| {
            let values = [(":revision", revision as i64)];
            let condition = parse_condition("attribute_not_exists(revision) OR revision < :revision", &values);
            self.addresses[index].build_put(revision as i64, rng.usize(..self.max_padding_bytes), Some(condition))
        };
        let writes = item_indexes.iter().map(build_put).collect();
        self.overwrites.borrow_mut().push(Overwrite { item_indexes, timestamp: None, is_refused: false });
        let outcome = self.simulation.write_transaction(writes).await?;
        let overwrite = &mut self.overwrites.borrow_mut()[revision];
        match outcome {
            WriteOutcome::Applied { timestamp, .. } => {
                overwrite.timestamp = Some(timestamp);
                overwrite.item_indexes.iter().for_each(|&index| self.raise_min_revision(index, Some(revision)));
            }
            WriteOutcome::Rejected(_) | WriteOutcome::Refused => overwrite.is_refused = true,
            WriteOutcome::TimedOut => {}
        }
        Ok(())
    }

    fn raise_min_revision(&self, index: usize, revision: Option<usize>) {
        let min_revision = &mut self.min_revisions.borrow_mut()[index];
        *min_revision = revision.max(*min_revision);
    }

    /// Returns `Some` if the read was answered.
    async fn check_items(&self) -> Result<Option<()>> {
        let min_revisions = *self.min_revisions.borrow();
        let keys = self.addresses.iter().map(ItemAddress::build_key);
        let Some(items) = self.simulation.read_items(keys).await else { return Ok(None) };
        let revisions: Vec<_> =
            items.iter().map(|item| Some(get_number(item.as_ref()?, "revision")? as usize)).collect();
        let overwrites = self.overwrites.borrow();
        for (index, &revision) in revisions.iter().enumerate() {
            ensure!(
                revision >= min_revisions[index],
                "overwrites: read revisions={revisions:?} after {min_revisions:?}"
            );
            self.raise_min_revision(index, revision);
            let Some(overwrite) = revision.map(|revision| &overwrites[revision]) else { continue };
            ensure!(!overwrite.is_refused, "overwrites: the refused revision={revision:?} was applied");
            let is_atomic = overwrite.item_indexes.iter().all(|&other| revisions[other] >= revision);
            ensure!(is_atomic, "overwrites: revisions={revisions:?} show a part of revision={revision:?}");
        }
        Ok(Some(()))
    }

    /// Every condition held, so the timestamps of an item's puts must ascend with their revisions.
    pub async fn verify_revisions(&self) -> Result<()> {
        require_success("the final read of the overwritten items", async || self.check_items().await).await?;
        let overwrites = self.overwrites.borrow();
        for index in 0..ITEM_COUNT {
            let puts = overwrites.iter().filter(|overwrite| overwrite.item_indexes.contains(&index));
            let timestamps: Vec<_> = puts.filter_map(|overwrite| overwrite.timestamp).collect();
            for pair in timestamps.windows(2) {
                ensure!(pair[0] < pair[1], "overwrites: item={index} got a higher revision at timestamps={pair:?}");
            }
        }
        Ok(())
    }
}
