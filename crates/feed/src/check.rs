//! Compares an index with its table in both directions, while both change.
//!
//! A first comparison only finds suspects. For each, the entry and then the item are read again, and the index is given
//! time to get every earlier write. The difference is an error only if the entry's version is unchanged by then.

use crate::FeedClient;
use crate::reads::{IndexAddress, fetch_highest_version};
use coppicedb_model::{Direction, Item, Key, KeyRange, TableId, get_next_key};
use coppicedb_protocol::{
    ClientRequest, ClientResponse, FeedValue, GroupError, IndexRecord, ScanRequest, TableRecord, Timestamp,
};
use futures_util::{StreamExt, TryStreamExt, stream};

const MAX_PAGE_ITEM_COUNT: u32 = 1_000;
const MAX_PAGE_BYTES: u32 = 1 << 20;
const READ_CONCURRENCY: usize = 32;
/// A suspect whose entry changes in each of this many comparisons is skipped.
const MAX_COMPARISON_COUNT: usize = 4;

/// How an index differs from its table.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DifferenceKind {
    /// The item has no entry.
    Missing,
    /// No item gives the entry's key.
    Extra,
    /// The entry has other attributes than its item.
    Outdated,
}

/// The result for one page of a table or of its index.
#[derive(Debug, Default)]
pub struct CheckedPage {
    /// The items or the entries that were read.
    pub item_count: u64,
    /// Those that changed too often to be compared.
    pub skipped_count: u64,
    /// Each with the primary key of its item.
    pub differences: Vec<(DifferenceKind, Item)>,
    /// The start of the next page, or `None` after the last.
    pub next_key: Option<Key>,
}

#[derive(Clone)]
struct Candidate {
    entry_key: Key,
    item_key: Key,
    key_attributes: Item,
}

/// The comparison of one complete index with its table.
pub struct IndexCheck<'a, C> {
    /// Reaches the cluster.
    pub client: &'a C,
    /// The indexed table.
    pub table: &'a TableRecord,
    /// One of its indexes.
    pub index: &'a IndexRecord,
}

fn decode_entry(value: &Item) -> Option<Item> {
    FeedValue::from_item(value).payload.map(Item::from_encoded)
}

async fn map_concurrently<T, R>(
    inputs: Vec<T>,
    call: impl AsyncFn(T) -> Result<R, GroupError>,
) -> Result<Vec<R>, GroupError> {
    stream::iter(inputs).map(|input| call(input)).buffered(READ_CONCURRENCY).try_collect().await
}

