//! Key schemas: validation of key attributes and their mapping into the key space.
//!
//! A key holds the payloads of its attributes unchanged, because payloads compare like the values.

use serde::{Deserialize, Serialize};

use crate::Key;
use crate::error::{Result, ValidationError, format_excerpt};
use crate::expression::{Condition, get_attribute_name, get_operator_name, normalize_comparison};
use crate::item::Item;
use crate::key::{KeyRange, TableId, build_key, get_next_key, split_key};
use crate::node::{Node, TYPE_NAMES, tag};
use crate::value::format_scalar;

pub(crate) const MAX_HASH_KEY_BYTES: usize = 2048;
pub(crate) const MAX_SORT_KEY_BYTES: usize = 1024;

/// The type of a key attribute.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum KeyType {
    /// Ordered by UTF-8 bytes.
    String,
    /// Ordered by value.
    Number,
    /// Ordered by unsigned bytes.
    Binary,
}

impl KeyType {
    /// Returns the type descriptor: `S`, `N` or `B`.
    pub fn get_type_name(self) -> &'static str {
        TYPE_NAMES[usize::from(self.get_tag())]
    }

    pub(crate) fn get_tag(self) -> u8 {
        match self {
            Self::String => tag::STRING,
            Self::Number => tag::NUMBER,
            Self::Binary => tag::BINARY,
        }
    }
}

/// The name and type of a key attribute.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyAttribute {
    /// The name of a top-level attribute.
    pub name: String,
    /// Its type.
    pub key_type: KeyType,
}

impl KeyAttribute {
    /// Returns the payload of `value` if it is valid for this attribute.
    pub(crate) fn validate_value<'a>(&self, value: Node<'a>, limit_bytes: usize) -> Result<&'a [u8]> {
        let name = &self.name;
        let size_bytes = value.payload.len();
        let reason = if value.tag != self.key_type.get_tag() {
            let expected = self.key_type.get_type_name();
            let actual = value.get_type_name();
            format!("Type mismatch for key {name} expected: {expected} actual: {actual}")
        } else if size_bytes == 0 {
            format!("The AttributeValue for a key attribute cannot contain an empty value. Key: {name}")
        } else if size_bytes > limit_bytes {
            format!("Size of key {name} has exceeded the maximum size limit of {limit_bytes} bytes: {size_bytes}")
        } else {
            return Ok(value.payload);
        };
        Err(ValidationError::from_invalid_parameter(reason))
    }

    fn extract_payload<'a>(&self, item: &'a Item, limit_bytes: usize) -> Result<&'a [u8]> {
        let value = item.get_attribute(&self.name).ok_or_else(|| {
            ValidationError::from_invalid_parameter(format_args!("Missing the key {} in the item", self.name))
        })?;
        self.validate_value(value.0, limit_bytes)
    }
}

/// The primary key of a table.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeySchema {
    /// The partition key.
    pub hash_key: KeyAttribute,
    /// Orders the items of one hash key.
    pub sort_key: Option<KeyAttribute>,
}

impl KeySchema {
    /// Iterates over the hash key and the sort key, if any.
    pub fn iterate_attributes(&self) -> impl Iterator<Item = &KeyAttribute> {
        std::iter::once(&self.hash_key).chain(&self.sort_key)
    }

    /// Validates the key attributes of a full `item` and returns its key.
    pub fn build_item_key(&self, table_id: TableId, item: &Item) -> Result<Key> {
        let hash_key = self.hash_key.extract_payload(item, MAX_HASH_KEY_BYTES)?;
        let sort_key = self.sort_key.as_ref().map(|attribute| attribute.extract_payload(item, MAX_SORT_KEY_BYTES));
        Ok(build_key(table_id, hash_key, sort_key.transpose()?.unwrap_or_default()))
    }

    /// Validates that `key_attributes` holds exactly the key attributes, and returns the key.
    pub fn build_lookup_key(&self, table_id: TableId, key_attributes: &Item) -> Result<Key> {
        let is_key_attribute = |(name, value): (&[u8], Node<'_>)| {
            self.iterate_attributes().any(|key| key.name.as_bytes() == name && key.key_type.get_tag() == value.tag)
        };
        let match_count = key_attributes
            .iterate_entries()
            .try_fold(0, |match_count, entry| is_key_attribute(entry).then_some(match_count + 1));
        if match_count != Some(self.iterate_attributes().count()) {
            let expected: Vec<_> = self
                .iterate_attributes()
                .map(|key| format!("{} ({})", key.name, key.key_type.get_type_name()))
                .collect();
            return Err(ValidationError::new(format!(
                "The provided key element does not match the schema: expected {}",
                expected.join(", ")
            )));
        }
        self.build_item_key(table_id, key_attributes)
    }

    /// Returns whether a key attribute in `attributes` is an empty string or an empty binary value.
    pub fn has_empty_key_value(&self, attributes: &Item) -> bool {
        let mut values = self.iterate_attributes().filter_map(|key| attributes.get_attribute(&key.name));
        values.any(|value| matches!(value.0.tag, tag::STRING | tag::BINARY) && value.0.payload.is_empty())
    }

    /// Returns only the key attributes of `item`, as in `LastEvaluatedKey`.
    pub fn extract_key(&self, item: &Item) -> Item {
        Item::from_attributes(
            self.iterate_attributes().filter_map(|key| Some((&*key.name, item.get_attribute(&key.name)?))),
        )
    }

