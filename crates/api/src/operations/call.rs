//! The state of one request: its identity, and the tables that it names.
//!
//! Invariant: within one execution of a request, a table name always resolves to the same table. A request reaches
//! a table only through [`Call::resolve_table`], [`Call::fetch_record`] or [`Call::execute_table_request`], which check
//! the key's permission first, and a stream only after [`Call::require_table`].

use super::decoding::ReturnConsumedCapacity;
use super::earlier_tries::EarlierTryCheck;
use super::encoding::{begin_element, begin_member, write_member};
use super::legacy::ErrorMapping;
use crate::authentication::{compute_replay_window, get_signing_region};
use crate::error::{ApiError, ApiResult, ErrorKind};
use crate::message::Request;
use crate::request_context::RequestContext;
use crate::table_cache::{Table, parse_table_name};
use crate::{Backend, Server};
use coppicedb_model::{Item, Key, TableId};
use coppicedb_protocol::{
    CallIdentity, CatalogRequest, CatalogResponse, ClientRequest, ClientResponse, FeedDefinition, REQUEST_TIMEOUT,
    ReplayWindow, TableRecord, UNIQUE_ID_NONCE,
};
use smallvec::SmallVec;
use std::{cell::OnceCell, rc::Rc, sync::Arc, time::SystemTime};
use tokio::time::Instant;
use xxhash_rust::xxh3::{xxh3_128, xxh3_128_with_seed};

/// A number of bytes that is read or written, in the terms of `ConsumedCapacity`.
#[derive(Clone, Copy)]
pub(super) enum Usage {
    Read { size_bytes: usize, is_consistent: bool },
    TransactionalRead { size_bytes: usize },
    Write { size_bytes: usize },
    TransactionalWrite { size_bytes: usize },
}

impl Usage {
    fn get_half_units(self) -> usize {
        let (size_bytes, unit_bytes, half_units) = match self {
            Self::Read { size_bytes, is_consistent } => (size_bytes, 4_096, 1 + usize::from(is_consistent)),
            Self::TransactionalRead { size_bytes } => (size_bytes, 4_096, 4),
            Self::Write { size_bytes } => (size_bytes, 1_024, 2),
            Self::TransactionalWrite { size_bytes } => (size_bytes, 1_024, 4),
        };
        size_bytes.div_ceil(unit_bytes).max(1) * half_units
    }
}

struct UsedTable {
    table: Rc<Table>,
    /// The ARN by which the request named the table, if it did.
    arn: Option<Box<str>>,
    consumed_half_units: usize,
    /// The member that repeats `CapacityUnits` in the response of a transaction.
    transaction_member: Option<&'static str>,
    /// The position of the index that was read, and its part of `consumed_half_units`.
    index_usage: Option<(usize, usize)>,
}

pub(super) struct Call<'a, B> {
    pub server: &'a Server<B>,
    pub request: &'a Request<'a>,
    pub context: &'a RequestContext,
    /// See [`Self::account_for_earlier_tries`].
    pub earlier_try_check: Option<EarlierTryCheck>,
    /// The name that this execution could not resolve.
    pub unresolved_name: Option<Box<str>>,
    /// Set for a request that was translated from legacy parameters.
    pub error_mapping: ErrorMapping,
    /// See [`CallIdentity::nonce`]. Every execution of the request has the same one.
    nonce: OnceCell<u32>,
    read_deadline: OnceCell<Instant>,
    is_cache_bypassed: bool,
    used_tables: SmallVec<[UsedTable; 2]>,
}

impl<'a, B: Backend> Call<'a, B> {
    pub fn new(server: &'a Server<B>, request: &'a Request<'a>, context: &'a RequestContext) -> Self {
        Self {
            server,
            request,
            context,
            earlier_try_check: None,
            unresolved_name: None,
            error_mapping: ErrorMapping::default(),
            nonce: OnceCell::new(),
            read_deadline: OnceCell::new(),
            is_cache_bypassed: false,
            used_tables: SmallVec::new(),
        }
    }

    /// Returns the deadline of the request's writes, and of all lookups that resolve its table names.
    pub fn get_deadline(&self) -> Instant {
        self.context.received_at + REQUEST_TIMEOUT
    }

