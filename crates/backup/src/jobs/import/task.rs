//! The task that imports one file.

use super::CsvOptions;
use super::csv_rows::CsvRows;
use super::decoder::{FileDecoder, Record, Syntax};
use super::file_checksum::FileChecksum;
use super::incremental::Fence;
use crate::jobs::dynamodb_format::{DataFile, create_file_error};
use crate::jobs::loading::{build_loaded_item, load_items};
use crate::{Archive, Host, ObjectInfo, Result};
use coppicedb_model::{Item, Key, KeySchema, TableId};
use md5::Digest;
use serde::{Deserialize, Serialize};

/// Where the records of a file go.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum Target {
    /// A hidden table.
    NewTable { csv: Option<CsvOptions> },
    /// A table in use, to which the changes of an incremental export apply.
    ExistingTable(Fence),
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct ImportFileTask {
    pub object: ObjectInfo,
    pub manifest_entry: Option<DataFile>,
    pub table_id: TableId,
    pub key_schema: KeySchema,
    pub target: Target,
    /// The size of the compressed input, and of the text, that is held at once.
    pub step_bytes: usize,
}

/// Returns the key of `record`, and its item unless it is deleted.
fn build_change(table_id: TableId, key_schema: &KeySchema, record: Record) -> Result<(Key, Option<Item>), String> {
    match record {
        Record::Put(item) => build_loaded_item(table_id, key_schema, item).map(|(key, item)| (key, Some(item))),
        Record::Delete { key_attributes } => key_schema
            .build_lookup_key(table_id, &key_attributes)
            .map(|key| (key, None))
            .map_err(|error| error.to_string()),
    }
}

impl ImportFileTask {
    pub fn measure_input(&self) -> u64 {
        2 * self.step_bytes as u64
    }

    /// Returns the number of records.
    pub async fn import_file(self, host: &impl Host, archive: &impl Archive) -> Result<u64> {
        match &self.target {
            Target::NewTable { .. } => {
                let load_changes = async |changes: Vec<(Key, Option<Item>)>| {
                    load_items(host, changes.into_iter().filter_map(|(key, item)| Some((key, item?)))).await
                };
                self.read_file(host, archive, load_changes).await
            }
            Target::ExistingTable(fence) => {
                // No failure can take these writes back, so a damaged file must apply nothing.
                self.read_file(host, archive, async |_| Ok(())).await?;
                self.read_file(host, archive, async |changes| {
                    fence.apply_changes(host, &self.key_schema, changes).await
                })
                .await
            }
        }
    }

    fn create_decoder(&self) -> Result<FileDecoder, String> {
        let syntax = match &self.target {
            Target::NewTable { csv: None } => Syntax::ItemLines,
            Target::NewTable { csv: Some(options) } => {
                Syntax::Csv(Box::new(CsvRows::new(options, self.key_schema.clone())?))
            }
            Target::ExistingTable(_) => Syntax::ChangeLines,
        };
        FileDecoder::new(&self.object.name, syntax).map_err(|error| error.to_string())
    }

    /// Passes the changes to `store_changes` in batches, each in key order, and then checks the file.
    async fn read_file(
        &self,
        host: &impl Host,
        archive: &impl Archive,
        store_changes: impl AsyncFn(Vec<(Key, Option<Item>)>) -> Result<()>,
    ) -> Result<u64> {
        let &Self { object: ObjectInfo { ref name, size_bytes }, table_id, step_bytes, .. } = self;
        let mut decoder = self.create_decoder().map_err(|message| create_file_error(name, message))?;
        // A file with an entry in a manifest is checked against that.
        let read_version = async || match self.manifest_entry {
            Some(_) => Ok(None),
            None => archive.describe_object(name).await.map(Some),
        };
        let create_change_error = || create_file_error(name, "the file has changed during the import");
        let version = read_version().await?;
        if version.as_ref().is_some_and(|version| version.size_bytes != size_bytes) {
            return Err(create_change_error());
        }
        if version.is_some() && size_bytes == 0 && decoder.is_compressed() {
            return Err(create_file_error(name, "the compressed file is truncated to size_bytes=0"));
        }
        let mut checksum =
            if version.is_some() { FileChecksum::load_checksum(host, table_id, name).await? } else { None };
        if let Some(checksum) = &mut checksum
            && !checksum.check_recorded_start(archive, name, step_bytes).await?
        {
            return Err(create_change_error());
        }
        for offset in (0..size_bytes).step_by(step_bytes) {
            let end = size_bytes.min(offset + step_bytes as u64);
            decoder.input = archive.get_object(name, Some(offset..end)).await?;
            if decoder.input.len() as u64 != end - offset {
                return Err(create_change_error());
            }
            if let Some(checksum) = &mut checksum
                && !checksum.check_part(host, &decoder.input).await?
            {
                return Err(create_change_error());
            }
            decoder.is_last_input = end == size_bytes;
            while !decoder.input.is_empty() {
                let key_schema = self.key_schema.clone();
                let decode_batch = move || {
                    let mut result =
                        decoder.decode_batch(step_bytes, |record| build_change(table_id, &key_schema, record));
                    result.iter_mut().for_each(|changes| changes.sort_by(|left, right| left.0.cmp(&right.0)));
                    (result, decoder)
                };
                let result;
                (result, decoder) = host.run_blocking(decode_batch).await;
                store_changes(result.map_err(|message| create_file_error(name, message))?).await?;
            }
        }
        if read_version().await? != version {
            return Err(create_change_error());
        }
        if let Some(entry) = &self.manifest_entry {
            entry.check_content(name, &decoder.digest.finalize(), decoder.record_count)?;
        }
        Ok(decoder.record_count)
    }
}
