//! The requests with which backups read a group, and with which restores and imports fill it.

use crate::{GroupId, GroupRequest, GroupResult, TableRecord, Timestamp};
use bytes::Bytes;
use coppicedb_model::{Item, Key, KeyRange, TableId, Value, WriteKind};
use serde::{Deserialize, Serialize};
use std::{sync::Arc, time::Duration};

/// Groups log their changes while a table of this name exists. Its id is the backup's *epoch*, and its
/// items are the points that are not yet archived.
pub const BACKUP_TABLE_NAME: &str = "system:backup";
/// The table with the state of the backup and of jobs. It holds credentials, so its changes are never logged.
pub const JOB_TABLE_NAME: &str = "system:jobs";
/// Precedes the job id in the name of a table that a job has created.
pub const HIDDEN_NAME_PREFIX: &str = "system:load:";
/// Precedes the final name within the name of a restored table whose tokens are being loaded.
pub const RESERVED_NAME_SEPARATOR: &str = ":reserved:";
/// A leader ends a pause of its writes after this time, whatever happens to the backup.
pub const MAX_WRITE_PAUSE: Duration = Duration::from_millis(50);
const TOKEN_ATTRIBUTE: &str = "token";

/// Returns whether the table `name` holds the state of backups and jobs.
pub fn is_backup_state_table(name: &str) -> bool {
    matches!(name, BACKUP_TABLE_NAME | JOB_TABLE_NAME)
}

/// Returns the name that the table `name` reserves. No other table can be created with it.
pub fn parse_reserved_name(name: &str) -> Option<&str> {
    name.rsplit_once(RESERVED_NAME_SEPARATOR).map(|(_, reserved_name)| reserved_name)
}

/// Returns whether a job will give the table `name` a name that clients can use. A job's staging table never gets one.
pub fn is_unpublished_table(name: &str) -> bool {
    let Some((_, suffix)) = name.strip_prefix(HIDDEN_NAME_PREFIX).and_then(|name| name.split_once(':')) else {
        return false;
    };
    crate::is_valid_table_name(parse_reserved_name(name).unwrap_or(suffix))
}

/// The final or [reserving](parse_reserved_name) name of a table that a job has loaded, with the settings that would have disturbed the job.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct TablePublication {
    pub table_id: TableId,
    pub name: String,
    pub is_deletion_protected: bool,
    pub time_to_live_attribute: Option<String>,
}

/// One change of an item. With references for `K` and `W`, it is encoded without a copy.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ChangeRecord<K = Key, W = WriteKind> {
    /// When the change was applied. Sequences ascend for each group and for each key.
    pub sequence: Timestamp,
    /// The commit timestamp, which is at most `sequence`.
    pub timestamp: Timestamp,
    /// The item.
    pub key: K,
    /// The action and not its result, since commuting updates are not applied in the order of their timestamps.
    pub kind: W,
    /// The checksum of an update's result.
    pub checksum: u32,
}

impl ChangeRecord {
    /// Returns the value of [`Self::checksum`] for an update that gives `item`.
    pub fn compute_checksum(item: &Item) -> u32 {
        xxhash_rust::xxh3::xxh3_64(item.as_bytes()) as u32
    }
}

/// A committed `ClientRequestToken`, independent of the group that holds it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ArchivedToken {
    /// The start of its ledger key.
    pub position: Key,
    /// The hash of its ledger key.
    pub id: u128,
    /// The hash of its transaction's actions, which names their tables.
    pub digest: u128,
    /// The commit timestamp of its transaction.
    pub timestamp: Timestamp,
    /// The hybrid time at which its lifetime ends.
    pub expiry: Timestamp,
}

impl ArchivedToken {
    /// Returns its change record, which puts an item of the ledger table.
    pub fn to_record(&self, sequence: Timestamp) -> ChangeRecord {
        let text = format!("{:x}:{:x}:{:x}", self.id, self.digest, self.expiry.0);
        let kind = WriteKind::Put(Item::from_attributes([(TOKEN_ATTRIBUTE, Value::from_string(&text))]));
        ChangeRecord { sequence, timestamp: self.timestamp, key: self.position.clone(), kind, checksum: 0 }
    }

