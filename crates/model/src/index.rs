//! Secondary indexes: the key and the projection of an item's entry.
//!
//! An entry's hash key is its hash attributes. Its sort key is its sort attributes, followed by the item's own key
//! without the table id. Each attribute is escaped and terminated, so that entries compare attribute by attribute.

use serde::{Deserialize, Serialize};

use crate::schema::{MAX_HASH_KEY_BYTES, MAX_SORT_KEY_BYTES};
use crate::{Item, Key, KeyAttribute, KeySchema, TableId, build_key};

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

/// Returns `None` if one of `attributes` is missing or invalid in `item`, or if together they exceed `limit_bytes`.
fn encode_attributes(attributes: &[KeyAttribute], item: &Item, mut limit_bytes: usize) -> Option<Vec<u8>> {
    let mut encoded = Vec::new();
    for attribute in attributes {
        let payload = attribute.validate_value(item.get_attribute(&attribute.name)?.0, limit_bytes).ok()?;
        limit_bytes -= payload.len();
        for &byte in payload {
            if byte == 0 { encoded.extend(ESCAPED_ZERO) } else { encoded.push(byte) }
        }
        encoded.extend(TERMINATOR);
    }
    Some(encoded)
}

impl IndexSchema {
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
        let included_names = match &self.projection {
            IndexProjection::All => return item.clone(),
            IndexProjection::Include(names) => &names[..],
            IndexProjection::KeysOnly => &[],
        };
        Item::from_attributes(item.iterate_attributes().filter(|&(name, _)| {
            let keys = table_schema.iterate_attributes().chain(&self.hash_attributes).chain(&self.sort_attributes);
            keys.map(|key| &key.name).chain(included_names).any(|projected_name| projected_name == name)
        }))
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
