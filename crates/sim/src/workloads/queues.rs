//! Queues under one hash key each: puts at ascending sort keys, deletes at the head, and paged scans across leaves.
//!
//! Invariant: one task uses each queue, so it knows exactly which entries a scan must and may return.

use std::cell::RefCell;
use std::collections::BTreeMap;

use anyhow::{Result, bail, ensure};
use coppicedb_model::{TableId, WriteKind};
use futures::future::try_join_all;

use super::{ItemAddress, get_sort_number, require_success};
use crate::client::WriteOutcome;
use crate::simulation::Simulation;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Presence {
    Certain,
    /// A write timed out, and the next scan decides.
    Undecided,
}

#[derive(Debug, Default)]
struct Queue {
    id: u64,
    next_index: u64,
    /// An index that is not here is absent.
    entries: BTreeMap<u64, Presence>,
}

pub(super) struct Queues {
    simulation: Simulation,
    table_id: TableId,
    queues: RefCell<Vec<Queue>>,
}

impl Queues {
    pub fn new(simulation: Simulation, table_id: TableId) -> Self {
        Self { simulation, table_id, queues: RefCell::default() }
    }

    pub async fn run_traffic(&self) -> Result<()> {
        let tasks = (0..self.simulation.fork_rng().u64(1..=3)).map(async |id| {
            let mut rng = self.simulation.fork_rng();
            let mut queue = Queue { id, ..Queue::default() };
            let max_length = rng.usize(3..60);
            while self.simulation.is_fault_phase() {
                let head = queue.entries.iter().find(|entry| *entry.1 == Presence::Certain).map(|entry| *entry.0);
                match rng.u8(..10) {
                    0 => self.scan_queue(&mut queue).await?,
                    _ => self.write_entry(head.filter(|_| queue.entries.len() > max_length), &mut queue).await?,
                };
                self.simulation.sleep_randomly(0.1..300.0).await;
            }
            Ok::<_, anyhow::Error>(queue)
        });
        self.queues.replace(try_join_all(tasks).await?);
        Ok(())
    }

    /// Deletes `deleted_index`, or else appends an entry. Returns `Some` if the write was acknowledged.
    async fn write_entry(&self, deleted_index: Option<u64>, queue: &mut Queue) -> Result<Option<()>> {
        let mut rng = self.simulation.fork_rng();
        let index = deleted_index.unwrap_or(queue.next_index);
        queue.next_index += u64::from(deleted_index.is_none());
        let address = ItemAddress::new(self.table_id, queue.id, index);
        let write = match deleted_index {
            Some(_) => address.build_write(WriteKind::Delete, None),
            None => address.build_put(0, rng.usize(..200), None),
        };
        let outcome = match rng.u8(..4) {
            0 => self.simulation.write_transaction(vec![write]).await?,
            _ => self.simulation.write_item(write).await?,
        };
        match outcome {
            WriteOutcome::Applied { .. } if deleted_index.is_some() => queue.entries.remove(&index),
            WriteOutcome::Applied { .. } => queue.entries.insert(index, Presence::Certain),
            WriteOutcome::Rejected(_) => bail!("queues: an unconditional write got outcome={outcome:?}"),
            WriteOutcome::Refused => None,
            WriteOutcome::TimedOut => queue.entries.insert(index, Presence::Undecided),
        };
        Ok(matches!(outcome, WriteOutcome::Applied { .. }).then_some(()))
    }

    async fn scan_queue(&self, queue: &mut Queue) -> Result<Option<()>> {
        let range = ItemAddress::new(self.table_id, queue.id, 0).build_range();
        let Some(items) = self.simulation.scan_items(range).await? else { return Ok(None) };
        let indexes: Vec<_> = items.iter().filter_map(get_sort_number).collect();
        let is_missing =
            |(index, presence): (&u64, &Presence)| *presence == Presence::Certain && !indexes.contains(index);
        ensure!(
            indexes.iter().all(|index| queue.entries.contains_key(index)) && !queue.entries.iter().any(is_missing),
            "queues: a scan returned indexes={indexes:?} of queue={queue:?}"
        );
        queue.entries.retain(|index, presence| *presence != Presence::Undecided || indexes.contains(index));
        let undecided = queue.entries.values_mut().filter(|presence| **presence == Presence::Undecided);
        undecided.for_each(|presence| *presence = Presence::Certain);
        Ok(Some(()))
    }

    pub async fn verify_entries(&self) -> Result<()> {
        for mut queue in self.queues.take() {
            require_success("a put", async || self.write_entry(None, &mut queue).await).await?;
            require_success("a scan", async || self.scan_queue(&mut queue).await).await?;
        }
        Ok(())
    }
}
