//! The text forms of streams, shards, positions and iterators. Consumer libraries parse the first three.

use crate::error::{ApiError, ApiResult};
use crate::table_cache::format_table_arn;
use coppicedb_feed::ShardCursor;
use coppicedb_protocol::{ClusterMap, MapPosition, StreamPosition, StreamSchema, Timestamp, is_valid_table_name};
use std::fmt;
use time::OffsetDateTime;

/// Added to a position, so that all sequence numbers have 30 digits and compare alike as text and as numbers.
const SEQUENCE_NUMBER_BASE: u128 = 10_u128.pow(29);
/// Of an invalid value in its error message.
const MAX_QUOTED_BYTES: usize = 400;

fn create_format_error(parameter: &str, text: &str) -> ApiError {
    ApiError::from_invalid_input(format!(
        "Invalid {parameter}: {:?}",
        &text[..text.floor_char_boundary(MAX_QUOTED_BYTES)]
    ))
}

/// Returns the `StreamLabel`: the time of the stream's creation in ISO 8601, without a zone.
pub(super) fn format_label(created_unix_ms: u64) -> String {
    let time = OffsetDateTime::from_unix_timestamp_nanos(i128::from(created_unix_ms) * 1_000_000);
    let time = time.unwrap_or(OffsetDateTime::UNIX_EPOCH);
    let (hour, minute, second, millisecond) = time.to_hms_milli();
    format!("{}T{hour:02}:{minute:02}:{second:02}.{millisecond:03}", time.date())
}

/// The parts of a `StreamArn` that identify a stream. Streams are listed in this order.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct StreamName {
    pub table_name: String,
    pub label: String,
}

impl StreamName {
    pub fn new(table_name: &str, created_unix_ms: u64) -> Self {
        Self { table_name: table_name.into(), label: format_label(created_unix_ms) }
    }

    pub fn from_schema(stream: &StreamSchema) -> Self {
        Self::new(&stream.table_name, stream.created_unix_ms)
    }

    /// Accepts any region and account.
    pub fn parse_arn(parameter: &str, arn: &str) -> ApiResult<Self> {
        let resource = arn.strip_prefix("arn:").and_then(|fields| fields.splitn(5, ':').nth(4));
        let parts = resource.and_then(|resource| resource.strip_prefix("table/")?.split_once("/stream/"));
        let parts = parts.filter(|(table_name, _)| is_valid_table_name(table_name));
        let (table_name, label) = parts.ok_or_else(|| create_format_error(parameter, arn))?;
        Ok(Self { table_name: table_name.into(), label: label.into() })
    }

    pub fn format_arn(&self, region: &str) -> String {
        format!("{}/stream/{}", format_table_arn(region, &self.table_name), self.label)
    }
}

/// A shard within its stream. Parents precede their children, also as text.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct ShardId {
    pub generation_unix_ms: u64,
    /// An id from a client can have any eight hexadecimal digits. The index of an existing shard has 16 bits.
    pub index: u32,
}

impl ShardId {
    pub fn parse_id(parameter: &str, text: &str) -> ApiResult<Self> {
        let parse_parts = || {
            let (time, index) = text.strip_prefix("shardId-")?.split_once('-')?;
            Some(Self { generation_unix_ms: time.parse().ok()?, index: u32::from_str_radix(index, 16).ok()? })
        };
        parse_parts().ok_or_else(|| create_format_error(parameter, text))
    }
}

impl fmt::Display for ShardId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "shardId-{:020}-{:08x}", self.generation_unix_ms, self.index)
    }
}

pub(super) fn format_sequence_number(position: StreamPosition) -> String {
    (SEQUENCE_NUMBER_BASE + position.0).to_string()
}

pub(super) fn parse_sequence_number(text: &str) -> ApiResult<StreamPosition> {
    let position = text.parse::<u128>().ok().and_then(|number| number.checked_sub(SEQUENCE_NUMBER_BASE));
    let position = position.map(StreamPosition).filter(|position| *position <= StreamPosition::MAX);
    position.ok_or_else(|| create_format_error("SequenceNumber", text))
}

/// What an iterator knows of the cluster's history, which a rollback of all disks replaces.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(super) struct IteratorHistory {
    /// The controller's epoch in which the iterator was last found valid, at its first version.
    pub epoch: MapPosition,
    /// The last record that the iterator has returned or started after. Position 0 stands for a shard without one.
    pub last_record: Option<StreamPosition>,
}

