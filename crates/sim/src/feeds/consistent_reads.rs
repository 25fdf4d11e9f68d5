//! Checks that a consistent read of an index has every acknowledged write, and that a snapshot page has no half
//! transaction. Each transaction gives both items of a pair a higher `revision`.

use std::cell::Cell;

use anyhow::{Context, Result, bail, ensure};
use coppicedb_feed::{FeedClient, FeedHost, IndexAddress, fetch_highest_version};
use coppicedb_model::{Condition, Direction, IndexProjection, IndexSchema, Item, KeyAttribute, KeyRange, KeyType};
use coppicedb_protocol::{
    CatalogRequest, CatalogResponse, ClientRequest, ClientResponse, FeedValue, IndexRecord, ScanRequest, TableChange,
    TableRecord, TableSettings,
};
use futures::future::{try_join_all, try_join3};

use super::host::SimulatedFeedHost;
use super::reader::decode_entry;
use crate::client::WriteOutcome;
use crate::simulation::Simulation;
use crate::workloads::{ItemAddress, build_schema, get_number, get_sort_number, parse_condition};

const TABLE_NAME: &str = "pairs";
const PAIR_COUNT: u64 = 4;
const READER_COUNT: usize = 3;

/// Its index is the sort key of its items, whose hash keys are 0 and 1.
#[derive(Default)]
struct Pair {
    acknowledged_revision: Cell<i64>,
    /// The revision of the latest write that was sent.
    sent_revision: Cell<i64>,
}

pub(super) struct PairedItems<'a> {
    simulation: &'a Simulation,
    host: &'a SimulatedFeedHost,
    table: TableRecord,
    pairs: [Pair; PAIR_COUNT as usize],
}

/// The entries of `by_pair` stay in place, and those of the other indexes move with each write.
pub(super) fn build_indexes() -> Vec<IndexRecord> {
    let build_index = |name: &str, hash_name: &str, is_sorted: bool| {
        let hash_attributes = vec![KeyAttribute { name: hash_name.into(), key_type: KeyType::String }];
        let sort_attribute = is_sorted.then(|| KeyAttribute { name: "revision".into(), key_type: KeyType::Number });
        let schema = IndexSchema {
            hash_attributes,
            sort_attributes: Vec::from_iter(sort_attribute),
            projection: IndexProjection::All,
        };
        IndexRecord::new(name.into(), schema, hash_name == "pk")
    };
    vec![build_index("by_pair", "sk", false), build_index("by_revision", "sk", true), build_index("local", "pk", true)]
}

