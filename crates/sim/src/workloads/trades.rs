//! Goods that move between owners by transactions of one delete and one put.
//!
//! Invariant: one task trades each good, so it knows exactly which owners and revisions a read may show.

use std::cell::RefCell;

use anyhow::{Result, bail, ensure};
use coppicedb_model::{TableId, WriteKind};
use futures::future::try_join_all;

use super::{ItemAddress, get_number, parse_condition, require_success};
use crate::client::WriteOutcome;
use crate::simulation::Simulation;

const OWNER_COUNT: u64 = 4;

/// A good's owner and revision, or `None` before its creation.
type Location = Option<(u64, i64)>;

#[derive(Debug)]
struct Good {
    id: u64,
    last_revision: i64,
    /// What the next read may show.
    possible_locations: Vec<Location>,
}

pub(super) struct Trades {
    simulation: Simulation,
    table_id: TableId,
    goods: RefCell<Vec<Good>>,
}

impl Trades {
    pub fn new(simulation: Simulation, table_id: TableId) -> Self {
        Self { simulation, table_id, goods: RefCell::default() }
    }

    pub async fn run_traffic(&self) -> Result<()> {
        let traders = (0..self.simulation.fork_rng().u64(1..=6)).map(async |id| {
            let mut good = Good { id, last_revision: 0, possible_locations: vec![None] };
            while self.simulation.is_fault_phase() {
                self.trade_good(&mut good).await?;
                self.simulation.sleep_randomly(0.1..1e3).await;
            }
            Ok::<_, anyhow::Error>(good)
        });
        self.goods.replace(try_join_all(traders).await?);
        Ok(())
    }

    async fn locate_good(&self, good: &mut Good) -> Result<Option<Location>> {
        let keys = (0..OWNER_COUNT).map(|owner| ItemAddress::new(self.table_id, owner, good.id).build_key());
        let Some(items) = self.simulation.read_items(keys).await else { return Ok(None) };
        let copies =
            (0..).zip(&items).filter_map(|(owner, item)| Some((owner, get_number(item.as_ref()?, "revision")?)));
        let copies: Vec<_> = copies.collect();
        let location = copies.first().copied();
        let is_possible = good.possible_locations.contains(&location);
        ensure!(copies.len() <= 1 && is_possible, "trades: a read shows copies={copies:?} of good={good:?}");
        good.possible_locations = vec![location];
        Ok(Some(location))
    }

    /// Returns `Some` if the trade was acknowledged.
    async fn trade_good(&self, good: &mut Good) -> Result<Option<()>> {
        let Some(location) = self.locate_good(good).await? else { return Ok(None) };
        let mut rng = self.simulation.fork_rng();
        // Every creation uses owner 0, where it conflicts with any other creation that is still in flight.
        let recipient = location.map_or(0, |(owner, _)| (owner + rng.u64(1..OWNER_COUNT)) % OWNER_COUNT);
        good.last_revision += 1;
        let build_address = |owner| ItemAddress::new(self.table_id, owner, good.id);
        let is_absent = || Some(parse_condition("attribute_not_exists(pk)", &[]));
        let mut writes = vec![build_address(recipient).build_put(good.last_revision, rng.usize(..400), is_absent())];
        if let Some((owner, revision)) = location {
            let condition = parse_condition("revision = :revision", &[(":revision", revision)]);
            writes.push(build_address(owner).build_write(WriteKind::Delete, Some(condition)));
        } else {
            writes
                .extend((1..OWNER_COUNT).map(|owner| build_address(owner).build_write(WriteKind::Check, is_absent())));
        }
        let new_location = Some((recipient, good.last_revision));
        match self.simulation.write_transaction(writes).await? {
            WriteOutcome::Applied { .. } => {
                good.possible_locations = vec![new_location];
                return Ok(Some(()));
            }
            WriteOutcome::Rejected(_) => bail!("trades: a true condition failed for good={good:?}"),
            WriteOutcome::Refused => {}
            WriteOutcome::TimedOut => good.possible_locations.push(new_location),
        }
        Ok(None)
    }

    pub async fn verify_owners(&self) -> Result<()> {
        for mut good in self.goods.take() {
            require_success("a trade", async || self.trade_good(&mut good).await).await?;
            require_success("the read of a good", async || self.locate_good(&mut good).await).await?;
        }
        Ok(())
    }
}