/// Returns the latest epoch of `map`, at its first version.
pub(super) fn get_latest_epoch(map: &ClusterMap) -> MapPosition {
    let epoch = map.epochs.find_epoch(map.version);
    epoch.map_or_else(MapPosition::default, |(version, id)| MapPosition { version, epoch_id: Some(id) })
}

/// A `ShardIterator`. It grants nothing: each request needs the permission for the table.
#[derive(Clone, Debug, PartialEq)]
pub(super) struct ShardIterator {
    pub stream: StreamName,
    pub shard_id: ShardId,
    pub cursor: ShardCursor,
    /// The default is omitted from the text, which nodes of format version 9 then accept.
    pub history: IteratorHistory,
}

impl ShardIterator {
    pub fn parse_iterator(text: &str) -> ApiResult<Self> {
        let parse_parts = || {
            let (fields, checksum) = text.rsplit_once('|')?;
            let fields: Vec<_> = fields.splitn(10, '|').filter(|_| checksum == format_checksum(fields)).collect();
            let (&[resolved, table_name, label, shard_id, position, min_unix_ms], history_fields) =
                fields.split_first_chunk()?;
            let history = match *history_fields {
                [] => IteratorHistory::default(),
                [version, epoch_id, last_record] => IteratorHistory {
                    epoch: MapPosition {
                        version: version.parse().ok()?,
                        epoch_id: u64::from_str_radix(epoch_id, 16).ok(),
                    },
                    last_record: parse_sequence_number(last_record).ok(),
                },
                _ => return None,
            };
            let cursor = ShardCursor {
                position: parse_sequence_number(position).ok()?,
                resolved: Timestamp(resolved.parse().ok()?),
                min_unix_ms: min_unix_ms.parse().ok()?,
            };
            let stream = StreamName { table_name: table_name.into(), label: label.into() };
            Some(Self { stream, shard_id: ShardId::parse_id("ShardId", shard_id).ok()?, cursor, history })
        };
        parse_parts().ok_or_else(|| create_format_error("ShardIterator", text))
    }
}

/// An iterator that a consumer has stored and damaged must not continue at another position.
fn format_checksum(fields: &str) -> String {
    format!("{:08x}", xxhash_rust::xxh3::xxh3_64(fields.as_bytes()) as u32)
}

impl fmt::Display for ShardIterator {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { stream: StreamName { table_name, label }, shard_id, cursor, history } = self;
        let (resolved, position) = (cursor.resolved.0, format_sequence_number(cursor.position));
        let mut fields = format!("{resolved:020}|{table_name}|{label}|{shard_id}|{position}|{}", cursor.min_unix_ms);
        if *history != IteratorHistory::default() {
            let epoch_id = history.epoch.epoch_id.map(|id| format!("{id:x}")).unwrap_or_default();
            let last_record = history.last_record.map(format_sequence_number).unwrap_or_default();
            fields += &format!("|{}|{epoch_id}|{last_record}", history.epoch.version);
        }
        write!(formatter, "{fields}|{}", format_checksum(&fields))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn test_iterator_is_parsed_only_if_it_is_unchanged() {
        let cursor = ShardCursor { position: StreamPosition::MAX, resolved: Timestamp(7), min_unix_ms: 3 };
        let shard_id = ShardId { generation_unix_ms: 86_400_001, index: 1_023 };
        let epoch = MapPosition { version: 9, epoch_id: Some(u64::MAX) };
        let history = IteratorHistory { epoch, last_record: Some(StreamPosition(5)) };
        let iterator = ShardIterator { stream: StreamName::new("wallets", 86_400_001), shard_id, cursor, history };
        let released_iterator = ShardIterator { history: IteratorHistory::default(), ..iterator.clone() };
        assert_eq!(released_iterator.to_string().split('|').count(), 7);
        assert_eq!(ShardIterator::parse_iterator(&released_iterator.to_string()), Ok(released_iterator));
        let text = iterator.to_string();
        let expected_start =
            "00000000000000000007|wallets|1970-01-02T00:00:00.001|shardId-00000000000086400001-000003ff|";
        assert!(text.starts_with(expected_start), "text={text}");
        assert_eq!(ShardIterator::parse_iterator(&text), Ok(iterator));
        for index in 0..text.len() {
            let shortened = [&text[..index], &text[index + 1..]].concat();
            assert!(ShardIterator::parse_iterator(&shortened).is_err(), "text={shortened}");
        }
    }
}
