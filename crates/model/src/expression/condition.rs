//! Evaluates a bound condition on an encoded item. Evaluation cannot fail: a missing attribute or a type mismatch
//! makes a comparison false, except that it makes `<>` true.

use std::cmp::Ordering;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::binder::bind_with_values;
use super::path::{resolve_path, visit_paths};
use crate::decimal::Decimal;
use crate::error::Result;
use crate::item::Item;
use crate::node::{Node, iterate_entries, tag};

/// A condition, filter or key condition with its placeholders replaced.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Condition(pub(super) Bytes);

impl Condition {
    /// Parses `text` with values such as `{":v":{"N":"1"}}`. `values_json` can be empty or hold unused values.
    pub fn parse(text: &str, values_json: &str) -> Result<Self> {
        bind_with_values(values_json, |binder| binder.bind_condition(text))
    }

    /// Returns whether the condition holds for `item`, which is `None` for a missing item.
    pub fn evaluate(&self, item: Option<&Item>) -> bool {
        evaluate_node(Node::from_encoded(&self.0), item.map_or(&[], Item::get_entries))
    }

    /// Returns an upper bound of the bytes of `item` that [`Self::evaluate`] visits.
    pub fn estimate_cost(&self, item: Option<&Item>) -> usize {
        super::estimate_cost(&self.0, item)
    }

    /// Returns the size of the encoded condition.
    pub fn get_size_bytes(&self) -> usize {
        self.0.len()
    }

    /// Returns whether a path starts with the top-level attribute `name`.
    pub fn references_attribute(&self, name: &str) -> bool {
        let mut is_referenced = false;
        visit_paths(Node::from_encoded(&self.0), &mut |path| {
            is_referenced |= Node::from_encoded(path).payload == name.as_bytes();
        });
        is_referenced
    }

    /// Returns the top-level attribute of each path.
    pub fn collect_attribute_names(&self) -> Vec<String> {
        let mut names = Vec::new();
        visit_paths(Node::from_encoded(&self.0), &mut |path| {
            names.push(String::from_utf8_lossy(Node::from_encoded(path).payload).into_owned());
        });
        names
    }

    /// Returns the terms that the condition is the conjunction of.
    pub(crate) fn collect_conjuncts(&self) -> SmallVec<[Node<'_>; 4]> {
        fn push_conjuncts<'a>(node: Node<'a>, conjuncts: &mut SmallVec<[Node<'a>; 4]>) {
            match node.tag {
                tag::AND => node.iterate_children().for_each(|child| push_conjuncts(child, conjuncts)),
                _ => conjuncts.push(node),
            }
        }
        let mut conjuncts = SmallVec::new();
        push_conjuncts(Node::from_encoded(&self.0), &mut conjuncts);
        conjuncts
    }
}

/// An evaluated operand.
#[derive(Clone, Copy)]
enum Operand<'a> {
    Missing,
    Value(Node<'a>),
    /// The result of `size`.
    Count(usize),
}

impl<'a> Operand<'a> {
    fn evaluate(node: Node<'a>, entries: &'a [u8]) -> Self {
        match node.tag {
            tag::PATH => resolve_path(entries, node.payload).map_or(Self::Missing, Self::Value),
            tag::SIZE => match Self::evaluate(Node::from_encoded(node.payload), entries) {
                Self::Value(value) => count_elements(value).map_or(Self::Missing, Self::Count),
                _ => Self::Missing,
            },
            _ => Self::Value(node),
        }
    }

    /// Returns `None` unless both operands are strings, numbers or binary values of one type.
    fn compare(self, other: Self) -> Option<Ordering> {
        match (self, other) {
            (Self::Value(left), Self::Value(right)) if left.tag == right.tag && left.is_ordered() => {
                Some(left.payload.cmp(right.payload))
            }
            (Self::Count(left), Self::Count(right)) => Some(left.cmp(&right)),
            (Self::Count(count), Self::Value(right)) if right.tag == tag::NUMBER => {
                Some(encode_count(count)[..].cmp(right.payload))
            }
            (Self::Value(_), Self::Count(_)) => other.compare(self).map(Ordering::reverse),
            _ => None,
        }
    }

