//! The table catalog.
//!
//! Invariant: a deleted table keeps its name until every group that can hold leaves has logged the deletion. A node
//! with a stale map therefore cannot use the old table once a new one has the name. A change is recorded with
//! its response, a refusal included, so a delayed try cannot act on a later table with the same name.

use super::call_records::CatalogRecords;
use super::refused_writes::find_refusal;
use super::{Controller, LONG_POLL_TIMEOUT, reply_confirmed};
use crate::messages::ControllerResponse;
use crate::topology::list_named_nodes;
use crate::versioned_map::{Record, RecordKey};
use coppicedb_model::{KeyAttribute, KeySchema, KeyType, TableId};
use coppicedb_protocol::{
    BACKUP_TABLE_NAME, CallRecords, CatalogRequest, CatalogResponse, DISABLING_DELAY, GroupError, GroupId, IndexRecord,
    JOB_TABLE_NAME, LEDGER_TABLE_NAME, LeaderContext, MAX_TAG_COUNT, MonotonicTime, NodeId, RETRY_RECORD_LIFETIME,
    RequestId, StreamChange, TableChange, TableKind, TableRecord, TableSettings, TryStatus, get_encoded_bytes,
    is_valid_table_name,
};
use std::{ops::Bound, sync::Arc};

/// Every node holds the whole catalog.
const MAX_TABLE_COUNT: usize = 10_000;
/// A feed that replaces another may exceed the limits on tables and generations by this factor. The old one counts until
/// it is deleted, and a recovery must replace all feeds at once.
const REPLACEMENT_LIMIT_FACTOR: usize = 2;
/// A node can receive the whole catalog in one message.
const MAX_CATALOG_BYTES: usize = 24 << 20;
/// A longer refusal is truncated, because it is logged and can quote its request.
const MAX_REFUSAL_BYTES: usize = 2_048;

/// An executed `Delete` whose reply waits briefly for the name to become free.
pub(super) struct PendingDeletion {
    pub expires_at: MonotonicTime,
    request_id: RequestId,
    table: Arc<TableRecord>,
}

/// The tables whose roots a new root avoids.
const RECENT_TABLE_COUNT: usize = 4;

impl Controller {
    pub(super) fn find_table(&self, name: &str) -> Option<Arc<TableRecord>> {
        let table_id = self.state.get_table_ids().get(name)?;
        self.state.get_map().tables.get(table_id).cloned()
    }

    /// Takes the healthy groups in turn. `None` means that no group is active yet. Every gateway may load a root at
    /// once, so roots avoid the nodes of the controller and of the ledger's and the latest tables' roots.
    pub(super) fn choose_root_group(&self) -> Option<GroupId> {
        let map = self.state.get_map();
        let is_healthy = |group_id: &GroupId| self.observations.groups.get(group_id).is_some_and(|g| g.is_healthy);
        let mut group_ids: Vec<GroupId> = map.iterate_active_data_groups().map(|group| group.id).collect();
        if group_ids.iter().any(is_healthy) {
            group_ids.retain(is_healthy);
        }
        let tables = map.tables.values().rev().take(RECENT_TABLE_COUNT).chain(map.tables.get(&TableId::LEDGER));
        let busy_groups = tables.map(|table| table.root_group_id).chain([GroupId::CONTROLLER]);
        let busy_nodes: Vec<NodeId> =
            busy_groups.filter_map(|id| map.groups.get(&id)).flat_map(list_named_nodes).collect();
        let is_separate = |id: &GroupId| map.groups[id].members.iter().all(|node_id| !busy_nodes.contains(node_id));
        if group_ids.iter().any(is_separate) {
            group_ids.retain(is_separate);
        }
        group_ids.get((map.next_table_id.0 as usize).checked_rem(group_ids.len())?).copied()
    }

    /// The first groups to become active are those of the controller's own node, so it waits for a wider choice.
    pub(super) fn create_ledger_if_due(&mut self) {
        let map = self.state.get_map();
        if !map.tables.contains_key(&TableId::LEDGER)
            && map.iterate_active_data_groups().count() >= map.groups.len() / 10
        {
            self.create_ledger();
        }
    }

