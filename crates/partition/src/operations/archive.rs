//! A group's side of backups, restores and imports.

use super::pause::WritePause;
use super::{BlockReason, Purpose, TryResult, get_durable_barrier, read_item};
use crate::change_log::{ArchiveSettings, build_range_after};
use crate::group::{AppliedChange, ChangeCause, Group, build_scan, check_items_known};
use crate::intents::IntentState;
use crate::layout::{CHANGE_LOG, ITEMS, LEDGER_RECORDS};
use crate::migration::MigrationSource;
use crate::queue::Queues;
use crate::retention::build_token_range;
use coppicedb_model::{Change, Item, Key, KeyPosition, KeyRange, TableId, WriteKind};
use coppicedb_protocol::{
    ArchiveRequest, ArchiveResponse, ArchivedToken, Barrier, BasePage, GroupError, GroupId, GroupResponse, GroupStore,
    LeaderContext, LogMark, LogPosition, RequestId, Timestamp,
};

/// The caller repeats the request after a backoff.
pub(super) const RETRY_LATER: BlockReason = BlockReason::Refusal(GroupError::Contended);

fn reply_at_once(response: ArchiveResponse) -> TryResult {
    Ok((GroupResponse::Archive(Box::new(response)), Barrier::default()))
}

/// Executes one try of an [`ArchiveRequest`].
pub(super) struct Archiver<'a> {
    group: &'a mut Group,
    queues: &'a mut Queues,
    pause: &'a mut WritePause,
}

impl<'a> Archiver<'a> {
    pub(super) fn new(group: &'a mut Group, queues: &'a mut Queues, pause: &'a mut WritePause) -> Self {
        Self { group, queues, pause }
    }

    /// Like [`GroupStore::prefetch_range`], for what `request` reads.
    pub(super) fn prefetch_archive_read(
        &self,
        store: &mut dyn GroupStore,
        request: &ArchiveRequest,
        request_id: RequestId,
    ) -> bool {
        let (column, range) = match request {
            ArchiveRequest::ReadLog { after, .. } => (CHANGE_LOG, build_range_after(*after)),
            ArchiveRequest::ReadPage { range, .. } => (ITEMS, range.clone()),
            ArchiveRequest::ReadTokens { first_sequence, .. } => (LEDGER_RECORDS, build_token_range(*first_sequence)),
            _ => return false,
        };
        store.prefetch_range(column, &build_scan(range, self.group.config.chunk_size_bytes), <[u8]>::len, request_id)
    }

