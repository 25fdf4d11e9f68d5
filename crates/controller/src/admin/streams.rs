//! The streams in the status of a cluster.

use coppicedb_protocol::{ClusterMap, GroupLoad, StreamLoad, StreamState, StreamViewType, format_feed_table_name};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// One stream of a [`super::types::ClusterStatus`]. Its figures omit the groups without a leader, and count one replica.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct StreamStatus {
    pub table: String,
    pub created_unix_ms: u64,
    pub state: StreamState,
    pub view_type: StreamViewType,
    /// Those of the latest generation.
    pub shard_count: u16,
    pub retention_seconds: u64,
    /// The name under which `tree` shows the records of each generation, oldest first.
    pub hidden_tables: Vec<String>,
    pub size_bytes: u64,
    /// The size in the cluster after a whole retention period at the present rate of records.
    pub projected_size_bytes: u64,
    /// The age of the oldest change that is not delivered to it.
    pub lag_ms: u64,
    /// The size of all such changes.
    pub backlog_bytes: u64,
}

impl StreamStatus {
    /// Returns how much the stream will still grow at the present rate.
    pub fn compute_growth_bytes(&self) -> u64 {
        self.projected_size_bytes.saturating_sub(self.size_bytes)
    }
}

/// The object store that takes the older records of streams.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct StreamArchiveStatus {
    pub destination: String,
    pub local_retention_seconds: u64,
    /// Why some nodes cannot use it.
    pub errors: Vec<String>,
}

pub(super) fn describe_archive(map: &ClusterMap) -> Option<StreamArchiveStatus> {
    let archive = map.feeds.archive.as_ref()?;
    let errors = archive.errors.iter();
    Some(StreamArchiveStatus {
        destination: archive.location.url.clone(),
        local_retention_seconds: archive.local_retention_seconds,
        errors: errors.map(|(node_id, error)| format!("node {node_id}: {error}")).collect(),
    })
}

pub(super) fn list_streams<'a>(
    map: &ClusterMap,
    loads: impl Iterator<Item = &'a GroupLoad> + Clone,
) -> Vec<StreamStatus> {
    let stream_loads = StreamLoad::sum_by_feed(loads.clone());
    let mut streams = BTreeMap::new();
    for (feed, stream) in map.feeds.iterate_feeds().filter_map(|feed| Some((feed, feed.get_stream()?))) {
        let status = streams.entry((&stream.table_name, stream.created_unix_ms)).or_insert_with(|| StreamStatus {
            table: stream.table_name.clone(),
            created_unix_ms: stream.created_unix_ms,
            state: feed.get_stream_state(),
            view_type: stream.view_type,
            shard_count: 0,
            retention_seconds: feed.retention_seconds,
            hidden_tables: Vec::new(),
            size_bytes: 0,
            projected_size_bytes: 0,
            lag_ms: 0,
            backlog_bytes: 0,
        });
        let load = stream_loads.get(&feed.id).copied().unwrap_or_default();
        (status.state, status.shard_count) = (feed.get_stream_state(), stream.shard_count);
        status.hidden_tables.push(format_feed_table_name(feed.id));
        status.size_bytes += load.size_bytes;
        status.projected_size_bytes += map.feeds.project_size(&load);
        for backlog in loads.clone().flat_map(|load| &load.feed_backlogs).filter(|backlog| backlog.feed_id == feed.id) {
            status.lag_ms = status.lag_ms.max(backlog.lag_ms);
            status.backlog_bytes += backlog.size_bytes;
        }
    }
    streams.into_values().collect()
}
