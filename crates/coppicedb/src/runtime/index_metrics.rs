//! The metrics of secondary indexes. They have no labels, because `/metrics` must reveal no name.

use coppicedb_node::Node;

/// Returns the name, the value and the help text of each.
pub fn list_index_metrics(node: &Node) -> [(&'static str, u64, &'static str); 3] {
    let backlogs: Vec<_> =
        node.iterate_partition_leaders().flat_map(|(.., leader)| leader.list_feed_backlogs()).collect();
    let backfills = node.get_map().feeds.iterate_feeds().filter(|feed| !feed.unfilled_ranges.is_empty());
    let remaining_percents = backfills.map(|feed| (100.0 * (1.0 - feed.measure_backfill())).ceil().max(1.0) as u64);
    [
        (
            "index_lag_milliseconds",
            backlogs.iter().map(|backlog| backlog.lag_ms).max().unwrap_or(0),
            "Age of the oldest change that a group of this node has yet to deliver to an index.",
        ),
        (
            "index_backlog_bytes",
            backlogs.iter().map(|backlog| backlog.size_bytes).sum(),
            "Changes that the groups of this node have yet to deliver to indexes.",
        ),
        (
            "index_backfill_remaining_percent",
            remaining_percents.max().unwrap_or(0),
            "The unread part of the table of the least advanced backfill; 0 if there is none.",
        ),
    ]
}
