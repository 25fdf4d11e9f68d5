//! Derives from an action how it depends on and changes each path of an item.
//!
//! A claim on a path covers its descendants. A path is cut off before its first list index, because a write to a list
//! element can shift or append other elements.

use smallvec::SmallVec;

use crate::decimal::Decimal;
use crate::expression::{Condition, Update, normalize_comparison, resolve_path, visit_paths};
use crate::item::Item;
use crate::node::{Node, iterate_entries, iterate_nodes, read_node, tag};

/// Numbers are tracked in units of `10^-FRACTION_DIGITS`. A finer or larger number is claimed like any other value.
const FRACTION_DIGITS: u8 = 12;
/// Any number of units below this has at most 38 digits, and the sum of a few such numbers fits in an `i128`.
pub(super) const MAX_UNITS: i128 = 10_i128.pow(37);

pub(super) type Path = SmallVec<[u8; 24]>;

/// How an action uses a number that other actions can add to. All fields are in fixed-point units.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct NumericAccess {
    /// What the action adds.
    pub delta: Option<i128>,
    /// The inclusive bounds that the condition requires before the action.
    pub lower_bound: Option<i128>,
    pub upper_bound: Option<i128>,
}

#[derive(Clone, Copy, Debug)]
pub(super) enum Access {
    /// The action depends on the exact value.
    Read,
    /// The action changes the value in a way that commutes with nothing.
    Write,
    /// The action creates this key attribute, with the value that every other action would give it.
    Create,
    /// The value is a number, or is missing and counts as zero.
    Numeric(NumericAccess),
}

#[derive(Debug)]
pub(super) struct Claim {
    pub path: Path,
    pub access: Access,
}

/// The claims of one action. A path has at most one numeric claim.
pub(super) type Claims = SmallVec<[Claim; 2]>;

/// Returns the claims of an action that succeeds on `current`.
pub(super) fn collect_claims(update: Option<&Update>, condition: Option<&Condition>, current: Option<&Item>) -> Claims {
    let mut collector = Collector { entries: current.map_or(&[], Item::get_entries), claims: Claims::new() };
    if let Some((key_entries, actions)) = update.map(Update::split_key) {
        iterate_nodes(actions).for_each(|action| collector.claim_action(action));
        for (name, _) in iterate_entries(if current.is_none() { key_entries } else { &[] }) {
            let mut path = Vec::new();
            Node { tag: tag::NAME, payload: name }.write(&mut path);
            collector.push_claim(&path, Access::Create);
        }
    }
    for conjunct in condition.map(Condition::collect_conjuncts).unwrap_or_default() {
        if collector.claim_bounds(conjunct).is_none() {
            collector.claim_reads(conjunct);
        }
    }
    collector.claims
}

/// Returns `value` in fixed-point units if it is a number in the tracked range.
pub(super) fn convert_to_units(value: Node<'_>) -> Option<i128> {
    let number = (value.tag == tag::NUMBER).then(|| Decimal::from_encoded(value.payload))?;
    number.to_fixed_point(FRACTION_DIGITS).filter(|units| units.abs() < MAX_UNITS)
}

struct Collector<'a> {
    entries: &'a [u8],
    claims: Claims,
}

impl Collector<'_> {
    fn push_claim(&mut self, path: &[u8], access: Access) {
        self.claims.push(Claim { path: Path::from_slice(truncate_at_index(path)), access });
    }

    fn claim_reads(&mut self, expression: Node<'_>) {
        visit_paths(expression, &mut |path| self.push_claim(path, Access::Read));
    }

    fn claim_action(&mut self, action: Node<'_>) {
        let [target, operand] = action.get_operands();
        if let Some(delta) = self.find_delta(action) {
            return self.push_claim(
                target.payload,
                Access::Numeric(NumericAccess { delta: Some(delta), ..Default::default() }),
            );
        }
        self.push_claim(target.payload, Access::Write);
        self.claim_reads(operand);
    }

    /// Returns the constant that `action` adds to its target, if that is all it does.
    fn find_delta(&self, action: Node<'_>) -> Option<i128> {
        let [target, operand] = action.get_operands();
        let old_value = resolve_path(self.entries, target.payload);
        if !is_map_path(target) || old_value.is_some_and(|value| convert_to_units(value).is_none()) {
            return None;
        }
        let is_target = |term: Node<'_>| {
            let [path, default] = term.get_operands();
            let is_equivalent_default = || old_value.is_some() || convert_to_units(default) == Some(0);
            term == target || (term.tag == tag::IF_NOT_EXISTS && path == target && is_equivalent_default())
        };
        let [left, right] = operand.get_operands();
        match (action.tag, operand.tag) {
            (tag::ADD, _) => convert_to_units(operand),
            (tag::SET, tag::PLUS) if is_target(left) => convert_to_units(right),
            (tag::SET, tag::PLUS) if is_target(right) => convert_to_units(left),
            (tag::SET, tag::MINUS) if is_target(left) => convert_to_units(right).map(|units| -units),
            _ => None,
        }
    }

    /// Claims `conjunct` if it only requires an existing number to be within constant bounds.
    fn claim_bounds(&mut self, conjunct: Node<'_>) -> Option<()> {
        let (operator, [path, operand, upper_operand]) = normalize_comparison(conjunct);
        if !is_map_path(path) {
            return None;
        }
        let units = convert_to_units(operand);
        let (lower_bound, upper_bound) = match operator {
            tag::ATTRIBUTE_EXISTS => (None, None),
            tag::EQUAL => (Some(units?), units),
            tag::LESS => (None, Some(units? - 1)),
            tag::LESS_OR_EQUAL => (None, Some(units?)),
            tag::GREATER => (Some(units? + 1), None),
            tag::GREATER_OR_EQUAL => (Some(units?), None),
            tag::BETWEEN => (Some(units?), Some(convert_to_units(upper_operand)?)),
            _ => return None,
        };
        convert_to_units(resolve_path(self.entries, path.payload)?)?;
        let existing = self.claims.iter_mut().find_map(|claim| match &mut claim.access {
            Access::Numeric(access) if claim.path[..] == *path.payload => Some(access),
            _ => None,
        });
        match existing {
            Some(access) => {
                access.lower_bound = access.lower_bound.max(lower_bound);
                access.upper_bound = access.upper_bound.into_iter().chain(upper_bound).min();
            }
            None => {
                self.push_claim(path.payload, Access::Numeric(NumericAccess { delta: None, lower_bound, upper_bound }))
            }
        }
        Some(())
    }
}

/// Returns whether `node` is a path without a list index.
fn is_map_path(node: Node<'_>) -> bool {
    node.tag == tag::PATH && truncate_at_index(node.payload).len() == node.payload.len()
}

fn truncate_at_index(path: &[u8]) -> &[u8] {
    let mut rest = path;
    while rest.first() == Some(&tag::NAME) && read_node(&mut rest).is_some() {}
    &path[..path.len() - rest.len()]
}
