//! Compares a feed with its function of the table.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use coppicedb_model::{IndexProjection, IndexSchema, Item, Key, TableId};
use coppicedb_protocol::{StreamEvent, StreamRecord};

use crate::workloads::build_schema;

pub(super) type Items = BTreeMap<Key, Item>;

pub(super) fn collect_items(table_id: TableId, items: Vec<Item>) -> Result<Items> {
    let mut items_by_key = Items::new();
    for item in items {
        let duplicate = items_by_key.insert(build_schema().build_item_key(table_id, &item)?, item.clone());
        ensure!(duplicate.is_none(), "item={item:?} and duplicate={duplicate:?} have one primary key");
    }
    Ok(items_by_key)
}

fn check_equality(description: &str, actual: &Items, expected: &Items) -> Result<()> {
    for key in actual.keys().chain(expected.keys()) {
        let (item, expected_item) = (actual.get(key), expected.get(key));
        ensure!(item == expected_item, "{description} has item={item:?}, expected={expected_item:?}");
    }
    Ok(())
}

/// Checks that `entries` has the projection of each item that has the key attributes of `index`, and nothing else.
pub(super) fn check_index(index: &IndexSchema, entries: &Items, items: &Items) -> Result<()> {
    let key_names: Vec<&str> =
        index.hash_attributes.iter().chain(&index.sort_attributes).map(|key| &*key.name).collect();
    let is_projected = |name: &str| match &index.projection {
        _ if key_names.contains(&name) || ["pk", "sk"].contains(&name) => true,
        IndexProjection::Include(names) => names.contains(&name.to_owned()),
        projection => *projection == IndexProjection::All,
    };
    let indexed_items =
        items.iter().filter(|(_, item)| key_names.iter().all(|name| item.get_attribute(name).is_some()));
    let expected = indexed_items.map(|(key, item)| {
        (key.clone(), Item::from_attributes(item.iterate_attributes().filter(|(name, _)| is_projected(name))))
    });
    check_equality("an index", entries, &expected.collect())
}

/// Returns the successive values of each item. It checks that the images of `records`, which are in the order of a
/// consumer, form such chains, and that an item's commit timestamps ascend.
pub(super) fn collect_image_chains(
    table_id: TableId,
    records: &[StreamRecord],
) -> Result<BTreeMap<Key, Vec<Option<&Item>>>> {
    let mut images: BTreeMap<Key, Vec<Option<&Item>>> = BTreeMap::new();
    let mut timestamps = BTreeMap::new();
    for record in records {
        let (old_image, new_image) = (record.old_image.as_ref(), record.new_image.as_ref());
        let key = build_schema().build_item_key(table_id, &record.keys)?;
        let earlier_timestamp = timestamps.insert(key.clone(), record.origin.timestamp);
        ensure!(
            earlier_timestamp < Some(record.origin.timestamp),
            "a stream has record={record:?} after timestamp={earlier_timestamp:?}"
        );
        let chain = images.entry(key).or_insert_with(|| vec![old_image]);
        ensure!(chain.last() == Some(&old_image), "a stream has record={record:?} after image={:?}", chain.last());
        let is_event_correct = (record.event == StreamEvent::Insert) == old_image.is_none()
            && (record.event == StreamEvent::Remove) == new_image.is_none();
        ensure!(is_event_correct && old_image != new_image, "a stream has the invalid record={record:?}");
        chain.push(new_image);
    }
    Ok(images)
}

/// Checks that the chain of each item ends with its value in `items`. `early_items` is a scan that began after the stream
/// had started.
pub(super) fn check_stream(
    table_id: TableId,
    records: &[StreamRecord],
    early_items: &Items,
    items: &Items,
) -> Result<()> {
    let mut replayed_items = early_items.clone();
    for (key, mut chain) in collect_image_chains(table_id, records)? {
        let early_item = replayed_items.remove(&key);
        ensure!(chain.contains(&early_item.as_ref()), "a stream lacks the change of item={early_item:?}");
        replayed_items.extend(chain.pop().flatten().map(|item| (key, item.clone())));
    }
    check_equality("the replay of a stream", &replayed_items, items)
}