    /// Returns `None` for the change of a user's item.
    pub fn from_record(record: ChangeRecord) -> Option<Self> {
        let ChangeRecord { timestamp, key: position, kind: WriteKind::Put(item), .. } = record else { return None };
        let text = item.get_attribute(TOKEN_ATTRIBUTE).filter(|_| TableId::from_key(&position) == TableId::LEDGER)?;
        let mut numbers = text.as_str()?.split(':').map(|text| u128::from_str_radix(text, 16).ok());
        let (id, digest, expiry) = (numbers.next()??, numbers.next()??, Timestamp(numbers.next()?? as u64));
        Some(Self { position, id, digest, timestamp, expiry })
    }
}

/// A position in a group's change log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogPosition {
    /// The records before the position have this sequence or a lower one.
    pub sequence: Timestamp,
    /// The size of all records before the position.
    pub logged_bytes: u64,
    /// How often the log has overflowed and dropped its records.
    pub gap_count: u64,
    /// The epoch of the log.
    pub epoch: TableId,
}

/// The state of a group's change log at one moment.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct LogMark {
    /// The end of the log.
    pub end: LogPosition,
    /// Below the commit timestamp of every later change of the group, and of the ranges that have left it since the
    /// archived position.
    pub resolved: Timestamp,
    /// A map with this version has every group that a range has left for.
    pub map_version: u64,
    /// The existing tables that a job has loaded.
    pub loaded_table_ids: Vec<TableId>,
    /// A job must wait until the log is archived.
    pub is_backlogged: bool,
}

/// All items of `range` as they were at `sequence`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct BasePage {
    pub range: KeyRange,
    pub sequence: Timestamp,
    pub items: Vec<(Key, Item)>,
}

/// An idempotent request. Any of them is answered by `Outdated` if it comes from a backup or a job that has moved on.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub enum ArchiveRequest {
    /// Starts the log of `epoch` if necessary, and frees it up to `archived`, if given. Answered by `Mark`.
    Mark { epoch: TableId, archived: Option<LogPosition> },
    /// Reads the next records with a sequence above `after`. Answered by `Log`.
    ReadLog { after: Timestamp, through: LogPosition },
    /// Reads the start of `range`, without waiting for intents and without adding heat. Answered by `Page`.
    ReadPage { epoch: TableId, range: KeyRange },
    /// Stores those of the first items that the group owns. Answered by `Loaded`.
    Load(Vec<(Key, Item)>),
    /// Reads the next of the group's tokens. Answered by `Tokens`.
    ReadTokens { epoch: TableId, first_sequence: u64 },
    /// Stores those of the first tokens that the group owns, with the lifetimes that they had at `source_time`. Answered
    /// by `Loaded`. With `can_use_reserve`, a full disk takes them too.
    LoadTokens { tokens: Vec<ArchivedToken>, source_time: Timestamp, can_use_reserve: bool },
    /// Refuses every later `Load` of these tables. Answered by `Done`.
    FinishLoad(Vec<TableId>),
    /// Answered by `Done` once a quorum has confirmed the leader. The controller answers it too.
    Ping,
    /// Has the controller name all of `tables` or none. Answered by `Done` or `NameInUse`.
    Publish { tables: Vec<TablePublication>, created_unix_ms: u64 },
    /// Cuts `range` out of its leaf and migrates it. Answered by `Placed` once `destination` owns its start.
    PlaceRange { range: KeyRange, destination: GroupId },
    /// Issues a timestamp above those of all earlier writes and votes of the group, and below those of all later ones,
    /// whichever leader executes them. Answered by `Issued`.
    IssueTimestamp,
    /// Answered at once, without a confirmation of the leader: by `Done` if its budget allows a pause of the writes.
    Probe,
    /// Defers the group's writes and prepares for up to [`MAX_WRITE_PAUSE`]. Answered by `Paused` at once.
    PauseWrites { pause_id: u64 },
    /// Gives all later writes a timestamp above `timestamp`, and ends the pause. Answered by `Done` if that has lasted.
    ResumeWrites { pause_id: u64, timestamp: Timestamp },
    /// Asks the controller whether the tables of `map_version` were still current `age` ago, and at `timestamp`. Answered
    /// by `Done` if it knows that, by `ChangedTables` if it knows the changes up to `timestamp`, and otherwise by `Outdated`.
    ConfirmTables { map_version: u64, timestamp: Timestamp, age: std::time::Duration },
}