fn build_query_range(index: &IndexRecord, hash_value: &str) -> Result<KeyRange> {
    let text = format!("{} = :v", index.schema.hash_attributes[0].name);
    let condition = Condition::parse(&text, &format!(r#"{{":v":{{"S":"{hash_value}"}}}}"#))?;
    Ok(index.schema.build_key_range(index.feed_id, &condition)?)
}

impl<'a> PairedItems<'a> {
    /// Returns when the fault phase has ended.
    pub async fn run_traffic(simulation: &'a Simulation, host: &'a SimulatedFeedHost) -> Result<()> {
        let settings = TableSettings { indexes: build_indexes(), ..TableSettings::default() };
        let (name, key_schema, call) = (TABLE_NAME.into(), build_schema(), simulation.create_call());
        let request = CatalogRequest::Create { name, key_schema, settings: settings.into(), created_unix_ms: 0, call };
        let CatalogResponse::Table(table) = simulation.execute_catalog_call(request).await? else {
            bail!("the table {TABLE_NAME} was not created");
        };
        let items = Self { simulation, host, table: (*table).clone(), pairs: Default::default() };
        let writers = try_join_all((0..PAIR_COUNT).map(|pair_index| items.write_pair(pair_index)));
        let readers = try_join_all((0..READER_COUNT).map(|_| items.read_indexes()));
        try_join3(writers, readers, items.rebuild_indexes()).await.map(drop)
    }

    async fn write_pair(&self, pair_index: u64) -> Result<()> {
        let (pair, mut rng) = (&self.pairs[pair_index as usize], self.simulation.fork_rng());
        while self.simulation.is_fault_phase() {
            pair.sent_revision.update(|revision| revision + 1);
            let revision = pair.sent_revision.get();
            let writes = [0, 1].map(|hash_key| {
                let address = ItemAddress::new(self.table.id, hash_key, pair_index);
                let text = "attribute_not_exists(revision) OR revision < :revision";
                let condition = Some(parse_condition(text, &[(":revision", revision)]));
                match rng.bool() {
                    true => address.build_put(revision, rng.usize(..200), condition),
                    false => {
                        address.build_update("SET revision = :r", &format!(r#"":r":{{"N":"{revision}"}}"#), condition)
                    }
                }
            });
            if let WriteOutcome::Applied { .. } = self.simulation.write_transaction(writes.into()).await? {
                pair.acknowledged_revision.set(revision);
            }
            self.simulation.sleep_randomly(10.0..3e3).await;
        }
        Ok(())
    }

    async fn rebuild_indexes(&self) -> Result<()> {
        let mut rng = self.simulation.fork_rng();
        while self.simulation.is_fault_phase() {
            self.simulation.sleep_randomly(500.0..2e3).await;
            if rng.u8(..4) == 0 {
                let name = rng.choice(&self.table.settings.indexes).map(|index| index.name.clone());
                let (changes, call) = (vec![TableChange::RebuildIndexes(name)], self.simulation.create_call());
                self.simulation
                    .execute_catalog_call(CatalogRequest::Update { name: TABLE_NAME.into(), changes, call })
                    .await?;
            }
        }
        Ok(())
    }

    async fn read_indexes(&self) -> Result<()> {
        let mut rng = self.simulation.fork_rng();
        while self.simulation.is_fault_phase() {
            self.simulation.sleep_randomly(5.0..300.0).await;
            // Like a gateway, the reader can have an outdated definition.
            let map = self.host.get_map();
            let table = map.tables.get(&self.table.id).map_or(&self.table, |table| table);
            let Some(index) = rng.choice(&table.settings.indexes).filter(|index| !index.is_backfilling) else {
                continue;
            };
            let result = match index.is_local {
                true => self.check_local_read(index, rng.u64(..2)).await,
                false => self.check_global_read(index, rng.u64(..PAIR_COUNT)).await,
            };
            result.with_context(|| format!("index={} feed_id={}", index.name, index.feed_id.0))?;
        }
        Ok(())
    }

    fn get_address(&self, index: &IndexRecord) -> IndexAddress {
        IndexAddress { feed_id: index.feed_id, root_group_id: self.table.root_group_id }
    }

    /// Returns `None` unless one page has all of `range`.
    async fn read_entries(&self, range: KeyRange) -> Result<Option<Vec<Item>>> {
        let request =
            ScanRequest { range, direction: Direction::Forward, max_item_count: 1_000, max_size_bytes: 24 << 10 };
        match self.host.execute_request(ClientRequest::Query(request, 1)).await {
            Ok(ClientResponse::Page(page)) if !page.is_limit_reached => {
                page.items.iter().map(|item| decode_entry(&FeedValue::from_item(item))).collect::<Result<_>>().map(Some)
            }
            _ => Ok(None),
        }
    }

    /// Checks the entries of `item_count` items of a pair. An entry can be missing only while a later write moves it.
    fn check_revisions(
        &self,
        pair_index: u64,
        min_revision: i64,
        entries: &[Item],
        item_count: usize,
    ) -> Result<Vec<i64>> {
        let entries = entries.iter().filter(|entry| get_sort_number(entry) == Some(pair_index));
        let revisions: Vec<_> = entries.filter_map(|entry| get_number(entry, "revision")).collect();
        let is_idle = min_revision > 0 && self.pairs[pair_index as usize].sent_revision.get() == min_revision;
        ensure!(
            revisions.iter().all(|&revision| revision >= min_revision) && (!is_idle || revisions.len() == item_count),
            "a consistent read has revisions={revisions:?} after acknowledged_revision={min_revision}"
        );
        Ok(revisions)
    }

    async fn check_local_read(&self, index: &IndexRecord, hash_key: u64) -> Result<()> {
        let min_revisions = self.pairs.each_ref().map(|pair| pair.acknowledged_revision.get());
        let item_range = ItemAddress::new(self.table.id, hash_key, 0).build_range();
        if self.get_address(index).wait_for_range(self.host, item_range).await.is_ok()
            && let Some(entries) = self.read_entries(build_query_range(index, &hash_key.to_string())?).await?
        {
            self.simulation.count_branch("consistent local index read");
            for (pair_index, min_revision) in (0..).zip(min_revisions) {
                self.check_revisions(pair_index, min_revision, &entries, 1)?;
            }
        }
        Ok(())
    }

    async fn check_global_read(&self, index: &IndexRecord, pair_index: u64) -> Result<()> {
        let min_revision = self.pairs[pair_index as usize].acknowledged_revision.get();
        let range = build_query_range(index, &format!("{pair_index:05}"))?;
        let Ok(watermarks) = self.get_address(index).wait_for_writes(self.host).await else { return Ok(()) };
        let Some(entries) = self.read_entries(range.clone()).await? else { return Ok(()) };
        self.simulation.count_branch("consistent index read");
        let revisions = self.check_revisions(pair_index, min_revision, &entries, 2)?;
        if fetch_highest_version(self.host, range).await.is_ok_and(|version| version <= watermarks.resolved) {
            self.simulation.count_branch("snapshot page");
            let is_whole =
                matches!(revisions[..], [left, right] if left == right) || (revisions.is_empty() && min_revision == 0);
            ensure!(is_whole, "a snapshot page has revisions={revisions:?} after acknowledged_revision={min_revision}");
        }
        Ok(())
    }
}
