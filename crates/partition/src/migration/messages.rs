//! The requests that the two groups of a migration exchange. Each is idempotent and names its migration.

use super::recovery::RecoveryStep;
use crate::change_log::ArchiveSettings;
use crate::feed::FeedHandoff;
use crate::intents::IntentRecord;
use crate::intents::clock::{IntentClock, IntentTime};
use crate::retention::RecordBatch;
use crate::tree::LeafRecord;
use bytes::Bytes;
use coppicedb_model::{Key, KeyRange};
use coppicedb_protocol::{GroupId, GroupRequest, MonotonicTime, Term, Timestamp, encode};
use serde::{Deserialize, Serialize};

/// Unique in the cluster, since only one leader of the source group has this term.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct MigrationId {
    pub(super) source: GroupId,
    pub(super) term: Term,
    pub(super) ordinal: u64,
}

/// Committed state of the range. The destination applies chunks in sequence.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Chunk {
    pub(super) sequence: u64,
    /// Current values. `None` is a deleted item.
    pub(super) items: Vec<(Key, Option<Bytes>)>,
    pub(super) records: RecordBatch,
}

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct MovedLeaf {
    pub(super) record: LeafRecord,
    pub(super) write_rate: f64,
    pub(super) read_rate: f64,
}

/// Everything that the destination lacks at the seal. The source logs it, so any later leader can deliver it.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Handoff {
    pub(super) last_chunk: Chunk,
    pub(super) leaves: Vec<MovedLeaf>,
    /// Intents and outcome markers, with their staged items.
    pub(super) intents: Vec<(IntentRecord, Option<Bytes>)>,
    pub(super) high_water: Timestamp,
    pub(super) attempt_floor: Timestamp,
    /// When each of `intents` was prepared, by the source's clock. A record of format version 3 ends before this field.
    pub(super) prepare_times: Vec<IntentTime>,
    /// A record of a format version up to 8 ends before this field.
    pub(super) feeds: FeedHandoff,
}

#[derive(Clone, Serialize, Deserialize)]
pub(super) enum Step {
    /// To the destination. `generation` is the highest among the range's leaves.
    Reserve { range: KeyRange, generation: u64, archive_settings: ArchiveSettings },
    /// To the destination.
    Stage(Chunk),
    /// To the destination, after the seal is committed.
    Activate(Handoff),
    /// To the destination, after the source has aborted.
    Discard,
    /// To the source: accepted while the migration can still be sealed or activated.
    CheckAlive,
    /// To the destination, in place of a chunk or a handoff (`None`) that may have arrived. The answer is that of the
    /// step itself, or [`Reply::Busy`] if it must be sent again.
    CheckReceived { chunk_sequence: Option<u64> },
    /// From a group that is being recovered.
    Recovery(RecoveryStep),
    /// Like `Activate`, with the ascending indexes of the intents that no probe has seen. Since format version 10.
    ActivateWithRevocableIntents(Handoff, Vec<usize>),
}

impl Step {
    pub(super) fn build_request(&self, id: MigrationId, clock: IntentClock, now: MonotonicTime) -> GroupRequest {
        GroupRequest::Internal(encode(&(id, self, clock.read_time(now))))
    }

    /// Returns the small step that asks for the result of this one, if this one can be large.
    pub(super) fn create_check(&self) -> Option<Self> {
        match self {
            Self::Stage(chunk) => Some(Self::CheckReceived { chunk_sequence: Some(chunk.sequence) }),
            _ => self.get_handoff().map(|_| Self::CheckReceived { chunk_sequence: None }),
        }
    }

    pub(super) fn get_handoff(&self) -> Option<&Handoff> {
        match self {
            Self::Activate(handoff) | Self::ActivateWithRevocableIntents(handoff, _) => Some(handoff),
            _ => None,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(super) enum Reply {
    Accepted,
    /// Send the step again later.
    Busy,
    Refused,
    /// The range is active, and the source must repeat the step until intents on deleted tables are resolved.
    Resolving,
}
