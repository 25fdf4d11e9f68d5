//! Rebuilds both files of a table from the frames of another store's copy.
//!
//! The tail arrives first, since it locates all other frames. The data blocks follow, and then the key lists.
//!
//! Invariant: a frame is written only after its checksum was verified.

use std::ops::Range;

use super::frame::{FramePosition, open_frame, verify_frame};
use super::tail::Tail;
use super::writer::describe_error;
use super::{Table, TableRecord, TableState};
use crate::StoreError;
use crate::directory::{FileName, TableId, TableOutput};

pub(crate) struct TableReceiver {
    output: TableOutput,
    /// It has no file yet.
    table: Table,
    tail_frame: Vec<u8>,
    /// Counts the data blocks, and then the key lists.
    frame_count: u32,
}

impl TableReceiver {
    /// `record` is that of the sender. Returns `None` if `tail_frame` is damaged.
    pub fn new(output: TableOutput, record: &TableRecord, tail_frame: &[u8]) -> Option<Self> {
        // The frames keep their checksums, and so the table keeps its seed.
        let id = TableId { number: output.id.number, ..record.id };
        let tail = Tail::decode_contents(&open_frame(tail_frame, id, FramePosition::Tail)?)?;
        let table = Table::from_parts(TableRecord { id, ..record.clone() }, None, Some(tail), true);
        Some(Self { output, table, tail_frame: tail_frame.to_vec(), frame_count: 0 })
    }

    fn find_next_frame(&self) -> Option<(FramePosition, Range<u64>)> {
        let Some(group_index) = self.frame_count.checked_sub(self.table.get_block_count()) else {
            let offsets = self.table.get_block_offsets(self.frame_count);
            return Some((FramePosition::Block(offsets.start), offsets));
        };
        let offsets = self.table.find_key_lists(group_index..group_index + 1)?;
        Some((FramePosition::KeyList(offsets.start), offsets))
    }

    /// Returns `None` after the last frame.
    pub fn get_next_frame_bytes(&self) -> Option<usize> {
        self.find_next_frame().map(|(_, offsets)| (offsets.end - offsets.start) as usize)
    }

    /// Returns false if `frame` is damaged.
    pub fn add_frame(&mut self, frame: &[u8]) -> Result<bool, StoreError> {
        let id = self.table.get_id();
        let (position, _) = self.find_next_frame().expect("the table has a further frame");
        if verify_frame(frame, id, position).is_none() {
            return Ok(false);
        }
        let (writer, name) = match position {
            FramePosition::Block(_) => (&mut self.output.table_writer, FileName::Table(id.number)),
            _ => (&mut self.output.keys_writer, FileName::Keys(id.number)),
        };
        writer.append_data(frame).map_err(describe_error(name))?;
        self.frame_count += 1;
        Ok(true)
    }

    /// Makes both files durable.
    pub fn finish_table(self) -> Result<Table, StoreError> {
        let file = self.output.finish_files(&self.tail_frame)?;
        Ok(Table(TableState { file: Some(file), ..TableState::clone(&self.table.0) }.into()))
    }
}