    fn create_ledger(&mut self) {
        if !self.state.get_map().tables.contains_key(&TableId::LEDGER)
            && let Some(root_group_id) = self.choose_root_group()
        {
            let hash_key = KeyAttribute { name: "token".into(), key_type: KeyType::String };
            self.state.put_table(TableRecord {
                id: TableId::LEDGER,
                name: LEDGER_TABLE_NAME.into(),
                key_schema: KeySchema { hash_key, sort_key: None },
                root_group_id,
                created_unix_ms: 0,
                is_deleting: false,
                settings: TableSettings::default(),
            });
        }
    }

    pub(super) fn execute_catalog_request(
        &mut self,
        context: &mut LeaderContext<'_>,
        request_id: RequestId,
        request: CatalogRequest,
    ) {
        let call = request.get_call();
        call.into_iter().for_each(|call| CatalogRecords(context.store).cover_replay_window(call));
        match call.map(|call| CatalogRecords(context.store).answer_try(call)) {
            Some(TryStatus::Executed(response)) => return self.reply_catalog(context, request_id, response),
            Some(TryStatus::Ambiguous) => {
                return self.reply_catalog(context, request_id, CatalogResponse::AmbiguousCall);
            }
            Some(TryStatus::New) => {
                if let Err(overload) = CatalogRecords(context.store).check_capacity() {
                    return context.reply_now(request_id, Err(GroupError::Overloaded(overload)));
                }
            }
            None => {}
        }
        let is_deletion = matches!(request, CatalogRequest::Delete { .. });
        let mut response = match request {
            CatalogRequest::Create { name, key_schema, settings, created_unix_ms, .. } => {
                let mut settings = *settings;
                // A restore passes the settings of a table that was already spread.
                settings.warm_throughput.iter_mut().for_each(|throughput| throughput.is_spreading = true);
                self.create_ledger();
                let Some(root_group_id) = self.choose_root_group() else {
                    return context.reply_now(request_id, Err(GroupError::NotReady));
                };
                let id = self.state.get_map().next_table_id;
                let table =
                    TableRecord { id, name, key_schema, root_group_id, created_unix_ms, is_deleting: false, settings };
                self.create_table(context, table)
            }
            CatalogRequest::ListStreams { table_name } => {
                CatalogResponse::Streams(self.list_generations(table_name.as_deref()))
            }
            CatalogRequest::ChangeStreamArchive(change) => self
                .change_stream_archive(context, change)
                .map_or_else(CatalogResponse::Invalid, |()| CatalogResponse::Done),
            CatalogRequest::DeleteGenerations { feed_ids } => {
                self.delete_generations(context, &feed_ids);
                CatalogResponse::Done
            }
            CatalogRequest::SaveBackfill { feed_id, unfilled_ranges } => {
                self.save_backfill(context, feed_id, unfilled_ranges);
                CatalogResponse::Done
            }
            CatalogRequest::CompleteFeedBarriers { feed_version, start, end } => {
                self.complete_feed_barriers(context, None, feed_version, start, end);
                CatalogResponse::Done
            }
            CatalogRequest::CompleteStreamBarriers { table_id, feed_version, start, end } => {
                self.complete_feed_barriers(context, Some(table_id), feed_version, start, end);
                CatalogResponse::Done
            }
            CatalogRequest::Describe { name } => {
                self.find_table(&name).map_or(CatalogResponse::NotFound, CatalogResponse::Table)
            }
            CatalogRequest::List { after, limit } => {
                let start = after.map_or(Bound::Unbounded, Bound::Excluded);
                let tables = self.state.get_table_ids().range((start, Bound::Unbounded));
                CatalogResponse::Names(
                    tables
                        .map(|(name, _)| name.clone())
                        .filter(|name| is_valid_table_name(name))
                        .take(limit as usize)
                        .collect(),
                )
            }
            CatalogRequest::FindDeleted { name } => self.find_deleted_name(&name),
            CatalogRequest::RenewDeleted { name } => {
                self.renew_deleted_name(context.now, &name);
                self.find_deleted_name(&name)
            }
            CatalogRequest::RecordRefusal { call, table_name, table_id } => {
                if let Err(overload) = CatalogRecords(context.store).check_refusal_capacity() {
                    return context.reply_now(request_id, Err(GroupError::Overloaded(overload)));
                }
                self.record_refusal(context.store, call, &table_name, table_id)
            }
            CatalogRequest::FindRefusal { call } => find_refusal(context.store, call),
            CatalogRequest::GetExpiryDelay => {
                CatalogResponse::ExpiryDelay(self.expiry_disabled_at + DISABLING_DELAY - context.now)
            }
            CatalogRequest::Update { name, changes, .. } => self.update_table(context, &name, changes),
            // A job that waits for space has only reserved its names. Such a table is named and deleted in one step.
            CatalogRequest::Delete { name, .. } => {
                match self.find_table(&name).or_else(|| self.find_reserved_table(&name)) {
                    None => CatalogResponse::NotFound,
                    Some(table) if table.get_kind() == TableKind::Feed => CatalogResponse::NotFound,
                    Some(table) if table.settings.is_deletion_protected => {
                        CatalogResponse::Invalid(format!("table {name} is protected against deletion"))
                    }
                    Some(table) if table.is_deleting => CatalogResponse::Table(table),
                    Some(table) => CatalogResponse::Table(
                        self.write_table(context, TableRecord { is_deleting: true, ..(*table).clone() }),
                    ),
                }
            }
        };
        if let CatalogResponse::Invalid(text) | CatalogResponse::IndexNotFound(text) = &mut response {
            text.truncate(text.floor_char_boundary(MAX_REFUSAL_BYTES));
        }
        if let Some(call) = call {
            CatalogRecords(context.store).record_result(call, response.clone());
            CatalogRecords(context.store).cover_replay_window(call);
        }
        match response {
            CatalogResponse::Table(table) if is_deletion => {
                self.deletions.push(PendingDeletion { expires_at: context.now + LONG_POLL_TIMEOUT, request_id, table });
            }
            response => self.reply_catalog(context, request_id, response),
        }
    }

