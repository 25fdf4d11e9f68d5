//! DynamoDB's exports in the `DYNAMODB_JSON` format: two manifests, and gzipped files with one record on each line.

use crate::format::manifest::RestorePoint;
use crate::{Archive, BackupError, Host, Location, ObjectInfo, Result, format_unix_ms};
use bytes::Bytes;
use coppicedb_model::{Item, Key, parse_json};
use coppicedb_protocol::TableRecord;
use flate2::write::GzEncoder;
use md5::{Digest, Md5};
use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, fmt::Display, io::Write};

const SUMMARY_NAME: &str = "manifest-summary.json";
const FILE_LIST_NAME: &str = "manifest-files.json";
const OUTPUT_FORMAT: &str = "DYNAMODB_JSON";
/// The region and the account of an export's ARN, which is not from AWS.
const ARN_PREFIX: &str = "arn:aws:dynamodb:us-east-1:000000000000:table";

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum ExportKind {
    Full,
    Incremental,
}

impl ExportKind {
    fn get_name(self) -> &'static str {
        match self {
            Self::Full => "FULL_EXPORT",
            Self::Incremental => "INCREMENTAL_EXPORT",
        }
    }
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
pub(crate) struct Summary {
    item_count: u64,
    output_format: String,
    export_type: Option<String>,
    pub table_id: Option<String>,
    pub export_time: Option<String>,
    pub export_from_time: Option<String>,
    pub export_to_time: Option<String>,
}