    /// Checks that the `filter` of a Query names no key attribute.
    pub fn validate_query_filter(&self, filter: &Condition) -> Result<()> {
        validate_query_filter(self.iterate_attributes(), filter)
    }

    /// Validates `key_condition` and returns the keys that satisfy it. They all have one hash key.
    pub fn build_key_range(&self, table_id: TableId, key_condition: &Condition) -> Result<KeyRange> {
        let mut hash_term = None;
        let mut sort_term = None;
        for node in key_condition.collect_conjuncts() {
            let term = KeyTerm::from_node(node)?;
            let slot = match self.iterate_attributes().position(|key| key.name.as_bytes() == term.name) {
                Some(0) => &mut hash_term,
                Some(_) => &mut sort_term,
                None => {
                    let hash_name = &self.hash_key.name;
                    let name = format_excerpt(term.name);
                    let missed_name =
                        self.sort_key.as_ref().filter(|_| hash_term.is_some()).map_or(hash_name, |key| &key.name);
                    return Err(ValidationError::new(format!(
                        "Query condition missed key schema element: {missed_name}; {name} is not a key attribute"
                    )));
                }
            };
            if slot.replace(term).is_some() {
                return Err(ValidationError::new("KeyConditionExpressions must only contain one condition per key"));
            }
        }
        let hash_name = &self.hash_key.name;
        let hash_term = hash_term
            .ok_or_else(|| ValidationError::new(format!("Query condition missed key schema element: {hash_name}")))?;
        if hash_term.operator != tag::EQUAL {
            return Err(ValidationError::new(format!("Query key condition not supported: {hash_name} requires =")));
        }
        let hash_key = self.hash_key.validate_value(hash_term.value, MAX_HASH_KEY_BYTES)?;
        let all_keys = KeyRange::from_prefix(&build_key(table_id, hash_key, &[]));
        let (Some(term), Some(attribute)) = (sort_term, &self.sort_key) else { return Ok(all_keys) };
        let build_bound =
            |value| Ok(build_key(table_id, hash_key, attribute.validate_value(value, MAX_SORT_KEY_BYTES)?));
        let key = build_bound(term.value)?;
        Ok(match term.operator {
            tag::LESS => KeyRange { end: key, ..all_keys },
            tag::LESS_OR_EQUAL => KeyRange { end: get_next_key(&key), ..all_keys },
            tag::GREATER => KeyRange { start: get_next_key(&key), ..all_keys },
            tag::GREATER_OR_EQUAL => KeyRange { start: key, ..all_keys },
            tag::BETWEEN => KeyRange { start: key, end: get_next_key(&build_bound(term.upper_value)?) },
            tag::BEGINS_WITH => KeyRange::from_prefix(&key),
            _ => KeyRange { end: get_next_key(&key), start: key },
        })
    }
}

/// Shows stored keys to an operator.
pub trait KeyFormat {
    /// Returns the hash key value of `key`, or `None` if `key` is a boundary without one.
    fn format_hash_key(&self, key: &[u8]) -> Option<String>;

    /// Returns the sort key value of `key`, or `None` if `key` has none.
    fn format_sort_key(&self, key: &[u8]) -> Option<String>;
}

impl KeyFormat for KeySchema {
    fn format_hash_key(&self, key: &[u8]) -> Option<String> {
        let (hash_key, _) = split_key(key).filter(|(hash_key, _)| !hash_key.is_empty())?;
        Some(format_scalar(self.hash_key.key_type.get_tag(), hash_key))
    }

    fn format_sort_key(&self, key: &[u8]) -> Option<String> {
        let (_, sort_key) = split_key(key).filter(|(_, sort_key)| !sort_key.is_empty())?;
        Some(format_scalar(self.sort_key.as_ref()?.key_type.get_tag(), sort_key))
    }
}

pub(crate) fn validate_query_filter<'a>(
    mut keys: impl Iterator<Item = &'a KeyAttribute>,
    filter: &Condition,
) -> Result<()> {
    match keys.find(|key| filter.references_attribute(&key.name)) {
        Some(key) => Err(ValidationError::new(format!(
            "Filter Expression can only contain non-primary key attributes: Primary key attribute: {}",
            key.name
        ))),
        None => Ok(()),
    }
}

/// One comparison of a key condition, with the attribute on the left.
pub(crate) struct KeyTerm<'a> {
    pub name: &'a [u8],
    pub operator: u8,
    pub value: Node<'a>,
    /// Only `BETWEEN` has one.
    pub upper_value: Node<'a>,
}

impl<'a> KeyTerm<'a> {
    pub fn from_node(node: Node<'a>) -> Result<Self> {
        let (operator, [path, value, upper_value]) = normalize_comparison(node);
        if !matches!(operator, tag::EQUAL | tag::LESS..=tag::BETWEEN | tag::BEGINS_WITH) {
            let operator = get_operator_name(operator);
            return Err(ValidationError::new(format!("Invalid operator used in KeyConditionExpression: {operator}")));
        }
        match get_attribute_name(path) {
            Some(name) if value.is_value() && (operator != tag::BETWEEN || upper_value.is_value()) => {
                Ok(Self { name, operator, value, upper_value })
            }
            _ => Err(ValidationError::new(
                "Invalid condition in KeyConditionExpression: each condition must compare one top-level attribute \
                 with expression attribute values",
            )),
        }
    }
}
