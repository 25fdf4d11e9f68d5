//! Selects paths from an item. The paths are sorted and disjoint, so one pass over the item finds them all.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::binder::bind_with_values;
use super::path::{Target, collect_targets, descend_targets, get_index};
use crate::error::Result;
use crate::item::{HEADER_BYTES, Item};
use crate::node::{Node, begin_node, end_chunk, seek_entry, tag, write_chunk};

/// A set of document paths.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Projection(pub(super) Bytes);

impl Projection {
    /// Parses a projection expression that has no placeholders.
    pub fn parse(text: &str) -> Result<Self> {
        bind_with_values("", |binder| binder.bind_projection(text))
    }

    /// Returns the values of `item` at the paths, inside their ancestors. The result can be empty.
    pub fn apply(&self, item: &Item) -> Item {
        let mut output = Vec::with_capacity(256);
        output.extend_from_slice(&[0; HEADER_BYTES]);
        let root = Node { tag: tag::MAP, payload: item.get_entries() };
        project_elements(root, &mut collect_targets(&self.0), &mut output);
        Item::from_unsized_buffer(output)
    }

    /// Returns the top-level attribute of each path.
    pub fn collect_attribute_names(&self) -> Vec<String> {
        let targets = collect_targets(&self.0).into_iter();
        targets.map(|target| String::from_utf8_lossy(Node::from_encoded(target.path).payload).into_owned()).collect()
    }

    /// Returns the size of the encoded paths.
    pub fn get_size_bytes(&self) -> usize {
        self.0.len()
    }
}

/// Appends the selected entries of a map or elements of a list.
fn project_elements(parent: Node<'_>, targets: &mut [Target<'_>], output: &mut Vec<u8>) {
    let mut entries = parent.payload;
    let mut elements = parent.iterate_children();
    let mut next_index = 0;
    for (segment, group) in descend_targets(targets) {
        let start = output.len();
        let child = match (parent.tag, segment.tag) {
            (tag::MAP, tag::NAME) => {
                seek_entry(&mut entries, segment.payload).1.inspect(|_| write_chunk(segment.payload, output))
            }
            (tag::LIST, tag::INDEX) => {
                let skipped_count = get_index(segment).saturating_sub(next_index);
                next_index = get_index(segment) + 1;
                elements.nth(skipped_count)
            }
            _ => None,
        };
        if !child.is_some_and(|child| project_value(child, group, output)) {
            output.truncate(start);
        }
    }
}

/// Returns whether any part of `value` is selected.
fn project_value(value: Node<'_>, targets: &mut [Target<'_>], output: &mut Vec<u8>) -> bool {
    if targets[0].path.is_empty() {
        value.write(output);
        return true;
    }
    let start = begin_node(value.tag, output);
    project_elements(value, targets, output);
    end_chunk(start, output);
    output.len() > start
}
