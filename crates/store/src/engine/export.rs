//! Reads the files of one store as a stream for [`super::import`].
//!
//! The stream starts with its *header*: the length of the rest, the store's layout as the manifest encodes it, and a
//! checksum. The [`Section`]s of each table follow, in the order of [`StoreLayout::iterate_tables`].
//!
//! Invariant: no table of an export has a discarded block. A block that is discarded later stays damaged in the export.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use coppicedb_storage::{EngineExport, StorageError};
use parking_lot::Mutex;
use xxhash_rust::xxh3::xxh3_64;

use super::StoreEngine;
use super::store_set::open_file;
use crate::directory::{FileName, IoPurpose};
use crate::table::Table;
use crate::{StoreError, StoreLayout};

#[derive(Clone, Copy, PartialEq, Eq)]
enum Section {
    Tail,
    Blocks,
    KeyLists,
}

/// One section of one table.
#[derive(Clone)]
struct StreamPart {
    table: Table,
    section: Section,
    /// Its position in the stream.
    offsets: Range<u64>,
}

pub(super) struct StoreExport {
    header: Vec<u8>,
    size_bytes: u64,
    store: u64,
    /// Those that are not released.
    parts: Mutex<VecDeque<StreamPart>>,
    engine: Arc<StoreEngine>,
}

fn encode_header(layout: &StoreLayout) -> Vec<u8> {
    let Ok(records) = layout.try_map_tables(|table| Ok::<_, Infallible>(table.get_record().clone()));
    let mut contents = postcard::to_stdvec(&records).expect("a layout has no type that postcard refuses");
    contents.extend(xxh3_64(&contents).to_le_bytes());
    [&(contents.len() as u64).to_le_bytes()[..], &contents].concat()
}

impl StoreExport {
    /// Returns `None` while a table of `store` is suspected of damage, or waits for its rewrite.
    pub fn new(engine: Arc<StoreEngine>, store: u64) -> Option<Self> {
        let contents = engine.stores.get_contents();
        let layout = contents.stores.get(&store).cloned().unwrap_or_default();
        let damage = engine.stores.damage.lock();
        let is_damaged = |table: &Table| table.has_discarded_blocks() || damage.needs_rewrite(table.get_id().number);
        if damage.list_damaged_stores(&contents).contains(&store) || layout.iterate_tables().any(is_damaged) {
            return None;
        }
        drop(damage);
        let header = encode_header(&layout);
        let mut size_bytes = header.len() as u64;
        let mut parts = VecDeque::new();
        for table in layout.iterate_tables() {
            let record = table.get_record();
            for (section, section_bytes) in [
                (Section::Tail, record.tail_bytes),
                (Section::Blocks, record.data_bytes),
                (Section::KeyLists, record.key_list_bytes),
            ] {
                parts.push_back(StreamPart {
                    table: table.clone(),
                    section,
                    offsets: size_bytes..size_bytes + section_bytes,
                });
                size_bytes += section_bytes;
            }
        }
        Some(Self { header, size_bytes, store, parts: Mutex::new(parts), engine })
    }

    fn list_parts(&self, offsets: &Range<u64>) -> Vec<StreamPart> {
        let parts = self.parts.lock();
        let later_parts = parts.range(parts.partition_point(|part| part.offsets.end <= offsets.start)..);
        let overlapping_parts = later_parts.take_while(|part| part.offsets.start < offsets.end);
        overlapping_parts.filter(|part| !part.offsets.is_empty()).cloned().collect()
    }

    /// Appends the stream's `offsets`, which lie in `part`, to `output`. Returns false if they are unreadable.
    fn read_part(&self, part: &StreamPart, offsets: Range<u64>, output: &mut Vec<u8>) -> Result<bool, StoreError> {
        let (directory, table) = (&*self.engine.stores.directory, &part.table);
        let (file, section_offset) = match part.section {
            Section::Tail => (table.get_file().cloned(), table.get_record().data_bytes),
            Section::Blocks => (table.get_file().cloned(), 0),
            Section::KeyLists => (open_file(directory, FileName::Keys(table.get_id().number))?, 0),
        };
        let Some(file) = file else { return Ok(false) };
        let [start, end] = [offsets.start, offsets.end].map(|offset| offset - part.offsets.start + section_offset);
        let buffer = table.read_extent(directory, &*file, start..end, IoPurpose::Copy)?;
        Ok(buffer.get_bytes(&(start..end)).map(|bytes| output.extend_from_slice(bytes)).is_some())
    }
}

impl EngineExport for StoreExport {
    fn get_size_bytes(&self) -> u64 {
        self.size_bytes
    }

    fn read_bytes(&self, offsets: Range<u64>) -> Result<Bytes, StorageError> {
        let size_bytes = (offsets.end - offsets.start) as usize;
        let mut output = Vec::with_capacity(size_bytes);
        let [start, end] = [offsets.start, offsets.end].map(|offset| offset.min(self.header.len() as u64) as usize);
        output.extend_from_slice(&self.header[start..end]);
        for part in self.list_parts(&offsets) {
            let part_offsets = offsets.start.max(part.offsets.start)..offsets.end.min(part.offsets.end);
            let result = self.read_part(&part, part_offsets.clone(), &mut output);
            if !result.map_err(|error| self.engine.handle_read_error(error))? {
                self.report_damage(part_offsets.start);
                break;
            }
        }
        if output.len() < size_bytes {
            return Err(StorageError::Damaged(format!("offsets={offsets:?} of an export are unreadable or released")));
        }
        Ok(output.into())
    }

    fn release_bytes(&self, offset: u64) {
        let mut parts = self.parts.lock();
        while parts.pop_front_if(|part| part.offsets.end <= offset).is_some() {}
    }

    fn report_damage(&self, offset: u64) {
        let Some(StreamPart { table, section, offsets }) = self.list_parts(&(offset..offset + 1)).pop() else { return };
        let table_number = table.get_id().number;
        let mut damage = self.engine.stores.damage.lock();
        match section {
            Section::Tail => damage.request_inspection(table_number, None),
            Section::Blocks => {
                let block = table.get_tail().index.find_offset(offset - offsets.start);
                damage.request_inspection(table_number, block.map(|block| block.index));
            }
            Section::KeyLists => damage.request_rewrite(table_number),
        }
        drop(damage);
        self.engine.scheduler.wake_workers();
    }

    fn measure_obsolete_bytes(&self) -> u64 {
        let contents = self.engine.stores.get_contents();
        let is_listed = |table: &Table| {
            contents.stores.get(&self.store).is_some_and(|layout| layout.find_table(table.get_id().number).is_some())
        };
        let parts = self.parts.lock();
        let tables = parts.iter().filter(|part| part.section == Section::KeyLists).map(|part| &part.table);
        tables.filter(|table| !is_listed(table)).map(Table::get_size_bytes).sum()
    }
}

impl Drop for StoreExport {
    /// A worker removes the files that only this export has kept.
    fn drop(&mut self) {
        self.parts.get_mut().clear();
        self.engine.scheduler.wake_workers();
    }
}