    pub(super) fn try_archive_request(
        &mut self,
        context: &mut LeaderContext<'_>,
        request: &ArchiveRequest,
    ) -> TryResult {
        self.group.check_ownership(context, request.get_key(), Purpose::Access)?;
        let response = match request {
            &ArchiveRequest::Mark { epoch, archived } => {
                self.mark_log(context, epoch, archived).map(ArchiveResponse::Mark)
            }
            &ArchiveRequest::ReadLog { after, through } => {
                let result = self.group.change_log.read_records(
                    context.store,
                    after,
                    through,
                    self.group.config.chunk_size_bytes,
                );
                result.map(|(records, last_sequence)| ArchiveResponse::Log { records: records.into(), last_sequence })
            }
            ArchiveRequest::ReadPage { epoch, range } => {
                self.read_base_page(context, *epoch, range)?.map(ArchiveResponse::Page)
            }
            // A follower stores whatever the others commit, and without any free space it could not log the table's deletion.
            ArchiveRequest::Load(_) if context.store.has_full_voter() => Some(ArchiveResponse::DiskFull),
            ArchiveRequest::LoadTokens { can_use_reserve: false, .. } if context.store.is_disk_full() => {
                Some(ArchiveResponse::DiskFull)
            }
            ArchiveRequest::Load(items) => self.load_items(context, items)?,
            &ArchiveRequest::ReadTokens { epoch, first_sequence } => self.join_epoch(context, epoch).then(|| {
                let (elapsed_ms, now) = (self.group.state.get_elapsed_ms(context.now), context.clock.get_latest());
                let max_bytes = self.group.config.chunk_size_bytes;
                let (tokens, next_sequence) = self.group.records.get_tokens().read_tokens(
                    context.store,
                    elapsed_ms,
                    now,
                    first_sequence,
                    max_bytes,
                );
                ArchiveResponse::Tokens { tokens, next_sequence }
            }),
            ArchiveRequest::LoadTokens { tokens, source_time, .. } => {
                Some(self.load_tokens(context, tokens, *source_time)?)
            }
            ArchiveRequest::FinishLoad(table_ids) => {
                let loaded_table_ids = table_ids.iter().copied().collect();
                self.group.adopt_archive_settings(context, ArchiveSettings { epoch: None, loaded_table_ids });
                Some(ArchiveResponse::Done { map_version: self.group.migrated_ranges.get_map_version(context.map) })
            }
            ArchiveRequest::Ping => Some(ArchiveResponse::Done { map_version: context.map.version }),
            ArchiveRequest::Publish { .. } | ArchiveRequest::ConfirmTables { .. } => None,
            ArchiveRequest::IssueTimestamp => Some(ArchiveResponse::Issued(self.group.state.issue_timestamp(context))),
            ArchiveRequest::Probe if !self.pause.has_budget(context.now) => {
                return reply_at_once(ArchiveResponse::Outdated);
            }
            ArchiveRequest::Probe => return reply_at_once(ArchiveResponse::Done { map_version: context.map.version }),
            &ArchiveRequest::PauseWrites { pause_id } => {
                return reply_at_once(self.pause.pause_writes(context, pause_id));
            }
            &ArchiveRequest::ResumeWrites { pause_id, timestamp } => self.resume_writes(context, pause_id, timestamp),
            ArchiveRequest::PlaceRange { range, destination } => {
                Some(self.place_range(context, range, *destination)?)
            }
        };
        let response = GroupResponse::Archive(Box::new(response.unwrap_or(ArchiveResponse::Outdated)));
        Ok((response, get_durable_barrier(context)))
    }

    /// Returns `None` if the pause has already ended, or was that of another leader.
    fn resume_writes(
        &mut self,
        context: &mut LeaderContext<'_>,
        pause_id: u64,
        timestamp: Timestamp,
    ) -> Option<ArchiveResponse> {
        self.group.state.raise_high_water(context, timestamp);
        self.pause.has_id(pause_id).then(|| {
            self.pause.end_pause(self.queues, context.now);
            ArchiveResponse::Done { map_version: self.group.migrated_ranges.get_map_version(context.map) }
        })
    }

    /// Returns whether the group logs its changes for `epoch`.
    fn join_epoch(&mut self, context: &mut LeaderContext<'_>, epoch: TableId) -> bool {
        self.group
            .adopt_archive_settings(context, ArchiveSettings { epoch: Some(epoch), ..ArchiveSettings::default() });
        self.group.change_log.is_logging_epoch(epoch)
    }

    fn mark_log(
        &mut self,
        context: &mut LeaderContext<'_>,
        epoch: TableId,
        archived: Option<LogPosition>,
    ) -> Option<LogMark> {
        if !self.join_epoch(context, epoch) {
            return None;
        }
        let sequence = self.group.state.issue_timestamp(context);
        let elapsed_ms = self.group.state.get_elapsed_ms(context.now);
        let end = self.group.change_log.mark_end(context.store, elapsed_ms, archived, sequence)?;
        let archived_sequence = self.group.change_log.get_archived_sequence();
        let resolved = self.group.migrated_ranges.iterate_bounds_after(archived_sequence).fold(sequence, Ord::min);
        let resolved =
            self.group.intents.iter().filter_map(|intent| intent.record.get_resolved_bound()).fold(resolved, Ord::min);
        Some(LogMark {
            end,
            resolved: self.group.migrations.iterate_sealed_bounds().map(|(_, bound)| bound).fold(resolved, Ord::min),
            map_version: self.group.migrated_ranges.get_map_version(context.map),
            loaded_table_ids: self.group.change_log.get_settings().loaded_table_ids.iter().copied().collect(),
            is_backlogged: self.group.change_log.is_backlogged(),
        })
    }

