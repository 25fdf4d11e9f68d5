//! Reads a whole old store before anything changes, to check it and to find the space that its conversion needs.

use std::collections::BTreeMap;
use std::io;
use std::path::Path;

use coppicedb_storage::{BLOCK_BYTES, DiskUsage, OpenError};
use serde::{Deserialize, Serialize};

use crate::ConversionConfig;
use crate::base::locate_key;
use crate::directories::{LOCK_FILE_NAME, LOG_DIRECTORY_NAME, SPARE_SUFFIX, STORE_DIRECTORY_NAME};
use crate::old::block::EncodedKey;
use crate::old::{CheckpointCopies, OldDamage, OldEntries, OldStore, ReleasedBytes, Value, list_names};
use crate::release::{can_punch_holes, measure_exclusive_bytes, measure_part};

/// What an entry takes in both files beside its key and value: its lengths, and its bits in two copies of the filter.
const ENTRY_OVERHEAD_BYTES: u64 = 18;
/// A data block takes about this share more for its checksum, its first key and its entry in the index.
const BLOCK_OVERHEAD_DIVISOR: u64 = 32;
/// The two files of a table each end with a partly used block, and its record is in four manifests.
const TABLE_OVERHEAD_BYTES: u64 = 3 * BLOCK_BYTES as u64;
/// What a shard needs beside its tables.
const FIXED_BYTES: u64 = 1 << 20;
/// The deltas and spare files of a running store take up to this share of its bases.
const GROWTH_DIVISOR: u64 = 3;

/// What happens to the old store.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Retention {
    /// It stays unchanged in [`crate::KEPT_DIRECTORY_NAME`], with a copy of the log, unless the volume fills.
    Keep,
    /// Each step frees what it has converted, except of tables with damage.
    Release,
}

/// The result of [`inspect_store`].
#[derive(Clone, Debug)]
pub struct Inspection {
    pub(crate) store: OldStore,
    pub(crate) damage: OldDamage,
    /// The number of keys that have a value.
    pub entry_count: u64,
    /// The size of the new store, at most.
    pub new_bytes: u64,
    /// The most space that the conversion takes at any moment with [`Retention::Release`].
    pub peak_bytes: u64,
    /// The size of the log.
    pub log_bytes: u64,
    /// The size of the old store's spare files, which the conversion removes first.
    pub spare_bytes: u64,
}

/// Checks the RocksDB store of one shard's locked `data_directory`. It changes no data.
///
/// Damage that is confined to some keys is no error. A table whose valid blocks contradict its properties is.
pub fn inspect_store(
    data_directory: &Path,
    copies: &CheckpointCopies,
    config: &ConversionConfig,
) -> Result<Inspection, OpenError> {
    let describe_error = |error| {
        let directory = data_directory.display();
        OpenError::Io(format!("cannot convert data_directory={directory}, which is unchanged: {error}"))
    };
    let store_directory = data_directory.join(STORE_DIRECTORY_NAME);
    check_links(&store_directory).map_err(describe_error)?;
    let store = OldStore::open(&store_directory, copies)?;
    measure_store(data_directory, store, config).map_err(describe_error)
}

/// The conversion moves `store_directory` one level down, and writes the new store to the volume of its parent.
fn check_links(store_directory: &Path) -> io::Result<()> {
    let paths = list_names(store_directory)?.into_iter().map(|name| store_directory.join(name));
    let relative_links = paths.filter(|path| path.read_link().is_ok_and(|target| target.is_relative()));
    let store_link = store_directory.is_symlink().then(|| store_directory.to_owned());
    let Some(path) = store_link.into_iter().chain(relative_links).next() else { return Ok(()) };
    Err(io::Error::other(format!(
        "path={} is a symbolic link; replace it with its target, or move the whole data directory to that volume",
        path.display()
    )))
}

fn sum_file_bytes(directory: &Path, suffix: &str, measure: fn(&Path) -> io::Result<u64>) -> io::Result<u64> {
    list_names(directory)?.iter().filter(|name| name.ends_with(suffix)).map(|name| measure(&directory.join(name))).sum()
}

