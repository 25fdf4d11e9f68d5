//! The key file of a table, which tells which keys a damaged data block had.
//!
//! It has one frame, the *key list*, for each group of blocks, and then a copy of the tail. A list has the
//! prefix-compressed keys of its blocks, tombstones included. An empty key ends each block.

use std::ops::Range;

use coppicedb_model::Key;

use super::Table;
use super::encoding::{KeyBuffer, append_key, take_key};
use super::frame::{FramePosition, seal_frame};
use super::index::GROUP_BLOCK_COUNT;
use crate::StoreError;
use crate::directory::{Directory, File, FileName, IoPurpose, TableId};

#[derive(Default)]
pub(super) struct KeyListBuilder {
    contents: Vec<u8>,
    is_within_block: bool,
}

impl KeyListBuilder {
    pub fn add_key(&mut self, previous_key: &[u8], key: &[u8]) {
        append_key(&mut self.contents, if self.is_within_block { previous_key } else { &[] }, key);
        self.is_within_block = true;
    }

    pub fn finish_block(&mut self) {
        append_key(&mut self.contents, &[], &[]);
        self.is_within_block = false;
    }

    /// Returns the list of the blocks since the last call, if there are any.
    pub fn take_frame(&mut self, id: TableId, offset: u64) -> Option<Vec<u8>> {
        let capacity_bytes = self.contents.capacity();
        let mut frame = std::mem::replace(&mut self.contents, Vec::with_capacity(capacity_bytes));
        (!frame.is_empty()).then(|| {
            seal_frame(&mut frame, id, FramePosition::KeyList(offset));
            frame
        })
    }
}

fn decode_block_keys(mut list: &[u8], mut skipped_block_count: u32) -> Option<Vec<Key>> {
    let mut keys = Vec::new();
    let mut key = KeyBuffer::new();
    loop {
        take_key(&mut list, &mut key)?;
        match (key.is_empty(), skipped_block_count) {
            (true, 0) => return Some(keys),
            (true, _) => skipped_block_count -= 1,
            (false, 0) => keys.push(Key::copy_from_slice(&key)),
            (false, _) => {}
        }
    }
}

impl Table {
    /// Returns the table keys of a block in ascending order, or [`StoreError::DamagedMetadata`] if they are unknown.
    pub fn read_block_keys(
        &self,
        directory: &dyn Directory,
        key_file: &dyn File,
        block_index: u32,
    ) -> Result<Vec<Key>, StoreError> {
        let list = self.read_key_list(directory, key_file, block_index / GROUP_BLOCK_COUNT)?;
        decode_block_keys(&list, block_index % GROUP_BLOCK_COUNT).ok_or_else(|| self.describe_key_file_damage())
    }

    /// Verifies the key lists that start within `block_indexes`. Damage is [`StoreError::DamagedMetadata`].
    pub fn verify_key_lists(
        &self,
        directory: &dyn Directory,
        key_file: &dyn File,
        block_indexes: Range<u32>,
    ) -> Result<(), StoreError> {
        let end = block_indexes.end.min(self.get_block_count());
        let group_indexes = block_indexes.start.div_ceil(GROUP_BLOCK_COUNT)..end.div_ceil(GROUP_BLOCK_COUNT);
        let Some(offsets) = self.find_key_lists(group_indexes.clone()) else { return Ok(()) };
        let buffer = self.read_extent(directory, key_file, offsets, IoPurpose::Scrub)?;
        for group_index in group_indexes {
            let offsets = self.find_key_lists(group_index..group_index + 1).expect("the group exists");
            if self.open_buffered_frame(&buffer, &offsets, FramePosition::KeyList(offsets.start)).is_none() {
                self.read_key_list(directory, key_file, group_index)?;
            }
        }
        Ok(())
    }

    pub(super) fn find_key_lists(&self, group_indexes: Range<u32>) -> Option<Range<u64>> {
        let index = &self.get_tail().index;
        let start = index.get_key_list_offset(group_indexes.start).filter(|_| self.has_tail())?;
        let end = index.get_key_list_offset(group_indexes.end).unwrap_or(self.get_record().key_list_bytes);
        (start < end).then_some(start..end)
    }

    fn read_key_list(
        &self,
        directory: &dyn Directory,
        file: &dyn File,
        group_index: u32,
    ) -> Result<Vec<u8>, StoreError> {
        let offsets =
            self.find_key_lists(group_index..group_index + 1).ok_or_else(|| self.describe_key_file_damage())?;
        let position = FramePosition::KeyList(offsets.start);
        let list = super::read_frame(directory, file, self.get_id(), offsets, position, IoPurpose::Scrub)?;
        list.ok_or_else(|| self.describe_key_file_damage())
    }

    fn describe_key_file_damage(&self) -> StoreError {
        StoreError::DamagedMetadata(format!("a key list of file={} is damaged", FileName::Keys(self.get_id().number)))
    }
}