    fn read_base_page(
        &mut self,
        context: &mut LeaderContext<'_>,
        epoch: TableId,
        range: &KeyRange,
    ) -> Result<Option<BasePage>, BlockReason> {
        if !self.join_epoch(context, epoch) {
            return Ok(None);
        }
        // An ordered put from before the backup discards an earlier put, which would then have no record.
        if self.group.intents.iter().any(|intent| matches!(intent.record.state, IntentState::OrderedPut { .. })) {
            return Err(RETRY_LATER);
        }
        let (end, items) = self.group.read_stored_page(context, range)?;
        let range = KeyRange { start: range.start.clone(), end };
        Ok(Some(BasePage { range, sequence: self.group.state.issue_timestamp(context), items }))
    }

    fn load_items(
        &mut self,
        context: &mut LeaderContext<'_>,
        items: &[(Key, Item)],
    ) -> Result<Option<ArchiveResponse>, BlockReason> {
        let loaded_table_ids = &self.group.change_log.get_settings().loaded_table_ids;
        if items.first().is_none_or(|(key, _)| loaded_table_ids.contains(&TableId::from_key(key))) {
            return Ok(None);
        }
        if context.is_storage_saturated
            || self.group.change_log.is_backlogged()
            || self.group.is_fill_throttled(context.map, &items[0].0)
        {
            return Err(RETRY_LATER);
        }
        let item_count = items.iter().take_while(|(key, _)| self.group.tree.leaves.get(key).is_some()).count();
        check_items_known(context.store, items[..item_count].iter().map(|(key, _)| key))?;
        for (index, (key, item)) in items[..item_count].iter().enumerate() {
            // The entries of indexes can be a hundred times as large as the request.
            if index > 0 && context.store.is_batch_full() && context.map.feeds.is_captured_key(key) {
                return Ok(Some(ArchiveResponse::Loaded { item_count: index }));
            }
            match read_item(context.store, key) {
                None => {
                    let change = Change::Put(item.clone());
                    self.group.apply_change(context, key, None, &change);
                    let kind = &WriteKind::Put(item.clone());
                    let applied = AppliedChange {
                        key,
                        kind,
                        old_item: None,
                        change: &change,
                        timestamp: None,
                        cause: ChangeCause::Write,
                    };
                    self.group.log_change(context, applied);
                }
                Some(current) if current == *item => {}
                Some(_) => return Ok(Some(ArchiveResponse::DuplicateKey)),
            }
        }
        Ok(Some(ArchiveResponse::Loaded { item_count }))
    }

    fn load_tokens(
        &mut self,
        context: &mut LeaderContext<'_>,
        tokens: &[ArchivedToken],
        source_time: Timestamp,
    ) -> Result<ArchiveResponse, BlockReason> {
        let item_count =
            tokens.iter().take_while(|token| self.group.tree.leaves.get(&token.position).is_some()).count();
        let tokens = &tokens[..item_count];
        // A pending transaction with the same token would store a second record.
        let is_loaded = |key: &Key| {
            tokens
                .binary_search_by_key(&KeyPosition::from_key(key), |token| KeyPosition::from_key(&token.position))
                .is_ok()
        };
        // A full disk counts as saturated, and gets only the few tokens that its reserve can take.
        if (context.is_storage_saturated && !context.store.is_disk_full())
            || self.group.change_log.is_backlogged()
            || self.group.intents.iter().any(|intent| is_loaded(&intent.record.key))
        {
            return Err(RETRY_LATER);
        }
        let (elapsed_ms, now) =
            (self.group.state.get_elapsed_ms(context.now), self.group.state.issue_timestamp(context));
        for token in tokens {
            let token = self.group.records.load_token(context.store, elapsed_ms, token, source_time, now);
            if let Some(token) = token.filter(|_| self.group.change_log.is_logging()) {
                self.group.log_token(context, &token);
            }
        }
        Ok(ArchiveResponse::Loaded { item_count })
    }

    fn place_range(
        &mut self,
        context: &mut LeaderContext<'_>,
        range: &KeyRange,
        destination: GroupId,
    ) -> Result<ArchiveResponse, BlockReason> {
        if destination == self.group.id {
            return Ok(ArchiveResponse::Placed);
        }
        let range = self.group.tree.isolate_leaf(context, range);
        // It fails while the migration of an earlier try is in progress.
        MigrationSource::new(self.group).start_migration(context, range, destination).ok();
        Err(RETRY_LATER)
    }
}
