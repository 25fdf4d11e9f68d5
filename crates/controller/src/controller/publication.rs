//! The controller's side of backups, restores and imports.

use super::Controller;
use coppicedb_protocol::{
    ArchiveRequest, ArchiveResponse, GroupResponse, LeaderContext, RequestId, StoredTableName, TablePublication,
    TableRecord, TableState,
};
use std::sync::Arc;

impl Controller {
    pub(super) fn execute_archive_request(
        &mut self,
        context: &mut LeaderContext<'_>,
        request_id: RequestId,
        request: ArchiveRequest,
    ) {
        let response = match request {
            ArchiveRequest::Ping => ArchiveResponse::Done { map_version: self.state.get_written().get_map().version },
            ArchiveRequest::Publish { tables, created_unix_ms } => {
                self.publish_tables(context, tables, created_unix_ms)
            }
            ArchiveRequest::ConfirmTables { map_version, timestamp, age } => {
                self.state.get_table_changes().confirm_tables(map_version, timestamp, age, context.now)
            }
            _ => ArchiveResponse::Outdated,
        };
        context.reply_durably(request_id, Ok(GroupResponse::Archive(Box::new(response))));
    }

    /// Returns the table that a job is about to give the name `name`, under that name.
    pub(super) fn find_reserved_table(&self, name: &str) -> Option<Arc<TableRecord>> {
        let mut tables = self.state.get_map().tables.values();
        let table = tables.find(|table| table.get_state() == TableState::Reserved && table.get_final_name() == name)?;
        Some(Arc::new(TableRecord { name: name.into(), ..(**table).clone() }))
    }

    /// Names all tables in one version of the map, or none. A table that is already published stays as it is.
    fn publish_tables(
        &mut self,
        context: &mut LeaderContext<'_>,
        publications: Vec<TablePublication>,
        created_unix_ms: u64,
    ) -> ArchiveResponse {
        let (mut tables, table_count) = (Vec::new(), publications.len());
        for TablePublication { table_id, name, is_deletion_protected, time_to_live_attribute } in publications {
            let table = self.state.get_map().tables.get(&table_id);
            let Some(table) = table.filter(|table| table.name != name && table.is_unpublished()) else {
                continue;
            };
            let final_name = StoredTableName::parse_name(&name).get_final_name();
            if self.state.get_table_ids().contains_key(final_name) {
                return ArchiveResponse::NameInUse(final_name.into());
            }
            let mut table = TableRecord { name, created_unix_ms, ..(**table).clone() };
            table.settings.is_deletion_protected = is_deletion_protected;
            table.settings.time_to_live_attribute = time_to_live_attribute;
            tables.push(table);
        }
        // A delayed request can meet the deletion of a failed job's tables.
        if !tables.is_empty() && tables.len() < table_count {
            return ArchiveResponse::Outdated;
        }
        self.has_changed |= self.state.has_pending_changes();
        for table in tables {
            self.publish_refusal_date(context.store, &table);
            self.state.put_table(table);
        }
        self.state.write_version(context);
        ArchiveResponse::Done { map_version: self.state.get_map().version }
    }
}
