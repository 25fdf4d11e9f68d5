//! Decompresses a file in pieces, since one can hold gigabytes, and divides its text into records.

use super::csv_rows::CsvRows;
use crate::jobs::dynamodb_format::iterate_lines;
use bytes::Bytes;
use coppicedb_model::{Item, parse_json};
use flate2::write::MultiGzDecoder;
use md5::{Digest, Md5};
use serde::Deserialize;
use std::io::{self, Write};
use zstd::stream::{raw, zio};

/// An item of 400 KB needs less: in a set, a number of 2 bytes can have 135 characters, since it has no exponent.
pub(super) const MAX_RECORD_BYTES: usize = 32 << 20;

enum Decompressor {
    None(Vec<u8>),
    Gzip(Box<MultiGzDecoder<Vec<u8>>>),
    Zstd(Box<zio::Writer<Vec<u8>, raw::Decoder<'static>>>),
}

impl Decompressor {
    fn from_file_name(name: &str) -> io::Result<Self> {
        Ok(match name.rsplit('.').next().unwrap_or_default().to_ascii_lowercase().as_str() {
            "gz" => Self::Gzip(Box::new(MultiGzDecoder::new(Vec::new()))),
            "zst" => Self::Zstd(Box::new(zio::Writer::new(Vec::new(), raw::Decoder::new()?))),
            _ => Self::None(Vec::new()),
        })
    }

    /// Returns how many bytes are decoded at once. They expand to at most about 4 MB.
    fn get_step_bytes(&self) -> usize {
        if matches!(self, Self::Zstd(_)) { 128 } else { 4 << 10 }
    }

    fn get_text(&mut self) -> &mut Vec<u8> {
        match self {
            Self::None(text) => text,
            Self::Gzip(decoder) => decoder.get_mut(),
            Self::Zstd(decoder) => decoder.writer_mut(),
        }
    }

    fn write_input(&mut self, input: &[u8]) -> io::Result<()> {
        match self {
            Self::None(text) => text.write_all(input),
            Self::Gzip(decoder) => decoder.write_all(input),
            Self::Zstd(decoder) => decoder.write_all(input),
        }
    }

    /// Fails if the file is truncated.
    fn finish_input(&mut self) -> io::Result<()> {
        match self {
            Self::None(_) => Ok(()),
            Self::Gzip(decoder) => decoder.try_finish(),
            Self::Zstd(decoder) => decoder.finish(),
        }
    }
}

/// An item, or the last change of one in the period of an incremental export.
pub(super) enum Record {
    Put(Item),
    Delete { key_attributes: Item },
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct ItemLine {
    item: Item,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct ChangeLine {
    keys: Item,
    new_image: Option<Item>,
}

pub(super) enum Syntax {
    ItemLines,
    ChangeLines,
    Csv(Box<CsvRows>),
}

pub(super) struct FileDecoder {
    syntax: Syntax,
    /// Holds the text that is not yet parsed.
    decompressor: Decompressor,
    pub digest: Md5,
    pub input: Bytes,
    pub is_last_input: bool,
    pub record_count: u64,
}

impl FileDecoder {
    pub fn new(file_name: &str, syntax: Syntax) -> io::Result<Self> {
        let (decompressor, digest) = (Decompressor::from_file_name(file_name)?, Md5::new());
        Ok(Self { syntax, decompressor, digest, input: Bytes::new(), is_last_input: false, record_count: 0 })
    }

    pub fn is_compressed(&self) -> bool {
        !matches!(self.decompressor, Decompressor::None(_))
    }

    /// Consumes input until it has about `batch_bytes` of text, and returns what `convert_record` makes of each record.
    pub fn decode_batch<T>(
        &mut self,
        batch_bytes: usize,
        convert_record: impl Fn(Record) -> Result<T, String>,
    ) -> Result<Vec<T>, String> {
        let max_bytes = self.decompressor.get_text().len() + batch_bytes;
        while !self.input.is_empty() && self.decompressor.get_text().len() < max_bytes {
            let step = self.input.split_to(self.input.len().min(self.decompressor.get_step_bytes()));
            self.digest.update(&step);
            self.decompressor.write_input(&step).map_err(|error| error.to_string())?;
        }
        let is_end = self.is_last_input && self.input.is_empty();
        if is_end {
            self.decompressor.finish_input().map_err(|error| error.to_string())?;
            self.decompressor.get_text().push(b'\n');
        }
        let mut results = Vec::new();
        let outcome = self.parse_text(is_end, |record| convert_record(record).map(|result| results.push(result)));
        self.record_count += results.len() as u64;
        outcome.map(|()| results).map_err(|error| format!("item {}: {error}", self.record_count + 1))
    }

    fn parse_text(
        &mut self,
        is_end: bool,
        mut add_record: impl FnMut(Record) -> Result<(), String>,
    ) -> Result<(), String> {
        let text = self.decompressor.get_text();
        if let Syntax::Csv(rows) = &mut self.syntax {
            return rows.parse_text(&std::mem::take(text), is_end, |item| add_record(Record::Put(item)));
        }
        let complete_bytes = text.iter().rposition(|&byte| byte == b'\n').map_or(0, |index| index + 1);
        for line in iterate_lines(&text[..complete_bytes]) {
            let record = match self.syntax {
                Syntax::ChangeLines => parse_json(line).map(|ChangeLine { keys, new_image }| {
                    new_image.map_or(Record::Delete { key_attributes: keys }, Record::Put)
                }),
                _ => parse_json(line).map(|ItemLine { item }| Record::Put(item)),
            };
            add_record(record.map_err(|error| error.to_string())?)?;
        }
        text.drain(..complete_bytes);
        if text.len() >= MAX_RECORD_BYTES { Err(format!("it exceeds limit_bytes={MAX_RECORD_BYTES}")) } else { Ok(()) }
    }
}
