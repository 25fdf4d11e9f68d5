//! An update with only `REMOVE` and `DELETE` actions does not create a missing item.

use crate::harness::*;
use coppicedb_model::{Item, Key, Update, WriteAction, WriteKind};
use coppicedb_protocol::{ItemWrite, ReturnedItems, Vote};

const REMOVALS: [&str; 4] = ["REMOVE gold", "REMOVE listing.price", "DELETE labels :s", "REMOVE gold DELETE labels :s"];

fn create_update(key: &Key, text: &str) -> ItemWrite {
    let update = Update::parse(text, r#"{"id":{"S":"a"}}"#, r#"{":s":{"SS":["x"]},":n":{"N":"1"}}"#).unwrap();
    let action = WriteAction { kind: WriteKind::Update(update), condition: None };
    ItemWrite { key: key.clone(), action, returned_items: ReturnedItems::default() }
}

#[test]
fn test_removal_does_not_create_a_missing_item() {
    let mut cluster = Cluster::new();
    let key = create_key("player", 1);
    for text in REMOVALS {
        cluster.write_item(create_update(&key, text));
        assert_eq!(cluster.read_item(&key), None, "text={text}");
        let attempt = cluster.prepare_write(create_update(&key, text));
        cluster.fail_over(ROOT);
        cluster.commit_key(attempt, &key);
        assert_eq!(cluster.read_item(&key), None, "text={text}");
    }
    cluster.write_item(create_update(&key, "REMOVE gold ADD gems :n"));
    assert!(cluster.read_item(&key).is_some());
}

#[test]
fn test_removal_shares_no_missing_item_with_an_update_that_creates_it() {
    for [first, second] in [["REMOVE gold", "ADD gems :n"], ["ADD gems :n", "REMOVE gold"]] {
        let mut cluster = Cluster::new();
        let key = create_key("player", 1);
        let holder = cluster.prepare_write(create_update(&key, first));
        let attempt = cluster.issue_attempt_id();
        let prepare = cluster.submit_prepare(attempt, create_update(&key, second));
        assert_eq!(cluster.take_vote(prepare), None);
        cluster.commit_key(holder, &key);
        assert!(matches!(cluster.take_vote(prepare), Some(Vote::Yes(_))));
        cluster.commit_key(attempt, &key);
        assert_eq!(cluster.read_item(&key), Item::from_json(r#"{"id":{"S":"a"},"gems":{"N":"1"}}"#).ok());
    }
}

/// Format version 4 prepared every update as an update, and its clients were told that the item would exist.
#[test]
fn test_prepared_removal_creates_an_item_that_is_missing_at_its_commit() {
    let mut cluster = Cluster::new();
    let key = create_key("player", 1);
    cluster.write_item(create_put(&key, 1));
    let attempt = cluster.prepare_write(create_update(&key, "REMOVE gold"));
    let deletion = coppicedb_protocol::Effect::Delete { column: coppicedb_partition::ITEM_COLUMN, key: key.clone() };
    cluster.call_leader(ROOT, |_, context| context.store.write(deletion));
    cluster.fail_over(ROOT);
    cluster.commit_key(attempt, &key);
    assert_eq!(cluster.read_item(&key), Item::from_json(r#"{"id":{"S":"a"}}"#).ok());
}