impl<C: FeedClient> IndexCheck<'_, C> {
    /// Returns the start of the first page. The pages of the table precede those of the index.
    pub fn get_first_key(&self) -> Key {
        self.table.id.get_range().start
    }

    async fn read_item(&self, key: &Key) -> Result<Option<Item>, GroupError> {
        match self.client.execute_request(ClientRequest::Read([key.clone()].into(), 1)).await {
            Ok(ClientResponse::Items(mut items)) => Ok(items.pop().flatten()),
            _ => Err(GroupError::Unknown),
        }
    }

    async fn read_entry(&self, candidate: &Candidate) -> Result<Option<Item>, GroupError> {
        Ok(self.read_item(&candidate.entry_key).await?.as_ref().and_then(decode_entry))
    }

    /// Returns the entry that the item of `candidate` gives for its entry key.
    async fn read_expected_entry(&self, candidate: &Candidate) -> Result<Option<Item>, GroupError> {
        let item = self.read_item(&candidate.item_key).await?;
        let has_key = |item: &Item| self.build_candidate(item).is_some_and(|own| own.entry_key == candidate.entry_key);
        Ok(item.filter(has_key).map(|item| self.index.schema.project_item(&self.table.key_schema, &item)))
    }

    fn build_item_key(&self, item: &Item) -> Key {
        self.table.key_schema.build_item_key(self.table.id, item).expect("a stored item or entry has a primary key")
    }

    /// Returns `None` for an item without an entry.
    fn build_candidate(&self, item: &Item) -> Option<Candidate> {
        let item_key = self.build_item_key(item);
        let entry_key = self.index.schema.build_entry_key(self.index.feed_id, &item_key, item)?;
        Some(Candidate { entry_key, item_key, key_attributes: self.table.key_schema.extract_key(item) })
    }

    async fn fetch_version(&self, candidate: &Candidate) -> Result<Timestamp, GroupError> {
        fetch_highest_version(self.client, KeyRange::from_key(&candidate.entry_key)).await
    }

    /// Checks the page that starts at `start_key`, which is a key of the table or of the index.
    pub async fn check_page(&self, start_key: Key) -> Result<CheckedPage, GroupError> {
        let table_id = TableId::from_key(&start_key);
        let page = self.check_range_page(KeyRange { start: start_key, ..table_id.get_range() }).await?;
        let index_start = (table_id == self.table.id).then(|| self.index.feed_id.get_range().start);
        Ok(CheckedPage { next_key: page.next_key.or(index_start), ..page })
    }

    /// Checks the first page of `range`, which belongs to the table or to the index. The next page is within `range`.
    pub async fn check_range_page(&self, range: KeyRange) -> Result<CheckedPage, GroupError> {
        let is_table = TableId::from_key(&range.start) == self.table.id;
        let scan = ScanRequest {
            range,
            direction: Direction::Forward,
            max_item_count: MAX_PAGE_ITEM_COUNT,
            max_size_bytes: MAX_PAGE_BYTES,
        };
        let Ok(ClientResponse::Page(page)) = self.client.execute_request(ClientRequest::Scan(scan, 1)).await else {
            return Err(GroupError::Unknown);
        };
        let items: Vec<_> = if is_table { page.items } else { page.items.iter().filter_map(decode_entry).collect() };
        let next_key = match items.last().filter(|_| page.is_limit_reached) {
            Some(item) if is_table => Some(get_next_key(&self.build_item_key(item))),
            Some(entry) => self.build_candidate(entry).map(|candidate| get_next_key(&candidate.entry_key)),
            None => None,
        };
        let mut result = CheckedPage { item_count: items.len() as u64, next_key, ..CheckedPage::default() };
        let find_suspect = async |item: Item| {
            let Some(candidate) = self.build_candidate(&item) else { return Ok(None) };
            let other_entry = if is_table {
                self.read_entry(&candidate).await?
            } else {
                self.read_expected_entry(&candidate).await?
            };
            Ok((other_entry != Some(self.index.schema.project_item(&self.table.key_schema, &item)))
                .then_some(candidate))
        };
        let mut suspects: Vec<_> = map_concurrently(items, find_suspect).await?.into_iter().flatten().collect();
        for _ in 0..MAX_COMPARISON_COUNT {
            suspects = self.compare_suspects(suspects, &mut result.differences).await?;
        }
        // An outdated entry would otherwise be reported from both sides.
        result.differences.retain(|(kind, _)| is_table || *kind == DifferenceKind::Extra);
        Ok(CheckedPage { skipped_count: suspects.len() as u64, ..result })
    }

    /// Adds the confirmed ones to `differences`, and returns the suspects that differed while their entries changed.
    async fn compare_suspects(
        &self,
        suspects: Vec<Candidate>,
        differences: &mut Vec<(DifferenceKind, Item)>,
    ) -> Result<Vec<Candidate>, GroupError> {
        let compare_suspect = async |suspect: Candidate| {
            let version = self.fetch_version(&suspect).await?;
            let kind = match (self.read_entry(&suspect).await?, self.read_expected_entry(&suspect).await?) {
                (entry, expected_entry) if entry == expected_entry => return Ok(None),
                (None, _) => DifferenceKind::Missing,
                (_, None) => DifferenceKind::Extra,
                _ => DifferenceKind::Outdated,
            };
            Ok(Some((suspect, version, kind)))
        };
        let mismatches: Vec<_> = map_concurrently(suspects, compare_suspect).await?.into_iter().flatten().collect();
        if !mismatches.is_empty() {
            let address = IndexAddress { feed_id: self.index.feed_id, root_group_id: self.table.root_group_id };
            address.wait_for_writes(self.client).await?;
        }
        let candidates = mismatches.iter().map(|(suspect, ..)| suspect).collect();
        let later_versions = map_concurrently(candidates, async |suspect| self.fetch_version(suspect).await).await?;
        let mut changed_suspects = Vec::new();
        for ((suspect, version, kind), later_version) in mismatches.into_iter().zip(later_versions) {
            if version == later_version {
                differences.push((kind, suspect.key_attributes))
            } else {
                changed_suspects.push(suspect)
            }
        }
        Ok(changed_suspects)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use coppicedb_model::{IndexProjection, IndexSchema, KeyAttribute, KeySchema, KeyType};
    use coppicedb_protocol::{
        ClientResult, FeedRequest, FeedResponse, GroupId, GroupRequest, GroupResponse, JobRequest, JobResponse, Page,
    };
    use futures_util::FutureExt;
    use std::{cell::RefCell, collections::BTreeMap};

    /// Its `queued_values` reach the index when a request waits for them.
    #[derive(Default)]
    struct MemoryClient {
        items: RefCell<BTreeMap<Key, Item>>,
        queued_values: RefCell<BTreeMap<Key, Item>>,
    }

    impl MemoryClient {
        fn execute_feed_request(&self, request: FeedRequest) -> FeedResponse {
            let mut items = self.items.borrow_mut();
            if let FeedRequest::FindHighestVersion { range } = request {
                let version = items.get(&range.start).map(|item| FeedValue::from_item(item).version);
                return FeedResponse::HighestVersion { next_key: range.end, version: version.unwrap_or_default() };
            }
            items.append(&mut self.queued_values.borrow_mut());
            FeedResponse::Visibility { ticket: Timestamp(0), watermarks: Default::default() }
        }
    }

    impl FeedClient for MemoryClient {
        async fn execute_request(&self, request: ClientRequest) -> ClientResult {
            Ok(match request {
                ClientRequest::Read(keys, _) => {
                    ClientResponse::Items([self.items.borrow().get(&keys[0]).cloned()].into())
                }
                ClientRequest::Scan(ScanRequest { range, .. }, _) => {
                    let items =
                        self.items.borrow().range(range.start..range.end).map(|(_, item)| item.clone()).collect();
                    ClientResponse::Page(Page { items, is_limit_reached: false })
                }
                ClientRequest::Job(job) => {
                    let JobRequest::Call { request: GroupRequest::Feed(request), .. } = *job else { unreachable!() };
                    let response = Box::new(self.execute_feed_request(*request));
                    ClientResponse::Job(JobResponse::Call(Ok(GroupResponse::Feed(response))))
                }
                request => panic!("request={request:?}"),
            })
        }
    }

    #[test]
    fn test_check_reports_each_difference_once_and_no_queued_change() {
        let build_attribute = |name: &str| KeyAttribute { name: name.into(), key_type: KeyType::String };
        let table = TableRecord {
            id: TableId(1),
            name: "table".into(),
            key_schema: KeySchema { hash_key: build_attribute("id"), sort_key: None },
            root_group_id: GroupId(1),
            created_unix_ms: 0,
            is_deleting: false,
            settings: Default::default(),
        };
        let schema = IndexSchema {
            hash_attributes: vec![build_attribute("id")],
            sort_attributes: Vec::new(),
            projection: IndexProjection::All,
        };
        let index = IndexRecord { feed_id: TableId(2), ..IndexRecord::new("index".into(), schema, false) };
        let client = MemoryClient::default();
        let check = IndexCheck { client: &client, table: &table, index: &index };
        for (id, item_gold, entry_gold) in [
            ("Equal", Some(1), Some(1)),
            ("Extra", None, Some(1)),
            ("Missing", Some(1), None),
            ("Outdated", Some(2), Some(1)),
            ("Queued", Some(1), Some(1)),
        ] {
            let build_item =
                |gold| Item::from_json(&format!(r#"{{"id":{{"S":"{id}"}},"gold":{{"N":"{gold}"}}}}"#)).unwrap();
            let Candidate { item_key, entry_key, .. } = check.build_candidate(&build_item(0)).unwrap();
            client.items.borrow_mut().extend(item_gold.map(|gold| (item_key, build_item(gold))));
            let value =
                FeedValue { version: Timestamp(1), payload: entry_gold.map(|gold| build_item(gold).into_bytes()) };
            let values = if id == "Queued" { &client.queued_values } else { &client.items };
            values.borrow_mut().insert(entry_key, value.to_item());
        }
        let (mut next_key, mut differences) = (Some(check.get_first_key()), Vec::new());
        while let Some(key) = next_key {
            let page = check.check_page(key).now_or_never().unwrap().unwrap();
            differences.extend(
                page.differences
                    .iter()
                    .map(|(kind, key)| format!("{kind:?} {}", key.get_attribute("id").unwrap().as_str().unwrap())),
            );
            next_key = page.next_key;
        }
        differences.sort();
        assert_eq!(differences, ["Extra Extra", "Missing Missing", "Outdated Outdated"]);
    }
}
