//! The violations that the checker reports. Every `operation` field is an index into the history.

use serde::{Deserialize, Serialize};

use super::{RegisterId, WriteId};

/// Why one operation must precede another in every serial order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Dependency {
    /// The next operation appended after this one's append to the register.
    WriteWrite(RegisterId),
    /// The next operation observed this one's append to the register.
    WriteRead(RegisterId),
    /// This operation observed the register without the next one's append.
    ReadWrite(RegisterId),
    /// This operation completed before the next one was invoked.
    RealTime,
}

/// One operation of a dependency cycle.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CycleStep {
    /// The index of the operation.
    pub operation: usize,
    /// Why it precedes the operation of the next step. The last step precedes the first.
    pub precedes_by: Dependency,
}

/// A violation of a guarantee.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[expect(missing_docs, reason = "each variant's message describes its fields")]
pub enum Anomaly {
    #[error("invalid history: operation={operation} reuses write_id={write_id}")]
    ReusedWriteId { operation: usize, write_id: WriteId },
    #[error("operation={operation} read write_id={write_id}, which no operation appended to register={register}")]
    UnwrittenValue { operation: usize, register: RegisterId, write_id: WriteId },
    #[error("duplicated write: operation={operation} read write_id={write_id} twice in register={register}")]
    DuplicatedWrite { operation: usize, register: RegisterId, write_id: WriteId },
    #[error("operation={operation} and other_operation={other_operation} read diverging lists of register={register}")]
    DivergingReads { operation: usize, other_operation: usize, register: RegisterId },
    #[error("operation={operation} was refused or failed its condition, but register={register} contains its write")]
    RefusedWriteApplied { operation: usize, register: RegisterId },
    #[error("lost write: operation={operation} on register={register} is in no read, later reader={reader} included")]
    LostWrite { operation: usize, register: RegisterId, reader: usize },
    #[error("stale read: reader={reader} missed the earlier acknowledged operation={operation} on register={register}")]
    StaleRead { operation: usize, register: RegisterId, reader: usize },
    #[error("operation={operation} timed out, later reader={reader} missed it on register={register}, then it applied")]
    LateWrite { operation: usize, register: RegisterId, reader: usize },
    #[error("operation={operation} applied although register={register} did not have length={length}")]
    ConditionIgnored { operation: usize, register: RegisterId, length: usize },
    #[error("operation={operation} failed its condition although register={register} had length={length}")]
    FalseConditionFailure { operation: usize, register: RegisterId, length: usize },
    #[error("not strictly serializable: dependency cycle steps={steps:?}")]
    Cycle { steps: Vec<CycleStep> },
}
