//! Validates DynamoDB JSON and encodes it in one pass.
//!
//! Invariant: the output is canonical. Map entries and set members are appended in input order, and reordered when
//! their container ends unless they were already sorted.

use std::cell::RefCell;
use std::fmt;

use bytes::Bytes;
use serde::de::{self, Visitor};

use super::reader::Reader;
use super::scan::append_prefix;
use crate::error::{Result, ValidationError, format_excerpt};
use crate::item::{self, HEADER_BYTES, MAX_ITEM_BYTES, MAX_NAME_BYTES, MAX_NESTING_LEVELS};
use crate::node::{TYPE_NAMES, begin_chunk, begin_node, end_chunk, read_chunk, tag, write_chunk, write_length};
use crate::number::{encode_number_text, get_number_size, short};
use crate::value::{CONTAINER_OVERHEAD_BYTES, ELEMENT_OVERHEAD_BYTES, format_scalar};

const MAX_SUBSTITUTION_BYTES: usize = 2 * 1024 * 1024;
/// Bounds the memory that a thread keeps after a large document.
const MAX_RETAINED_BYTES: usize = 2 * MAX_ITEM_BYTES;

thread_local! {
    static ENCODER: RefCell<Encoder> = RefCell::default();
}

/// The kinds of JSON document that have a binary encoding.
#[derive(Clone, Copy)]
pub(crate) enum Document {
    Item,
    Value,
    /// Encoded as an item of strings.
    ExpressionNames,
    /// Encoded as an item.
    ExpressionValues,
}

impl Document {
    /// Returns the newtype name by which `parse_json` recognizes the document.
    fn get_type_name(self) -> &'static str {
        match self {
            Self::Item => "$Item",
            Self::Value => "$Value",
            Self::ExpressionNames => "$ExpressionNames",
            Self::ExpressionValues => "$ExpressionValues",
        }
    }

    #[inline]
    pub(super) fn from_type_name(name: &str) -> Option<Self> {
        [Self::Item, Self::Value, Self::ExpressionNames, Self::ExpressionValues]
            .into_iter()
            .find(|document| document.get_type_name() == name)
    }

    /// Returns the encoded document, which `parse_json` creates and a binary format copies.
    pub fn deserialize<'de, D: de::Deserializer<'de>>(self, deserializer: D) -> Result<Bytes, D::Error> {
        deserializer.deserialize_newtype_struct(self.get_type_name(), EncodedVisitor)
    }

    /// Encodes the document at the cursor into a reused buffer, and passes that to `consume`.
    pub(super) fn encode<T>(self, reader: &mut Reader<'_>, consume: impl FnOnce(&[u8]) -> Result<T>) -> Result<T> {
        ENCODER.with_borrow_mut(|encoder| {
            let result = encoder.encode_document(self, reader).and_then(|()| consume(&encoder.output));
            if encoder.output.capacity() > MAX_RETAINED_BYTES {
                *encoder = Encoder::default();
            }
            result
        })
    }
}

struct EncodedVisitor;

impl<'de> Visitor<'de> for EncodedVisitor {
    type Value = Bytes;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("encoded attributes")
    }

    fn visit_newtype_struct<D: de::Deserializer<'de>>(self, deserializer: D) -> Result<Bytes, D::Error> {
        // A text format would pass a client's string through as unvalidated encoded bytes.
        if deserializer.is_human_readable() {
            return Err(de::Error::custom("attribute values in JSON require coppicedb_model::parse_json"));
        }
        deserializer.deserialize_bytes(self)
    }

    fn visit_bytes<E>(self, encoded: &[u8]) -> Result<Bytes, E> {
        Ok(Bytes::copy_from_slice(encoded))
    }
}

/// The location in the output of a map entry or set member. Both start with the chunk that they are sorted by.
#[derive(Clone, Copy)]
struct Span {
    /// The first 8 bytes of that chunk, which decide most comparisons.
    sort_prefix: u64,
    start: u32,
    end: u32,
}

#[derive(Default)]
struct Encoder {
    output: Vec<u8>,
    /// The size so far under DynamoDB's rule.
    size_bytes: usize,
    /// The elements of all open maps and sets.
    spans: Vec<Span>,
    reorder_buffer: Vec<u8>,
}

