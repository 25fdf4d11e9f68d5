//! Copies the entries of the old store into bases, in steps that each end with a commit of the new manifest.
//!
//! Until the last step, the manifest holds the progress in place of the checkpoint metadata.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use coppicedb_storage::{OpenError, SpaceId};
use coppicedb_store::directory::FileName;
use coppicedb_store::manifest::{Manifest, ManifestRecord};
use coppicedb_store::{Directory, StoreError};
use serde::{Deserialize, Serialize};

use crate::ConversionConfig;
use crate::base::{BaseWriter, create_writer, locate_key};
use crate::directories::{
    KEPT_DIRECTORY_NAME, Plan, finish_conversion, get_acceptance_path, get_old_store_directory, remove_kept_log,
    sync_exchange,
};
use crate::losses::Losses;
use crate::old::block::EncodedKey;
use crate::old::{DamageLimit, OldEntries, Value};
use crate::release::release_part;

/// Starts the progress in a manifest. Checkpoint metadata starts with its format version instead.
const PROGRESS_PREFIX: [u8; 4] = [0xff; 4];

#[derive(Default, Serialize, Deserialize)]
struct Progress {
    /// The new tables hold all lower keys of the old store.
    next_key: Vec<u8>,
    last_table_number: u64,
    losses: Losses,
}

/// A running conversion of one shard. After an error it can only be dropped, and opened again.
pub struct Conversion {
    data_directory: PathBuf,
    directory: Arc<dyn Directory>,
    config: ConversionConfig,
    plan: Plan,
    is_old_store_kept: bool,
    manifest: Manifest,
    record: ManifestRecord,
    /// `None` once the manifest is complete.
    progress: Option<Progress>,
    entries: OldEntries,
    /// The entry that has ended the last step.
    next_entry: Option<(EncodedKey, Value)>,
}

enum StepError {
    Old(io::Error),
    New(StoreError),
}

impl From<io::Error> for StepError {
    fn from(error: io::Error) -> Self {
        Self::Old(error)
    }
}

impl From<StoreError> for StepError {
    fn from(error: StoreError) -> Self {
        Self::New(error)
    }
}

/// No failure counts as damage, because the next start can repeat the step.
fn describe_error(data_directory: &Path, error: impl Into<StepError>) -> OpenError {
    let cause = match error.into() {
        StepError::Old(error) => error.to_string(),
        StepError::New(error) => error.to_string(),
    };
    let directory = data_directory.display();
    OpenError::Io(format!(
        "cannot convert data_directory={directory}: {cause}; the next start continues, so do not delete \
         {KEPT_DIRECTORY_NAME}, which has the only copy of the unconverted keys"
    ))
}

impl Conversion {
    /// Continues the conversion of the locked `data_directory`, whose new tables are in `directory`.
    pub fn open(
        data_directory: &Path,
        directory: Arc<dyn Directory>,
        config: ConversionConfig,
    ) -> Result<Self, OpenError> {
        sync_exchange(data_directory).map_err(|error| describe_error(data_directory, error))?;
        let plan = Plan::read_file(data_directory)?;
        let mut manifest = Manifest::open(&*directory).map_err(|error| describe_error(data_directory, error))?;
        let record = manifest.decode_record()?;
        let progress = match &record {
            None => Some(Progress::default()),
            Some(record) => (record.metadata.as_ref().and_then(|metadata| metadata.strip_prefix(&PROGRESS_PREFIX)))
                .map(postcard::from_bytes)
                .transpose()
                .map_err(|error| describe_error(data_directory, io::Error::other(error)))?,
        };
        manifest.sync_copies(&*directory).map_err(|error| describe_error(data_directory, error))?;
        let next_key = progress.as_ref().map_or(&[][..], |progress| &progress.next_key);
        let acceptance_path = get_acceptance_path(data_directory);
        let damage_limit =
            (!acceptance_path.exists()).then(|| DamageLimit { accepted_damage: plan.damage.clone(), acceptance_path });
        let mut conversion = Self {
            entries: OldEntries::new(
                &get_old_store_directory(data_directory),
                &plan.store.tables,
                next_key,
                damage_limit,
            ),
            is_old_store_kept: plan
                .is_old_store_kept(data_directory)
                .map_err(|error| describe_error(data_directory, error))?,
            data_directory: data_directory.to_owned(),
            directory,
            config,
            plan,
            manifest,
            record: record.unwrap_or_default(),
            progress,
            next_entry: None,
        };
        conversion.remove_unlisted_tables().map_err(|error| describe_error(data_directory, error))?;
        conversion.release_earlier_steps().map_err(|error| describe_error(data_directory, error))?;
        Ok(conversion)
    }