    /// Returns the deadline of all reads of the request, which starts with the first.
    pub fn get_read_deadline(&self) -> Instant {
        *self.read_deadline.get_or_init(|| Instant::now() + REQUEST_TIMEOUT)
    }

    /// Prepares another execution that resolves names through the catalog. Returns false if this one did.
    pub fn bypass_table_cache(&mut self) -> bool {
        if std::mem::replace(&mut self.is_cache_bypassed, true) {
            return false;
        }
        self.used_tables.clear();
        true
    }

    /// Returns whether this execution resolves names through the catalog, and so is the last.
    pub fn is_table_cache_bypassed(&self) -> bool {
        self.is_cache_bypassed
    }

    /// Returns the identity of this try. All tries of the SDK call share its `id`.
    pub fn compute_identity(&self) -> CallIdentity {
        let Request { invocation_id, target, body, .. } = self.request;
        let id = if invocation_id.is_empty() {
            self.server.generate_unique_id()
        } else {
            let digests = [invocation_id, target, body].map(|part| xxh3_128(part).to_le_bytes());
            xxh3_128(digests.as_flattened())
        };
        let generate_nonce = || (self.server.generate_unique_id() as u32).max(UNIQUE_ID_NONCE + 1);
        let nonce =
            if self.request.has_unique_id() { UNIQUE_ID_NONCE } else { *self.nonce.get_or_init(generate_nonce) };
        let replay_window = self.compute_replay_window().filter(|_| !invocation_id.is_empty());
        CallIdentity {
            is_in_batch: false,
            id,
            try_number: self.request.get_try_number(),
            nonce,
            signed_at: self.request.parse_date(),
            replay_window: replay_window.map(|window| {
                if self.request.has_signed_id() { window } else { ReplayWindow { duration_seconds: 0, ..window } }
            }),
        }
    }

    /// Returns the region of ARNs in the response.
    pub fn get_region(&self) -> &str {
        get_signing_region(self.request).unwrap_or("us-east-1")
    }

    pub fn compute_replay_window(&self) -> Option<ReplayWindow> {
        compute_replay_window(&self.server.config, self.request, SystemTime::now())
    }

    /// Returns the table with the name or ARN `reference`.
    pub async fn resolve_table(&mut self, reference: &str) -> ApiResult<Rc<Table>> {
        let name = parse_table_name("TableName", reference)?;
        if let Some(used) = self.used_tables.iter().find(|used| used.table.name == name) {
            return Ok(used.table.clone());
        }
        self.require_table(name)?;
        let find_cached_table = || self.server.table_cache.borrow_mut().find_table(&self.server.backend, name);
        let table = match (!self.is_cache_bypassed).then(find_cached_table).flatten() {
            Some(table) => table,
            None => {
                let result = Box::pin(self.fetch_table(name)).await;
                result.inspect_err(|_| self.unresolved_name = Some(name.into()))?
            }
        };
        self.context.table_id.update(|first_id| first_id.or(Some(table.id)));
        let arn = (reference.len() != name.len()).then(|| reference.into());
        self.used_tables.push(UsedTable {
            table: table.clone(),
            arn,
            consumed_half_units: 0,
            transaction_member: None,
            index_usage: None,
        });
        Ok(table)
    }

    pub fn require_table(&self, name: &str) -> ApiResult {
        self.context.permissions.require_table(name).map_err(ApiError::from_denial)
    }

    /// Returns the tables that this execution has resolved.
    pub fn iterate_tables(&self) -> impl Iterator<Item = &Table> {
        self.used_tables.iter().map(|used| &*used.table)
    }

    async fn fetch_table(&self, name: &str) -> ApiResult<Rc<Table>> {
        let record = self.fetch_record_until(name, self.get_deadline()).await?;
        let table = self.server.table_cache.borrow_mut().insert_table(&record, &self.server.backend.get_cluster_map());
        if Instant::now() > self.get_deadline() {
            let message = format!("looking up table={name:?} exceeded timeout={REQUEST_TIMEOUT:?}");
            return Err(ApiError::new(ErrorKind::NotSubmitted, message));
        }
        table.ok_or_else(|| create_not_found_error(name))
    }