    fn write_table(&mut self, context: &mut LeaderContext<'_>, mut table: TableRecord) -> Arc<TableRecord> {
        self.has_changed |= self.state.has_pending_changes();
        self.publish_refusal_date(context.store, &table);
        let previous = self.state.get_map().tables.get(&table.id).cloned();
        // A new table takes its id before its feeds do.
        self.state.put_table(table.clone());
        self.update_table_feeds(previous.as_deref(), &mut table);
        self.update_table_streams(&mut table, previous.is_none(), super::streams::read_unix_ms(context));
        let table = self.state.put_table(table);
        self.state.write_version(context);
        table
    }

    /// Omits the state of backups, so that a cluster with the most tables can have one.
    fn count_limited_tables(&self) -> usize {
        let table_ids = self.state.get_table_ids();
        table_ids.len()
            - [BACKUP_TABLE_NAME, JOB_TABLE_NAME].iter().filter(|name| table_ids.contains_key(**name)).count()
    }

    pub(super) fn check_table_count(&self, new_table_count: usize, limit_factor: usize) -> Result<(), CatalogResponse> {
        if new_table_count == 0 || self.count_limited_tables() + new_table_count <= limit_factor * MAX_TABLE_COUNT {
            return Ok(());
        }
        Err(CatalogResponse::Invalid(format!("the cluster has reached its limit of {MAX_TABLE_COUNT} tables")))
    }

    /// Checks the limits for `other_count` new tables, and for the feeds that the settings of `table` ask for.
    fn check_new_tables(
        &self,
        table: &TableRecord,
        other_count: usize,
        limit_factor: usize,
    ) -> Result<(), CatalogResponse> {
        let index_count = table.settings.indexes.iter().filter(|index| index.feed_id == IndexRecord::NO_FEED).count();
        self.check_generation_count(table, limit_factor)?;
        self.check_table_count(
            other_count + index_count + usize::from(table.settings.stream.needs_feed()),
            limit_factor,
        )
    }