impl Encoder {
    fn encode_document(&mut self, document: Document, reader: &mut Reader<'_>) -> Result<()> {
        self.output.clear();
        self.spans.clear();
        self.size_bytes = 0;
        if let Document::Value = document {
            self.encode_value(reader, 1)?;
            return item::validate_item_size(self.size_bytes);
        }
        self.output.extend_from_slice(&[0; HEADER_BYTES]);
        if let Document::ExpressionNames = document {
            self.encode_entries(reader, |encoder, reader| encoder.encode_scalar_node(tag::STRING, reader))?;
        } else {
            self.encode_entries(reader, |encoder, reader| encoder.encode_value(reader, 1))?;
        }
        item::set_size_header(self.size_bytes, &mut self.output);
        if let Document::Item = document { item::validate_item_size(self.size_bytes) } else { self.validate_size() }
    }

    /// Stops early on an input that exceeds every limit.
    #[inline]
    fn validate_size(&self) -> Result<()> {
        if self.size_bytes > MAX_SUBSTITUTION_BYTES || self.spans.len() > MAX_SUBSTITUTION_BYTES {
            return Err(ValidationError::new(format!(
                "Item size has exceeded the maximum allowed size: the limits are {MAX_ITEM_BYTES} bytes for an item \
                 and {MAX_SUBSTITUTION_BYTES} bytes for expression attribute names or values"
            )));
        }
        Ok(())
    }

