//! Writes the stream of [`super::export`] as the files of a new store.
//!
//! Invariant: one commit lists all tables, after each was verified and synced. Until then a start removes their files.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::mem;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use coppicedb_storage::{EngineImport, ImportError};
use xxhash_rust::xxh3::xxh3_64;

use super::StoreEngine;
use super::files::JobOutputs;
use crate::directory::{IoPurpose, TableAllocator};
use crate::table::receiver::TableReceiver;
use crate::table::{Table, TableRecord};
use crate::{StoreError, StoreLayout};

/// What the next frame of the stream is.
enum Phase {
    HeaderLength,
    Header {
        size_bytes: usize,
    },
    /// That of the first remaining table.
    Tail,
    Table(Box<TableReceiver>),
}

/// The fields are dropped in this order, so the files are closed before they can be removed.
struct ImportedFiles {
    phase: Phase,
    tables: VecDeque<Table>,
    outputs: JobOutputs,
}

pub(super) struct StoreImport {
    store: u64,
    /// That of the sender.
    layout: StoreLayout<TableRecord>,
    remaining_records: VecDeque<TableRecord>,
    /// `None` after the commit.
    files: Option<ImportedFiles>,
    /// The start of a frame that continues in the next bytes.
    partial_frame: Vec<u8>,
    /// The position of the next frame in the stream.
    offset: u64,
    engine: Arc<StoreEngine>,
}

fn decode_header(frame: &[u8]) -> Option<StoreLayout<TableRecord>> {
    let (contents, checksum) = frame.split_last_chunk()?;
    (xxh3_64(contents).to_le_bytes() == *checksum).then(|| postcard::from_bytes(contents).ok())?
}

impl StoreImport {
    pub fn new(engine: Arc<StoreEngine>, store: u64) -> Self {
        let outputs = JobOutputs::new(&engine.stores, IoPurpose::Copy);
        Self {
            store,
            layout: StoreLayout::default(),
            remaining_records: VecDeque::new(),
            files: Some(ImportedFiles { phase: Phase::HeaderLength, tables: VecDeque::new(), outputs }),
            partial_frame: Vec::new(),
            offset: 0,
            engine,
        }
    }

    /// Returns `None` after the last frame.
    fn get_next_frame_bytes(&self) -> Option<usize> {
        match &self.files.as_ref()?.phase {
            Phase::HeaderLength => Some(size_of::<u64>()),
            Phase::Header { size_bytes } => Some(*size_bytes),
            Phase::Tail => self.remaining_records.front().map(|record| record.tail_bytes as usize),
            Phase::Table(receiver) => receiver.get_next_frame_bytes(),
        }
    }

    /// Returns false if `frame` is damaged.
    fn add_frame(&mut self, frame: &[u8]) -> Result<bool, StoreError> {
        let ImportedFiles { phase, tables, outputs } = self.files.as_mut().expect("the stream has not ended");
        match phase {
            Phase::HeaderLength => {
                let size_bytes = u64::from_le_bytes(frame.try_into().expect("the frame has eight bytes"));
                *phase = Phase::Header { size_bytes: size_bytes as usize };
            }
            Phase::Header { .. } => {
                let Some(layout) = decode_header(frame) else { return Ok(false) };
                self.remaining_records = layout.iterate_tables().cloned().collect();
                self.layout = layout;
                *phase = Phase::Tail;
            }
            Phase::Tail => {
                let record = self.remaining_records.pop_front().expect("a table remains");
                let output = outputs.create_table(record.data_bytes + record.tail_bytes)?;
                let Some(receiver) = TableReceiver::new(output, &record, frame) else { return Ok(false) };
                *phase = Phase::Table(Box::new(receiver));
            }
            Phase::Table(receiver) => {
                if !receiver.add_frame(frame)? {
                    return Ok(false);
                }
            }
        }
        if matches!(phase, Phase::Table(receiver) if receiver.get_next_frame_bytes().is_none())
            && let Phase::Table(receiver) = mem::replace(phase, Phase::Tail)
        {
            tables.push_back(receiver.finish_table()?);
        }
        self.offset += frame.len() as u64;
        self.engine.stores.imported_bytes.fetch_add(frame.len() as u64, Ordering::Relaxed);
        Ok(true)
    }

    fn commit_store(&mut self) -> Result<(), StoreError> {
        let ImportedFiles { mut tables, outputs, .. } = self.files.take().expect("the store is committed once");
        let take_table = |_: &_| Ok::<_, Infallible>(tables.pop_front().expect("each record has a table"));
        let Ok(layout) = self.layout.try_map_tables(take_table);
        outputs.commit_change(|contents| {
            contents.stores.insert(self.store, Arc::new(layout));
            true
        })
    }

    /// Returns false if a frame is damaged.
    fn add_bytes(&mut self, mut bytes: &[u8]) -> Result<bool, StoreError> {
        while let Some(frame_bytes) = self.get_next_frame_bytes() {
            let Some(frame_end) = bytes.split_off(..frame_bytes - self.partial_frame.len()) else {
                self.partial_frame.extend_from_slice(bytes);
                return Ok(true);
            };
            let mut frame = mem::take(&mut self.partial_frame);
            if !frame.is_empty() {
                frame.extend_from_slice(frame_end);
            }
            if !self.add_frame(if frame.is_empty() { frame_end } else { &frame })? {
                return Ok(false);
            }
        }
        self.commit_store().map(|()| true)
    }
}

impl EngineImport for StoreImport {
    fn append_bytes(&mut self, bytes: &[u8]) -> Result<Option<u64>, ImportError> {
        if !self.add_bytes(bytes).map_err(|error| self.engine.handle_read_error(error))? {
            return Err(ImportError::DamagedStream { offset: self.offset });
        }
        Ok(self.files.as_ref().map(|_| self.offset))
    }
}

impl Drop for StoreImport {
    /// A worker removes the files of an unfinished import, and merges those of a finished one.
    fn drop(&mut self) {
        self.files = None;
        self.engine.stores.imported_bytes.fetch_sub(self.offset, Ordering::Relaxed);
        self.engine.scheduler.wake_workers();
    }
}
