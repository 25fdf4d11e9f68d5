//! One write to one item. Evaluation is a pure function of the action and the current item.

use serde::{Deserialize, Serialize};

use crate::expression::{Condition, Update};
use crate::item::{Item, validate_item_size};

/// What a write does if its condition holds.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum WriteKind {
    /// Creates or replaces the item.
    Put(Item),
    /// Changes attributes, and creates the item if it is missing.
    Update(Update),
    /// Deletes the item.
    Delete,
    /// Only evaluates the condition.
    Check,
}

/// A conditional write.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WriteAction {
    /// The write.
    pub kind: WriteKind,
    /// Must be true for the current item.
    pub condition: Option<Condition>,
}

/// The effect of a successful write.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Change {
    /// Store this item.
    Put(Item),
    /// Delete the existing item.
    Delete,
    /// Nothing changes: a check, or the deletion of a missing item.
    Keep,
}

/// Why a write was not applied.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum WriteFailure {
    /// The condition is false.
    #[error("The conditional request failed")]
    ConditionFailed,
    /// The write cannot apply to the current item: a wrong operand type, a numeric overflow or an exceeded limit.
    #[error("{0}")]
    Invalid(String),
}

impl WriteAction {
    /// Returns the effect of the action on `current`, which is `None` for a missing item.
    pub fn evaluate(&self, current: Option<&Item>) -> Result<Change, WriteFailure> {
        if self.condition.as_ref().is_some_and(|condition| !condition.evaluate(current)) {
            return Err(WriteFailure::ConditionFailed);
        }
        let new_item = match &self.kind {
            WriteKind::Put(item) => validate_item_size(item.get_size_bytes()).map(|()| item.clone()),
            WriteKind::Update(update) => update.apply(current),
            WriteKind::Delete if current.is_some() => return Ok(Change::Delete),
            WriteKind::Delete | WriteKind::Check => return Ok(Change::Keep),
        };
        new_item.map(Change::Put).map_err(|error| WriteFailure::Invalid(error.to_string()))
    }
}
