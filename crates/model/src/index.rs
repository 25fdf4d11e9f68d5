//! Secondary indexes: the key and the projection of an item's entry.
//!
//! An entry's hash key is its hash attributes. Its sort key is its sort attributes, followed by the item's own key
//! without the table id. Each attribute is escaped and terminated, so that entries compare attribute by attribute.

use serde::{Deserialize, Serialize};

use crate::error::{Result, ValidationError, format_excerpt};
use crate::key::{get_hash_prefix, split_key};
use crate::node::{Node, tag};
use crate::schema::{KeyTerm, MAX_HASH_KEY_BYTES, MAX_SORT_KEY_BYTES, validate_query_filter};
use crate::value::format_scalar;
use crate::{Condition, Item, Key, KeyAttribute, KeyFormat, KeyRange, KeySchema, TableId, WriteKind, build_key};

const ESCAPED_ZERO: [u8; 2] = [0, u8::MAX];
/// Below every byte and every escaped zero, so a value precedes the values that it is a prefix of.
const TERMINATOR: [u8; 2] = [0, 1];

/// The attributes that an index entry has beside the keys of the index and of the table.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum IndexProjection {
    /// No other attribute.
    KeysOnly,
    /// The top-level attributes with these names.
    Include(Vec<String>),
    /// Every attribute.
    All,
}

/// The definition of a secondary index.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct IndexSchema {
    /// The attributes of the index's partition key.
    pub hash_attributes: Vec<KeyAttribute>,
    /// The attributes that order the entries of one partition key, the most significant first.
    pub sort_attributes: Vec<KeyAttribute>,
    /// The other attributes of an entry.
    pub projection: IndexProjection,
}

fn append_escaped(payload: &[u8], encoded: &mut Vec<u8>) {
    for &byte in payload {
        if byte == 0 { encoded.extend(ESCAPED_ZERO) } else { encoded.push(byte) }
    }
}

fn append_terminated(payload: &[u8], encoded: &mut Vec<u8>) {
    append_escaped(payload, encoded);
    encoded.extend(TERMINATOR);
}

/// Returns `None` if one of `attributes` is missing or invalid in `item`, or if together they exceed `limit_bytes`.
fn encode_attributes(attributes: &[KeyAttribute], item: &Item, mut limit_bytes: usize) -> Option<Vec<u8>> {
    let mut encoded = Vec::new();
    for attribute in attributes {
        let payload = attribute.validate_value(item.get_attribute(&attribute.name)?.0, limit_bytes).ok()?;
        limit_bytes -= payload.len();
        append_terminated(payload, &mut encoded);
    }
    Some(encoded)
}

/// Checks those of `attributes` that `item` has. Together they can have `limit_bytes`.
fn validate_attributes<'a>(
    index_name: &str,
    attributes: impl IntoIterator<Item = &'a KeyAttribute>,
    item: &Item,
    limit_bytes: usize,
) -> Result<()> {
    let mut size_bytes = 0;
    for KeyAttribute { name, key_type } in attributes {
        let Some(value) = item.get_attribute(name) else { continue };
        size_bytes += value.0.payload.len();
        if value.0.tag != key_type.get_tag() {
            let (expected, actual) = (key_type.get_type_name(), value.get_type_name());
            return Err(ValidationError::from_invalid_parameter(format_args!(
                "Type mismatch for Index Key {name} Expected: {expected} Actual: {actual} IndexName: {index_name}"
            )));
        } else if value.0.payload.is_empty() {
            return Err(create_empty_value_error(index_name, name, value.0));
        } else if size_bytes > limit_bytes {
            return Err(ValidationError::from_invalid_parameter(format_args!(
                "Size limit exceeded for Index Key {name} Actual Size: {size_bytes} bytes Max Size: {limit_bytes} \
                 bytes IndexName: {index_name}"
            )));
        }
    }
    Ok(())
}

fn create_empty_value_error(index_name: &str, name: &str, value: Node<'_>) -> ValidationError {
    let type_name = if value.tag == tag::STRING { "string" } else { "binary" };
    ValidationError::new(format!(
        "One or more parameter values are not valid. A value specified for a secondary index key is not supported. The \
         AttributeValue for a key attribute cannot contain an empty {type_name} value. IndexName: {index_name}, \
         IndexKey: {name}"
    ))
}

