//! Writes DynamoDB JSON directly from encoded values, without whitespace.

use super::scan::{WINDOW_BYTES, Window, append_prefix, find_in_window, find_special_byte};
use crate::node::{Node, iterate_entries, tag};
use crate::number::{short, write_number_text};

/// Appends `text` as a JSON string, with its quotes.
pub fn write_json_string(text: &str, output: &mut Vec<u8>) {
    output.push(b'"');
    write_escaped(text.as_bytes(), output);
    output.push(b'"');
}

/// Appends map entries as a JSON object.
pub(crate) fn write_entries(entries: &[u8], output: &mut Vec<u8>) {
    Writer { source: entries }.write_entries(entries, output);
}

/// Appends an object such as `{"S":"text"}`.
pub(crate) fn write_value(value: Node<'_>, output: &mut Vec<u8>) {
    Writer { source: value.payload }.write_value(value, output);
}

#[derive(Clone, Copy)]
struct Writer<'a> {
    /// Contains every slice that is written, so a short one can be read together with the bytes after it.
    source: &'a [u8],
}

impl<'a> Writer<'a> {
    /// Returns the window of the source that starts with `bytes`, unless the source ends too early.
    #[inline(always)]
    fn get_window(self, bytes: &[u8]) -> Option<&'a Window> {
        self.source.get(bytes.as_ptr().addr().wrapping_sub(self.source.as_ptr().addr())..)?.first_chunk()
    }

    #[inline(always)]
    fn write_text(self, text: &[u8], output: &mut Vec<u8>) {
        match self.get_window(text) {
            Some(window) if text.len() <= WINDOW_BYTES && text.len() <= find_in_window(window) => {
                append_prefix(window, text.len(), output);
            }
            _ => write_escaped(text, output),
        }
    }

    #[inline(always)]
    fn write_number(self, encoded: &[u8], output: &mut Vec<u8>) {
        match self.get_window(encoded).and_then(|window| short::format_text(window, encoded.len())) {
            Some((text, length)) => append_prefix(&text, length, output),
            None => write_number_text(encoded, output),
        }
    }

    fn write_entries(self, entries: &[u8], output: &mut Vec<u8>) {
        let mut separator = b'{';
        for (name, value) in iterate_entries(entries) {
            output.extend_from_slice(&[separator, b'"']);
            self.write_text(name, output);
            output.extend_from_slice(b"\":");
            self.write_value(value, output);
            separator = b',';
        }
        if separator == b'{' {
            output.push(b'{');
        }
        output.push(b'}');
    }

    #[inline(always)]
    fn write_value(self, value: Node<'_>, output: &mut Vec<u8>) {
        match value.tag {
            tag::STRING => {
                output.extend_from_slice(br#"{"S":""#);
                self.write_text(value.payload, output);
                output.extend_from_slice(br#""}"#);
            }
            tag::NUMBER => {
                output.extend_from_slice(br#"{"N":""#);
                self.write_number(value.payload, output);
                output.extend_from_slice(br#""}"#);
            }
            _ => self.write_other_value(value, output),
        }
    }

    fn write_other_value(self, value: Node<'_>, output: &mut Vec<u8>) {
        match value.tag {
            tag::BINARY => {
                output.extend_from_slice(br#"{"B":""#);
                write_base64(value.payload, output);
                output.extend_from_slice(br#""}"#);
            }
            tag::BOOLEAN if value.payload == [1] => output.extend_from_slice(br#"{"BOOL":true}"#),
            tag::BOOLEAN => output.extend_from_slice(br#"{"BOOL":false}"#),
            tag::MAP => {
                output.extend_from_slice(br#"{"M":"#);
                self.write_entries(value.payload, output);
                output.push(b'}');
            }
            tag::LIST => {
                output.extend_from_slice(br#"{"L":["#);
                for (index, element) in value.iterate_children().enumerate() {
                    if index > 0 {
                        output.push(b',');
                    }
                    self.write_value(element, output);
                }
                output.extend_from_slice(b"]}");
            }
            tag::STRING_SET => write_set(br#"{"SS":[""#, value, |text, output| self.write_text(text, output), output),
            tag::NUMBER_SET => {
                write_set(br#"{"NS":[""#, value, |bytes, output| self.write_number(bytes, output), output)
            }
            tag::BINARY_SET => write_set(br#"{"BS":[""#, value, write_base64, output),
            _ => output.extend_from_slice(br#"{"NULL":true}"#),
        }
    }
}

fn write_base64(bytes: &[u8], output: &mut Vec<u8>) {
    base64_simd::STANDARD.encode_append(bytes, output);
}

/// A set is never empty, so `opening` includes the first member's quote.
fn write_set(opening: &[u8; 8], set: Node<'_>, write_member: impl Fn(&[u8], &mut Vec<u8>), output: &mut Vec<u8>) {
    output.extend_from_slice(opening);
    for (index, member) in set.iterate_members().enumerate() {
        if index > 0 {
            output.extend_from_slice(br#"",""#);
        }
        write_member(member, output);
    }
    output.extend_from_slice(br#""]}"#);
}

#[inline(never)]
fn write_escaped(mut text: &[u8], output: &mut Vec<u8>) {
    loop {
        let (run, rest) = text.split_at(find_special_byte(text));
        output.extend_from_slice(run);
        let [special_byte, rest @ ..] = rest else { return };
        write_escape_sequence(*special_byte, output);
        text = rest;
    }
}

fn write_escape_sequence(byte: u8, output: &mut Vec<u8>) {
    match byte {
        b'"' | b'\\' => output.extend_from_slice(&[b'\\', byte]),
        b'\n' => output.extend_from_slice(b"\\n"),
        b'\r' => output.extend_from_slice(b"\\r"),
        b'\t' => output.extend_from_slice(b"\\t"),
        _ => {
            output.extend_from_slice(b"\\u00");
            output.extend_from_slice(&[b'0' + (byte >> 4), b"0123456789abcdef"[usize::from(byte & 15)]]);
        }
    }
}