    fn check_catalog_growth(&self, growth_bytes: usize) -> Result<(), CatalogResponse> {
        let map = self.state.get_map();
        let feed_bytes: usize = map.feeds.iterate_feeds().map(get_encoded_bytes).sum();
        match get_encoded_bytes(&map.tables) + feed_bytes + growth_bytes {
            ..=MAX_CATALOG_BYTES => Ok(()),
            catalog_bytes => Err(CatalogResponse::Invalid(format!(
                "all tables with their tags would have size_bytes={catalog_bytes}, above the limit of {MAX_CATALOG_BYTES}"
            ))),
        }
    }

    fn create_table(&mut self, context: &mut LeaderContext<'_>, mut table: TableRecord) -> CatalogResponse {
        // A restored table has the feed ids of its original.
        table.settings.indexes.iter_mut().for_each(|index| index.feed_id = IndexRecord::NO_FEED);
        // The items that a job loads are no changes, so its table starts without a stream, as in DynamoDB.
        let is_loaded = table.is_unpublished();
        table.settings.stream.view_type.take_if(|_| is_loaded);
        table.settings.stream.latest_unix_ms = None;
        if let Err(message) = table.validate_indexes() {
            return CatalogResponse::Invalid(message);
        }
        if self.find_table(&table.name).is_some() || self.find_reserved_table(&table.name).is_some() {
            return CatalogResponse::InUse;
        }
        match self.check_new_tables(&table, 1, 1) {
            Err(refusal) if !table.get_kind().is_backup_state() => refusal,
            _ => self.write_table_if_it_fits(context, table),
        }
    }

    /// A change that does not enlarge its table always fits, and so do the few tables that the cluster itself needs.
    fn write_table_if_it_fits(&mut self, context: &mut LeaderContext<'_>, table: TableRecord) -> CatalogResponse {
        let tables = &self.state.get_map().tables;
        let growth_bytes = get_encoded_bytes(&table).saturating_sub(tables.get(&table.id).map_or(0, get_encoded_bytes));
        let is_fixed_system_table =
            matches!(table.get_kind(), TableKind::Ledger | TableKind::RestorePoints | TableKind::Jobs);
        if growth_bytes > 0
            && !is_fixed_system_table
            && let Err(refusal) = self.check_catalog_growth(growth_bytes)
        {
            return refusal;
        }
        CatalogResponse::Table(self.write_table(context, table))
    }

    fn update_table(
        &mut self,
        context: &mut LeaderContext<'_>,
        name: &str,
        changes: Vec<TableChange>,
    ) -> CatalogResponse {
        let ledger = || self.state.get_map().tables.get(&TableId::LEDGER).filter(|table| table.name == name).cloned();
        let Some(table) = self.find_table(name).or_else(ledger) else { return CatalogResponse::NotFound };
        if table.is_deleting {
            return CatalogResponse::InUse;
        }
        if !changes.iter().all(|change| change.matches_table(table.id, &table.settings)) {
            return CatalogResponse::NotFound;
        }
        let is_created_by = |name: &str, earlier_changes: &[TableChange]| {
            earlier_changes.iter().any(|change| matches!(change, TableChange::CreateIndex(index) if index.name == name))
        };
        let find_missing_index = |position: usize| {
            let name = changes[position].find_missing_index(&table.settings);
            name.filter(|name| !is_created_by(name, &changes[..position]))
        };
        if let Some(name) = (0..changes.len()).find_map(find_missing_index) {
            return CatalogResponse::IndexNotFound(name.into());
        }
        if changes.iter().any(|change| matches!(change, TableChange::SetTimeToLive { is_enabled: false, .. })) {
            self.expiry_disabled_at = context.now;
        }
        let is_replacement = |change: &TableChange| {
            matches!(change, TableChange::RebuildIndexes(_) | TableChange::ChangeStream(StreamChange::Replace))
        };
        let limit_factor = if changes.iter().all(is_replacement) { REPLACEMENT_LIMIT_FACTOR } else { 1 };
        let find_warmed_index = |change: &TableChange| match change {
            TableChange::SetIndexWarmThroughput { name, .. } => Some(table.settings.find_index(name)?.feed_id),
            _ => None,
        };
        let warmed_feed_ids: Vec<TableId> = changes.iter().filter_map(find_warmed_index).collect();
        let mut table = (*table).clone();
        let result = changes.into_iter().try_for_each(|change| table.settings.apply_change(change));
        if let Err(message) = result.and_then(|()| table.validate_indexes()) {
            return CatalogResponse::Invalid(message);
        }
        if let Err(refusal) = self.check_new_tables(&table, 0, limit_factor) {
            return refusal;
        }
        match table.settings.tags.len() {
            0..=MAX_TAG_COUNT => {
                let response = self.write_table_if_it_fits(context, table);
                if matches!(response, CatalogResponse::Table(_)) {
                    self.spread_indexes_again(context, &warmed_feed_ids);
                }
                response
            }
            tag_count => {
                CatalogResponse::Invalid(format!("tag_count={tag_count} exceeds the limit of {MAX_TAG_COUNT}"))
            }
        }
    }