    /// Returns the catalog's current record of a table, which may be in deletion.
    pub async fn fetch_record(&self, name: &str) -> ApiResult<Arc<TableRecord>> {
        self.require_table(name)?;
        self.fetch_record_until(name, self.get_read_deadline()).await
    }

    async fn fetch_record_until(&self, name: &str, deadline: Instant) -> ApiResult<Arc<TableRecord>> {
        let request = ClientRequest::Catalog(CatalogRequest::Describe { name: name.into() });
        let result = self.server.backend.execute_until(request, deadline).await;
        extract_table(name, result.map_err(|error| convert_lookup_error(name, error.into()))?)
    }

    /// Executes a catalog change of the table `name`, and returns the table afterwards.
    pub async fn execute_table_request(&self, name: &str, request: CatalogRequest) -> ApiResult<Arc<TableRecord>> {
        self.require_table(name)?;
        let RequestContext { id, permissions, .. } = self.context;
        let audit_log = &self.server.config.audit_log;
        audit_log.log_change(&permissions.key_id, &self.request.describe_operation(), name, *id);
        let result = async { extract_table(name, self.execute_write(0, ClientRequest::Catalog(request)).await?) };
        result.await.inspect_err(|error| audit_log.log_failure(*id, &error.message))
    }

    pub fn record_usage(&mut self, table_id: TableId, usage: Usage) {
        if let Some(used) = self.used_tables.iter_mut().find(|used| used.table.id == table_id) {
            used.consumed_half_units += usage.get_half_units();
            used.transaction_member = match usage {
                Usage::TransactionalRead { .. } => Some("ReadCapacityUnits"),
                Usage::TransactionalWrite { .. } => Some("WriteCapacityUnits"),
                Usage::Read { .. } | Usage::Write { .. } => None,
            };
        }
    }

    /// Records a read of the index whose entries are in `feed_id`.
    pub fn record_index_usage(&mut self, feed_id: TableId, usage: Usage) {
        for used in &mut self.used_tables {
            if let Some(position) = used.table.indexes.iter().position(|index| index.feed_id == feed_id) {
                used.consumed_half_units += usage.get_half_units();
                used.index_usage = Some((position, usage.get_half_units()));
            }
        }
    }

    /// Adds the names of the feed and its table to an error that a backlog has caused.
    pub fn name_backlogged_feed(&self, error: &mut ApiError) {
        let Some(feed_id) = error.backlogged_feed_id else { return };
        let map = self.server.backend.get_cluster_map();
        if let Some(FeedDefinition { table_id, name, .. }) = map.feeds.get_feed(feed_id).map(|feed| &feed.definition)
            && let Some(table) = map.tables.get(table_id)
        {
            let feed = if name.is_empty() { "the stream".into() } else { format!("index={name:?}") };
            error.message += &format!("; {feed} is too far behind table={:?}", table.name);
        }
    }

    /// Appends `ConsumedCapacity` for an operation on one table, if `mode` asks for it.
    pub fn write_capacity(&self, mode: Option<ReturnConsumedCapacity>, output: &mut Vec<u8>) {
        if let (Some(mode), [used]) = (mode.filter(|mode| *mode != ReturnConsumedCapacity::None), &*self.used_tables) {
            write_member(output, "ConsumedCapacity", &used.describe_capacity(mode));
        }
    }

    /// Appends `ConsumedCapacity` as a list with an entry for each table, if `mode` asks for it.
    pub fn write_capacity_list(&self, mode: Option<ReturnConsumedCapacity>, output: &mut Vec<u8>) {
        if let Some(mode) = mode.filter(|mode| *mode != ReturnConsumedCapacity::None) {
            begin_member(output, "ConsumedCapacity").push(b'[');
            for used in &self.used_tables {
                crate::error::write_value(begin_element(output), &used.describe_capacity(mode));
            }
            output.push(b']');
        }
    }
}

