//! The streams in `coppice status`.

use super::backup::format_retention;
use super::{format_reported_value, format_size, format_table};
use coppicedb_controller::{ClusterStatus, StreamArchiveStatus, StreamStatus};

/// Streams should leave this fraction of the free space to the tables and to repairs.
const RESERVED_SPACE_DIVISOR: u64 = 4;

fn format_space_warning(streams: &[StreamStatus], replica_count: u64, free_bytes: u64) -> String {
    let growth_bytes = streams.iter().map(StreamStatus::compute_growth_bytes).fold(0, u64::saturating_add);
    let needed_bytes = growth_bytes.saturating_mul(replica_count);
    if needed_bytes <= free_bytes - free_bytes / RESERVED_SPACE_DIVISOR {
        return String::new();
    }
    format!(
        "WARNING: at the present rate, the streams need another {} with their replicas, and the disks have {} free. Full \
         disks refuse writes. Shorten the retention with `coppice admin set-stream`, set a stream archive, or add nodes.\n",
        format_size(needed_bytes),
        format_size(free_bytes)
    )
}

fn format_archive(archive: &StreamArchiveStatus) -> String {
    let age = format_retention(archive.local_retention_seconds);
    format!("The records of streams move to {} after {age}.\n", archive.destination)
}

pub(super) fn format_streams(status: &ClusterStatus) -> String {
    let archive = status.stream_archive.as_deref().map(format_archive).unwrap_or_default();
    if status.streams.is_empty() {
        return archive;
    }
    let rows = status.streams.iter().map(|stream| {
        [
            stream.table.clone(),
            format!("{:?}", stream.state).to_lowercase(),
            stream.shard_count.to_string(),
            format_reported_value(status, format!("{} ms", stream.lag_ms)),
            format_retention(stream.retention_seconds),
            format_reported_value(status, format_size(stream.size_bytes)),
            format_reported_value(status, format_size(stream.projected_size_bytes)),
        ]
    });
    let table = format_table(["TABLE", "STREAM", "SHARDS", "LAG", "RETENTION", "SIZE", "PROJECTED"], rows);
    format!("\n{table}\n{archive}")
}

pub(super) fn format_stream_warnings(status: &ClusterStatus) -> String {
    let errors = status.stream_archive.iter().flat_map(|archive| &archive.errors);
    let text: String = errors.map(|error| format!("WARNING: the stream archive fails on {error}\n")).collect();
    let replica_count = status.groups.iter().map(|group| group.members.len() as u64).max().unwrap_or(1);
    // The nodes of one machine can share a volume, whose space must count once.
    let data_nodes = status.nodes.iter().filter(|node| node.up && !node.is_gateway_only);
    let volumes = data_nodes.map(|node| ((&node.machine, node.disk_capacity_bytes), node.disk_free_bytes));
    let free_bytes = volumes.collect::<std::collections::BTreeMap<_, _>>().values().sum();
    text + &format_space_warning(&status.streams, replica_count, free_bytes)
}

#[cfg(test)]
mod tests {
    use super::*;
    use serde_json::json;

    #[test]
    fn test_warning_counts_the_remaining_growth_of_all_replicas() {
        let stream = json!({
            "table": "wallets", "created_unix_ms": 1, "state": "ENABLED", "view_type": "KEYS_ONLY", "shard_count": 4,
            "retention_seconds": 60, "hidden_tables": [], "size_bytes": 100, "projected_size_bytes": 200, "lag_ms": 0,
            "backlog_bytes": 0,
        });
        let streams = [serde_json::from_value(stream).unwrap()];
        assert_eq!(format_space_warning(&streams, 3, 400), "");
        assert!(format_space_warning(&streams, 3, 396).contains("need another 300 B with their replicas"));
    }
}
