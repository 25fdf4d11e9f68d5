//! One write to one item. Evaluation is a pure function of the action and the current item.

use serde::{Deserialize, Serialize};

use crate::expression::{Condition, Update, estimate_cost};
use crate::item::{Item, validate_item_size};

/// What a write does if its condition holds.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum WriteKind {
    /// Creates or replaces the item.
    Put(Item),
    /// Changes attributes, and creates a missing item unless it only removes.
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
    /// Nothing changes: a check, or a deletion or removal on a missing item.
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

impl WriteKind {
    /// Returns the effect of a write that is already decided: that of a stored intent, or of an archived change. An update
    /// then always stores its item, since one that changes nothing is neither prepared as an update nor archived.
    pub fn apply(&self, current: Option<&Item>) -> Result<Change, WriteFailure> {
        let new_item = match self {
            Self::Put(item) => validate_item_size(item.get_size_bytes()).map(|()| item.clone()),
            Self::Update(update) => update.apply(current),
            Self::Delete if current.is_some() => return Ok(Change::Delete),
            Self::Delete | Self::Check => return Ok(Change::Keep),
        };
        new_item.map(Change::Put).map_err(|error| WriteFailure::Invalid(error.to_string()))
    }
}

impl WriteAction {
    /// Decides the effect of a client's action on `current`, which is `None` for a missing item.
    pub fn evaluate(&self, current: Option<&Item>) -> Result<Change, WriteFailure> {
        if self.condition.as_ref().is_some_and(|condition| !condition.evaluate(current)) {
            return Err(WriteFailure::ConditionFailed);
        }
        if self.is_removal_from_missing_item(current) { Ok(Change::Keep) } else { self.kind.apply(current) }
    }

    /// Returns an upper bound of the bytes of `current` that the expressions of the action visit.
    pub fn estimate_cost(&self, current: Option<&Item>) -> usize {
        let update_bytes = match &self.kind {
            WriteKind::Update(update) => estimate_cost(update.split_key().1, current),
            _ => 0,
        };
        update_bytes + self.condition.as_ref().map_or(0, |condition| condition.estimate_cost(current))
    }

    /// Returns whether the action is an update with only `REMOVE` and `DELETE` actions, and `current` is missing. Such an
    /// update stores nothing.
    pub fn is_removal_from_missing_item(&self, current: Option<&Item>) -> bool {
        current.is_none() && matches!(&self.kind, WriteKind::Update(update) if update.is_removal())
    }
}