    /// Frees what the committed steps have converted, since the next one can need that space.
    fn release_earlier_steps(&mut self) -> io::Result<()> {
        let next_key = self.progress.as_ref().map(|progress| progress.next_key.clone());
        let Some(next_key) = next_key.filter(|key| !key.is_empty()) else { return Ok(()) };
        self.next_entry = self.entries.read_entry()?;
        self.record_damage()?;
        // After newly accepted damage, the reader can have passed tables that the next start would need again.
        let is_at_next_key = self.next_entry.as_ref().is_some_and(|(key, _)| **key == *next_key);
        if is_at_next_key { self.release_parts(&next_key) } else { Ok(()) }
    }

    /// Adds the damage that the operator has accepted to the plan, so that no later start frees its tables.
    fn record_damage(&mut self) -> io::Result<()> {
        let has_grown = self.entries.collect_damage(&mut self.plan.damage);
        if has_grown { self.plan.replace_file(&self.data_directory) } else { Ok(()) }
    }

    /// `next_key` is that of a durable manifest, and the last one that was read.
    fn release_parts(&mut self, next_key: &[u8]) -> io::Result<()> {
        if self.is_old_store_kept {
            return Ok(());
        }
        let old_directory = get_old_store_directory(&self.data_directory);
        let parts = self.entries.take_released_parts(next_key).into_iter();
        let mut intact_parts = parts.filter(|(table, _)| !self.plan.damage.has_table(table.number));
        intact_parts.try_for_each(|(table, part)| release_part(&old_directory, &table, part))
    }

    /// Continues from the last commit, and frees the old store.
    fn stop_keeping_old_store(&mut self) -> Result<(), OpenError> {
        let data_directory = &self.data_directory;
        tracing::warn!(data_directory = %data_directory.display(), "the volume is full, so the old store is not kept");
        remove_kept_log(data_directory).map_err(|error| describe_error(data_directory, error))?;
        *self = Self::open(data_directory, Arc::clone(&self.directory), self.config.clone())?;
        Ok(())
    }

    /// Removes the files of a step that was not committed.
    fn remove_unlisted_tables(&self) -> io::Result<()> {
        let Some(progress) = &self.progress else { return Ok(()) };
        for name in self.directory.list_files()? {
            if matches!(name, FileName::Table(number) | FileName::Keys(number) if number > progress.last_table_number) {
                self.directory.remove_file(name)?;
            }
        }
        Ok(())
    }

    /// Returns the size of the new tables so far.
    pub fn sum_converted_bytes(&self) -> u64 {
        self.record.stores.values().flat_map(|layout| layout.iterate_tables()).map(|table| table.data_bytes).sum()
    }

    /// Converts about [`ConversionConfig::step_bytes`]. Returns true once the directory is a native store.
    pub fn run_step(&mut self) -> Result<bool, OpenError> {
        let result = match self.progress.take() {
            Some(progress) => self.convert_entries(progress).map(|()| false),
            None => finish_conversion(&self.data_directory, &self.plan).map(|()| true).map_err(StepError::Old),
        };
        if self.is_old_store_kept && matches!(result, Err(StepError::New(StoreError::NoSpace(_)))) {
            return self.stop_keeping_old_store().map(|()| false);
        }
        result.map_err(|error| describe_error(&self.data_directory, error))
    }