impl UsedTable {
    fn describe_capacity(&self, mode: ReturnConsumedCapacity) -> serde_json::Value {
        let units = self.consumed_half_units as f64 / 2.0;
        let mut capacity = serde_json::json!({ "CapacityUnits": units });
        if let Some(member) = self.transaction_member {
            capacity[member] = units.into();
        }
        if mode == ReturnConsumedCapacity::Indexes {
            capacity["Table"] = capacity.clone();
            if let Some((position, half_units)) = self.index_usage {
                let (index, index_units) = (&self.table.indexes[position], half_units as f64 / 2.0);
                let member = if index.is_local { "LocalSecondaryIndexes" } else { "GlobalSecondaryIndexes" };
                capacity[member] = serde_json::json!({ &index.name: { "CapacityUnits": index_units } });
                capacity["Table"]["CapacityUnits"] = (units - index_units).into();
            }
        }
        capacity["TableName"] = self.arn.as_deref().unwrap_or(&self.table.name).into();
        capacity
    }
}

impl Table {
    /// Returns the key of a `Key` parameter.
    pub(super) fn build_lookup_key(&self, key_attributes: &Item) -> ApiResult<Key> {
        self.key_schema.build_lookup_key(self.id, key_attributes).map_err(ApiError::from_schema_error)
    }

    /// Checks the index keys of an `Item` parameter. The owner of the item repeats that with its own map.
    pub(super) fn validate_index_keys(&self, item: &Item) -> ApiResult {
        let result = self.indexes.iter().try_for_each(|index| index.schema.validate_item(&index.name, item));
        result.map_err(ApiError::from_schema_error)
    }

    /// Returns the key of an `Item` parameter.
    pub(super) fn build_item_key(&self, item: &Item) -> ApiResult<Key> {
        self.key_schema.build_item_key(self.id, item).map_err(ApiError::from_schema_error)
    }
}

/// Returns the identity of the write at `index` of a batch.
pub(super) fn derive_identity(batch: CallIdentity, index: usize) -> CallIdentity {
    CallIdentity { id: xxh3_128_with_seed(&batch.id.to_le_bytes(), index as u64), is_in_batch: true, ..batch }
}

/// Fails with `message` if two of `keys` are equal, which depends on the key schema.
pub(super) fn require_distinct_keys<'a>(keys: impl Iterator<Item = &'a Key>, message: &str) -> ApiResult {
    let mut keys: SmallVec<[&Key; 8]> = keys.collect();
    keys.sort_unstable();
    if keys.is_sorted_by(|left, right| left < right) {
        Ok(())
    } else {
        Err(ApiError::new(ErrorKind::SchemaMismatch, message))
    }
}

/// The backend's statement is about the lookup for the table `name`, not about the request that needs it.
pub(super) fn convert_lookup_error(name: &str, error: ApiError) -> ApiError {
    match error.kind {
        ErrorKind::Refused | ErrorKind::Unknown => {
            let message = format!("the catalog is unavailable for table={name:?}: {}", error.message);
            ApiError::new(ErrorKind::NotSubmitted, message)
        }
        _ => error,
    }
}

/// Returns the table in the catalog's `response` about the table `name`.
fn extract_table(name: &str, response: ClientResponse) -> ApiResult<Arc<TableRecord>> {
    match response {
        ClientResponse::Catalog(CatalogResponse::Table(record)) => Ok(record),
        ClientResponse::Catalog(CatalogResponse::NotFound) => Err(create_not_found_error(name)),
        ClientResponse::Catalog(CatalogResponse::InUse) => {
            Err(ApiError::new(ErrorKind::ResourceInUse, format!("Table already exists or is being deleted: {name}")))
        }
        ClientResponse::Catalog(CatalogResponse::IndexNotFound(index_name)) => {
            let message = format!("Requested resource not found: Index {index_name} for table {name}");
            Err(ApiError::new(ErrorKind::ResourceNotFound, message))
        }
        ClientResponse::Catalog(CatalogResponse::Invalid(reason)) => Err(ApiError::from_invalid_input(reason)),
        _ => Err(ApiError::from_unexpected_response()),
    }
}

fn create_not_found_error(name: &str) -> ApiError {
    ApiError::new(ErrorKind::ResourceNotFound, format!("Requested resource not found: Table: {name} not found"))
}