impl ArchiveRequest {
    /// Returns the key whose owner executes the request, unless it addresses a group.
    pub fn get_key(&self) -> Option<&Key> {
        match self {
            Self::ReadPage { range, .. } | Self::PlaceRange { range, .. } => Some(&range.start),
            Self::LoadTokens { tokens, .. } => tokens.first().map(|token| &token.position),
            Self::Load(items) => items.first().map(|(key, _)| key),
            Self::Mark { .. }
            | Self::ReadLog { .. }
            | Self::ReadTokens { .. }
            | Self::FinishLoad(_)
            | Self::Ping
            | Self::IssueTimestamp
            | Self::Probe
            | Self::PauseWrites { .. }
            | Self::ResumeWrites { .. }
            | Self::ConfirmTables { .. }
            | Self::Publish { .. } => None,
        }
    }
}

/// The answer to an [`ArchiveRequest`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub enum ArchiveResponse {
    Mark(LogMark),
    /// The encoded [`ChangeRecord`]s up to `last_sequence`.
    Log {
        records: Bytes,
        last_sequence: Timestamp,
    },
    Page(BasePage),
    /// `next_sequence` is `None` at the end.
    Tokens {
        tokens: Vec<ArchivedToken>,
        next_sequence: Option<u64>,
    },
    Loaded {
        item_count: usize,
    },
    /// An item differs from the one that its key already has.
    DuplicateKey,
    /// Nothing is loaded, because a disk that the group needs is full.
    DiskFull,
    /// See [`LogMark::map_version`].
    Done {
        map_version: u64,
    },
    Placed,
    /// No earlier write of the group has a higher timestamp.
    Paused(Timestamp),
    Issued(Timestamp),
    NameInUse(String),
    Outdated,
    /// The oldest change first.
    ChangedTables(Vec<ChangedTable>),
}

/// A table's record after a change, or `None` if the change has removed it.
pub type ChangedTable = (TableId, Option<Arc<TableRecord>>);

/// A request of a backup or a job to the node that it runs in. No client can send one.
#[derive(Clone, Debug, PartialEq)]
#[allow(missing_docs)]
#[expect(clippy::large_enum_variant, reason = "`ClientRequest::Job` boxes it")]
pub enum JobRequest {
    /// Sends an idempotent request to `group_id`, or else to the owner of its key. Answered by `Call`.
    Call { group_id: Option<GroupId>, request: GroupRequest },
    /// Waits, beyond any deadline, for a task of [`GroupRequest::PollTask`]. Answered by `Task`.
    TakeTask,
    /// Stores the result for the next poll. Answered by `Done`.
    FinishTask { task_id: u64, result: Bytes },
    /// Answered by `Clock`.
    ReadClock,
    /// Takes this many bytes from the item cache for the running tasks, in place of the earlier amount. `None` changes
    /// nothing. Answered by `Memory`.
    ReserveMemory(Option<u64>),
    /// Answered by `FeedQueues`.
    ListFeedQueues,
    /// Looks the keys up in the node's route cache. Answered by `Owners`.
    FindOwners(Vec<Key>),
}

/// The answer to a [`JobRequest`].
#[derive(Clone, Debug, PartialEq)]
#[allow(missing_docs)]
pub enum JobResponse {
    Call(GroupResult),
    Task {
        task_id: u64,
        payload: Bytes,
    },
    Done,
    Clock(Timestamp),
    /// The most that the item cache can give.
    Memory {
        limit_bytes: u64,
    },
    /// The group and the state of each queue with records, among the groups that the node leads.
    FeedQueues(Vec<(GroupId, crate::FeedQueueState)>),
    /// The presumed owner of each key, or `None` if the node's map lacks its table.
    Owners(Vec<Option<GroupId>>),
}
