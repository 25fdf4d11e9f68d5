//! The manifest, which holds the checkpoint metadata and lists the tables of every store.
//!
//! Each commit writes the whole manifest as a new *generation*, twice. Even and odd generations use different pairs of
//! files, so a torn write leaves the previous generation intact, and one damaged file loses nothing.
//!
//! Invariant: a pair is overwritten only while both files of the other pair are durable.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;

use bytes::{Buf, BufMut, Bytes};
use coppicedb_storage::{AlignedBuffer, BLOCK_BYTES, OpenError};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::directory::{File, FileName, IoPurpose, ReadRequest};
use crate::layout::StoreLayout;
use crate::table::TableRecord;
use crate::{Directory, StoreError};

/// The version of the data directory that last changed the formats of the manifest, the tables or the key files.
const FORMAT_VERSION: u32 = 9;
/// The version, the generation and the length of the record.
const HEADER_BYTES: usize = 4 + 8 + 8;
const FILE_COUNT: u8 = 4;
/// A copy is invalid if it fails this many reads.
const READ_ATTEMPT_COUNT: usize = 3;
/// A file grows ahead of the manifest by its size, or by this much if that is less.
const MAX_HEADROOM_BYTES: u64 = 1 << 20;

/// The contents of one generation.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ManifestRecord {
    /// That of the last checkpoint.
    pub metadata: Option<Bytes>,
    /// The ids of the spaces whose keys were lost after that checkpoint. Each start reports them, until the next one.
    pub lost_spaces: Vec<Range<u64>>,
    /// The tables of each store that has any.
    pub stores: BTreeMap<u64, StoreLayout<TableRecord>>,
}

/// A copy whose checksum is valid.
#[derive(PartialEq, Eq)]
struct ValidCopy {
    generation: u64,
    /// With the header and the checksum.
    encoded: Vec<u8>,
}

impl ValidCopy {
    fn get_padded_bytes(&self) -> u64 {
        self.encoded.len().next_multiple_of(BLOCK_BYTES) as u64
    }

    /// Returns the length of a file that grows or shrinks for it. A full volume can then commit the removal of tables.
    fn compute_file_bytes(&self) -> u64 {
        self.get_padded_bytes() + self.get_padded_bytes().min(MAX_HEADROOM_BYTES)
    }

    /// The checkpoint metadata includes unapplied log entries, so a burst can enlarge the files by many megabytes.
    fn is_oversized(&self, file_bytes: u64) -> bool {
        file_bytes > self.compute_file_bytes() / 2 * 3 + MAX_HEADROOM_BYTES
    }
}

fn list_pair(generation: u64) -> [u8; 2] {
    let first_number = (generation % 2 * 2) as u8;
    [first_number, first_number + 1]
}

fn read_prefix(directory: &dyn Directory, file: &dyn File, size_bytes: usize) -> io::Result<Vec<u8>> {
    let mut buffer = AlignedBuffer::default();
    let mut requests = [ReadRequest::new(file, 0, buffer.get_blocks(size_bytes.next_multiple_of(BLOCK_BYTES)))];
    directory.read_batch(&mut requests, IoPurpose::Scrub);
    let [ReadRequest { buffer, result, .. }] = requests;
    Ok(buffer[..result?].get(..size_bytes).ok_or(io::ErrorKind::InvalidData)?.to_vec())
}

/// Fails with `InvalidData` if `file` is torn or damaged.
fn parse_copy(directory: &dyn Directory, file: &dyn File) -> io::Result<ValidCopy> {
    let header = read_prefix(directory, file, HEADER_BYTES)?;
    let mut fields = &header[size_of::<u32>()..];
    let [generation, record_bytes] = [(); 2].map(|()| fields.get_u64_le());
    if record_bytes > file.get_size_bytes() {
        return Err(io::ErrorKind::InvalidData.into());
    }
    let encoded = read_prefix(directory, file, HEADER_BYTES + record_bytes as usize + size_of::<u64>())?;
    match encoded.split_last_chunk() {
        Some((data, checksum)) if xxh3_64(data).to_le_bytes() == *checksum && data.starts_with(&header) => {
            Ok(ValidCopy { generation, encoded })
        }
        _ => Err(io::ErrorKind::InvalidData.into()),
    }
}

