//! What the stored events of one group say about recent attempts.

use crate::intents::log::{Event, Slot};
use crate::intents::{IntentRecord, IntentState};
use crate::layout::{INTENT_LOG, SINGLE_INTENTS, STAGED_ITEMS};
use crate::migration::list_sealed_intents;
use bytes::Bytes;
use coppicedb_model::{Direction, KeyRange};
use coppicedb_protocol::{GroupStore, decode_stored, iterate_stored};
use std::collections::BTreeMap;

/// An intent or an outcome marker, as it was last stored.
pub(super) struct StoredIntent {
    pub(super) record: IntentRecord,
    pub(super) staged_item: Option<Bytes>,
    /// It was aborted or has migrated, or it is a committed ledger intent.
    pub(super) is_removed: bool,
}

/// Unlike a leader's load, this includes the removed intents whose events are still stored, and writes nothing.
pub(super) fn list_stored_intents(store: &mut dyn GroupStore) -> Vec<StoredIntent> {
    let create_intent = |record, staged_item| StoredIntent { record, staged_item, is_removed: false };
    let mut intents = BTreeMap::new();
    store.scan(SINGLE_INTENTS, &KeyRange::ALL, Direction::Forward, &mut |key, value| {
        intents.insert(Slot::from_key(key), create_intent(decode_stored(value), None));
        true
    });
    store.scan(INTENT_LOG, &KeyRange::ALL, Direction::Forward, &mut |_, value| {
        for event in iterate_stored::<Event<IntentRecord>>(value) {
            match event {
                Event::Saved(slot, record, _) | Event::SavedWithoutTime(slot, record) => {
                    intents.insert(slot, create_intent(record, None));
                }
                Event::Committed(slot) => {
                    intents.entry(slot).and_modify(|intent| intent.record.state = IntentState::Committed);
                }
                Event::Removed(slot) => {
                    intents.entry(slot).and_modify(|intent| intent.is_removed = true);
                }
                Event::Probed(_) => {}
            }
        }
        true
    });
    for (slot, intent) in &mut intents {
        if !intent.is_removed && intent.record.state.has_staged_item() {
            intent.staged_item = store.get(STAGED_ITEMS, &slot.to_key());
        }
    }
    let sealed_intents = list_sealed_intents(store).into_iter().map(|(record, item)| create_intent(record, item));
    intents.into_values().chain(sealed_intents).collect()
}
