//! A record of client operations on list-append registers, and its checker. Performs no I/O and reads no clock.
//!
//! Invariant: a register holds a list of [`WriteId`]s, starts empty and only grows by appending an id that is unique
//! in the history. Every read therefore reveals the order of all earlier writes to its register, so the checker needs
//! no search. The length of the list is the register's version.
//!
//! A client takes an [`Operation`] from the [`Planner`], executes it, fills in the completion time, the outcome and
//! the lists that it read, and adds it to a [`History`]. A run should end by reading every register (see
//! [`Planner::plan_final_reads`]), because a lost write shows only in a later read.

mod anomaly;
mod checker;
mod graph;
mod planner;
mod version_order;

use serde::{Deserialize, Serialize};

pub use anomaly::{Anomaly, CycleStep, Dependency};
pub use checker::check_history;
pub use planner::{Planner, REGISTERS_PER_GROUP};

/// Identifies a register.
pub type RegisterId = u64;
/// The element that one append adds. Unique in a history.
pub type WriteId = u64;

/// Operations in any order. Anomalies name them by index.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct History {
    /// Every operation that was invoked, including those that never completed.
    pub operations: Vec<Operation>,
}

/// One client call, with all of its retries.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Operation {
    /// The kind of request.
    pub kind: OperationKind,
    /// A time before the first try was sent. All operations use one monotonic clock.
    pub invoked_at_ns: u64,
    /// A time after the last try ended. Ignored for [`Outcome::Unknown`].
    pub completed_at_ns: u64,
    /// What the client was told.
    pub outcome: Outcome,
    /// What the operation does to each register. At most one append per register.
    pub accesses: Vec<Access>,
}

/// The kind of request, which determines the isolation that the checker requires.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum OperationKind {
    /// A read of one register.
    Read,
    /// A write to one register.
    Write,
    /// Reads of several registers at one point in time.
    ReadTransaction,
    /// Writes and condition checks that apply all or none.
    WriteTransaction,
    /// A Query, Scan or batch: each access takes effect at its own point between invocation and completion.
    Query,
}

/// What the client was told.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Outcome {
    /// The operation succeeded.
    Acknowledged,
    /// Every try was refused, so nothing may be applied.
    Refused,
    /// A condition was false, so nothing may be applied.
    ConditionFailed {
        /// The index in [`Operation::accesses`] of one condition that was reported as false.
        access_index: usize,
    },
    /// The server reported a timeout. The writes may be applied, but not after a later read that missed them.
    TimedOut,
    /// No answer arrived. The writes may be applied at any time after the invocation, or never.
    Unknown,
}

/// What an operation does to one register.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Access {
    /// Reads the list as it was before the operation's own append. Ignored unless the operation is acknowledged.
    Read {
        /// The register that is read.
        register: RegisterId,
        /// The list that was returned. Empty for an absent item.
        write_ids: Vec<WriteId>,
    },
    /// Appends one element.
    Append {
        /// The register that is written.
        register: RegisterId,
        /// The element to append.
        write_id: WriteId,
        /// The condition, if any: the length that the list must have before the append.
        expected_length: Option<usize>,
    },
    /// A condition without a write.
    Check {
        /// The register that is checked.
        register: RegisterId,
        /// The length that the list must have.
        expected_length: usize,
    },
}

impl Access {
    /// Returns the register that this access addresses.
    pub fn get_register(&self) -> RegisterId {
        match *self {
            Self::Read { register, .. } | Self::Append { register, .. } | Self::Check { register, .. } => register,
        }
    }

    /// Returns the length that this access requires, if it has a condition.
    pub fn get_expected_length(&self) -> Option<usize> {
        match *self {
            Self::Read { .. } => None,
            Self::Append { expected_length, .. } => expected_length,
            Self::Check { expected_length, .. } => Some(expected_length),
        }
    }
}
