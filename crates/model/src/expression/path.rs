//! Document paths. A path is a sequence of `NAME` and `INDEX` nodes, so an ancestor is a byte prefix.

use std::cmp::Ordering;
use std::fmt::Write;

use smallvec::SmallVec;

use crate::error::{Result, ValidationError, format_excerpt};
use crate::node::{Node, compare_names, find_entry, iterate_nodes, read_node, tag};

/// Returns the value at `path` in an item's `entries`.
#[inline]
pub(crate) fn resolve_path<'a>(entries: &'a [u8], path: &[u8]) -> Option<Node<'a>> {
    iterate_nodes(path).try_fold(Node { tag: tag::MAP, payload: entries }, |parent, segment| {
        match (parent.tag, segment.tag) {
            (tag::MAP, tag::NAME) => find_entry(parent.payload, segment.payload),
            (tag::LIST, tag::INDEX) => parent.iterate_children().nth(get_index(segment)),
            _ => None,
        }
    })
}

pub(super) fn get_index(segment: Node<'_>) -> usize {
    segment.payload.first_chunk().map_or(0, |index| u32::from_be_bytes(*index) as usize)
}

/// Returns the name if `node` is the path of a top-level attribute.
pub(crate) fn get_attribute_name(node: Node<'_>) -> Option<&[u8]> {
    let mut segments = node.payload;
    let name = read_node(&mut segments)?.payload;
    (node.tag == tag::PATH && segments.is_empty()).then_some(name)
}

/// Calls `visit` with each path in the expression `node`.
pub(crate) fn visit_paths<'a>(node: Node<'a>, visit: &mut impl FnMut(&'a [u8])) {
    if node.tag == tag::PATH {
        visit(node.payload);
    } else if !node.is_value() {
        node.iterate_children().for_each(|child| visit_paths(child, visit));
    }
}

pub(super) fn format_path(path: &[u8]) -> String {
    let mut text = String::new();
    for segment in iterate_nodes(path) {
        let separator = if text.is_empty() { "[" } else { ", " };
        let result = match segment.tag {
            tag::INDEX => write!(text, "{separator}[{}]", get_index(segment)),
            _ => write!(text, "{separator}{}", format_excerpt(segment.payload)),
        };
        result.expect("writing to a String cannot fail");
    }
    text + "]"
}

/// An update action or a projected path, during a descent into an item.
#[derive(Clone, Copy)]
pub(super) struct Target<'a> {
    /// The segments below the current position.
    pub path: &'a [u8],
    pub node: Node<'a>,
}

/// Returns a target for each action node or path node in `nodes`.
#[inline]
pub(super) fn collect_targets(nodes: &[u8]) -> SmallVec<[Target<'_>; 8]> {
    let is_path = |node: Node<'_>| node.tag == tag::PATH;
    iterate_nodes(nodes)
        .map(|node| Target { path: if is_path(node) { node } else { Node::from_encoded(node.payload) }.payload, node })
        .collect()
}

/// Groups sorted `targets` by their next segment, and removes that segment from their paths.
#[inline]
pub(super) fn descend_targets<'a, 'b>(
    targets: &'b mut [Target<'a>],
) -> impl Iterator<Item = (Node<'a>, &'b mut [Target<'a>])> {
    let groups = targets.chunk_by_mut(|left, right| Node::from_encoded(left.path) == Node::from_encoded(right.path));
    groups.filter_map(|group| {
        let segment = group.iter_mut().fold(None, |_, target| read_node(&mut target.path))?;
        Some((segment, group))
    })
}

/// Appends the action or path `nodes` in document order. Overlapping and conflicting paths are errors.
pub(super) fn write_sorted_targets(nodes: &[u8], output: &mut Vec<u8>) -> Result<()> {
    let mut targets = collect_targets(nodes);
    targets.sort_by(|left, right| match find_divergence(left.path, right.path) {
        Some((left, right)) => left.tag.cmp(&right.tag).then(compare_names(left.payload, right.payload)),
        None => left.path.len().cmp(&right.path.len()),
    });
    for pair in targets.windows(2) {
        let relation = match find_divergence(pair[0].path, pair[1].path).map(|(left, right)| left.tag.cmp(&right.tag)) {
            Some(Ordering::Equal) => continue,
            Some(_) => "conflict",
            None => "overlap",
        };
        return Err(ValidationError::new(format!(
            "Two document paths {relation} with each other; must remove or rewrite one of these paths; \
             path one: {}, path two: {}",
            format_path(pair[0].path),
            format_path(pair[1].path)
        )));
    }
    targets.iter().for_each(|target| target.node.write(output));
    Ok(())
}

/// Returns the first segments that differ, or `None` if one path is a prefix of the other.
fn find_divergence<'a>(left: &'a [u8], right: &'a [u8]) -> Option<(Node<'a>, Node<'a>)> {
    iterate_nodes(left).zip(iterate_nodes(right)).find(|(left, right)| left != right)
}
