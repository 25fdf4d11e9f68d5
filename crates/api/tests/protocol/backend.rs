//! A backend that keeps one node's data in memory, records its requests and fails the ones that a test selects.

use coppicedb_api::{Backend, Operation, OtherRequest, OtherResponse, TableStatistics};
use coppicedb_model::{Change, Direction, Item, Key, KeyRange, TableId, WriteFailure};
use coppicedb_protocol::*;
use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::{sync::Arc, time::Duration};

/// Runs before each request. An error replaces the execution.
pub type Interceptor = Box<dyn FnMut(&MemoryBackend, &ClientRequest) -> Option<ClientError>>;

#[derive(Default)]
pub struct MemoryBackend {
    pub catalog: RefCell<ClusterMap>,
    /// Replaces the catalog as the node's copy of the map.
    pub stale_map: RefCell<Option<ClusterMap>>,
    ledger: RefCell<BTreeMap<Key, u128>>,
    pub items: RefCell<BTreeMap<Key, Item>>,
    pub requests: RefCell<Vec<ClientRequest>>,
    pub completions: RefCell<Vec<(Operation, Option<&'static str>)>>,
    pub interceptor: RefCell<Option<Interceptor>>,
    pub is_overloaded: Cell<bool>,
    /// A transaction with a committed token is answered even if it names a deleted table.
    pub checks_token_first: Cell<bool>,
    /// The owner of the upper half of each table confirms no change of its indexes.
    pub is_second_owner_unavailable: Cell<bool>,
    /// The cluster's format version, or `None` for the latest.
    pub format_version: Cell<Option<u32>>,
    pub latency: Cell<Duration>,
}

impl MemoryBackend {
    /// Stops the node's map from following the catalog.
    pub fn freeze_map(&self) {
        self.stale_map.replace(Some(self.catalog.borrow().clone()));
    }

    /// Gives the frozen map a new version with the same tables, which empties the server's cache.
    pub fn advance_stale_map(&self) {
        self.stale_map.borrow_mut().as_mut().unwrap().version += 1;
    }

    pub fn set_interceptor(&self, interceptor: impl FnMut(&Self, &ClientRequest) -> Option<ClientError> + 'static) {
        self.interceptor.replace(Some(Box::new(interceptor)));
    }

    fn check_table(&self, key: &[u8]) -> Result<(), ClientError> {
        let is_present = self.catalog.borrow().tables.contains_key(&TableId::from_key(key));
        if is_present { Ok(()) } else { Err(ClientError::TableDropped) }
    }

    fn evaluate_write(&self, write: &ItemWrite) -> Result<Change, WriteRejection> {
        let current = self.items.borrow().get(&write.key).cloned();
        let result = write.action.evaluate(current.as_ref()).and_then(|change| {
            let catalog = self.catalog.borrow();
            let mut indexes = catalog
                .tables
                .get(&TableId::from_key(&write.key))
                .into_iter()
                .flat_map(|table| &table.settings.indexes);
            if let Change::Put(item) = &change {
                indexes
                    .try_for_each(|index| index.schema.validate_item(&index.name, item))
                    .map_err(|error| WriteFailure::Invalid(error.to_string()))?;
            }
            Ok(change)
        });
        result.map_err(|failure| WriteRejection {
            failure,
            item: current.filter(|_| write.returned_items.old_on_failure),
        })
    }

    fn apply_change(&self, write: &ItemWrite, change: Change) -> WriteReceipt {
        let mut items = self.items.borrow_mut();
        let (old_item, new_item) = match change {
            Change::Put(item) => (items.insert(write.key.clone(), item.clone()), Some(item)),
            Change::Delete => (items.remove(&write.key), None),
            Change::Keep => (None, None),
        };
        WriteReceipt {
            timestamp: Timestamp(1),
            size_bytes: old_item.iter().chain(&new_item).map(Item::get_size_bytes).max().unwrap_or(0) as u32,
            old_item: old_item.filter(|_| write.returned_items.old),
            new_item: new_item.filter(|_| write.returned_items.new),
        }
        .select_paths(write.get_returned_paths().as_ref())
    }

    pub fn scan_range(&self, request: ScanRequest) -> Page {
        let items = self.items.borrow();
        let mut items: Vec<_> = items.range(request.range.start..request.range.end).map(|(_, item)| item).collect();
        if request.direction == Direction::Backward {
            items.reverse();
        }
        let mut page = Page::default();
        let mut size_bytes = 0;
        for item in items {
            size_bytes += item.get_size_bytes() as u32;
            page.items.push(item.clone());
            if page.items.len() as u32 == request.max_item_count || size_bytes >= request.max_size_bytes {
                return Page { is_limit_reached: true, ..page };
            }
        }
        page
    }

