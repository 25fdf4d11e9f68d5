//! Applies a bound update by merging its sorted actions with the sorted entries of an item.
//!
//! Unchanged runs are copied as bytes, and the size header is adjusted by the difference. Operands and list indexes
//! always refer to the item before the update.

use std::cmp::Ordering;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::Projection;
use super::binder::bind_with_values;
use super::path::{Target, collect_targets, descend_targets, get_attribute_name, get_index, resolve_path};
use crate::decimal::Decimal;
use crate::error::{Result, ValidationError};
use crate::item::{self, HEADER_BYTES, Item, MAX_ITEM_BYTES, MAX_NESTING_LEVELS};
use crate::node::{Node, begin_node, end_chunk, iterate_nodes, read_node, seek_entry, tag, write_chunk};
use crate::value::{ELEMENT_OVERHEAD_BYTES, count_levels, get_value_size};

/// No valid item has a larger encoding. It stops an update that copies a large attribute many times.
const MAX_ENCODED_BYTES: usize = 4 * MAX_ITEM_BYTES;

/// An update expression with its placeholders replaced, and the key attributes of its item.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Update(pub(super) Bytes);

impl Update {
    /// Parses `text` for the item with the key `key_json`. `values_json` can be empty or hold unused values.
    pub fn parse(text: &str, key_json: &str, values_json: &str) -> Result<Self> {
        let key_attributes = Item::from_json(key_json)?;
        bind_with_values(values_json, |binder| binder.bind_update(Some(text), &key_attributes))
    }

    /// Returns the size of the encoded update.
    pub fn get_size_bytes(&self) -> usize {
        self.0.len()
    }

    /// Returns the paths that the update writes, for `UPDATED_OLD` and `UPDATED_NEW`.
    pub fn get_target_paths(&self) -> Projection {
        let mut paths = Vec::new();
        iterate_nodes(self.split_key().1).for_each(|action| Node::from_encoded(action.payload).write(&mut paths));
        Projection(paths.into())
    }

    /// Returns whether the update has actions, and all are `REMOVE` or `DELETE`.
    pub(crate) fn is_removal(&self) -> bool {
        let actions = self.split_key().1;
        !actions.is_empty() && iterate_nodes(actions).all(|action| matches!(action.tag, tag::REMOVE | tag::DELETE))
    }

    /// Returns the value placeholder's value that a `SET` action assigns to the top-level attribute `name`.
    pub(crate) fn find_assigned_value(&self, name: &str) -> Option<Node<'_>> {
        iterate_nodes(self.split_key().1).filter(|action| action.tag == tag::SET).find_map(|action| {
            let [path, operand] = action.get_operands();
            (get_attribute_name(path) == Some(name.as_bytes()) && operand.is_value()).then_some(operand)
        })
    }

    /// Returns the updated item. A missing item starts with only its key attributes.
    pub fn apply(&self, current: Option<&Item>) -> Result<Item> {
        let (key_entries, actions) = self.split_key();
        let (entries, size_bytes) = match current {
            Some(item) => (item.get_entries(), item.get_size_bytes()),
            None => (key_entries, item::get_entries_size(key_entries)),
        };
        let mut output = Vec::with_capacity(HEADER_BYTES + entries.len() + actions.len());
        output.extend_from_slice(&[0; HEADER_BYTES]);
        let mut rewriter = Rewriter { old_entries: entries, output, added_bytes: 0, removed_bytes: 0 };
        rewriter.rewrite_map(entries, &mut collect_targets(actions), 1)?;
        let size_bytes = (size_bytes + rewriter.added_bytes).saturating_sub(rewriter.removed_bytes);
        if size_bytes > MAX_ITEM_BYTES {
            return Err(create_size_error());
        }
        item::set_size_header(size_bytes, &mut rewriter.output);
        Ok(Item::from_encoded(rewriter.output.into()))
    }

    /// Returns the entries of the key attributes, and the action nodes.
    pub(crate) fn split_key(&self) -> (&[u8], &[u8]) {
        let mut actions = &self.0[..];
        (read_node(&mut actions).map_or(&[], |key| key.payload), actions)
    }
}

