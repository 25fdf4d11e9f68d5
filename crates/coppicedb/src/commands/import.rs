//! `coppice import`.

use super::backup::{S3Options, run_job};
use crate::admin_client::ClientOptions;
use anyhow::{Result, ensure};
use clap::{Args, ValueEnum};
use coppicedb_backup::{CsvOptions, ImportFormat, Request};
use coppicedb_model::{KeyAttribute, KeySchema, KeyType};

/// A source with one of these extensions is a file, and any other is a directory.
const FILE_EXTENSIONS: [&str; 7] = ["csv", "tsv", "txt", "json", "jsonl", "gz", "zst"];

#[derive(Clone, Copy, PartialEq, Eq, ValueEnum)]
enum SourceFormat {
    /// A full export of DynamoDB, with its manifests
    Export,
    /// Files with one {"Item": ...} in DynamoDB's JSON on each line
    Json,
    /// Files whose first row names the attributes; all but the keys are strings
    Csv,
}

#[derive(Args)]
pub struct ImportOptions {
    /// Name of the new table
    table: String,
    /// The directory of one export, or a file or a directory of files, as file:///PATH or s3://BUCKET/PREFIX
    #[arg(long, env = "COPPICE_SOURCE", value_name = "URL")]
    source: String,
    /// The partition key, with the type S, N or B
    #[arg(long, env = "COPPICE_HASH_KEY", value_name = "NAME:TYPE", value_parser = parse_key_attribute)]
    #[arg(required_unless_present = "incremental")]
    hash_key: Option<KeyAttribute>,
    /// The sort key, if the table has one
    #[arg(long, env = "COPPICE_SORT_KEY", value_name = "NAME:TYPE", value_parser = parse_key_attribute)]
    sort_key: Option<KeyAttribute>,
    /// What the source holds. Files that end in .gz or .zst are decompressed
    #[arg(long, env = "COPPICE_IMPORT_FORMAT", value_enum, ignore_case = true, default_value = "export")]
    format: SourceFormat,
    /// The character between two fields, or `tab` [default: a comma]
    #[arg(long, env = "COPPICE_CSV_DELIMITER", value_name = "CHARACTER", value_parser = parse_delimiter)]
    csv_delimiter: Option<u8>,
    /// The names of the columns, for files without a header row
    #[arg(long, env = "COPPICE_CSV_HEADER", value_name = "NAME,...", value_delimiter = ',')]
    csv_header: Option<Vec<String>>,
    /// Apply an incremental export to the table that its full export has created
    #[arg(long, env = "COPPICE_INCREMENTAL", conflicts_with_all = ["hash_key", "sort_key", "format"])]
    incremental: bool,
    #[command(flatten)]
    client: ClientOptions,
    #[command(flatten)]
    s3: S3Options,
}

fn parse_key_attribute(text: &str) -> Result<KeyAttribute, &'static str> {
    let (name, type_name) = text.rsplit_once(':').unwrap_or_default();
    let mut key_types = [KeyType::String, KeyType::Number, KeyType::Binary].into_iter();
    match key_types.find(|key_type| key_type.get_type_name().eq_ignore_ascii_case(type_name)) {
        Some(key_type) if (1..=255).contains(&name.len()) => Ok(KeyAttribute { name: name.into(), key_type }),
        _ => Err("expected the attribute's name and its type, such as player:S, slot:N or id:B"),
    }
}

fn parse_delimiter(text: &str) -> Result<u8, &'static str> {
    match text.as_bytes() {
        b"tab" | b"\\t" => Ok(b'\t'),
        &[byte] if b",;:|\t ".contains(&byte) => Ok(byte),
        _ => Err("expected one of , ; : | a space or `tab`"),
    }
}

/// Returns the directory of `url`, and its file name if it is a file.
fn split_file_name(url: String) -> (String, Option<String>) {
    let is_file = |name: &str| {
        name.rsplit_once('.').is_some_and(|(_, extension)| FILE_EXTENSIONS.contains(&&*extension.to_ascii_lowercase()))
    };
    match url.rsplit_once('/').filter(|(directory, name)| is_file(name) && !directory.ends_with(":/")) {
        Some((directory, name)) => (format!("{directory}/"), Some(name.into())),
        None => (url, None),
    }
}

pub fn import_table(options: ImportOptions) -> Result<()> {
    let ImportOptions { table, source, hash_key, sort_key, format, csv_delimiter, csv_header, client, s3, .. } =
        options;
    let is_csv = format == SourceFormat::Csv;
    ensure!(
        is_csv || (csv_delimiter.is_none() && csv_header.is_none()),
        "--csv-delimiter and --csv-header require --format csv"
    );
    let Some(hash_key) = hash_key else {
        let request = Request::IncrementalImport { source: s3.build_location(source)?, table: table.clone() };
        return run_job(&client, &request, |_| format!("Applied the export to {table}"));
    };
    ensure!(sort_key.as_ref().is_none_or(|key| key.name != hash_key.name), "--sort-key must differ from --hash-key");
    let (source, format) = if format == SourceFormat::Export {
        (source, ImportFormat::Export)
    } else {
        let (directory, file_name) = split_file_name(source);
        let csv = is_csv.then(|| CsvOptions { delimiter: csv_delimiter.unwrap_or(b','), header: csv_header });
        (directory, ImportFormat::Files { file_name, csv })
    };
    let (source, key_schema) = (s3.build_location(source)?, KeySchema { hash_key, sort_key });
    let request = Request::Import { source, table: table.clone(), key_schema, format };
    run_job(&client, &request, |_| format!("Imported {table}"))
}