fn create_missed_element_error(name: &str) -> ValidationError {
    ValidationError::new(format!("Query condition missed key schema element: {name}"))
}

/// Encodes the values of `terms`, which must state an equality for each of `attributes`.
fn encode_equalities(
    attributes: &[KeyAttribute],
    terms: &[Option<KeyTerm<'_>>],
    limit_bytes: usize,
) -> Result<Vec<u8>> {
    let mut encoded = Vec::new();
    for (attribute, term) in attributes.iter().zip(terms) {
        let name = &attribute.name;
        let term = term.as_ref().ok_or_else(|| create_missed_element_error(name))?;
        if term.operator != tag::EQUAL {
            return Err(ValidationError::new(format!("Query key condition not supported: {name} requires =")));
        }
        append_terminated(attribute.validate_value(term.value, limit_bytes)?, &mut encoded);
    }
    Ok(encoded)
}

impl IndexSchema {
    /// Iterates over the hash attributes and then the sort attributes.
    pub fn iterate_attributes(&self) -> impl Iterator<Item = &KeyAttribute> {
        self.hash_attributes.iter().chain(&self.sort_attributes)
    }

    /// Checks that each key attribute of the index is missing in `item` or valid.
    pub fn validate_item(&self, index_name: &str, item: &Item) -> Result<()> {
        validate_attributes(index_name, &self.hash_attributes, item, MAX_HASH_KEY_BYTES)?;
        validate_attributes(index_name, &self.sort_attributes, item, MAX_SORT_KEY_BYTES)
    }

    /// Like [`Self::validate_item`], but accepts the faults that `item` only keeps from `old_item`.
    pub fn validate_update(&self, index_name: &str, old_item: &Item, item: &Item) -> Result<()> {
        let is_changed = |key: &KeyAttribute| old_item.get_attribute(&key.name) != item.get_attribute(&key.name);
        for (attributes, limit_bytes) in
            [(&self.hash_attributes, MAX_HASH_KEY_BYTES), (&self.sort_attributes, MAX_SORT_KEY_BYTES)]
        {
            if attributes.iter().any(is_changed) {
                let is_checked = |key: &&KeyAttribute| {
                    is_changed(key) || validate_attributes(index_name, [*key], item, limit_bytes).is_ok()
                };
                validate_attributes(index_name, attributes.iter().filter(is_checked), item, limit_bytes)?;
            }
        }
        Ok(())
    }

    /// Checks that `write` states no empty value for a key attribute of the index. That needs no stored item.
    pub fn reject_empty_key_values(&self, index_name: &str, write: &WriteKind) -> Result<()> {
        for KeyAttribute { name, key_type } in self.iterate_attributes() {
            let value = match write {
                WriteKind::Put(item) => item.get_attribute(name).map(|value| value.0),
                WriteKind::Update(update) => update.find_assigned_value(name),
                WriteKind::Delete | WriteKind::Check => None,
            };
            if let Some(value) = value.filter(|value| value.tag == key_type.get_tag() && value.payload.is_empty()) {
                return Err(create_empty_value_error(index_name, name, value));
            }
        }
        Ok(())
    }

    /// Returns whether both items have the same values for the key attributes of the index.
    pub fn has_same_key(&self, left: &Item, right: &Item) -> bool {
        self.iterate_attributes().all(|key| left.get_attribute(&key.name) == right.get_attribute(&key.name))
    }

    fn is_key_attribute(&self, table_schema: &KeySchema, name: &str) -> bool {
        table_schema.iterate_attributes().chain(self.iterate_attributes()).any(|key| key.name == name)
    }

    /// Returns whether entries have the top-level attribute `name` of their items.
    pub fn is_projected(&self, table_schema: &KeySchema, name: &str) -> bool {
        match &self.projection {
            IndexProjection::All => true,
            IndexProjection::Include(names) if names.iter().any(|included_name| included_name == name) => true,
            _ => self.is_key_attribute(table_schema, name),
        }
    }

    /// Returns the key attributes of the index and of the table, as in `LastEvaluatedKey`.
    pub fn extract_key(&self, table_schema: &KeySchema, entry: &Item) -> Item {
        Item::from_attributes(entry.iterate_attributes().filter(|(name, _)| self.is_key_attribute(table_schema, name)))
    }

    /// Validates that `key_attributes` is a result of [`Self::extract_key`], and returns the key of its entry.
    pub fn build_lookup_key(&self, index_id: TableId, table_schema: &KeySchema, key_attributes: &Item) -> Result<Key> {
        let item_key = table_schema.build_item_key(index_id, key_attributes)?;
        let has_only_keys =
            key_attributes.iterate_attributes().all(|(name, _)| self.is_key_attribute(table_schema, name));
        self.build_entry_key(index_id, &item_key, key_attributes).filter(|_| has_only_keys).ok_or_else(|| {
            ValidationError::new("it must have exactly the key attributes of the index and of the table")
        })
    }

    /// Checks that the `filter` of a Query names no key attribute of the index.
    pub fn validate_query_filter(&self, filter: &Condition) -> Result<()> {
        validate_query_filter(self.iterate_attributes(), filter)
    }

    /// Validates `key_condition` and returns the keys of the entries that satisfy it. It must have an equality for each
    /// hash attribute. It can restrict the first sort attributes, of which only the last can have another operator.
    pub fn build_key_range(&self, index_id: TableId, key_condition: &Condition) -> Result<KeyRange> {
        let mut terms: Vec<Option<KeyTerm<'_>>> = self.iterate_attributes().map(|_| None).collect();
        let mut foreign_name = None;
        for node in key_condition.collect_conjuncts() {
            let term = KeyTerm::from_node(node)?;
            match self.iterate_attributes().position(|key| key.name.as_bytes() == term.name) {
                Some(index) if terms[index].is_none() => terms[index] = Some(term),
                Some(_) => {
                    return Err(ValidationError::new(
                        "KeyConditionExpressions must only contain one condition per key",
                    ));
                }
                None => foreign_name = Some(format_excerpt(term.name)),
            }
        }
        if let Some(name) = foreign_name {
            let missed_key = self.iterate_attributes().zip(&terms).find(|(_, term)| term.is_none());
            let missed_name = &missed_key.map_or(&self.hash_attributes[0], |(key, _)| key).name;
            return Err(create_missed_element_error(&format!(
                "{missed_name}; {name} is not a key attribute of the index"
            )));
        }
        let (hash_terms, sort_terms) = terms.split_at(self.hash_attributes.len());
        let hash_key = encode_equalities(&self.hash_attributes, hash_terms, MAX_HASH_KEY_BYTES)?;
        let build_range = |sort_key: &[u8]| KeyRange::from_prefix(&build_key(index_id, &hash_key, sort_key));
        let last_term = sort_terms.iter().enumerate().rev().find_map(|(index, term)| Some((index, term.as_ref()?)));
        let Some((index, term)) = last_term else { return Ok(build_range(&[])) };
        let prefix = encode_equalities(&self.sort_attributes[..index], sort_terms, MAX_SORT_KEY_BYTES)?;
        let build_value_range = |value| {
            let mut sort_key = prefix.clone();
            let append = if term.operator == tag::BEGINS_WITH { append_escaped } else { append_terminated };
            append(self.sort_attributes[index].validate_value(value, MAX_SORT_KEY_BYTES)?, &mut sort_key);
            Ok::<_, ValidationError>(build_range(&sort_key))
        };
        let (all_keys, equal_keys) = (build_range(&prefix), build_value_range(term.value)?);
        Ok(match term.operator {
            tag::LESS => KeyRange { end: equal_keys.start, ..all_keys },
            tag::LESS_OR_EQUAL => KeyRange { end: equal_keys.end, ..all_keys },
            tag::GREATER => KeyRange { start: equal_keys.end, ..all_keys },
            tag::GREATER_OR_EQUAL => KeyRange { start: equal_keys.start, ..all_keys },
            tag::BETWEEN => KeyRange { end: build_value_range(term.upper_value)?.end, ..equal_keys },
            _ => equal_keys,
        })
    }

    /// Returns the keys of the table `table_id` whose entries can satisfy the valid `key_condition` of an index that has
    /// the table's hash key.
    pub fn build_local_item_range(&self, table_id: TableId, key_condition: &Condition) -> Option<KeyRange> {
        let mut terms = key_condition.collect_conjuncts().into_iter().filter_map(|node| KeyTerm::from_node(node).ok());
        let term = terms.find(|term| term.name == self.hash_attributes[0].name.as_bytes())?;
        Some(KeyRange::from_prefix(&build_key(table_id, term.value.payload, &[])))
    }

    /// Returns a key of `index_id` with the hash key of the entries of all items in `item_range`, if the index has the
    /// hash key of `table_schema` and the range has only one.
    pub fn build_local_hash_prefix(
        &self,
        index_id: TableId,
        table_schema: &KeySchema,
        item_range: &KeyRange,
    ) -> Option<Key> {
        let (hash_key, _) = split_key(&item_range.start)?;
        let has_one_hash_key = item_range.end <= KeyRange::from_prefix(get_hash_prefix(&item_range.start)).end;
        (has_one_hash_key && self.hash_attributes == std::slice::from_ref(&table_schema.hash_key)).then(|| {
            let mut encoded = Vec::new();
            append_terminated(hash_key, &mut encoded);
            build_key(index_id, &encoded, &[])
        })
    }

    /// Returns the key in the table `index_id` of the entry of `item`, whose own key is `item_key`. An item without
    /// valid values for all key attributes of the index has no entry.
    pub fn build_entry_key(&self, index_id: TableId, item_key: &[u8], item: &Item) -> Option<Key> {
        let hash_key = encode_attributes(&self.hash_attributes, item, MAX_HASH_KEY_BYTES)?;
        let mut sort_key = encode_attributes(&self.sort_attributes, item, MAX_SORT_KEY_BYTES)?;
        sort_key.extend_from_slice(&item_key[size_of::<TableId>()..]);
        Some(build_key(index_id, &hash_key, &sort_key))
    }

    /// Returns the entry of `item`, whose table has the primary key `table_schema`.
    pub fn project_item(&self, table_schema: &KeySchema, item: &Item) -> Item {
        if self.projection == IndexProjection::All {
            return item.clone();
        }
        Item::from_attributes(item.iterate_attributes().filter(|(name, _)| self.is_projected(table_schema, name)))
    }
}

/// Returns the values of the first `attributes` that `encoded` has completely, or `None` if it has none.
fn format_attributes(attributes: &[KeyAttribute], mut encoded: &[u8]) -> Option<String> {
    let values = attributes.iter().map_while(|attribute| {
        let length = encoded.array_windows().position(|bytes| *bytes == TERMINATOR)?;
        let mut payload = encoded[..length].to_vec();
        encoded = &encoded[length + TERMINATOR.len()..];
        let mut is_after_zero = false;
        payload.retain(|&byte| !std::mem::replace(&mut is_after_zero, byte == 0));
        Some(format_scalar(attribute.key_type.get_tag(), &payload))
    });
    values.reduce(|text, value| format!("{text}, {value}"))
}

impl KeyFormat for IndexSchema {
    fn format_hash_key(&self, key: &[u8]) -> Option<String> {
        format_attributes(&self.hash_attributes, split_key(key)?.0)
    }

    fn format_sort_key(&self, key: &[u8]) -> Option<String> {
        format_attributes(&self.sort_attributes, split_key(key)?.1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{KeyType, get_hash_prefix};

    fn build_attribute(name: &str, key_type: KeyType) -> KeyAttribute {
        KeyAttribute { name: name.into(), key_type }
    }

    fn build_schema(projection: IndexProjection) -> IndexSchema {
        IndexSchema {
            hash_attributes: vec![build_attribute("realm", KeyType::String), build_attribute("kind", KeyType::String)],
            sort_attributes: vec![build_attribute("name", KeyType::String), build_attribute("price", KeyType::Number)],
            projection,
        }
    }

    fn build_item([realm, kind, name]: [&str; 3], price: &str) -> Item {
        let keys = format!(r#""realm":{{"S":"{realm}"}},"kind":{{"S":"{kind}"}},"name":{{"S":"{name}"}}"#);
        Item::from_json(&format!(r#"{{{keys},{price},"id":{{"S":"1"}},"a":{{"N":"1"}},"b":{{"N":"2"}}}}"#)).unwrap()
    }

    #[test]
    fn test_update_is_refused_only_for_the_key_attributes_that_it_changes() {
        let validate = |old_name: &str, name: &str, price: &str| {
            let old_item = build_item(["eu", "", old_name], r#""price":{"N":"1"}"#);
            build_schema(IndexProjection::All).validate_update("index", &old_item, &build_item(["eu", "", name], price))
        };
        assert!(validate("", "", r#""price":{"N":"2"}"#).is_ok());
        assert!(validate("", "", r#""note":{"N":"2"}"#).is_ok());
        assert!(validate("", "", r#""price":{"S":"2"}"#).is_err());
        assert!(validate("sword", "", r#""price":{"N":"1"}"#).is_err());
        assert!(validate("sword", &"x".repeat(MAX_SORT_KEY_BYTES), r#""price":{"N":"1"}"#).is_err());
    }

    fn build_entry_key(strings: [&str; 3], price: &str) -> Option<Key> {
        let item_key = build_key(TableId(1), b"1", &[]);
        build_schema(IndexProjection::All).build_entry_key(TableId(2), &item_key, &build_item(strings, price))
    }

    #[test]
    fn test_entries_compare_attribute_by_attribute() {
        let ascending = [("a", "-10"), ("a", "-1.5"), ("a", "-1"), ("a", "0"), ("a", "1"), ("a", "1.5"), ("a", "100")];
        let ascending = ascending.into_iter().chain([(r"a\u0000", "-5"), (r"a\u0001", "-6"), ("ab", "-7")]);
        let keys: Vec<_> = ascending
            .map(|(name, price)| build_entry_key(["r", "k", name], &format!(r#""price":{{"N":"{price}"}}"#)).unwrap())
            .collect();
        assert!(keys.is_sorted_by(|left, right| left < right), "keys={keys:?}");
        let [left, right] = [["ab", "c", "n"], ["a", "bc", "n"]]
            .map(|strings| build_entry_key(strings, r#""price":{"N":"1"}"#).unwrap());
        assert_ne!(get_hash_prefix(&left), get_hash_prefix(&right));
    }

    #[test]
    fn test_entry_key_is_shown_as_its_attributes() {
        let schema = build_schema(IndexProjection::All);
        let key = build_entry_key(["north", "sword", r"a\u0000b"], r#""price":{"N":"-1.5"}"#).unwrap();
        assert_eq!(schema.format_hash_key(&key).as_deref(), Some("north, sword"));
        assert_eq!(schema.format_sort_key(&key).as_deref(), Some("a\0b, -1.5"));
        assert_eq!(schema.format_sort_key(get_hash_prefix(&key)), None);
    }

    #[test]
    fn test_item_without_a_valid_index_key_has_no_entry() {
        let (price, half) = (r#""price":{"N":"1"}"#, "x".repeat(MAX_HASH_KEY_BYTES / 2));
        assert!(build_entry_key([&half, &half, "n"], price).is_some());
        assert_eq!(build_entry_key([&half, &format!("{half}x"), "n"], price), None);
        assert_eq!(build_entry_key(["r", "k", ""], price), None);
        assert_eq!(build_entry_key(["r", "k", "n"], r#""price":{"S":"1"}"#), None);
        assert_eq!(build_entry_key(["r", "k", "n"], r#""cost":{"N":"1"}"#), None);
    }

    #[test]
    fn test_projection_keeps_the_keys_of_the_index_and_the_table() {
        let table_schema = KeySchema { hash_key: build_attribute("id", KeyType::String), sort_key: None };
        let item = build_item(["r", "k", "n"], r#""price":{"N":"1"}"#);
        for (projection, expected_names) in [
            (IndexProjection::KeysOnly, "id kind name price realm"),
            (IndexProjection::Include(vec!["b".into(), "missing".into()]), "b id kind name price realm"),
            (IndexProjection::All, "a b id kind name price realm"),
        ] {
            let entry = build_schema(projection).project_item(&table_schema, &item);
            assert_eq!(entry.iterate_attributes().map(|(name, _)| name).collect::<Vec<_>>().join(" "), expected_names);
        }
    }
}