    fn is_equal(self, other: Self) -> bool {
        match (self, other) {
            (Self::Value(left), Self::Value(right)) => left == right,
            _ => self.compare(other) == Some(Ordering::Equal),
        }
    }

    fn contains(self, element: Self) -> bool {
        let Self::Value(container) = self else { return false };
        match (container.tag, element) {
            (tag::STRING | tag::BINARY, Self::Value(part)) => {
                part.tag == container.tag && memchr::memmem::find(container.payload, part.payload).is_some()
            }
            (_, Self::Count(count)) => {
                self.contains(Operand::Value(Node { tag: tag::NUMBER, payload: &encode_count(count) }))
            }
            (tag::LIST, _) => container.iterate_children().any(|child| Self::Value(child).is_equal(element)),
            _ => container.get_member_tag().is_some_and(|tag| {
                container.iterate_members().any(|payload| Self::Value(Node { tag, payload }).is_equal(element))
            }),
        }
    }
}

fn encode_count(count: usize) -> Vec<u8> {
    let mut encoded = Vec::new();
    Decimal::from(count as i64).encode(&mut encoded);
    encoded
}

/// Returns the result of `size`. The size of a string is its length in UTF-16 code units.
fn count_elements(value: Node<'_>) -> Option<usize> {
    match value.tag {
        tag::STRING => Some(std::str::from_utf8(value.payload).ok()?.encode_utf16().count()),
        tag::BINARY => Some(value.payload.len()),
        tag::LIST => Some(value.iterate_children().count()),
        tag::MAP => Some(iterate_entries(value.payload).count()),
        _ => value.get_member_tag().map(|_| value.iterate_members().count()),
    }
}

fn evaluate_node(node: Node<'_>, entries: &[u8]) -> bool {
    let mut children = node.iterate_children();
    match node.tag {
        tag::AND => children.all(|child| evaluate_node(child, entries)),
        tag::OR => children.any(|child| evaluate_node(child, entries)),
        tag::NOT => !children.any(|child| evaluate_node(child, entries)),
        _ => evaluate_predicate(node, entries),
    }
}

fn evaluate_predicate(node: Node<'_>, entries: &[u8]) -> bool {
    let mut operands = node.iterate_children().map(|child| Operand::evaluate(child, entries));
    let mut read_operand = || operands.next().unwrap_or(Operand::Missing);
    let first = read_operand();
    let second = read_operand();
    match (node.tag, first, second) {
        (tag::EQUAL, ..) => first.is_equal(second),
        (tag::NOT_EQUAL, ..) => !first.is_equal(second),
        (tag::LESS, ..) => first.compare(second).is_some_and(Ordering::is_lt),
        (tag::LESS_OR_EQUAL, ..) => first.compare(second).is_some_and(Ordering::is_le),
        (tag::GREATER, ..) => first.compare(second).is_some_and(Ordering::is_gt),
        (tag::GREATER_OR_EQUAL, ..) => first.compare(second).is_some_and(Ordering::is_ge),
        (tag::BETWEEN, ..) => {
            first.compare(second).is_some_and(Ordering::is_ge)
                && first.compare(read_operand()).is_some_and(Ordering::is_le)
        }
        (tag::IN, ..) => first.is_equal(second) || operands.any(|candidate| first.is_equal(candidate)),
        (tag::ATTRIBUTE_EXISTS, Operand::Value(_), _) | (tag::ATTRIBUTE_NOT_EXISTS, Operand::Missing, _) => true,
        (tag::ATTRIBUTE_TYPE, Operand::Value(value), Operand::Value(type_name)) => {
            type_name.tag == tag::STRING && value.get_type_name().as_bytes() == type_name.payload
        }
        (tag::BEGINS_WITH, Operand::Value(value), Operand::Value(prefix)) => {
            matches!((value.tag, prefix.tag), (tag::STRING, tag::STRING) | (tag::BINARY, tag::BINARY))
                && value.payload.starts_with(prefix.payload)
        }
        (tag::CONTAINS, ..) => first.contains(second),
        _ => false,
    }
}
