//! Evaluates actions within the limits for one action and for one turn.

use super::BlockReason;
use crate::versions::ChangeTracker;
use coppicedb_model::{
    CHEAP_EVALUATION_BYTES, Change, EvaluationBudget, Item, MAX_EVALUATION_BYTES, WriteFailure, WriteKind,
};
use coppicedb_protocol::{FeedCatalog, ItemWrite, MonotonicTime, WriteRejection};
use smallvec::SmallVec;
use std::collections::BTreeMap;

/// Keeps the expensive work of one turn within one [`EvaluationBudget`], so that heartbeats and other requests pass
/// between them.
#[derive(Default)]
pub(crate) struct TurnBudget {
    /// Identifies the turn.
    turn_time: MonotonicTime,
    budget: EvaluationBudget,
}

/// The larger of an item's sizes before and after an action.
#[derive(Clone, Copy)]
pub(super) struct PeakItemSize {
    /// Under DynamoDB's rule.
    pub(super) size_bytes: usize,
    pub(super) encoded_bytes: usize,
}

impl PeakItemSize {
    pub(super) fn from_change(current: Option<&Item>, change: &Change) -> Self {
        let new_item = if let Change::Put(item) = change { Some(item) } else { None };
        let items = current.into_iter().chain(new_item);
        Self {
            size_bytes: items.clone().map(Item::get_size_bytes).max().unwrap_or(0),
            encoded_bytes: items.map(|item| item.as_bytes().len()).max().unwrap_or(0),
        }
    }
}

/// The results of a prepare's expensive actions by their index, each with the group's change count at its evaluation.
pub(super) type SavedResults = BTreeMap<usize, (u64, Result<PeakItemSize, WriteFailure>)>;
/// Both have an element for each action of a prepare.
pub(super) type PrepareEvaluation = (SmallVec<[Option<WriteRejection>; 4]>, SmallVec<[PeakItemSize; 4]>);

fn create_rejection(write: &ItemWrite, current: Option<&Item>, failure: WriteFailure) -> WriteRejection {
    WriteRejection { failure, item: current.filter(|_| write.returned_items.old_on_failure).cloned() }
}

/// Like [`coppicedb_model::WriteAction::evaluate`], and also refuses an item with an invalid index key.
fn evaluate_action(feeds: &FeedCatalog, write: &ItemWrite, current: Option<&Item>) -> Result<Change, WriteFailure> {
    let change = write.action.evaluate(current)?;
    if feeds.is_captured_key(&write.key)
        && let Change::Put(item) = &change
    {
        let updated_item = current.filter(|_| matches!(write.action.kind, WriteKind::Update(_)));
        feeds
            .validate_item(&write.key, item, updated_item)
            .map_err(|error| WriteFailure::Invalid(error.to_string()))?;
    }
    Ok(change)
}

impl TurnBudget {
    /// Succeeds if work of `cost_bytes` can run in the turn at `now`. The first of a turn always can.
    pub(super) fn reserve_work(&mut self, now: MonotonicTime, cost_bytes: usize) -> Result<(), BlockReason> {
        if cost_bytes <= CHEAP_EVALUATION_BYTES {
            return Ok(());
        }
        if self.turn_time != now {
            *self = Self { turn_time: now, ..Self::default() };
        }
        self.budget.spend_bytes(cost_bytes.min(MAX_EVALUATION_BYTES)).map_err(|_| BlockReason::FullTurn)
    }

    /// Evaluates `write` on the item's `current` value, or rejects it if that costs more than one action may.
    pub(super) fn evaluate_write(
        &mut self,
        now: MonotonicTime,
        feeds: &FeedCatalog,
        write: &ItemWrite,
        current: Option<&Item>,
    ) -> Result<Result<Change, WriteRejection>, BlockReason> {
        let cost_bytes = write.action.estimate_cost(current);
        let result = match EvaluationBudget::default().spend_bytes(cost_bytes) {
            Ok(()) => {
                self.reserve_work(now, cost_bytes)?;
                evaluate_action(feeds, write, current)
            }
            Err(error) => Err(WriteFailure::Invalid(error.to_string())),
        };
        Ok(result.map_err(|failure| create_rejection(write, current, failure)))
    }

    /// Returns the rejection and the item size of each of `writes` on its value in `current_items`. The expensive ones can
    /// take several turns. They share no item, so each result stays valid until the next write or prepare of its key.
    pub(super) fn evaluate_prepare(
        &mut self,
        now: MonotonicTime,
        feeds: &FeedCatalog,
        changes: &ChangeTracker,
        writes: &[ItemWrite],
        current_items: &[Option<Item>],
        saved_results: &mut SavedResults,
    ) -> Result<PrepareEvaluation, BlockReason> {
        saved_results.retain(|&index, &mut (change_count, _)| {
            !changes.has_imported_since(change_count) && changes.is_unchanged_since(&writes[index].key, change_count)
        });
        let pairs = writes.iter().zip(current_items.iter().map(Option::as_ref)).enumerate();
        let mut cheap_cost_bytes = 0;
        for (index, (write, current)) in pairs.clone() {
            if saved_results.contains_key(&index) {
                continue;
            }
            let cost_bytes = write.action.estimate_cost(current);
            if cost_bytes <= CHEAP_EVALUATION_BYTES {
                cheap_cost_bytes += cost_bytes;
            } else {
                let result = self.evaluate_write(now, feeds, write, current)?.map_err(|rejection| rejection.failure);
                let result = result.map(|change| PeakItemSize::from_change(current, &change));
                saved_results.insert(index, (changes.get_change_count(), result));
            }
        }
        self.reserve_work(now, cheap_cost_bytes)?;
        let results = pairs.map(|(index, (write, current))| {
            let result = match saved_results.get(&index) {
                Some((_, result)) => result.clone(),
                None => {
                    evaluate_action(feeds, write, current).map(|change| PeakItemSize::from_change(current, &change))
                }
            };
            match result {
                Ok(size) => (None, size),
                Err(failure) => {
                    (Some(create_rejection(write, current, failure)), PeakItemSize::from_change(current, &Change::Keep))
                }
            }
        });
        Ok(results.unzip())
    }
}
