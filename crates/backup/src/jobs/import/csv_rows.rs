//! Turns the rows of a CSV file into items, by DynamoDB's rules: a key has its declared type, every other field is a
//! string, and an empty field is left out.

use super::CsvOptions;
use super::decoder::MAX_RECORD_BYTES;
use coppicedb_model::{Item, KeySchema};
use csv_core::{ReadRecordResult, Reader, ReaderBuilder};
use serde_json::{Map, json};
use std::collections::BTreeSet;

const MAX_FIELD_COUNT: usize = 1 << 16;

/// The name of an attribute, and the name of its type.
type Column = (String, &'static str);

/// Where the next byte is. The reader accepts text after a closing quote, which lets a lost quote join several rows.
#[derive(Clone, Copy)]
enum Position {
    FileStart,
    FieldStart,
    Unquoted,
    Quoted,
    AfterQuote,
}

impl Position {
    /// Returns `None` if `byte` is invalid here.
    fn advance(self, byte: u8, delimiter: u8) -> Option<Self> {
        let is_separator = [delimiter, b'\r', b'\n'].contains(&byte);
        Some(match (self, byte) {
            (Self::FileStart, 0xef | 0xbb | 0xbf) => Self::FileStart,
            (Self::Quoted, b'"') => Self::AfterQuote,
            (Self::Quoted, _) | (Self::FileStart | Self::FieldStart | Self::AfterQuote, b'"') => Self::Quoted,
            _ if is_separator => Self::FieldStart,
            (Self::AfterQuote, _) => return None,
            _ => Self::Unquoted,
        })
    }
}

pub(super) struct CsvRows {
    delimiter: u8,
    position: Position,
    reader: Reader,
    key_schema: KeySchema,
    /// `None` until the header is read.
    columns: Option<Vec<Column>>,
    /// The fields of the current row fill the first `content_bytes`, and end at the first `field_count` offsets.
    content: Vec<u8>,
    content_bytes: usize,
    end_offsets: Vec<usize>,
    field_count: usize,
}

fn build_columns(names: &[&str], key_schema: &KeySchema) -> Result<Vec<Column>, String> {
    let distinct_names = BTreeSet::from_iter(names.iter().copied());
    if distinct_names.len() < names.len() || distinct_names.contains("") {
        return Err("the header has an empty name, or a name twice".into());
    }
    if let Some(key) = key_schema.iterate_attributes().find(|key| !distinct_names.contains(key.name.as_str())) {
        let first_name: String = names.first().copied().unwrap_or_default().chars().take(100).collect();
        return Err(format!(
            "the header has no column {:?}; its first of {} is {first_name:?}, so check the key's name and --csv-delimiter",
            key.name,
            names.len()
        ));
    }
    let build_column = |&name: &&str| {
        let key = key_schema.iterate_attributes().find(|key| key.name == name);
        (name.into(), key.map_or("S", |key| key.key_type.get_type_name()))
    };
    Ok(names.iter().map(build_column).collect())
}

impl CsvRows {
    pub fn new(options: &CsvOptions, key_schema: KeySchema) -> Result<Self, String> {
        let names = options.header.as_ref().map(|names| Vec::from_iter(names.iter().map(String::as_str)));
        Ok(Self {
            delimiter: options.delimiter,
            position: Position::FileStart,
            reader: ReaderBuilder::new().delimiter(options.delimiter).build(),
            columns: names.map(|names| build_columns(&names, &key_schema)).transpose()?,
            key_schema,
            content: vec![0; 4 << 10],
            content_bytes: 0,
            end_offsets: vec![0; MAX_FIELD_COUNT],
            field_count: 0,
        })
    }

    /// Parses the next part of the file. The last part ends with a line break.
    pub fn parse_text(
        &mut self,
        mut text: &[u8],
        is_end: bool,
        mut add_item: impl FnMut(Item) -> Result<(), String>,
    ) -> Result<(), String> {
        // The reader takes an empty input for the end of the file, and would accept an open quote there.
        while !text.is_empty() {
            let (content, end_offsets) =
                (&mut self.content[self.content_bytes..], &mut self.end_offsets[self.field_count..]);
            let (result, read_bytes, content_bytes, field_count) = self.reader.read_record(text, content, end_offsets);
            let position = text[..read_bytes]
                .iter()
                .try_fold(self.position, |position, &byte| position.advance(byte, self.delimiter));
            self.position = position.ok_or("text follows the closing quote of a field")?;
            text = &text[read_bytes..];
            self.content_bytes += content_bytes;
            self.field_count += field_count;
            match result {
                ReadRecordResult::Record => self.finish_row()?.map_or(Ok(()), &mut add_item)?,
                ReadRecordResult::OutputFull if self.content.len() < MAX_RECORD_BYTES => {
                    self.content.resize(2 * self.content.len(), 0);
                }
                ReadRecordResult::OutputFull | ReadRecordResult::OutputEndsFull => {
                    return Err(format!("the row exceeds {MAX_RECORD_BYTES} bytes or {MAX_FIELD_COUNT} fields"));
                }
                ReadRecordResult::InputEmpty | ReadRecordResult::End => {}
            }
        }
        if is_end && self.content_bytes > 0 { Err("a quoted field does not end".into()) } else { Ok(()) }
    }

    /// Returns `None` for the header, and for a row of empty fields, which spreadsheets leave at the end.
    fn finish_row(&mut self) -> Result<Option<Item>, String> {
        let end_offsets = &self.end_offsets[..std::mem::take(&mut self.field_count)];
        self.content_bytes = 0;
        let ranges = [0].iter().chain(end_offsets).zip(end_offsets);
        let fields =
            ranges.map(|(&start, &end)| str::from_utf8(&self.content[start..end])).collect::<Result<Vec<_>, _>>();
        let fields = fields.map_err(|_| "the row is not in UTF-8")?;
        if fields.iter().all(|field| field.trim_ascii().is_empty()) {
            return Ok(None);
        }
        // Many writers of tab-separated files do not quote, so that a quote is ordinary text.
        if self.delimiter == b'\t' && fields.iter().any(|field| field.contains('\t') && field.contains(['\n', '\r'])) {
            return Err(
                "a field that starts with a quote has both a tab and a line break, so it probably joins several \
                        rows; enclose such a field in quotes, and double its own"
                    .into(),
            );
        }
        let Some(columns) = &self.columns else {
            self.columns = Some(build_columns(&fields, &self.key_schema)?);
            return Ok(None);
        };
        if fields.len() != columns.len() {
            return Err(format!("the row has {} fields, and the header has {}", fields.len(), columns.len()));
        }
        let attributes = columns.iter().zip(fields).filter(|(_, field)| !field.is_empty());
        let attributes: Map<_, _> =
            attributes.map(|((name, kind), field)| (name.clone(), json!({ *kind: field }))).collect();
        Item::from_json(&json!(attributes).to_string()).map(Some).map_err(|error| error.to_string())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use coppicedb_model::{KeyAttribute, KeyType};

    fn parse_file(content: &[u8], part_bytes: usize) -> Result<Vec<String>, String> {
        let delimiter = if content.starts_with(b"id\t") { b'\t' } else { b',' };
        let hash_key = KeyAttribute { name: "id".into(), key_type: KeyType::Number };
        let mut rows = CsvRows::new(&CsvOptions { delimiter, header: None }, KeySchema { hash_key, sort_key: None })?;
        let mut items = Vec::new();
        for (part, is_end) in content.chunks(part_bytes).map(|part| (part, false)).chain([(&b"\n"[..], true)]) {
            rows.parse_text(part, is_end, |item| {
                items.push(item.to_json());
                Ok(())
            })?;
        }
        Ok(items)
    }

    #[test]
    fn test_file_variants_give_the_same_items() {
        let long_text = "é".repeat(5_000);
        let clean_file = format!("id,name\n1,\"a,\"\"b\"\"\"\n2,\n3,{long_text}\n");
        let expected_items = [
            r#"{"id":{"N":"1"},"name":{"S":"a,\"b\""}}"#.into(),
            r#"{"id":{"N":"2"}}"#.into(),
            format!(r#"{{"id":{{"N":"3"}},"name":{{"S":"{long_text}"}}}}"#),
        ];
        let saved_file = format!("\u{feff}{},\r\n ", clean_file.replace('\n', "\r\n\r\n"));
        for content in [&clean_file, &saved_file, &clean_file.replace('\n', "\r"), clean_file.trim_end()] {
            for part_bytes in [5, 1 << 20] {
                assert_eq!(parse_file(content.as_bytes(), part_bytes).unwrap(), expected_items);
            }
        }
    }

    #[test]
    fn test_quoted_field_of_a_tab_separated_file_can_have_line_breaks_or_tabs() {
        assert_eq!(parse_file(b"id\tname\n1\t\"a\nb\"\n2\t\"a\tb\"", 5).unwrap().len(), 2);
    }

    #[test]
    fn test_invalid_file_names_the_cause() {
        for (content, expected_text) in [
            (&b"id;name\n1;a"[..], "no column \"id\""),
            (b"id,id\n1,2", "a name twice"),
            (b"id,name\n1,a,b", "has 3 fields"),
            (b"id,name\n1,\"a\n2,b", "does not end"),
            (b"id,name\n1,\"a\n2,b\n3,\"c\"", "follows the closing quote"),
            (b"id\tname\n1\t\"a\n2\tb\n3\t5 ft 9\"", "joins several rows"),
            (b"id,name\n1,caf\xe9", "not in UTF-8"),
            (b"id,name\none,a", "one"),
        ] {
            let error = parse_file(content, 1 << 20).unwrap_err();
            assert!(error.contains(expected_text), "error={error}");
        }
    }
}
