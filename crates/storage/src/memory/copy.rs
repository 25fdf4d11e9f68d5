//! Exports and imports of the in-memory engine. The stream is its own length, and then the entries.

use std::ops::Range;
use std::sync::Arc;

use bytes::{Buf, BufMut, Bytes};
use coppicedb_model::Key;

use super::MemoryDisk;
use super::damage::DamageReports;
use crate::{DamageId, EngineExport, EngineImport, ImportError, SpaceId, StorageError};

pub(super) struct MemoryExport {
    stream: Bytes,
    /// Latent damage, which a read of the stream's last byte meets.
    damage_id: Option<DamageId>,
    reports: Arc<DamageReports>,
}

impl MemoryExport {
    pub fn new(disk: &MemoryDisk, spaces: Range<SpaceId>) -> Self {
        let state = disk.0.lock();
        let contents = &state.image.engine;
        let mut entries = Vec::new();
        for ((space, key), value) in contents.values.range((spaces.start, Key::EMPTY)..(spaces.end, Key::EMPTY)) {
            entries.put_u8((space.0 - spaces.start.0) as u8);
            for field in [&key[..], value] {
                entries.put_u32_le(field.len() as u32);
                entries.put_slice(field);
            }
        }
        Self {
            stream: [&(entries.len() as u64).to_le_bytes()[..], &entries].concat().into(),
            damage_id: (contents.damaged_ranges.iter())
                .find_map(|damage| spaces.contains(&damage.start.0).then_some(damage.id)),
            reports: Arc::clone(&state.damage_reports),
        }
    }
}

impl EngineExport for MemoryExport {
    fn get_size_bytes(&self) -> u64 {
        self.stream.len() as u64
    }

    fn read_bytes(&self, offsets: Range<u64>) -> Result<Bytes, StorageError> {
        match self.damage_id {
            Some(id) if offsets.end == self.get_size_bytes() => Err(self.reports.report_failed_read(id)),
            _ => Ok(self.stream.slice(offsets.start as usize..offsets.end as usize)),
        }
    }

    fn report_damage(&self, offset: u64) {
        panic!("an import in memory verifies nothing, but has rejected offset={offset}");
    }
}

pub(super) struct MemoryImport {
    pub disk: MemoryDisk,
    pub first_space: SpaceId,
    /// It occupies the disk until the import is dropped.
    pub stream: Vec<u8>,
}

fn take_field<'a>(input: &mut &'a [u8]) -> &'a [u8] {
    let size_bytes = input.get_u32_le() as usize;
    input.split_off(..size_bytes).expect("the stream is complete")
}

impl EngineImport for MemoryImport {
    fn append_bytes(&mut self, bytes: &[u8]) -> Result<Option<u64>, ImportError> {
        let describe_error = |error| StorageError::from_io("cannot write the import", &error);
        let mut state = self.disk.0.lock();
        state.count_operation().map_err(describe_error)?;
        if bytes.len() as u64 > state.get_free_bytes() {
            return Err(describe_error(std::io::ErrorKind::StorageFull.into()).into());
        }
        state.imported_bytes += bytes.len() as u64;
        self.stream.extend_from_slice(bytes);
        let mut input = &self.stream[..];
        if input.try_get_u64_le() != Ok(input.len() as u64) {
            return Ok(Some(self.stream.len() as u64));
        }
        let contents = Arc::make_mut(&mut state.image.engine);
        while let Ok(column) = input.try_get_u8() {
            let [key, value] = [(); 2].map(|()| take_field(&mut input));
            let space = SpaceId(self.first_space.0 + u64::from(column));
            let previous = contents.values.insert((space, Key::copy_from_slice(key)), Bytes::copy_from_slice(value));
            assert!(previous.is_none(), "space={space:?} was written before its import");
            contents.size_bytes += (key.len() + value.len()) as u64;
        }
        Ok(None)
    }
}

impl Drop for MemoryImport {
    fn drop(&mut self) {
        self.disk.0.lock().imported_bytes -= self.stream.len() as u64;
    }
}
