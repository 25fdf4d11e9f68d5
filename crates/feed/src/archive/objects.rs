//! The objects of the stream archive: their names and their blocks.

use bytes::Bytes;
use coppicedb_model::TableId;
use coppicedb_protocol::{Location, StreamBlock, StreamPosition, StreamRecord, decode, encode};
use std::ops::Range;
use xxhash_rust::xxh3::xxh3_64;

const COMPRESSION_LEVEL: i32 = 1;

/// A client of object stores. An error is a message for the operator. Neither it nor its futures need to be `Send`.
pub trait ObjectClient {
    /// Returns a value that stays when the node restarts, and differs in a copy of its data directory.
    fn get_instance_id(&self) -> u64;

    /// Returns a value that identifies the cluster key, and reveals nothing of it. It is 0 without a key.
    fn get_key_fingerprint(&self) -> u64;

    /// Stores an object atomically and durably.
    fn put_object(&self, location: &Location, name: &str, content: Bytes) -> impl Future<Output = Result<(), String>>;

    /// Returns `range` of an object, or all of it.
    fn get_object(
        &self,
        location: &Location,
        name: &str,
        range: Option<Range<u64>>,
    ) -> impl Future<Output = Result<Bytes, String>>;

    /// Returns the names of the objects below `directory`, at any depth.
    fn list_objects(&self, location: &Location, directory: &str) -> impl Future<Output = Result<Vec<String>, String>>;

    /// Deletes an object if it exists.
    fn delete_object(&self, location: &Location, name: &str) -> impl Future<Output = Result<(), String>>;
}

/// Returns the object that the operator's command stores. A node that cannot read it has another directory at that
/// location, and moves no record there.
pub fn format_marker_name(cluster_id: u64) -> String {
    format!("streams/{cluster_id:016x}/marker")
}

/// Returns the content of the marker with which the cluster of `client` owns the objects. Release 0.2.0 stored an empty one.
pub fn format_marker(client: &impl ObjectClient) -> Bytes {
    format!("{:016x}\n", client.get_key_fingerprint()).into()
}

pub(crate) fn format_feed_directory(cluster_id: u64, feed_id: TableId) -> String {
    format!("streams/{cluster_id:016x}/{}", feed_id.0)
}

pub(crate) fn format_shard_directory(cluster_id: u64, feed_id: TableId, shard_index: u16) -> String {
    format!("{}/{shard_index}", format_feed_directory(cluster_id, feed_id))
}

/// Returns the position of the last record of the object `name`.
pub(crate) fn parse_last_position(name: &str) -> Option<StreamPosition> {
    let (position, _) = name.rsplit('/').next()?.split_once('-')?;
    u128::from_str_radix(position, 16).ok().map(StreamPosition)
}

/// Returns the size of the encoded records of `block` if `frame` is its intact content.
pub(crate) fn get_decompressed_bytes(block: &StreamBlock, frame: &[u8]) -> Option<usize> {
    let size_bytes = (xxh3_64(frame) == block.checksum).then(|| zstd::zstd_safe::get_frame_content_size(frame))?;
    Some(size_bytes.ok()?.unwrap_or(block.size_bytes) as usize)
}

/// Returns the records of `block` if `frame` is its intact content.
pub(crate) fn decode_block(block: &StreamBlock, frame: &[u8]) -> Option<Vec<StreamRecord>> {
    let content = (xxh3_64(frame) == block.checksum).then(|| zstd::decode_all(frame).ok()).flatten()?;
    decode(&content).ok()
}

/// Collects consecutive records of one shard into an object.
pub(crate) struct ObjectBuilder {
    content: Vec<u8>,
    blocks: Vec<StreamBlock>,
    /// The position of the last record so far, or of the record before the object.
    pub last: StreamPosition,
    /// The size of the records before their compression.
    pub record_bytes: usize,
}

impl ObjectBuilder {
    pub fn new(after: StreamPosition) -> Self {
        Self { content: Vec::new(), blocks: Vec::new(), last: after, record_bytes: 0 }
    }

    pub fn add_block(&mut self, records: &[StreamRecord]) {
        let Some(last) = records.last().map(|record| record.origin.get_position()) else { return };
        let encoded = encode(&records);
        let frame = zstd::bulk::compress(&encoded, COMPRESSION_LEVEL).expect("compression into memory succeeds");
        self.blocks.push(StreamBlock {
            after: std::mem::replace(&mut self.last, last),
            last,
            object_name: String::new(),
            offset: self.content.len() as u64,
            size_bytes: frame.len() as u64,
            checksum: xxh3_64(&frame),
        });
        self.content.extend(frame);
        self.record_bytes += encoded.len();
    }

    /// Returns the name, the content and the blocks of the object. Objects with one name have the same content.
    pub fn finish_object(mut self, directory: &str) -> (String, Bytes, Vec<StreamBlock>) {
        let checksums = Vec::from_iter(self.blocks.iter().flat_map(|block| block.checksum.to_le_bytes()));
        let name = format!("{directory}/{:024x}-{:016x}", self.last.0, xxh3_64(&checksums));
        self.blocks.iter_mut().for_each(|block| block.object_name = name.clone());
        (name, self.content.into(), self.blocks)
    }
}