fn measure_store(data_directory: &Path, store: OldStore, config: &ConversionConfig) -> io::Result<Inspection> {
    let directory = data_directory.join(STORE_DIRECTORY_NAME);
    let can_punch_holes = can_punch_holes(&data_directory.join(LOCK_FILE_NAME))?;
    let mut entries = OldEntries::new(&directory, &store.tables, &[], None);
    let mut inspection = Inspection {
        entry_count: 0,
        new_bytes: FIXED_BYTES + 4 * store.metadata.as_ref().map_or(0, |metadata| 2 * metadata.len() as u64),
        peak_bytes: 0,
        log_bytes: sum_file_bytes(&data_directory.join(LOG_DIRECTORY_NAME), "", |path| Ok(path.metadata()?.len()))?,
        spare_bytes: sum_file_bytes(&directory, SPARE_SUFFIX, measure_exclusive_bytes)?,
        store,
        damage: OldDamage::default(),
    };
    // For each step, the size of the new store, and the space that it then frees of each table in total.
    let mut steps = Vec::new();
    let (mut step_bytes, mut max_step_bytes) = (0, 0);
    let mut previous_key = EncodedKey::new();
    loop {
        let entry = entries.read_entry()?;
        if entry.is_none() || step_bytes >= config.step_bytes {
            inspection.new_bytes += step_bytes + TABLE_OVERHEAD_BYTES;
            max_step_bytes = std::mem::take(&mut step_bytes).max(max_step_bytes);
            let mut freed_sizes = Vec::new();
            for (table, part) in entry.iter().flat_map(|(key, _)| entries.take_released_parts(key)) {
                if can_punch_holes || part == ReleasedBytes::All {
                    freed_sizes.push((table.number, measure_part(&directory, &table, part)?));
                }
            }
            steps.push((inspection.new_bytes, freed_sizes));
            entries.collect_damage(&mut inspection.damage);
        }
        let Some((key, value)) = entry else { break };
        locate_key(&key)?;
        let shared_bytes = previous_key.iter().zip(&key).take_while(|(left, right)| left == right).count();
        let mut entry_bytes = 2 * (key.len() - shared_bytes) as u64 + ENTRY_OVERHEAD_BYTES;
        if let Value::Present(value) = value {
            inspection.entry_count += 1;
            entry_bytes += value.len() as u64;
        }
        // Each block repeats a whole key in the table, the key list and both indexes.
        let block_share = (entry_bytes as f64 / config.store.block_bytes as f64).min(1.0);
        step_bytes +=
            entry_bytes + entry_bytes / BLOCK_OVERHEAD_DIVISOR + (4.0 * block_share * key.len() as f64) as u64;
        inspection.new_bytes += if shared_bytes < size_of::<u64>() { TABLE_OVERHEAD_BYTES } else { 0 };
        previous_key = key;
    }
    let (mut freed_bytes, mut freed_bytes_by_table) = (0, BTreeMap::new());
    for (new_bytes, freed_sizes) in steps {
        inspection.peak_bytes = inspection.peak_bytes.max(new_bytes.saturating_sub(freed_bytes));
        for (number, size_bytes) in freed_sizes.into_iter().filter(|(number, _)| !inspection.damage.has_table(*number))
        {
            freed_bytes += size_bytes;
            freed_bytes -= freed_bytes_by_table.insert(number, size_bytes).unwrap_or(0);
        }
    }
    // The steps of the conversion end at other keys than these.
    inspection.peak_bytes = inspection.new_bytes.min(inspection.peak_bytes + max_step_bytes);
    Ok(inspection)
}

/// Decides for the shards `inspections`, which share a volume with `usage` and need `reserved_bytes` of it to serve.
///
/// The old stores are kept if the new ones have room to grow beside them. Fails if the conversion does not fit at all.
pub fn choose_retention(
    inspections: &[&Inspection],
    usage: DiskUsage,
    reserved_bytes: u64,
) -> Result<Retention, OpenError> {
    let sum_bytes = |get_bytes: fn(&Inspection) -> u64| inspections.iter().copied().map(get_bytes).sum::<u64>();
    let free_bytes = usage.free_bytes + sum_bytes(|inspection| inspection.spare_bytes);
    let kept_bytes =
        sum_bytes(|inspection| inspection.new_bytes + inspection.new_bytes / GROWTH_DIVISOR + inspection.log_bytes);
    let peak_bytes = sum_bytes(|inspection| inspection.peak_bytes);
    if kept_bytes + reserved_bytes <= free_bytes {
        Ok(Retention::Keep)
    } else if peak_bytes <= free_bytes {
        Ok(Retention::Release)
    } else {
        Err(OpenError::Io(format!(
            "converting the store of an earlier release needs free_bytes={peak_bytes}, but the volume has \
             free_bytes={free_bytes}; nothing was changed"
        )))
    }
}
