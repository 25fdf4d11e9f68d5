//! The metrics of secondary indexes and streams. They have no labels, because `/metrics` must reveal no name.

use coppicedb_node::Node;
use coppicedb_protocol::FeedBacklog;

/// Returns the name, the value and the help text of each.
pub fn list_index_metrics(node: &Node) -> [(&'static str, u64, &'static str); 8] {
    let feeds = &node.get_map().feeds;
    let is_stream =
        |backlog: &FeedBacklog| feeds.get_feed(backlog.feed_id).is_some_and(|feed| feed.get_stream().is_some());
    let leaders = || node.iterate_partition_leaders().map(|(.., leader)| leader);
    let (stream_backlogs, backlogs): (Vec<_>, Vec<_>) =
        leaders().flat_map(|leader| leader.list_feed_backlogs()).partition(is_stream);
    let stream_loads: Vec<_> = leaders().flat_map(|leader| leader.list_stream_loads()).collect();
    let projected_sizes = stream_loads.iter().map(|load| feeds.project_size(load));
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
        (
            "stream_lag_milliseconds",
            stream_backlogs.iter().map(|backlog| backlog.lag_ms).max().unwrap_or(0),
            "Age of the oldest change that a group of this node has yet to deliver to a stream.",
        ),
        (
            "stream_backlog_bytes",
            stream_backlogs.iter().map(|backlog| backlog.size_bytes).sum(),
            "Changes that the groups of this node have yet to deliver to streams.",
        ),
        (
            "stream_size_bytes",
            stream_loads.iter().map(|load| load.size_bytes).sum(),
            "Records of streams in the groups that this node leads.",
        ),
        (
            "stream_projected_size_bytes",
            projected_sizes.sum(),
            "The records that the groups of this node would hold at the present rate.",
        ),
        (
            "stream_archive_failing",
            feeds.archive.as_ref().is_some_and(|archive| archive.errors.contains_key(&node.get_node_id())).into(),
            "1 if this node has reported that it cannot use the stream archive.",
        ),
    ]
}