    /// Encodes a JSON object. Returns its entry count.
    #[inline(always)]
    fn encode_entries(
        &mut self,
        reader: &mut Reader<'_>,
        encode_value: impl Fn(&mut Self, &mut Reader<'_>) -> Result<()>,
    ) -> Result<usize> {
        reader.expect_byte(b'{')?;
        let first_span = self.spans.len();
        let mut is_first = true;
        while reader.advance_element(&mut is_first, b'}')? {
            let start = self.output.len();
            let name_length = self.encode_scalar(tag::STRING, reader)?;
            if name_length == 0 || name_length > MAX_NAME_BYTES {
                return Err(ValidationError::from_invalid_parameter(format_args!(
                    "An attribute name must have 1 to {MAX_NAME_BYTES} bytes: length={name_length}"
                )));
            }
            reader.expect_byte(b':')?;
            encode_value(self, reader)?;
            self.push_span(start)?;
        }
        let entry_count = self.spans.len() - first_span;
        self.sort_spans(first_span).map_err(|name| {
            let name = format_excerpt(&name);
            ValidationError::from_invalid_parameter(format_args!("Duplicate attribute name: {name}"))
        })?;
        Ok(entry_count)
    }

    /// Encodes an object such as `{"S": "text"}`.
    #[inline(always)]
    fn encode_value(&mut self, reader: &mut Reader<'_>, level: usize) -> Result<()> {
        if level > MAX_NESTING_LEVELS {
            return Err(item::create_nesting_error());
        }
        // SDKs write one descriptor, with no whitespace before its colon. Anything else takes the general path.
        reader.expect_byte(b'{')?;
        let value_tag = match reader.get_remaining().first_chunk() {
            Some(br#""S":"#) => tag::STRING,
            Some(br#""N":"#) => tag::NUMBER,
            Some(br#""M":"#) => tag::MAP,
            Some(br#""L":"#) => tag::LIST,
            _ => return self.encode_descriptors(reader, level, None, false),
        };
        reader.skip_ascii(4);
        match value_tag {
            _ if reader.peek_byte() == Some(b'n') => {
                return self.encode_descriptors(reader, level, Some(value_tag), false);
            }
            tag::STRING => self.encode_scalar_node(tag::STRING, reader)?,
            tag::NUMBER => self.encode_scalar_node(tag::NUMBER, reader)?,
            _ => self.encode_node(value_tag, reader, level)?,
        }
        if reader.consume_byte(b'}') { Ok(()) } else { self.encode_descriptors(reader, level, None, true) }
    }

    /// Encodes the rest of a value object, in which exactly one type descriptor must have a value other than `null`.
    /// `pending_tag` is a descriptor whose name was just consumed.
    fn encode_descriptors(
        &mut self,
        reader: &mut Reader<'_>,
        level: usize,
        mut pending_tag: Option<u8>,
        mut has_value: bool,
    ) -> Result<()> {
        const RULE: &str = "must contain exactly one of the supported datatypes";
        let mut is_first = pending_tag.is_none() && !has_value;
        while pending_tag.is_some() || reader.advance_element(&mut is_first, b'}')? {
            let value_tag = match pending_tag.take() {
                Some(value_tag) => value_tag,
                None => {
                    let name = reader.read_string()?;
                    reader.expect_byte(b':')?;
                    TYPE_NAMES.iter().position(|&type_name| type_name == name).ok_or_else(|| {
                        let name = format_excerpt(name.as_bytes());
                        ValidationError::new(format!("Supplied AttributeValue has the unknown datatype {name}, {RULE}"))
                    })? as u8
                }
            };
            if reader.consume_literal(b"null") {
                continue;
            }
            if std::mem::replace(&mut has_value, true) {
                let message = format!("Supplied AttributeValue has more than one datatypes set, {RULE}");
                return Err(ValidationError::new(message));
            }
            self.encode_node(value_tag, reader, level)?;
        }
        if has_value { Ok(()) } else { Err(ValidationError::new(format!("Supplied AttributeValue is empty, {RULE}"))) }
    }

    fn encode_node(&mut self, value_tag: u8, reader: &mut Reader<'_>, level: usize) -> Result<()> {
        let start = match value_tag {
            tag::STRING | tag::NUMBER | tag::BINARY => return self.encode_scalar_node(value_tag, reader),
            _ => begin_node(value_tag, &mut self.output),
        };
        let count_overhead = |element_count| CONTAINER_OVERHEAD_BYTES + element_count * ELEMENT_OVERHEAD_BYTES;
        let overhead_bytes = match value_tag {
            tag::BOOLEAN => {
                self.output.push(reader.read_bool()?.into());
                1
            }
            tag::NULL if reader.read_bool()? => 1,
            tag::NULL => {
                let reason = "Null attribute value types must have the value of true";
                return Err(ValidationError::from_invalid_parameter(reason));
            }
            tag::LIST => count_overhead(self.encode_list(reader, level + 1)?),
            tag::MAP => {
                count_overhead(self.encode_entries(reader, |encoder, reader| encoder.encode_value(reader, level + 1))?)
            }
            _ => self.encode_set(value_tag, reader).map(|()| 0)?,
        };
        self.size_bytes += overhead_bytes;
        end_chunk(start, &mut self.output);
        Ok(())
    }

    /// Returns the element count.
    fn encode_list(&mut self, reader: &mut Reader<'_>, element_level: usize) -> Result<usize> {
        reader.expect_byte(b'[')?;
        let mut element_count = 0;
        let mut is_first = true;
        while reader.advance_element(&mut is_first, b']')? {
            self.encode_value(reader, element_level)?;
            self.validate_size()?;
            element_count += 1;
        }
        Ok(element_count)
    }

    fn encode_set(&mut self, set_tag: u8, reader: &mut Reader<'_>) -> Result<()> {
        let type_name = TYPE_NAMES[usize::from(set_tag)];
        reader.expect_byte(b'[')?;
        let first_span = self.spans.len();
        let mut is_first = true;
        while reader.advance_element(&mut is_first, b']')? {
            let start = self.output.len();
            self.encode_scalar(set_tag - tag::STRING_SET, reader)?;
            self.push_span(start)?;
        }
        if is_first {
            return Err(ValidationError::from_invalid_parameter(format_args!(
                "A set of type {type_name} may not be empty"
            )));
        }
        self.sort_spans(first_span).map_err(|member| {
            let member = format_scalar(set_tag - tag::STRING_SET, &member);
            let member = format_excerpt(member.as_bytes());
            ValidationError::from_invalid_parameter(format_args!(
                "Input collection {type_name} contains duplicates: {member}"
            ))
        })
    }

    #[inline(always)]
    fn encode_scalar_node(&mut self, scalar_tag: u8, reader: &mut Reader<'_>) -> Result<()> {
        self.output.push(scalar_tag);
        self.encode_scalar(scalar_tag, reader).map(|_| ())
    }

    /// Encodes a JSON string as a string, number or binary chunk. Returns its size.
    #[inline(always)]
    fn encode_scalar(&mut self, scalar_tag: u8, reader: &mut Reader<'_>) -> Result<usize> {
        if scalar_tag == tag::STRING
            && let Some((window, length)) = reader.peek_short_string()
        {
            reader.skip_short_string(length);
            self.output.push(length as u8);
            append_prefix(window, length, &mut self.output);
            self.size_bytes += length;
            return Ok(length);
        }
        if scalar_tag == tag::NUMBER
            && let Some((window, text_length)) = reader.peek_short_string()
            && let Some((encoded, length)) = short::encode_text(window, text_length)
        {
            reader.skip_short_string(text_length);
            self.output.push(length as u8);
            append_prefix(&encoded, length, &mut self.output);
            self.size_bytes += get_number_size(length);
            return Ok(get_number_size(length));
        }
        self.encode_general_scalar(scalar_tag, reader)
    }

    #[inline(never)]
    fn encode_general_scalar(&mut self, scalar_tag: u8, reader: &mut Reader<'_>) -> Result<usize> {
        let text = reader.read_string()?;
        let size_bytes = match scalar_tag {
            tag::STRING => {
                write_chunk(text.as_bytes(), &mut self.output);
                text.len()
            }
            tag::NUMBER => {
                let start = begin_chunk(&mut self.output);
                encode_number_text(text.as_bytes(), &mut self.output)?;
                end_chunk(start, &mut self.output);
                get_number_size(self.output.len() - start)
            }
            _ => self
                .encode_base64(text.as_bytes())
                .map_err(|_| reader.create_error("padded base64 in the string that ends"))?,
        };
        self.size_bytes += size_bytes;
        Ok(size_bytes)
    }

    fn encode_base64(&mut self, text: &[u8]) -> Result<usize, base64_simd::Error> {
        let length = base64_simd::STANDARD.decoded_length(text)?;
        write_length(length, &mut self.output);
        base64_simd::STANDARD.decode_append(text, &mut self.output)?;
        Ok(length)
    }

    /// Records the entry or member that starts at `start` and ends at the end of the output.
    #[inline(always)]
    fn push_span(&mut self, start: usize) -> Result<()> {
        self.validate_size()?;
        let sort_key = get_sort_key(&self.output, start);
        let sort_prefix = match sort_key.first_chunk() {
            Some(&prefix) => u64::from_be_bytes(prefix),
            None => sort_key.iter().zip((0..8).rev()).map(|(&byte, index)| u64::from(byte) << (index * 8)).sum(),
        };
        self.spans.push(Span { sort_prefix, start: start as u32, end: self.output.len() as u32 });
        Ok(())
    }

    /// Sorts the output of the spans from `first_span` on, and removes them. The error is a duplicate sort key.
    fn sort_spans(&mut self, first_span: usize) -> Result<(), Vec<u8>> {
        let spans = &mut self.spans[first_span..];
        let output = &self.output;
        let get_key = |span: &Span| get_sort_key(output, span.start as usize);
        let compare = |left: &Span, right: &Span| {
            left.sort_prefix.cmp(&right.sort_prefix).then_with(|| get_key(left).cmp(get_key(right)))
        };
        if !spans.is_sorted_by(|left, right| compare(left, right).is_lt()) {
            let start = spans[0].start as usize;
            spans.sort_unstable_by(compare);
            if let Some(pair) = spans.windows(2).find(|pair| compare(&pair[0], &pair[1]).is_eq()) {
                return Err(get_key(&pair[0]).to_vec());
            }
            self.reorder_buffer.clear();
            for span in spans {
                self.reorder_buffer.extend_from_slice(&output[span.start as usize..span.end as usize]);
            }
            self.output[start..].copy_from_slice(&self.reorder_buffer);
        }
        self.spans.truncate(first_span);
        Ok(())
    }
}

#[inline(always)]
fn get_sort_key(output: &[u8], start: usize) -> &[u8] {
    read_chunk(&mut &output[start..]).unwrap_or_default()
}
