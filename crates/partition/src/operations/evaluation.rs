//! Evaluates the actions of a request within the limits for one request and for one turn.

use super::BlockReason;
use coppicedb_model::{CHEAP_EVALUATION_BYTES, Change, EvaluationBudget, Item, WriteFailure};
use coppicedb_protocol::{ItemWrite, MonotonicTime, WriteRejection};
use smallvec::SmallVec;

/// Keeps the expensive evaluations of one turn within one [`EvaluationBudget`], so that heartbeats and other requests
/// pass between them.
#[derive(Default)]
pub(crate) struct Evaluator {
    /// Identifies the turn.
    turn_time: MonotonicTime,
    turn_budget: EvaluationBudget,
}

impl Evaluator {
    /// Succeeds if work of `cost_bytes` can run in the turn at `now`. The first of a turn always can.
    pub(super) fn reserve_work(&mut self, now: MonotonicTime, cost_bytes: usize) -> Result<(), BlockReason> {
        if cost_bytes <= CHEAP_EVALUATION_BYTES {
            return Ok(());
        }
        if self.turn_time != now {
            *self = Self { turn_time: now, ..Self::default() };
        }
        let cost_bytes = cost_bytes.min(coppicedb_model::MAX_EVALUATION_BYTES);
        self.turn_budget.spend_bytes(cost_bytes).map_err(|_| BlockReason::FullTurn)
    }

    /// Evaluates each of `writes` on its value in `current_items`. One that exceeds the request's budget is rejected.
    pub(super) fn evaluate_writes(
        &mut self,
        now: MonotonicTime,
        writes: &[ItemWrite],
        current_items: &[Option<Item>],
    ) -> Result<SmallVec<[Result<Change, WriteRejection>; 4]>, BlockReason> {
        let pairs = writes.iter().zip(current_items.iter().map(Option::as_ref));
        let mut budget = EvaluationBudget::default();
        let admissions: SmallVec<[_; 4]> =
            pairs.clone().map(|(write, current)| budget.spend_bytes(write.action.estimate_cost(current))).collect();
        self.reserve_work(now, budget.get_spent_bytes())?;
        let results = pairs.zip(admissions).map(|((write, current), admission)| {
            let admission = admission.map_err(|error| WriteFailure::Invalid(error.to_string()));
            admission.and_then(|()| write.action.evaluate(current)).map_err(|failure| WriteRejection {
                failure,
                item: current.filter(|_| write.returned_items.old_on_failure).cloned(),
            })
        });
        Ok(results.collect())
    }
}