/// Returns the length of the file `number`, and its contents if they are valid.
fn read_copy(directory: &dyn Directory, number: u8) -> Result<(u64, Option<ValidCopy>), StoreError> {
    let name = FileName::Manifest(number);
    let describe_error = |error| StoreError::Io(format!("cannot read file={name}: {error}"));
    let file = match directory.open_file(name) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok((0, None)),
        result => result.map_err(describe_error)?,
    };
    for _ in 0..READ_ATTEMPT_COUNT {
        match parse_copy(directory, &*file) {
            Err(error) if error.kind() == io::ErrorKind::InvalidData => {}
            result => return Ok((file.get_size_bytes(), Some(result.map_err(describe_error)?))),
        }
    }
    Ok((file.get_size_bytes(), None))
}

/// The four files of the manifest.
#[derive(Default)]
pub struct Manifest {
    /// The last generation that was read or committed.
    current: Option<ValidCopy>,
    /// For each file, the length that can be overwritten without free space. Zero if its name may not be durable.
    allocated_bytes: [u64; FILE_COUNT as usize],
}

impl Manifest {
    /// Finds the highest valid generation. Changes no file.
    pub fn open(directory: &dyn Directory) -> Result<Self, StoreError> {
        let mut manifest = Self::default();
        for number in 0..FILE_COUNT {
            let (size_bytes, copy) = read_copy(directory, number)?;
            manifest.allocated_bytes[usize::from(number)] = size_bytes;
            manifest.current = manifest.current.into_iter().chain(copy).max_by_key(|copy| copy.generation);
        }
        Ok(manifest)
    }

    /// Returns `None` if no file is valid.
    pub fn decode_record(&self) -> Result<Option<ManifestRecord>, OpenError> {
        let Some(ValidCopy { generation, encoded }) = &self.current else { return Ok(None) };
        let format_version = (&encoded[..]).get_u32_le();
        if format_version > FORMAT_VERSION {
            return Err(OpenError::NewerFormat { format_version, supported_version: FORMAT_VERSION });
        }
        // The checksum is valid, so this is no damage that a replacement of the store should hide.
        let describe_error = |error| OpenError::Io(format!("cannot decode manifest generation={generation}: {error}"));
        postcard::from_bytes(&encoded[HEADER_BYTES..]).map(Some).map_err(describe_error)
    }

    /// Returns the two files of the last generation that was read or committed.
    pub fn list_current_files(&self) -> Option<[FileName; 2]> {
        Some(list_pair(self.current.as_ref()?.generation).map(FileName::Manifest))
    }

    /// Returns whether two generations were written, so that all files exist.
    pub fn has_both_pairs(&self) -> bool {
        self.current.as_ref().is_some_and(|copy| copy.generation > 0)
    }

    /// Makes both copies of the generation that was read durable. A process can have stopped in its commit.
    pub fn sync_copies(&mut self, directory: &dyn Directory) -> Result<(), StoreError> {
        sync_directory(directory)?;
        let Some(copy) = self.current.take() else { return Ok(()) };
        // The file that was read gets its own bytes again, so a torn write cannot invalidate it.
        self.write_pair(directory, copy)
    }

    /// Durably writes `record` as the next generation. After an error, a start can read either generation.
    pub fn commit_record(&mut self, directory: &dyn Directory, record: &ManifestRecord) -> Result<(), StoreError> {
        self.write_generation(directory, record)?;
        let copy = self.current.as_ref().expect("it was written");
        if !self.allocated_bytes.iter().any(|file_bytes| copy.is_oversized(*file_bytes)) {
            return Ok(());
        }
        // The other pair can shrink only once it has a smaller generation.
        match self.write_generation(directory, record) {
            Err(StoreError::NoSpace(_)) => Ok(()),
            result => result,
        }
    }