    fn convert_entries(&mut self, mut progress: Progress) -> Result<(), StepError> {
        self.write_bases(&mut progress)?;
        self.record_damage()?;
        self.entries.take_lost_ranges().iter().for_each(|range| progress.losses.add_range(range));
        let Some((next_key, _)) = &self.next_entry else { return self.commit_store(progress) };
        progress.next_key = next_key.to_vec();
        let metadata = postcard::to_extend(&progress, PROGRESS_PREFIX.to_vec());
        self.record.metadata = Some(metadata.expect("the progress has no type that postcard refuses").into());
        self.commit_record()?;
        self.release_parts(&progress.next_key)?;
        self.progress = Some(progress);
        Ok(())
    }

    /// Writes one step's bases, and leaves the first entry of the next step in `self.next_entry`.
    fn write_bases(&mut self, progress: &mut Progress) -> Result<(), StepError> {
        let mut base: Option<BaseWriter> = None;
        let mut finished_bytes = 0;
        if self.next_entry.is_none() {
            self.next_entry = self.entries.read_entry()?;
        }
        while let Some((old_key, value)) = &self.next_entry {
            let (store, table_key) = locate_key(old_key)?;
            let is_other_column =
                |base: &mut BaseWriter| (base.store, base.writer.get_last_key()[0]) != (store, table_key[0]);
            if let Some(base) = base.take_if(is_other_column) {
                finished_bytes += append_base(&*self.directory, &mut self.record, base)?;
            }
            // A step that has written half of its size starts no further base, so a large column gets large bases.
            let limit_bytes = if base.is_some() { self.config.step_bytes } else { self.config.step_bytes.div_ceil(2) };
            if finished_bytes + base.as_ref().map_or(0, |base| base.writer.estimate_file_bytes()) >= limit_bytes {
                break;
            }
            if let Value::Present(value) = value {
                if base.is_none() {
                    progress.last_table_number += 1;
                    let writer = create_writer(&*self.directory, progress.last_table_number, &self.config.store)?;
                    base = Some(BaseWriter::new(store, writer));
                }
                base.as_mut().expect("it was created").add_entry(&table_key, value)?;
            } else {
                progress.losses.add_key(store, table_key, self.config.max_lost_key_bytes);
            }
            self.next_entry = self.entries.read_entry()?;
        }
        base.map(|base| append_base(&*self.directory, &mut self.record, base)).transpose()?;
        Ok(())
    }

    /// Commits the old store's checkpoint metadata, and what the old store has lost.
    fn commit_store(&mut self, Progress { last_table_number, mut losses, .. }: Progress) -> Result<(), StepError> {
        if !losses.is_empty() {
            let data_directory = self.data_directory.display();
            tracing::error!(%data_directory, "the old store is damaged; its lost keys will be copied from other replicas");
        }
        if self.plan.store.is_lost {
            losses.add_whole_stores(SpaceId::ALL);
        }
        losses.write_tables(&*self.directory, &mut self.record, last_table_number + 1, &self.config.store)?;
        self.record.metadata.clone_from(&self.plan.store.metadata);
        // The second commit replaces the last progress, so that no damage to a manifest can bring it back.
        (0..2).try_for_each(|_| self.commit_record())
    }

    fn commit_record(&mut self) -> Result<(), StepError> {
        self.directory.sync_directory()?;
        Ok(self.manifest.commit_record(&*self.directory, &self.record)?)
    }
}

/// Returns the size of the base's files.
fn append_base(directory: &dyn Directory, record: &mut ManifestRecord, base: BaseWriter) -> Result<u64, StoreError> {
    let (store, size_bytes) = (base.store, base.writer.estimate_file_bytes());
    record.stores.entry(store).or_default().append_base(base.finish_base(directory)?);
    Ok(size_bytes)
}
