//! DynamoDB's full export in the `DYNAMODB_JSON` format: two manifests, and gzipped files with one item on each line.

use crate::format::manifest::RestorePoint;
use crate::jobs::loading::{build_loaded_item, load_items};
use crate::{Archive, BackupError, Host, Location, ObjectInfo, Result, format_unix_time};
use bytes::Bytes;
use coppicedb_model::{Item, Key, KeySchema, TableId, parse_json};
use flate2::write::{GzEncoder, MultiGzDecoder};
use md5::{Digest, Md5};
use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, fmt::Display, io::Write};

const SUMMARY_NAME: &str = "manifest-summary.json";
const FILE_LIST_NAME: &str = "manifest-files.json";
const OUTPUT_FORMAT: &str = "DYNAMODB_JSON";
const EXPORT_TYPE: &str = "FULL_EXPORT";
/// An item of 400 KB needs less: in a set, a number of 2 bytes can have 135 characters, since it has no exponent.
const MAX_LINE_BYTES: usize = 32 << 20;
/// Compressed bytes that are decoded at once. They expand to at most about a thousand times as many.
const DECODING_STEP_BYTES: usize = 4 << 10;

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct Summary {
    item_count: u64,
    output_format: String,
    export_type: Option<String>,
}

/// A line of `manifest-files.json`.
#[derive(Clone, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub(crate) struct DataFile {
    item_count: u64,
    md5_checksum: Option<String>,
    etag: Option<String>,
    data_file_s3_key: String,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct DataLine {
    item: Item,
}

fn create_file_error(name: &str, message: impl Display) -> BackupError {
    BackupError::Permanent(format!("{name}: {message}"))
}

fn iterate_lines(text: &[u8]) -> impl Iterator<Item = &[u8]> {
    text.split(|&byte| byte == b'\n').filter(|line| !line.trim_ascii().is_empty())
}

/// Returns the key of an object within its bucket.
fn format_s3_key(location: &Location, name: &str) -> String {
    let prefix = location.url.strip_prefix("s3://").and_then(|path| path.split_once('/')).map_or("", |(_, path)| path);
    format!("{}/{name}", prefix.trim_matches('/')).trim_start_matches('/').into()
}

