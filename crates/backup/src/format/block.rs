//! Checksummed parts of objects. Objects are immutable, and no name is used for two contents.

use crate::{Archive, BackupError, Result};
use bytes::Bytes;
use coppicedb_model::KeyRange;
use coppicedb_protocol::{ChangeRecord, decode, take_stored};
use futures_util::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use xxhash_rust::xxh3::xxh3_64;

/// The requests that one task has in flight to the object store.
pub(crate) const REQUEST_CONCURRENCY: usize = 8;

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Block {
    pub object_name: String,
    offset: u64,
    pub size_bytes: u64,
    checksum: u64,
}

/// A block whose keys are all in `range`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct RangeBlock {
    pub range: KeyRange,
    pub block: Block,
}

pub(crate) fn create_damage_error(object_name: &str) -> BackupError {
    BackupError::Permanent(format!("the object {object_name} is damaged"))
}

impl Block {
    pub fn new(object_name: &str, offset: usize, content: &[u8]) -> Self {
        let offset = offset as u64;
        let size_bytes = content.len() as u64;
        Self { object_name: object_name.into(), offset, size_bytes, checksum: xxh3_64(content) }
    }

    /// Returns the `size_bytes` at `offset` within this block, whose checksum is known.
    pub fn create_part(&self, offset: u64, size_bytes: u64, checksum: u64) -> Self {
        Self { object_name: self.object_name.clone(), offset: self.offset + offset, size_bytes, checksum }
    }

    /// Stores `content` as an object of one block.
    pub async fn write_object(archive: &impl Archive, object_name: &str, content: Bytes) -> Result<Self> {
        let block = Self::new(object_name, 0, &content);
        archive.put_object(object_name, content).await?;
        Ok(block)
    }

    fn get_end_offset(&self) -> u64 {
        self.offset + self.size_bytes
    }

    /// Returns the verified content, given the `bytes` of the object from `start_offset` on.
    pub fn extract_content(&self, bytes: &Bytes, start_offset: u64) -> Result<Bytes> {
        match bytes.get((self.offset - start_offset) as usize..(self.get_end_offset() - start_offset) as usize) {
            Some(content) if xxh3_64(content) == self.checksum => Ok(bytes.slice_ref(content)),
            _ => Err(create_damage_error(&self.object_name)),
        }
    }

    pub async fn read_value<T: DeserializeOwned>(&self, archive: &impl Archive) -> Result<T> {
        let contents = read_blocks(archive, std::slice::from_ref(self)).await?;
        decode(&contents[0]).map_err(|_| create_damage_error(&self.object_name))
    }
}

/// Returns the contents in the order of `blocks`. Adjacent blocks of an object take one request.
pub(crate) async fn read_blocks(archive: &impl Archive, blocks: &[Block]) -> Result<Vec<Bytes>> {
    let is_adjacent =
        |left: &Block, right: &Block| left.object_name == right.object_name && left.get_end_offset() == right.offset;
    let read_adjacent_blocks = async |blocks: &[Block]| {
        let range = blocks[0].offset..blocks[blocks.len() - 1].get_end_offset();
        let bytes = archive.get_object(&blocks[0].object_name, Some(range)).await?;
        blocks.iter().map(|block| block.extract_content(&bytes, blocks[0].offset)).collect::<Result<Vec<_>>>()
    };
    stream::iter(blocks.chunk_by(is_adjacent))
        .map(read_adjacent_blocks)
        .buffered(REQUEST_CONCURRENCY)
        .try_concat()
        .await
}

pub(crate) fn sum_block_bytes<'a>(blocks: impl IntoIterator<Item = &'a Block>) -> u64 {
    blocks.into_iter().map(|block| block.size_bytes).sum()
}

/// Returns each change record of `content` with its encoding, which takes several times less memory.
pub(crate) fn iterate_records(content: &Bytes) -> impl Iterator<Item = (ChangeRecord, Bytes)> {
    let mut unread = &content[..];
    std::iter::from_fn(move || {
        let start = unread;
        let record = (!unread.is_empty()).then(|| take_stored(&mut unread))?;
        Some((record, content.slice_ref(&start[..start.len() - unread.len()])))
    })
}

/// Divides `elements` into consecutive batches, each of which ends with the element that reaches `batch_bytes`.
pub(crate) fn divide_into_batches<T>(
    elements: impl IntoIterator<Item = T>,
    batch_bytes: u64,
    get_size: impl Fn(&T) -> u64,
) -> Vec<Vec<T>> {
    let mut batches = Vec::new();
    let mut batch = Vec::new();
    let mut size_bytes = 0;
    for element in elements {
        size_bytes += get_size(&element);
        batch.push(element);
        if size_bytes >= batch_bytes {
            batches.push(std::mem::take(&mut batch));
            size_bytes = 0;
        }
    }
    if !batch.is_empty() {
        batches.push(batch);
    }
    batches
}