    fn reply_catalog(&self, context: &mut LeaderContext<'_>, request_id: RequestId, response: CatalogResponse) {
        let map_version = self.state.get_map().version;
        reply_confirmed(context, request_id, &ControllerResponse::Catalog { response, map_version });
    }

    pub(super) fn finish_deletions(&mut self, now: MonotonicTime) {
        let map = self.state.get_map();
        let mut tables: Vec<_> = map.tables.values().filter(|table| table.is_deleting).cloned().collect();
        if tables.is_empty() {
            return;
        }
        let get_drop_version = |group_id| self.observations.groups.get(&group_id).map_or(0, |g| g.load.drop_version);
        let logged_version =
            map.iterate_active_data_groups().map(|group| get_drop_version(group.id)).min().unwrap_or(0);
        tables
            .retain(|table| self.state.get_written().get_record_version(RecordKey::Table(table.id)) <= logged_version);
        for table in tables {
            self.state.remove_table(&table);
            self.deletion_times.push_back((now, table.id));
        }
    }

    fn find_deleted_name(&self, name: &str) -> CatalogResponse {
        let map = self.state.get_map();
        if self.find_table(name).is_some_and(|table| table.is_deleting) {
            CatalogResponse::InUse
        } else if map.deleted_tables.values().any(|deleted_name| **deleted_name == *name) {
            CatalogResponse::DataGroups(map.iterate_active_data_groups().map(|group| group.id).collect())
        } else {
            CatalogResponse::NotFound
        }
    }

    /// Nothing is logged, because a new leader starts every lifetime again.
    fn renew_deleted_name(&mut self, now: MonotonicTime, name: &str) {
        let deleted_tables = &self.state.get_map().deleted_tables;
        let has_name = |table_id| deleted_tables.get(&table_id).is_some_and(|deleted_name| **deleted_name == *name);
        self.deletion_times.iter_mut().filter(|(_, table_id)| has_name(*table_id)).for_each(|(time, _)| *time = now);
        self.deletion_times.make_contiguous().sort();
    }

    pub(super) fn expire_deleted_names(&mut self, now: MonotonicTime) {
        while let Some((_, table_id)) =
            self.deletion_times.pop_front_if(|(time, _)| now - *time >= RETRY_RECORD_LIFETIME)
        {
            self.state.put_record(Record::DeletedTable(table_id, None));
        }
    }

    pub(super) fn answer_deletions(&mut self, context: &mut LeaderContext<'_>) {
        for deletion in std::mem::take(&mut self.deletions) {
            if context.now >= deletion.expires_at || !self.state.get_map().tables.contains_key(&deletion.table.id) {
                self.reply_catalog(context, deletion.request_id, CatalogResponse::Table(deletion.table));
            } else {
                self.deletions.push(deletion);
            }
        }
    }
}