    fn write_generation(&mut self, directory: &dyn Directory, record: &ManifestRecord) -> Result<(), StoreError> {
        let generation = self.current.as_ref().map_or(0, |copy| copy.generation + 1);
        let record = postcard::to_stdvec(record).expect("a record has no type that postcard refuses");
        let mut encoded = FORMAT_VERSION.to_le_bytes().to_vec();
        encoded.put_u64_le(generation);
        encoded.put_u64_le(record.len() as u64);
        encoded.put_slice(&record);
        encoded.put_u64_le(xxh3_64(&encoded));
        let copy = ValidCopy { generation, encoded };
        self.grow_pair(directory, &copy)?;
        self.write_pair(directory, copy)
    }

    /// Allocates both files before either gets `copy`. A start that found one of them would need space for the other.
    fn grow_pair(&mut self, directory: &dyn Directory, copy: &ValidCopy) -> Result<(), StoreError> {
        let mut numbers = list_pair(copy.generation).to_vec();
        numbers.retain(|number| copy.get_padded_bytes() > self.allocated_bytes[usize::from(*number)]);
        if numbers.is_empty() {
            return Ok(());
        }
        let zeros = vec![0; copy.compute_file_bytes() as usize];
        if let Err(error) = numbers.iter().try_for_each(|number| write_file(directory, *number, &zeros)) {
            for number in numbers {
                directory.shrink_file(FileName::Manifest(number), self.allocated_bytes[usize::from(number)]).ok();
            }
            return Err(error);
        }
        sync_directory(directory)?;
        numbers.into_iter().for_each(|number| self.allocated_bytes[usize::from(number)] = zeros.len() as u64);
        Ok(())
    }

    /// Returns whether the device has both copies of the current generation, and their size.
    pub fn verify_copies(&mut self, directory: &dyn Directory) -> Result<(bool, u64), StoreError> {
        let Some(current) = &self.current else { return Ok((true, 0)) };
        let mut are_intact = true;
        for number in list_pair(current.generation) {
            let (size_bytes, copy) = read_copy(directory, number)?;
            self.allocated_bytes[usize::from(number)] = size_bytes;
            are_intact &= copy.as_ref() == Some(current);
        }
        Ok((are_intact, 2 * current.encoded.len() as u64))
    }

    fn write_pair(&mut self, directory: &dyn Directory, copy: ValidCopy) -> Result<(), StoreError> {
        let mut data = copy.encoded.clone();
        let (size_bytes, file_bytes) = (copy.get_padded_bytes(), copy.compute_file_bytes());
        for number in list_pair(copy.generation) {
            let allocated_bytes = &mut self.allocated_bytes[usize::from(number)];
            let must_grow = size_bytes > *allocated_bytes;
            data.resize(if must_grow { file_bytes } else { size_bytes } as usize, 0);
            write_file(directory, number, &data)?;
            if must_grow {
                sync_directory(directory)?;
                *allocated_bytes = file_bytes;
            } else if copy.is_oversized(*allocated_bytes) {
                *allocated_bytes = file_bytes;
                let name = FileName::Manifest(number);
                let result = directory.shrink_file(name, file_bytes);
                result.map_err(|error| StoreError::from_io(format_args!("cannot shrink file={name}"), &error))?;
            }
        }
        self.current = Some(copy);
        Ok(())
    }
}

fn write_file(directory: &dyn Directory, number: u8, data: &[u8]) -> Result<(), StoreError> {
    let name = FileName::Manifest(number);
    directory
        .overwrite_file(name, data)
        .map_err(|error| StoreError::from_io(format_args!("cannot write file={name}"), &error))
}

/// Like [`Directory::sync_directory`]. No failure of it can be retried.
pub(crate) fn sync_directory(directory: &dyn Directory) -> Result<(), StoreError> {
    directory.sync_directory().map_err(|error| StoreError::Io(format!("cannot sync the directory of tables: {error}")))
}
