//! A serde deserializer for requests. It hands its cursor to the encoder wherever the target type is an item or an
//! attribute value, so a request is read exactly once.

use std::borrow::Cow;

use serde::de::{self, Deserialize, DeserializeSeed, IntoDeserializer, Visitor};

use super::encoder::Document;
use super::reader::Reader;
use crate::error::{Result, ValidationError};

/// Bounds the recursion outside attribute values, which have their own limit.
const MAX_DEPTH: usize = 128;

/// Deserializes the JSON `input`. Fields of type `Item`, `OwnedValue`, `ExpressionNames` and `ExpressionValues` are
/// validated and encoded in the same pass; they cannot be inside a flattened struct or an untagged enum. Enums are
/// read from strings only.
pub fn parse_json<'a, T: Deserialize<'a>>(input: &'a [u8]) -> Result<T> {
    let text = simdutf8::basic::from_utf8(input)
        .map_err(|_| ValidationError::from_malformed_json("Invalid JSON: the text is not valid UTF-8"))?;
    let text = text.strip_prefix('\u{feff}').unwrap_or(text);
    let mut deserializer = Deserializer { reader: Reader::new(text), depth: 0 };
    let value = T::deserialize(&mut deserializer)?;
    match deserializer.reader.peek_byte() {
        Some(_) => Err(deserializer.reader.create_error("the end of the input")),
        None => Ok(value),
    }
}

struct Deserializer<'de> {
    reader: Reader<'de>,
    depth: usize,
}

impl<'de> Deserializer<'de> {
    fn read_container<T>(
        &mut self,
        [opening_byte, closing_byte]: [u8; 2],
        visit: impl FnOnce(&mut Elements<'_, 'de>) -> Result<T>,
    ) -> Result<T> {
        if self.depth == MAX_DEPTH {
            return Err(self.reader.create_error(&format!("at most {MAX_DEPTH} nesting levels")));
        }
        self.reader.expect_byte(opening_byte)?;
        self.depth += 1;
        let mut elements = Elements { deserializer: self, closing_byte, is_first: true, is_closed: false };
        let value = visit(&mut elements)?;
        if !elements.is_closed {
            self.reader.expect_byte(closing_byte)?;
        }
        self.depth -= 1;
        Ok(value)
    }

    fn read_number<V: Visitor<'de>>(&mut self, visitor: V) -> Result<V::Value> {
        let text = self.reader.read_number_text();
        if let Ok(value) = text.parse() {
            visitor.visit_u64(value)
        } else if let Ok(value) = text.parse() {
            visitor.visit_i64(value)
        } else {
            visitor.visit_f64(text.parse().map_err(|_| self.reader.create_error("a number"))?)
        }
    }
}

impl<'de> de::Deserializer<'de> for &mut Deserializer<'de> {
    type Error = ValidationError;

    fn deserialize_any<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        match self.reader.peek_byte() {
            Some(b'"') => self.deserialize_str(visitor),
            Some(b'{') => self.deserialize_map(visitor),
            Some(b'[') => self.read_container(*b"[]", |elements| visitor.visit_seq(elements)),
            Some(b't' | b'f') => visitor.visit_bool(self.reader.read_bool()?),
            Some(b'-' | b'0'..=b'9') => self.read_number(visitor),
            _ if self.reader.consume_literal(b"null") => visitor.visit_unit(),
            _ => Err(self.reader.create_error("a value")),
        }
    }

    fn deserialize_str<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        match self.reader.read_string()? {
            Cow::Borrowed(text) => visitor.visit_borrowed_str(text),
            Cow::Owned(text) => visitor.visit_string(text),
        }
    }

    fn deserialize_map<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        self.read_container(*b"{}", |elements| visitor.visit_map(elements))
    }

    fn deserialize_struct<V: Visitor<'de>>(self, _: &str, _: &[&str], visitor: V) -> Result<V::Value> {
        self.read_container(*b"{}", |elements| visitor.visit_map(StructMembers(elements)))
    }

    fn deserialize_option<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        if self.reader.consume_literal(b"null") { visitor.visit_none() } else { visitor.visit_some(self) }
    }

    fn deserialize_newtype_struct<V: Visitor<'de>>(self, name: &'static str, visitor: V) -> Result<V::Value> {
        match Document::from_type_name(name) {
            Some(document) => document.encode(&mut self.reader, |encoded| visitor.visit_bytes(encoded)),
            None => visitor.visit_newtype_struct(self),
        }
    }

    fn deserialize_enum<V: Visitor<'de>>(self, _: &str, _: &[&str], visitor: V) -> Result<V::Value> {
        visitor.visit_enum(self.reader.read_string()?.into_deserializer())
    }

    serde::forward_to_deserialize_any! {
        bool i8 i16 i32 i64 i128 u8 u16 u32 u64 u128 f32 f64 char string bytes byte_buf unit unit_struct seq tuple
        tuple_struct identifier ignored_any
    }
}

struct Elements<'a, 'de> {
    deserializer: &'a mut Deserializer<'de>,
    closing_byte: u8,
    is_first: bool,
    is_closed: bool,
}

impl Elements<'_, '_> {
    fn advance_element(&mut self) -> Result<bool> {
        self.is_closed =
            self.is_closed || !self.deserializer.reader.advance_element(&mut self.is_first, self.closing_byte)?;
        Ok(!self.is_closed)
    }

    fn advance_member(&mut self) -> Result<bool> {
        let has_member = self.advance_element()?;
        if has_member && self.deserializer.reader.peek_byte() != Some(b'"') {
            return Err(self.deserializer.reader.create_error("a member name"));
        }
        Ok(has_member)
    }
}

impl<'de> de::SeqAccess<'de> for Elements<'_, 'de> {
    type Error = ValidationError;

    fn next_element_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<Option<S::Value>> {
        if self.advance_element()? { seed.deserialize(&mut *self.deserializer).map(Some) } else { Ok(None) }
    }
}

impl<'de> de::MapAccess<'de> for Elements<'_, 'de> {
    type Error = ValidationError;

    fn next_key_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<Option<S::Value>> {
        if self.advance_member()? { seed.deserialize(&mut *self.deserializer).map(Some) } else { Ok(None) }
    }

    fn next_value_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<S::Value> {
        self.deserializer.reader.expect_byte(b':')?;
        seed.deserialize(&mut *self.deserializer)
    }
}

/// The members of a structure. One whose value is `null` counts as absent, whatever its name.
struct StructMembers<'a, 'b, 'de>(&'a mut Elements<'b, 'de>);

impl<'de> de::MapAccess<'de> for StructMembers<'_, '_, 'de> {
    type Error = ValidationError;

    fn next_key_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<Option<S::Value>> {
        while self.0.advance_member()? {
            let reader = &mut self.0.deserializer.reader;
            let name = reader.read_string()?;
            reader.expect_byte(b':')?;
            if !reader.consume_literal(b"null") {
                return seed.deserialize((*name).into_deserializer()).map(Some);
            }
        }
        Ok(None)
    }

    fn next_value_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<S::Value> {
        seed.deserialize(&mut *self.0.deserializer)
    }
}