    fn execute_transaction(&self, transaction: WriteTransaction) -> TransactionResult {
        if let Some(&digest) = self.ledger.borrow().get(&transaction.ledger_key) {
            let is_repeat = digest == transaction.digest;
            return if is_repeat {
                TransactionResult::Committed(Timestamp(1))
            } else {
                TransactionResult::TokenMismatch
            };
        }
        let results: Vec<_> = transaction.writes.iter().map(|write| self.evaluate_write(write)).collect();
        if results.is_empty() || results.iter().any(Result::is_err) {
            return TransactionResult::Canceled(results.into_iter().map(Result::err).collect());
        }
        for (write, change) in transaction.writes.iter().zip(results.into_iter().flatten()) {
            self.apply_change(write, change);
        }
        self.ledger.borrow_mut().insert(transaction.ledger_key, transaction.digest);
        TransactionResult::Committed(Timestamp(1))
    }

    /// Each half of a table has its own owner.
    fn execute_group_call(&self, request: JobRequest) -> GroupResult {
        match request {
            JobRequest::Call { request: GroupRequest::Archive(request), .. } if *request == ArchiveRequest::Ping => {
                let map_version = self.catalog.borrow().version;
                Ok(GroupResponse::Archive(ArchiveResponse::Done { map_version }.into()))
            }
            JobRequest::Call { request: GroupRequest::Feed(ref request), .. }
                if let FeedRequest::ConfirmFeeds { range, .. } = &**request =>
            {
                let table_start = TableId::from_key(&range.start).get_range().start;
                let end = match range.start == table_start {
                    true => Key::from_parts(&[&table_start, &[0x80]]),
                    false if self.is_second_owner_unavailable.get() => return Err(GroupError::Expired),
                    false => range.end.clone(),
                };
                let ranges = vec![KeyRange { start: range.start.clone(), end }];
                Ok(GroupResponse::Feed(FeedResponse::OwnedRanges(ranges).into()))
            }
            request => unreachable!("the API does not send request={request:?}"),
        }
    }

    fn execute_catalog_request(&self, request: CatalogRequest) -> CatalogResponse {
        let mut catalog = self.catalog.borrow_mut();
        let find_table = |name: &str| catalog.tables.values().find(|table| table.name == name).cloned();
        let table = match request {
            CatalogRequest::Create { name, .. } if find_table(&name).is_some() => return CatalogResponse::InUse,
            CatalogRequest::Create { name, key_schema, settings, created_unix_ms, .. } => {
                let id = TableId(catalog.version as u32 + 1);
                let root_group_id = GroupId(1);
                Some(TableRecord {
                    id,
                    name,
                    key_schema,
                    root_group_id,
                    created_unix_ms,
                    is_deleting: false,
                    settings: *settings,
                })
            }
            CatalogRequest::Describe { name } => {
                return find_table(&name).map_or(CatalogResponse::NotFound, CatalogResponse::Table);
            }
            CatalogRequest::List { after, limit } => {
                let mut names: Vec<_> = catalog.tables.values().map(|table| table.name.clone()).collect();
                names.sort();
                let names = names.into_iter().filter(|name| Some(name) > after.as_ref());
                return CatalogResponse::Names(names.take(limit as usize).collect());
            }
            CatalogRequest::Update { name, changes, .. } => {
                let Some(table) = find_table(&name) else { return CatalogResponse::NotFound };
                let mut settings = table.settings.clone();
                if let Err(message) = changes.into_iter().try_for_each(|change| settings.apply_change(change)) {
                    return CatalogResponse::Invalid(message);
                }
                Some(TableRecord { settings, ..(*table).clone() })
            }
            CatalogRequest::FindDeleted { .. } | CatalogRequest::RenewDeleted { .. } => unreachable!("a node sends it"),
            CatalogRequest::RecordRefusal { .. } => return CatalogResponse::Refusal(0),
            CatalogRequest::FindRefusal { .. } => return CatalogResponse::NotFound,
            CatalogRequest::ListStreams { .. } => {
                return CatalogResponse::Streams(catalog.feeds.iterate_feeds().cloned().collect());
            }
            CatalogRequest::GetExpiryDelay => return CatalogResponse::ExpiryDelay(DISABLING_DELAY),
            CatalogRequest::Delete { name, .. } => {
                find_table(&name).map(|table| TableRecord { is_deleting: true, ..(*table).clone() })
            }
            request => unreachable!("the API does not send request={request:?}"),
        };
        let Some(table) = table.map(Arc::new) else { return CatalogResponse::NotFound };
        catalog.version += 1;
        catalog.tables.insert(table.id, table.clone());
        catalog.tables.retain(|_, table| !table.is_deleting);
        CatalogResponse::Table(table)
    }
}

impl Backend for MemoryBackend {
    fn get_map_version(&self) -> u64 {
        self.get_cluster_map().version
    }

