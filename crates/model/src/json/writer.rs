//! Writes DynamoDB JSON directly from encoded values, without whitespace.

use super::scan::find_special_byte;
use crate::node::{Node, iterate_entries, tag};
use crate::number::write_number_text;

/// Appends `text` as a JSON string, with its quotes.
pub fn write_json_string(text: &str, output: &mut Vec<u8>) {
    output.push(b'"');
    write_escaped(text.as_bytes(), output);
    output.push(b'"');
}

/// Appends map entries as a JSON object.
pub(crate) fn write_entries(entries: &[u8], output: &mut Vec<u8>) {
    let mut separator = b'{';
    for (name, value) in iterate_entries(entries) {
        output.extend_from_slice(&[separator, b'"']);
        write_escaped(name, output);
        output.extend_from_slice(b"\":");
        write_value(value, output);
        separator = b',';
    }
    if separator == b'{' {
        output.push(b'{');
    }
    output.push(b'}');
}

#[inline(always)]
pub(crate) fn write_value(value: Node<'_>, output: &mut Vec<u8>) {
    match value.tag {
        tag::STRING => {
            output.extend_from_slice(br#"{"S":""#);
            write_escaped(value.payload, output);
            output.extend_from_slice(br#""}"#);
        }
        tag::NUMBER => {
            output.extend_from_slice(br#"{"N":""#);
            write_number_text(value.payload, output);
            output.extend_from_slice(br#""}"#);
        }
        _ => write_other_value(value, output),
    }
}

fn write_other_value(value: Node<'_>, output: &mut Vec<u8>) {
    match value.tag {
        tag::BINARY => {
            output.extend_from_slice(br#"{"B":""#);
            base64_simd::STANDARD.encode_append(value.payload, output);
            output.extend_from_slice(br#""}"#);
        }
        tag::BOOLEAN if value.payload == [1] => output.extend_from_slice(br#"{"BOOL":true}"#),
        tag::BOOLEAN => output.extend_from_slice(br#"{"BOOL":false}"#),
        tag::MAP => {
            output.extend_from_slice(br#"{"M":"#);
            write_entries(value.payload, output);
            output.push(b'}');
        }
        tag::LIST => {
            output.extend_from_slice(br#"{"L":["#);
            for (index, element) in value.iterate_children().enumerate() {
                if index > 0 {
                    output.push(b',');
                }
                write_value(element, output);
            }
            output.extend_from_slice(b"]}");
        }
        tag::STRING_SET => write_set(br#"{"SS":[""#, value, write_escaped, output),
        tag::NUMBER_SET => write_set(br#"{"NS":[""#, value, write_number_text, output),
        tag::BINARY_SET => {
            write_set(br#"{"BS":[""#, value, |bytes, output| base64_simd::STANDARD.encode_append(bytes, output), output)
        }
        _ => output.extend_from_slice(br#"{"NULL":true}"#),
    }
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

#[inline(always)]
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