struct Rewriter<'a> {
    old_entries: &'a [u8],
    output: Vec<u8>,
    /// The change of the size under DynamoDB's rule.
    added_bytes: usize,
    removed_bytes: usize,
}

impl<'a> Rewriter<'a> {
    /// `level` is the nesting level of the entries.
    fn rewrite_map(&mut self, mut entries: &'a [u8], targets: &mut [Target<'a>], level: usize) -> Result<()> {
        let element_overhead = if level == 1 { 0 } else { ELEMENT_OVERHEAD_BYTES };
        for (segment, group) in descend_targets(targets) {
            let (preceding, old_value) = seek_entry(&mut entries, segment.payload);
            self.output.extend_from_slice(preceding);
            let start = self.output.len();
            write_chunk(segment.payload, &mut self.output);
            if !self.rewrite_element(old_value, group, level, element_overhead + segment.payload.len())? {
                self.output.truncate(start);
            }
        }
        self.output.extend_from_slice(entries);
        Ok(())
    }

    fn rewrite_list(&mut self, mut elements: &'a [u8], targets: &mut [Target<'a>], level: usize) -> Result<()> {
        let mut next_index = 0;
        for (segment, group) in descend_targets(targets) {
            let run = elements;
            while next_index < get_index(segment) && read_node(&mut elements).is_some() {
                next_index += 1;
            }
            self.output.extend_from_slice(&run[..run.len() - elements.len()]);
            next_index += 1;
            self.rewrite_element(read_node(&mut elements), group, level, ELEMENT_OVERHEAD_BYTES)?;
        }
        self.output.extend_from_slice(elements);
        Ok(())
    }

    /// Appends the new value of a map entry or list element, and returns whether it has one. `overhead_bytes` is the
    /// size of the element without its value.
    fn rewrite_element(
        &mut self,
        old_value: Option<Node<'a>>,
        targets: &mut [Target<'a>],
        level: usize,
        overhead_bytes: usize,
    ) -> Result<bool> {
        let Target { path, node: action } = targets[0];
        if !path.is_empty() {
            let parent = old_value.ok_or_else(create_path_error)?;
            let start = begin_node(parent.tag, &mut self.output);
            match (parent.tag, Node::from_encoded(path).tag) {
                (tag::MAP, tag::NAME) => self.rewrite_map(parent.payload, targets, level + 1)?,
                (tag::LIST, tag::INDEX) => self.rewrite_list(parent.payload, targets, level + 1)?,
                _ => return Err(create_path_error()),
            }
            end_chunk(start, &mut self.output);
            return Ok(true);
        }
        let start = self.output.len();
        self.apply_action(action, old_value)?;
        self.validate_length()?;
        self.removed_bytes += old_value.map_or(0, |value| overhead_bytes + get_value_size(value));
        let Some(new_value) = read_node(&mut &self.output[start..]) else { return Ok(false) };
        if level - 1 + count_levels(new_value) > MAX_NESTING_LEVELS {
            return Err(item::create_nesting_error());
        }
        self.added_bytes += overhead_bytes + get_value_size(new_value);
        Ok(true)
    }

    /// Appends the value that results from `action`, or nothing if the action removes the element.
    fn apply_action(&mut self, action: Node<'a>, old_value: Option<Node<'a>>) -> Result<()> {
        let [_, operand] = action.get_operands();
        match (action.tag, old_value) {
            (tag::SET, _) => return self.write_operand(operand),
            (tag::ADD, None) => operand.write(&mut self.output),
            (tag::ADD | tag::DELETE, Some(old_value)) if old_value.tag != operand.tag => {
                return Err(create_type_error());
            }
            (tag::ADD, Some(old_value)) if old_value.tag == tag::NUMBER => {
                return self
                    .write_sum(Decimal::from_encoded(old_value.payload), Decimal::from_encoded(operand.payload));
            }
            (tag::ADD | tag::DELETE, Some(old_value)) => self.merge_sets(old_value, operand, action.tag == tag::ADD),
            _ => {}
        }
        Ok(())
    }

    /// Replaces paths and `if_not_exists` with what they select. The result is a value, a sum or `list_append`.
    fn resolve_operand(&self, operand: Node<'a>) -> Result<Node<'a>> {
        match operand.tag {
            tag::PATH => resolve_path(self.old_entries, operand.payload).ok_or_else(create_operand_error),
            tag::IF_NOT_EXISTS => {
                let [path, default] = operand.get_operands();
                resolve_path(self.old_entries, path.payload).map_or_else(|| self.resolve_operand(default), Ok)
            }
            _ => Ok(operand),
        }
    }

    fn write_operand(&mut self, operand: Node<'a>) -> Result<()> {
        let operand = self.resolve_operand(operand)?;
        match operand.tag {
            tag::PLUS | tag::MINUS => {
                let resolve_number = |term| match self.resolve_operand(term)? {
                    Node { tag: tag::NUMBER, payload } => Ok(Decimal::from_encoded(payload)),
                    _ => Err(create_type_error()),
                };
                let [left, right] = operand.get_operands();
                let left = resolve_number(left)?;
                let right = resolve_number(right)?;
                self.write_sum(left, if operand.tag == tag::PLUS { right } else { -right })?;
            }
            tag::LIST_APPEND => {
                let start = begin_node(tag::LIST, &mut self.output);
                self.write_list_elements(operand)?;
                end_chunk(start, &mut self.output);
            }
            _ => operand.write(&mut self.output),
        }
        Ok(())
    }

    fn write_list_elements(&mut self, operand: Node<'a>) -> Result<()> {
        let list = self.resolve_operand(operand)?;
        match list.tag {
            tag::LIST_APPEND => list.iterate_children().try_for_each(|child| self.write_list_elements(child)),
            tag::LIST => {
                self.output.extend_from_slice(list.payload);
                self.validate_length()
            }
            _ => Err(create_type_error()),
        }
    }

    fn write_sum(&mut self, left: Decimal, right: Decimal) -> Result<()> {
        let start = begin_node(tag::NUMBER, &mut self.output);
        left.try_add(right)?.encode(&mut self.output);
        end_chunk(start, &mut self.output);
        Ok(())
    }

    /// Appends the union or the difference of two sets, or nothing if that is empty.
    fn merge_sets(&mut self, old_set: Node<'_>, operand: Node<'_>, is_union: bool) {
        let node_start = self.output.len();
        let start = begin_node(old_set.tag, &mut self.output);
        let mut old_members = old_set.iterate_members().peekable();
        let mut operands = operand.iterate_members().peekable();
        loop {
            let ordering = match (old_members.peek(), operands.peek()) {
                (Some(old_member), Some(operand)) => old_member.cmp(operand),
                (Some(_), None) => Ordering::Less,
                (None, Some(_)) => Ordering::Greater,
                (None, None) => break,
            };
            let member = match ordering {
                Ordering::Less => old_members.next(),
                Ordering::Equal => old_members.next().and(operands.next()).filter(|_| is_union),
                Ordering::Greater => operands.next().filter(|_| is_union),
            };
            if let Some(member) = member {
                write_chunk(member, &mut self.output);
            }
        }
        if self.output.len() == start { self.output.truncate(node_start) } else { end_chunk(start, &mut self.output) }
    }

    fn validate_length(&self) -> Result<()> {
        if self.output.len() > MAX_ENCODED_BYTES { Err(create_size_error()) } else { Ok(()) }
    }
}

// Applications compare these messages with DynamoDB's, so nothing is appended to them.

fn create_size_error() -> ValidationError {
    ValidationError::new("Item size to update has exceeded the maximum allowed size")
}

fn create_operand_error() -> ValidationError {
    ValidationError::new("The provided expression refers to an attribute that does not exist in the item")
}

fn create_path_error() -> ValidationError {
    ValidationError::new("The document path provided in the update expression is invalid for update")
}

fn create_type_error() -> ValidationError {
    ValidationError::new("An operand in the update expression has an incorrect data type")
}