    fn get_cluster_map(&self) -> Arc<ClusterMap> {
        Arc::new(self.stale_map.borrow().clone().unwrap_or_else(|| self.catalog.borrow().clone()))
    }

    fn is_format_version_active(&self, version: u32) -> bool {
        self.format_version.get().is_none_or(|active_version| version <= active_version)
    }

    /// A request that takes at most a second has already reached its leader.
    async fn execute_unless_withdrawn(
        &self,
        request: ClientRequest,
        deadline: tokio::time::Instant,
        withdrawal: impl Future<Output = ()>,
    ) -> ClientResult {
        tokio::select! {
            biased;
            result = self.execute_until(request, deadline) => result,
            () = withdrawal, if self.latency.get() > Duration::from_secs(1) => Err(ClientError::Unknown("withdrawn".into())),
        }
    }

    async fn execute_until(&self, request: ClientRequest, deadline: tokio::time::Instant) -> ClientResult {
        self.requests.borrow_mut().push(request.clone());
        // A catalog request that is slower than the timeout stands for a pause of the process, which no deadline ends.
        let is_pause =
            matches!(request, ClientRequest::Catalog(_)) && self.latency.get() > coppicedb_protocol::REQUEST_TIMEOUT;
        let response_time = tokio::time::Instant::now() + self.latency.get();
        let is_late = response_time >= deadline && !is_pause;
        if !self.latency.get().is_zero() {
            tokio::time::sleep_until(if is_late { deadline } else { response_time }).await;
        }
        if is_late {
            return Err(ClientError::Refused("the deadline has passed".into()));
        }
        if let Some(error) = self.interceptor.borrow_mut().as_mut().and_then(|intercept| intercept(self, &request)) {
            return Err(error);
        }
        Ok(match request {
            ClientRequest::Job(request) => ClientResponse::Job(JobResponse::Call(self.execute_group_call(*request))),
            ClientRequest::FindWrites { .. } => return Err(ClientError::TableDropped),
            ClientRequest::Read(keys, _) => {
                keys.iter().try_for_each(|key| self.check_table(key))?;
                ClientResponse::Items(keys.iter().map(|key| self.items.borrow().get(key).cloned()).collect())
            }
            ClientRequest::Scan(request, _) | ClientRequest::Query(request, _) => {
                self.check_table(&request.range.start)?;
                ClientResponse::Page(self.scan_range(request))
            }
            ClientRequest::Write(write, _) => {
                self.check_table(&write.key)?;
                ClientResponse::Write(self.evaluate_write(&write).map(|change| self.apply_change(&write, change)))
            }
            ClientRequest::Transaction(transaction) => {
                if !(self.checks_token_first.get() && self.ledger.borrow().contains_key(&transaction.ledger_key)) {
                    transaction.writes.iter().try_for_each(|write| self.check_table(&write.key))?;
                }
                ClientResponse::Transaction(self.execute_transaction(transaction))
            }
            ClientRequest::Catalog(request) => ClientResponse::Catalog(self.execute_catalog_request(request)),
        })
    }

    /// The stream archive never answers.
    async fn read_object(&self, _: &Location, _: &str, _: std::ops::Range<u64>) -> Result<bytes::Bytes, String> {
        std::future::pending().await
    }

    fn is_overloaded(&self) -> bool {
        self.is_overloaded.get()
    }

    async fn get_table_statistics(&self, table_id: TableId) -> TableStatistics {
        let items = self.items.borrow();
        let range = table_id.get_range();
        let sizes = items.range(range.start..range.end).map(|(_, item)| item.get_size_bytes() as u64);
        TableStatistics { item_count: sizes.clone().count() as u64, size_bytes: sizes.sum() }
    }

    async fn fetch_backup_state(&self, _: &TableRecord) -> Option<coppicedb_api::BackupState> {
        Some(coppicedb_api::BackupState::default())
    }

    /// Echoes the request.
    async fn serve_other(&self, request: OtherRequest<'_>) -> OtherResponse {
        let OtherRequest { method, path, query, authentication, .. } = request;
        let body = serde_json::json!([method, path, query, authentication.is_ok()]).to_string().into();
        OtherResponse { status: 200, content_type: "application/json", headers: &[("cache-control", "no-store")], body }
    }

    fn record_request(
        &self,
        &coppicedb_api::RequestRecord { operation, error_name, .. }: &coppicedb_api::RequestRecord,
    ) {
        self.completions.borrow_mut().push((operation, error_name));
    }
}