/// An export whose manifests are checked, and whose files exist.
pub(crate) struct Export {
    pub summary: Summary,
    pub files: Vec<(ObjectInfo, DataFile)>,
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

pub(crate) fn create_file_error(name: &str, message: impl Display) -> BackupError {
    BackupError::Permanent(format!("{name}: {message}"))
}

pub(crate) fn iterate_lines(text: &[u8]) -> impl Iterator<Item = &[u8]> {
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
    (table, point): (&TableRecord, RestorePoint),
    mut files: Vec<DataFile>,
) -> Result<()> {
    files.retain(|file| file.item_count > 0);
    let file_list: String = files.iter().map(|file| format!("{}\n", serde_json::json!(file))).collect();
    let export_id = directory.rsplit('/').next().unwrap_or_default();
    let start_ms = export_id.split('-').next().and_then(|text| text.parse().ok()).unwrap_or_default();
    let bucket_path = destination.url.strip_prefix("s3://").map(|path| path.split_once('/').unwrap_or((path, "")));
    let summary = serde_json::json!({
        "version": "2020-06-30",
        "exportArn": format!("{ARN_PREFIX}/{}/export/{export_id}", table.name),
        "startTime": format_unix_ms(start_ms),
        "endTime": format_unix_ms(start_ms.max(host.read_wall_clock().as_millis() as u64)),
        "tableArn": format!("{ARN_PREFIX}/{}", table.name),
        "tableId": format!("00000000-0000-0000-0000-{:012x}", table.id.0),
        "exportTime": format_unix_ms(point.unix_seconds * 1_000),
        "s3Bucket": bucket_path.map(|(bucket, _)| bucket),
        "s3Prefix": bucket_path.map(|(_, prefix)| prefix.trim_matches('/')).filter(|prefix| !prefix.is_empty()),
        "s3SseAlgorithm": null,
        "s3SseKmsKeyId": null,
        "billedSizeBytes": 0,
        "manifestFilesS3Key": format_s3_key(destination, &format!("{directory}/{FILE_LIST_NAME}")),
        "itemCount": files.iter().map(|file| file.item_count).sum::<u64>(),
        "outputFormat": OUTPUT_FORMAT,
        "exportType": ExportKind::Full.get_name(),
    });
    let archive = host.open_archive(destination)?;
    let objects = archive.list_objects_after(directory, "", is_export_directory).await?;
    let (objects, prefix) = (index_objects(&objects), format!("{directory}/"));
    for file in &files {
        file.find_object(&objects, &prefix)?;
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
    /// Fails unless the file `name`, which has `digest` and `item_count`, is the one that this entry describes.
    pub fn check_content(&self, name: &str, digest: &[u8], item_count: u64) -> Result<()> {
        if self
            .md5_checksum
            .as_ref()
            .is_some_and(|expected| *expected != base64_simd::STANDARD.encode_to_string(digest))
        {
            return Err(create_file_error(name, "the file does not have the manifest's md5Checksum"));
        }
        if item_count != self.item_count {
            let message = format!("it has {item_count} items, and the manifest has {}", self.item_count);
            return Err(create_file_error(name, message));
        }
        Ok(())
    }

    /// Uses only the file name of the key, because an export may have been copied since. `prefix` is its directory.
    fn find_object(&self, objects: &BTreeMap<&str, &ObjectInfo>, prefix: &str) -> Result<ObjectInfo> {
        let name = format!("{prefix}data/{}", self.data_file_s3_key.rsplit('/').next().unwrap_or_default());
        let object = objects.get(name.as_str()).copied().cloned();
        object.ok_or_else(|| create_file_error(&name, "the file is missing; every node must see the same directory"))
    }
}

/// Returns false for the directories of a file system or a file server, such as `.snapshot` and `@eaDir`.
pub(crate) fn is_export_directory(file_name: &str) -> bool {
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

/// Returns the only export below `archive`, or else the one in the directory `export_id`.
pub(crate) async fn read_export(archive: &impl Archive, kind: ExportKind, export_id: Option<&str>) -> Result<Export> {
    let objects = archive.list_objects_after("", "", is_export_directory).await?;
    let mut prefixes: Vec<_> = objects.iter().filter_map(|object| find_export_prefix(&object.name)).collect();
    prefixes.retain(|prefix| export_id.is_none_or(|id| prefix.strip_suffix('/') == Some(id)));
    let [prefix] = prefixes[..] else {
        let message = match kind {
            ExportKind::Full => {
                format!("the source must hold one {SUMMARY_NAME}, and has {}; bare files need --format", prefixes.len())
            }
            ExportKind::Incremental => format!("the source must be the directory that has the export's {SUMMARY_NAME}"),
        };
        return Err(BackupError::Permanent(message));
    };
    let objects = index_objects(&objects);
    let content = read_manifest(archive, &objects, &format!("{prefix}{SUMMARY_NAME}")).await?;
    let summary: Summary = parse_json(&content).map_err(|error| create_file_error(SUMMARY_NAME, error))?;
    let export_type = summary.export_type.as_deref().unwrap_or(ExportKind::Full.get_name());
    if summary.output_format != OUTPUT_FORMAT {
        let message =
            format!("a {export_type} in {} is not supported, only one in {OUTPUT_FORMAT}", summary.output_format);
        return Err(create_file_error(SUMMARY_NAME, message));
    }
    if export_type != kind.get_name() {
        let message =
            format!("it has exportType={export_type}; import a full export first, and later ones with --incremental");
        return Err(create_file_error(SUMMARY_NAME, message));
    }
    // Incremental exports share the directory of their data files, which is beside their own.
    let data_prefix = match kind {
        ExportKind::Full => prefix,
        ExportKind::Incremental => &prefix[..prefix.trim_end_matches('/').rfind('/').map_or(0, |index| index + 1)],
    };
    let mut files = Vec::new();
    for line in iterate_lines(&read_manifest(archive, &objects, &format!("{prefix}{FILE_LIST_NAME}")).await?) {
        let file: DataFile = parse_json(line).map_err(|error| create_file_error(FILE_LIST_NAME, error))?;
        files.push((file.find_object(&objects, data_prefix)?, file));
    }
    let item_count: u64 = files.iter().map(|(_, file)| file.item_count).sum();
    if item_count != summary.item_count {
        let message = format!("its files have {item_count} items, and the summary has {}", summary.item_count);
        return Err(create_file_error(FILE_LIST_NAME, message));
    }
    Ok(Export { summary, files })
}
