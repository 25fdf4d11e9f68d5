//! The purpose and the life cycle of a table.
//!
//! Released catalogs and backups store both in the table's name, with characters that no client can use. Only this
//! module reads or writes that encoding.

use crate::{
    BACKUP_TABLE_NAME, HIDDEN_NAME_PREFIX, JOB_TABLE_NAME, RESERVED_NAME_SEPARATOR, TableRecord, is_valid_table_name,
};

/// The name of the ledger in admin requests.
pub const LEDGER_TABLE_NAME: &str = "system:ledger";

const FEED_NAME_PREFIX: &str = "system:feed:";

/// Returns the name of the hidden table of a feed.
pub fn format_feed_table_name(feed_id: coppicedb_model::TableId) -> String {
    format!("{FEED_NAME_PREFIX}{}", feed_id.0)
}

/// What a table holds. It never changes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TableKind {
    /// Clients' items, also while a job still loads them.
    User,
    /// The tokens of transactions.
    Ledger,
    /// The restore points that the running backup has not archived yet.
    RestorePoints,
    /// The state of the backup and of jobs.
    Jobs,
    /// A job's intermediate data, which is deleted with the job and never published.
    Staging,
    /// An index or a generation of a stream, which is derived from a user table. It is never archived or salvaged.
    Feed,
}

impl TableKind {
    /// Returns whether the table holds the state of backups and jobs.
    pub fn is_backup_state(self) -> bool {
        matches!(self, Self::RestorePoints | Self::Jobs)
    }
}

/// The stage of a table's life cycle. A table only moves to later stages, and CreateTable starts at `Active`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TableState {
    /// A restore, import or salvage fills it.
    Loading,
    /// It is filled, and no other table can be created with its [final name](TableRecord::get_final_name).
    Reserved,
    /// It serves requests under its name.
    Active,
    /// It was deleted, and some group may not have logged that yet.
    Deleting,
}

/// The parts of a stored table name.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs)]
pub enum StoredTableName<'a> {
    /// The name of a table in [`TableState::Loading`].
    Loading { job_id: u64, final_name: &'a str },
    /// The name of a table in [`TableState::Reserved`].
    Reserved { job_id: u64, final_name: &'a str },
    /// The name of a table that belongs to no job.
    Final(&'a str),
}

impl<'a> StoredTableName<'a> {
    /// Decodes `name`. It is the inverse of [`Self::format_name`].
    pub fn parse_name(name: &'a str) -> Self {
        let parse_hidden_name = |suffix: &'a str| {
            if let Some((job_id, final_name)) = suffix.split_once(RESERVED_NAME_SEPARATOR) {
                return Some(Self::Reserved { job_id: job_id.parse().ok()?, final_name });
            }
            let (job_id, final_name) = suffix.split_once(':')?;
            Some(Self::Loading { job_id: job_id.parse().ok()?, final_name })
        };
        name.strip_prefix(HIDDEN_NAME_PREFIX).and_then(parse_hidden_name).unwrap_or(Self::Final(name))
    }

    /// Returns the value for [`TableRecord::name`].
    pub fn format_name(self) -> String {
        match self {
            Self::Loading { job_id, final_name } => format!("{HIDDEN_NAME_PREFIX}{job_id}:{final_name}"),
            Self::Reserved { job_id, final_name } => {
                format!("{HIDDEN_NAME_PREFIX}{job_id}{RESERVED_NAME_SEPARATOR}{final_name}")
            }
            Self::Final(name) => name.into(),
        }
    }

    /// Returns the name that the table has once it is active.
    pub fn get_final_name(self) -> &'a str {
        let (Self::Loading { final_name, .. } | Self::Reserved { final_name, .. } | Self::Final(final_name)) = self;
        final_name
    }
}

impl TableRecord {
    /// Returns whether the groups are moving leaves for the table's warm throughput.
    pub fn is_spreading(&self) -> bool {
        !self.is_deleting && self.settings.warm_throughput.is_some_and(|throughput| throughput.is_spreading)
    }

