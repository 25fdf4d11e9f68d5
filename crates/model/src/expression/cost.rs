//! Bounds the work of evaluating expressions, before it starts.
//!
//! The cost is the number of an item's encoded bytes that an evaluation can visit. Each path passes the names of the
//! top-level attributes, and at most all of the attribute with which it starts.

use super::path::visit_paths;
use crate::error::{Result, ValidationError};
use crate::item::Item;
use crate::node::{Node, compare_names, iterate_entries, iterate_nodes};

/// The most that one action, or the filter of one page, may cost. That takes up to about 0.15 s.
pub const MAX_EVALUATION_BYTES: usize = 128 << 20;
/// An action that costs at most this can be evaluated several times, and delays no other request.
pub const CHEAP_EVALUATION_BYTES: usize = 512 << 10;
/// What passing a top-level attribute costs beside its name.
const ENTRY_COST_BYTES: usize = 3;

/// Returns an upper bound of the cost of the expression `nodes` on `item`. It takes at most one pass over the item's
/// top-level attributes.
pub(crate) fn estimate_cost(nodes: &[u8], item: Option<&Item>) -> usize {
    let Some(entries) = item.map(Item::get_entries) else { return 0 };
    let mut path_count = 0;
    iterate_nodes(nodes).for_each(|node| visit_paths(node, &mut |_| path_count += 1));
    if path_count * entries.len() <= CHEAP_EVALUATION_BYTES / 64 {
        return path_count * entries.len();
    }
    let attributes: Vec<_> = iterate_entries(entries).collect();
    let mut cost_bytes = path_count * attributes.iter().map(|(name, _)| name.len() + ENTRY_COST_BYTES).sum::<usize>();
    for node in iterate_nodes(nodes) {
        visit_paths(node, &mut |path| {
            let name = Node::from_encoded(path).payload;
            let index = attributes.binary_search_by(|(other_name, _)| compare_names(other_name, name));
            cost_bytes += index.map_or(0, |index| attributes[index].1.payload.len());
        });
    }
    cost_bytes
}

/// The part of [`MAX_EVALUATION_BYTES`] that was spent.
#[derive(Clone, Copy, Debug, Default)]
pub struct EvaluationBudget {
    spent_bytes: usize,
}

impl EvaluationBudget {
    /// Spends `cost_bytes`, or nothing if that exceeds what is left.
    pub fn spend_bytes(&mut self, cost_bytes: usize) -> Result<()> {
        let total_bytes = self.spent_bytes + cost_bytes;
        if total_bytes > MAX_EVALUATION_BYTES {
            return Err(ValidationError::new(format!(
                "The expressions can read evaluation_bytes={total_bytes}, which exceeds the limit of \
                 {MAX_EVALUATION_BYTES}; each path counts the size of its top-level attribute"
            )));
        }
        self.spent_bytes = total_bytes;
        Ok(())
    }

    /// Returns the sum of the costs that were accepted.
    pub fn get_spent_bytes(self) -> usize {
        self.spent_bytes
    }
}
