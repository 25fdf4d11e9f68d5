//! A cursor over JSON text.
//!
//! Invariant: the position is on a character boundary whenever a string is sliced, because every token that the
//! reader consumes ends in an ASCII byte.

use std::borrow::Cow;

use super::scan::{Window, find_in_window, find_special_byte};
use crate::error::{Result, ValidationError};

pub(super) struct Reader<'a> {
    text: &'a str,
    position: usize,
}

impl<'a> Reader<'a> {
    pub fn new(text: &'a str) -> Self {
        Self { text, position: 0 }
    }

    #[inline(always)]
    pub fn get_remaining(&self) -> &'a [u8] {
        &self.text.as_bytes()[self.position..]
    }

    #[cold]
    pub fn create_error(&self, expected: &str) -> ValidationError {
        ValidationError::from_malformed_json(format!("Invalid JSON: expected {expected} at offset {}", self.position))
    }

    /// Skips whitespace and returns the next byte without consuming it.
    #[inline(always)]
    pub fn peek_byte(&mut self) -> Option<u8> {
        loop {
            let byte = *self.text.as_bytes().get(self.position)?;
            if byte > b' ' || !matches!(byte, b' ' | b'\n' | b'\r' | b'\t') {
                return Some(byte);
            }
            self.position += 1;
        }
    }

    /// Consumes the next byte after whitespace if it is `expected`.
    #[inline(always)]
    pub fn consume_byte(&mut self, expected: u8) -> bool {
        let is_match = self.peek_byte() == Some(expected);
        if is_match {
            self.position += 1;
        }
        is_match
    }

    #[inline(always)]
    pub fn expect_byte(&mut self, expected: u8) -> Result<()> {
        if self.consume_byte(expected) { Ok(()) } else { Err(self.create_byte_error(expected)) }
    }

    #[cold]
    fn create_byte_error(&self, expected: u8) -> ValidationError {
        self.create_error(&format!("'{}'", char::from(expected)))
    }

    /// Consumes the ASCII text `literal` if it is next after whitespace.
    #[inline(always)]
    pub fn consume_literal(&mut self, literal: &[u8]) -> bool {
        let is_match = self.peek_byte().is_some() && self.get_remaining().starts_with(literal);
        if is_match {
            self.position += literal.len();
        }
        is_match
    }

    /// Moves to the next element of an array or object. Returns false after consuming `closing_byte`.
    #[inline(always)]
    pub fn advance_element(&mut self, is_first: &mut bool, closing_byte: u8) -> Result<bool> {
        if self.consume_byte(closing_byte) {
            return Ok(false);
        }
        if !std::mem::take(is_first) {
            self.expect_byte(b',')?;
        }
        Ok(true)
    }

    #[inline]
    pub fn read_bool(&mut self) -> Result<bool> {
        if self.consume_literal(b"true") {
            return Ok(true);
        }
        if self.consume_literal(b"false") { Ok(false) } else { Err(self.create_error("a Boolean")) }
    }

    /// Returns the run of characters that can occur in a number. The caller validates it.
    pub fn read_number_text(&mut self) -> &'a str {
        let is_number_byte = |byte: &&u8| matches!(byte, b'0'..=b'9' | b'-' | b'+' | b'.' | b'e' | b'E');
        self.take_text(self.get_remaining().iter().take_while(is_number_byte).count())
    }

    /// Returns the content and length of the next token if it is a short string without escape sequences.
    #[inline(always)]
    pub fn peek_short_string(&mut self) -> Option<(&'a Window, usize)> {
        self.peek_byte().filter(|&byte| byte == b'"')?;
        let window = self.get_remaining()[1..].first_chunk()?;
        let length = find_in_window(window);
        (window.get(length) == Some(&b'"')).then_some((window, length))
    }

    /// Consumes `length` bytes that the caller has matched with ASCII text.
    #[inline(always)]
    pub fn skip_ascii(&mut self, length: usize) {
        self.position += length;
    }

    /// Consumes the string that `peek_short_string` returned.
    #[inline(always)]
    pub fn skip_short_string(&mut self, length: usize) {
        self.position += length + 2;
    }

    /// Reads a string. It is borrowed unless it contains an escape sequence.
    #[inline(always)]
    pub fn read_string(&mut self) -> Result<Cow<'a, str>> {
        self.expect_byte(b'"')?;
        let run = self.read_literal_run();
        if self.get_remaining().first() == Some(&b'"') {
            self.position += 1;
            return Ok(Cow::Borrowed(run));
        }
        self.read_escaped_string(run).map(Cow::Owned)
    }

    #[inline(always)]
    fn read_literal_run(&mut self) -> &'a str {
        self.take_text(find_special_byte(self.get_remaining()))
    }

    #[inline(always)]
    fn take_text(&mut self, length: usize) -> &'a str {
        let start = self.position;
        self.position += length;
        &self.text[start..self.position]
    }

    #[inline(never)]
    fn read_escaped_string(&mut self, first_run: &str) -> Result<String> {
        let mut text = String::with_capacity(first_run.len() + 64);
        text.push_str(first_run);
        loop {
            match self.get_remaining() {
                [b'"', ..] => {
                    self.position += 1;
                    return Ok(text);
                }
                [b'\\', ..] => text.push(self.read_escape().ok_or_else(|| self.create_error("a valid escape"))?),
                _ => return Err(self.create_error("the end of the string")),
            }
            text.push_str(self.read_literal_run());
        }
    }

    fn read_escape(&mut self) -> Option<char> {
        let character = match *self.get_remaining().get(1)? {
            byte @ (b'"' | b'\\' | b'/') => char::from(byte),
            b'b' => '\u{8}',
            b'f' => '\u{c}',
            b'n' => '\n',
            b'r' => '\r',
            b't' => '\t',
            _ => {
                let first_unit = self.read_code_unit()?;
                return char::from_u32(first_unit.into())
                    .or_else(|| char::decode_utf16([first_unit, self.read_code_unit()?]).next()?.ok());
            }
        };
        self.position += 2;
        Some(character)
    }

    /// Reads `\uXXXX`.
    fn read_code_unit(&mut self) -> Option<u16> {
        let digits = self.get_remaining().strip_prefix(b"\\u")?.get(..4)?;
        let unit = digits.iter().try_fold(0, |unit, &digit| Some(unit * 16 + char::from(digit).to_digit(16)?))?;
        self.position += 6;
        Some(unit as u16)
    }
}