    /// Returns what the table holds.
    pub fn get_kind(&self) -> TableKind {
        match self.get_final_name() {
            LEDGER_TABLE_NAME => TableKind::Ledger,
            BACKUP_TABLE_NAME => TableKind::RestorePoints,
            JOB_TABLE_NAME => TableKind::Jobs,
            name if is_valid_table_name(name) => TableKind::User,
            name if name.starts_with(FEED_NAME_PREFIX) => TableKind::Feed,
            _ => TableKind::Staging,
        }
    }

    /// Returns the stage of the table's life cycle.
    pub fn get_state(&self) -> TableState {
        match StoredTableName::parse_name(&self.name) {
            _ if self.is_deleting => TableState::Deleting,
            StoredTableName::Loading { .. } => TableState::Loading,
            StoredTableName::Reserved { .. } => TableState::Reserved,
            StoredTableName::Final(_) => TableState::Active,
        }
    }

    /// Returns the name that the table has once it is active.
    pub fn get_final_name(&self) -> &str {
        StoredTableName::parse_name(&self.name).get_final_name()
    }

    /// Returns the job that created the table, unless that job has published it. A deletion does not change the result.
    pub fn get_job_id(&self) -> Option<u64> {
        match StoredTableName::parse_name(&self.name) {
            StoredTableName::Loading { job_id, .. } | StoredTableName::Reserved { job_id, .. } => Some(job_id),
            StoredTableName::Final(_) => None,
        }
    }

    /// Returns whether clients can use the table.
    pub fn is_active_user_table(&self) -> bool {
        self.get_kind() == TableKind::User && self.get_state() == TableState::Active
    }

    /// Returns whether the table still belongs to the job that created it.
    pub fn is_unpublished(&self) -> bool {
        matches!(self.get_state(), TableState::Loading | TableState::Reserved)
    }
}

#[cfg(test)]
mod tests {
    use super::{StoredTableName, TableKind, TableState};
    use crate::{GroupId, TableRecord};
    use coppicedb_model::{KeyAttribute, KeySchema, KeyType, TableId};

    #[test]
    fn test_released_names_give_kind_state_and_job() {
        let cases = [
            ("inventory", TableKind::User, TableState::Active, None, "inventory"),
            ("system:ledger", TableKind::Ledger, TableState::Active, None, "system:ledger"),
            ("system:backup", TableKind::RestorePoints, TableState::Active, None, "system:backup"),
            ("system:jobs", TableKind::Jobs, TableState::Active, None, "system:jobs"),
            ("system:feed:9", TableKind::Feed, TableState::Active, None, "system:feed:9"),
            ("system:load:7:inventory", TableKind::User, TableState::Loading, Some(7), "inventory"),
            ("system:load:7:reserved", TableKind::User, TableState::Loading, Some(7), "reserved"),
            ("system:load:7:reserved:reserved", TableKind::User, TableState::Reserved, Some(7), "reserved"),
            ("system:load:7:system:staging", TableKind::Staging, TableState::Loading, Some(7), "system:staging"),
        ];
        for (name, kind, state, job_id, final_name) in cases {
            assert_eq!(StoredTableName::parse_name(name).format_name(), name);
            for (is_deleting, state) in [(false, state), (true, TableState::Deleting)] {
                let hash_key = KeyAttribute { name: "id".into(), key_type: KeyType::String };
                let table = TableRecord {
                    id: TableId(5),
                    name: name.into(),
                    key_schema: KeySchema { hash_key, sort_key: None },
                    root_group_id: GroupId(1),
                    created_unix_ms: 0,
                    is_deleting,
                    settings: Default::default(),
                };
                assert_eq!(
                    (table.get_kind(), table.get_state(), table.get_job_id(), table.get_final_name()),
                    (kind, state, job_id, final_name),
                    "name={name}"
                );
            }
        }
    }
}