pub(crate) async fn write_data_file(
    host: &impl Host,
    destination: &Location,
    directory: &str,
    items: Vec<(Key, Item)>,
) -> Result<DataFile> {
    let item_count = items.len() as u64;
    let compress_items = move || {
        let mut encoder = GzEncoder::new(Vec::new(), flate2::Compression::fast());
        let mut line = Vec::new();
        for (_, item) in items {
            line.extend_from_slice(br#"{"Item":"#);
            item.write_json(&mut line);
            line.extend_from_slice(b"}\n");
            encoder.write_all(&line)?;
            line.clear();
        }
        encoder.finish().map(|content| (Md5::digest(&content), content))
    };
    let (digest, content) = host.run_blocking(compress_items).await.expect("a Vec accepts every write");
    // The name follows from the content, so a repeated task leaves no second copy.
    let name = format!("{directory}/data/{}.json.gz", hex::encode(digest));
    host.open_archive(destination)?.put_object(&name, content.into()).await?;
    Ok(DataFile {
        item_count,
        md5_checksum: Some(base64_simd::STANDARD.encode_to_string(digest)),
        etag: Some(hex::encode(digest)),
        data_file_s3_key: format_s3_key(destination, &name),
    })
}

/// Writes the first object of an export, which shows that `destination` is writable.
pub(crate) async fn write_start_marker(host: &impl Host, destination: &Location, directory: &str) -> Result<()> {
    host.open_archive(destination)?.put_object(&format!("{directory}/_started"), Bytes::new()).await
}

/// Completes an export. The summary is written last.
pub(crate) async fn write_manifests(
    host: &impl Host,
    destination: &Location,
    directory: &str,
    point: RestorePoint,
    mut files: Vec<DataFile>,
) -> Result<()> {
    files.retain(|file| file.item_count > 0);
    let file_list: String = files.iter().map(|file| format!("{}\n", serde_json::json!(file))).collect();
    let summary = serde_json::json!({
        "version": "2020-06-30",
        "exportTime": format_unix_time(point.unix_seconds),
        "manifestFilesS3Key": format_s3_key(destination, &format!("{directory}/{FILE_LIST_NAME}")),
        "itemCount": files.iter().map(|file| file.item_count).sum::<u64>(),
        "outputFormat": OUTPUT_FORMAT,
        "exportType": EXPORT_TYPE,
    });
    let archive = host.open_archive(destination)?;
    let objects = archive.list_objects_after(directory, "", is_export_directory).await?;
    for file in &files {
        file.find_object(&index_objects(&objects), &format!("{directory}/"))?;
    }
    for (name, content) in [(FILE_LIST_NAME, file_list), (SUMMARY_NAME, summary.to_string())] {
        let checksum_name = format!("{directory}/{}", name.replace(".json", ".checksum"));
        archive.put_object(&checksum_name, hex::encode(Md5::digest(&content)).into()).await?;
        archive.put_object(&format!("{directory}/{name}"), content.into()).await?;
    }
    Ok(())
}

fn index_objects(objects: &[ObjectInfo]) -> BTreeMap<&str, &ObjectInfo> {
    objects.iter().map(|object| (object.name.as_str(), object)).collect()
}

impl DataFile {
    /// Uses only the file name of the key, because an export may have been copied since. `prefix` is its directory.
    fn find_object(&self, objects: &BTreeMap<&str, &ObjectInfo>, prefix: &str) -> Result<ObjectInfo> {
        let name = format!("{prefix}data/{}", self.data_file_s3_key.rsplit('/').next().unwrap_or_default());
        let object = objects.get(name.as_str()).copied().cloned();
        object.ok_or_else(|| create_file_error(&name, "the file is missing; every node must see the same directory"))
    }
}

/// Returns false for the directories of a file system or a file server, such as `.snapshot` and `@eaDir`.
fn is_export_directory(file_name: &str) -> bool {
    !file_name.starts_with(['.', '@', '#']) && file_name != "lost+found"
}

/// Returns the directory of the object `name`, with its separator, if it is the summary of an export.
fn find_export_prefix(name: &str) -> Option<&str> {
    let prefix = name.strip_suffix(SUMMARY_NAME).filter(|prefix| prefix.is_empty() || prefix.ends_with('/'))?;
    prefix.split('/').all(is_export_directory).then_some(prefix)
}

/// Returns the content of the manifest `name`, which must match each of its checksum files among `objects`.
///
/// A checksum file has the extension `checksum` or `md5`, and holds the MD5 digest in hexadecimal or in Base64.
async fn read_manifest(archive: &impl Archive, objects: &BTreeMap<&str, &ObjectInfo>, name: &str) -> Result<Bytes> {
    let content = archive.get_object(name, None).await?;
    let digest = Md5::digest(&content);
    let checksum_names = ["checksum", "md5"].map(|extension| format!("{}{extension}", name.trim_end_matches("json")));
    for checksum_name in checksum_names.iter().filter(|name| objects.contains_key(name.as_str())) {
        let checksum = archive.get_object(checksum_name, None).await?;
        let checksum = checksum.trim_ascii();
        if !checksum.eq_ignore_ascii_case(hex::encode(digest).as_bytes())
            && checksum != base64_simd::STANDARD.encode_to_string(digest).as_bytes()
        {
            let message = format!("the file does not have the MD5 digest in {checksum_name}");
            return Err(create_file_error(
                name,
                format!("{message}; after a deliberate edit, delete that checksum file"),
            ));
        }
    }
    Ok(content)
}

/// Returns the data files of the only export below `archive`.
pub(crate) async fn list_data_files(archive: &impl Archive) -> Result<Vec<(ObjectInfo, DataFile)>> {
    let objects = archive.list_objects_after("", "", is_export_directory).await?;
    let prefixes: Vec<_> = objects.iter().filter_map(|object| find_export_prefix(&object.name)).collect();
    let [prefix] = prefixes[..] else {
        let message = format!("the source must hold one {SUMMARY_NAME}, and has {}", prefixes.len());
        return Err(BackupError::Permanent(message));
    };
    let objects = index_objects(&objects);
    let content = read_manifest(archive, &objects, &format!("{prefix}{SUMMARY_NAME}")).await?;
    let summary: Summary = parse_json(&content).map_err(|error| create_file_error(SUMMARY_NAME, error))?;
    let kind = (summary.output_format.as_str(), summary.export_type.as_deref().unwrap_or(EXPORT_TYPE));
    if kind != (OUTPUT_FORMAT, EXPORT_TYPE) {
        let message = format!("a {} in {} is not supported, only a {EXPORT_TYPE} in {OUTPUT_FORMAT}", kind.1, kind.0);
        return Err(create_file_error(SUMMARY_NAME, message));
    }
    let mut files = Vec::new();
    for line in iterate_lines(&read_manifest(archive, &objects, &format!("{prefix}{FILE_LIST_NAME}")).await?) {
        let file: DataFile = parse_json(line).map_err(|error| create_file_error(FILE_LIST_NAME, error))?;
        files.push((file.find_object(&objects, prefix)?, file));
    }
    let item_count: u64 = files.iter().map(|(_, file)| file.item_count).sum();
    if item_count != summary.item_count {
        let message = format!("its files have {item_count} items, and the summary has {}", summary.item_count);
        return Err(create_file_error(FILE_LIST_NAME, message));
    }
    Ok(files)
}

/// Decodes a data file in pieces, since one can hold gigabytes.
struct FileDecoder {
    table_id: TableId,
    key_schema: KeySchema,
    /// Holds the incomplete last line.
    gzip: MultiGzDecoder<Vec<u8>>,
    digest: Md5,
    input: Bytes,
    is_last_input: bool,
    item_count: u64,
}

impl FileDecoder {
    /// Consumes input until it has about `batch_bytes` of text, and returns the items in key order.
    fn decode_batch(&mut self, batch_bytes: usize) -> Result<Vec<(Key, Item)>, String> {
        let max_bytes = self.gzip.get_ref().len() + batch_bytes;
        while !self.input.is_empty() && self.gzip.get_ref().len() < max_bytes {
            let step = self.input.split_to(self.input.len().min(DECODING_STEP_BYTES));
            self.digest.update(&step);
            self.gzip.write_all(&step).map_err(|error| error.to_string())?;
        }
        if self.is_last_input && self.input.is_empty() {
            self.gzip.try_finish().map_err(|error| error.to_string())?;
            self.gzip.get_mut().push(b'\n');
        }
        let text = self.gzip.get_mut();
        let complete_bytes = text.iter().rposition(|&byte| byte == b'\n').map_or(0, |index| index + 1);
        let mut items = Vec::new();
        for line in iterate_lines(&text[..complete_bytes]) {
            self.item_count += 1;
            let describe_error = |error: &dyn Display| format!("item {}: {error}", self.item_count);
            let DataLine { item } = parse_json(line).map_err(|error| describe_error(&error))?;
            items.push(
                build_loaded_item(self.table_id, &self.key_schema, item).map_err(|error| describe_error(&error))?,
            );
        }
        text.drain(..complete_bytes);
        if text.len() >= MAX_LINE_BYTES {
            return Err(format!("item {} exceeds limit_bytes={MAX_LINE_BYTES}", self.item_count + 1));
        }
        items.sort_by(|left, right| left.0.cmp(&right.0));
        Ok(items)
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct ImportFileTask {
    pub object: ObjectInfo,
    pub file: DataFile,
    pub table_id: TableId,
    pub key_schema: KeySchema,
    /// The size of the compressed input, and of the text, that is held at once.
    pub step_bytes: usize,
}

impl ImportFileTask {
    pub fn measure_input(&self) -> u64 {
        2 * self.step_bytes as u64
    }

    pub async fn import_file(self, host: &impl Host, archive: &impl Archive) -> Result<()> {
        let Self { object: ObjectInfo { name, size_bytes }, file, table_id, key_schema, step_bytes } = self;
        let gzip = MultiGzDecoder::new(Vec::new());
        let digest = Md5::new();
        let input = Bytes::new();
        let mut decoder =
            FileDecoder { table_id, key_schema, gzip, digest, input, is_last_input: false, item_count: 0 };
        for offset in (0..size_bytes).step_by(step_bytes) {
            let end = size_bytes.min(offset + step_bytes as u64);
            decoder.input = archive.get_object(&name, Some(offset..end)).await?;
            decoder.is_last_input = end == size_bytes;
            while !decoder.input.is_empty() {
                let result;
                (result, decoder) = host.run_blocking(move || (decoder.decode_batch(step_bytes), decoder)).await;
                load_items(host, result.map_err(|message| create_file_error(&name, message))?).await?;
            }
        }
        let checksum = base64_simd::STANDARD.encode_to_string(decoder.digest.finalize());
        if file.md5_checksum.is_some_and(|expected| expected != checksum) {
            return Err(create_file_error(&name, "the file does not have the manifest's md5Checksum"));
        }
        if decoder.item_count != file.item_count {
            let message = format!("it has {} items, and the manifest has {}", decoder.item_count, file.item_count);
            return Err(create_file_error(&name, message));
        }
        Ok(())
    }
}
