//! Writes one new table, and reads it back from the device.

use std::io;

use coppicedb_model::{Direction, Key, KeyRange};
use coppicedb_storage::SpaceId;
use coppicedb_store::directory::{FileName, IoPurpose, TableId, TableOutput};
use coppicedb_store::read::{BlockCache, get_values, scan_step};
use coppicedb_store::table::{Table, TableRecord, TableWriter, decode_key, encode_key};
use coppicedb_store::{Directory, StoreConfig, StoreError, StoreLayout, split_space};
use xxhash_rust::xxh3::{Xxh3Default, xxh3_64};

/// One of this many keys is also read by itself, through the filter and the index.
const POINT_READ_STRIDE: u64 = 1_024;

/// Returns the store and the table key of a key of the old store.
pub(crate) fn locate_key(old_key: &[u8]) -> io::Result<(u64, Key)> {
    let parts = old_key.split_first_chunk().filter(|(_, key)| KeyRange::ALL.contains(key));
    let (space, key) = parts.ok_or_else(|| io::Error::other(format!("key={old_key:?} belongs to no space")))?;
    let (store, column) = split_space(SpaceId(u64::from_be_bytes(*space)));
    Ok((store, encode_key(column, key)))
}

/// Creates the files of the table `number`, and replaces any that an earlier attempt has left.
pub(crate) fn create_writer(
    directory: &dyn Directory,
    number: u64,
    config: &StoreConfig,
) -> Result<TableWriter, StoreError> {
    let create_file = |name| {
        let result = directory.create_file(name, 0, IoPurpose::Request);
        result.map_err(|error| StoreError::from_io(format_args!("cannot create file={name}"), &error))
    };
    let id = TableId { number, checksum_seed: directory.generate_nonce() };
    let (table_writer, keys_writer) = (create_file(FileName::Table(number))?, create_file(FileName::Keys(number))?);
    Ok(TableWriter::new(TableOutput { id, table_writer, keys_writer }, config))
}

/// The number of some entries, and a hash of their keys and values in order.
#[derive(Default)]
struct Digest {
    entry_count: u64,
    hasher: Xxh3Default,
}

impl Digest {
    fn add_entry(&mut self, key: &[u8], value: &[u8]) {
        self.entry_count += 1;
        [key, value].iter().for_each(|part| self.hasher.update(&xxh3_64(part).to_le_bytes()));
    }

    fn get_result(&self) -> (u64, u64) {
        (self.entry_count, self.hasher.digest())
    }
}

/// Writes the base of one slice.
pub(crate) struct BaseWriter {
    pub store: u64,
    pub writer: TableWriter,
    digest: Digest,
    /// Table keys with the hashes of their values.
    samples: Vec<(Key, u64)>,
}

impl BaseWriter {
    pub fn new(store: u64, writer: TableWriter) -> Self {
        Self { store, writer, digest: Digest::default(), samples: Vec::new() }
    }

    /// All keys are in one column.
    pub fn add_entry(&mut self, table_key: &Key, value: &[u8]) -> Result<(), StoreError> {
        if self.digest.entry_count.is_multiple_of(POINT_READ_STRIDE) {
            self.samples.push((table_key.clone(), xxh3_64(value)));
        }
        self.digest.add_entry(decode_key(table_key).1, value);
        self.writer.add_entry(table_key, Some(value))
    }

    /// Makes the table durable. Fails unless the engine's reads of its files then yield exactly what was added.
    pub fn finish_base(self, directory: &dyn Directory) -> Result<TableRecord, StoreError> {
        let record = self.writer.finish_table()?.get_record().clone();
        let number = record.id.number;
        let open_file = |name| {
            let file = directory.open_file(name).map_err(|error| StoreError::from_io(name, &error))?;
            file.evict_cached_pages();
            Ok::<_, StoreError>(file)
        };
        let key_file = open_file(FileName::Keys(number))?;
        let table = Table::open(directory, &record, Some(open_file(FileName::Table(number))?), None)?;
        table.verify_tails(directory, &*key_file)?;
        table.verify_key_lists(directory, &*key_file, 0..table.get_block_count())?;
        let mut layout = StoreLayout::default();
        layout.append_base(table);

        let mut digest = Digest::default();
        let range = (decode_key(&record.range.start).0, &KeyRange::ALL);
        scan_step(
            directory,
            &BlockCache::new(0),
            &layout,
            range,
            Direction::Forward,
            usize::MAX,
            &mut |key, value| {
                digest.add_entry(key, value);
                true
            },
        )?;
        let mut is_equal = digest.get_result() == self.digest.get_result();
        for (table_key, value_hash) in &self.samples {
            let (column, key) = decode_key(table_key);
            let value = get_values(directory, &[(&layout, column, key)]).remove(0)?;
            is_equal &= value.is_some_and(|value| xxh3_64(&value) == *value_hash);
        }
        let message = format!("table_number={number} does not read back as it was written");
        if is_equal { Ok(record) } else { Err(StoreError::Io(message)) }
    }
}
