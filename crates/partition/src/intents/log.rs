//! The stored form of a group's intents: a log of events, which a new leader replays.
//!
//! All events of one Raft entry share a bundle, so a replica writes one key for them and later deletes one.
//!
//! Invariant: bundles are deleted in order, and only when no remaining intent is saved in them. The stored events of an
//! intent are therefore a suffix of its history, and those of a remaining intent include its last `Saved`.

use crate::intents::clock::IntentTime;
use crate::intents::{IntentRecord, IntentState};
use crate::layout::{INTENT_LOG, SINGLE_INTENTS};
use coppicedb_model::{Direction, Key, KeyRange};
use coppicedb_protocol::{Effect, GroupStore, Term, decode_stored, encode_into, iterate_stored};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, VecDeque};

/// Identifies an intent or an event by its leader's term and a counter. It is never reused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Slot(pub(crate) Term, pub(crate) u64);

impl Slot {
    pub(crate) fn from_key(key: &[u8]) -> Self {
        let number = u128::from_be_bytes(key.try_into().expect("a slot has 16 bytes"));
        Self((number >> u64::BITS) as u64, number as u64)
    }

    fn to_array(self) -> [u8; 16] {
        (u128::from(self.0) << u64::BITS | u128::from(self.1)).to_be_bytes()
    }

    pub(crate) fn to_key(self) -> Key {
        Key::copy_from_slice(&self.to_array())
    }
}

/// `R` is an [`IntentRecord`], or a reference to one while encoding.
#[derive(Serialize, Deserialize)]
pub(crate) enum Event<R> {
    /// As versions 2 and 3 of the format saved an intent. It counts as prepared at the start of the intent clock.
    SavedWithoutTime(Slot, R),
    /// The intent has become an outcome marker.
    Committed(Slot),
    Removed(Slot),
    /// Has the time of the intent's prepare.
    Saved(Slot, R, IntentTime),
    /// A recoverer may have seen the intent. It is repeated after each later `Saved`.
    Probed(Slot),
}

/// An intent that remains after the stored events.
pub(crate) struct LoadedIntent {
    pub(crate) record: IntentRecord,
    pub(crate) prepared_at: IntentTime,
    pub(crate) pin: Pin,
    pub(crate) is_probed: bool,
}

impl LoadedIntent {
    fn new(record: IntentRecord, prepared_at: IntentTime, pin: Pin) -> Self {
        Self { record, prepared_at, pin, is_probed: false }
    }
}

/// Keeps the bundle of a `Saved` event, and all later ones, until it is passed to [`IntentLog::release_pin`].
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Pin {
    bundle_number: u64,
}

struct Bundle {
    last_event: Slot,
    pin_count: usize,
}

#[derive(Default)]
pub(crate) struct IntentLog {
    bundles: VecDeque<Bundle>,
    first_bundle_number: u64,
    event_count: u64,
}

impl IntentLog {
    /// Adds the next stored bundle to the log, and applies its events to `intents`.
    pub(super) fn replay_bundle(&mut self, key: &[u8], value: &[u8], intents: &mut BTreeMap<Slot, LoadedIntent>) {
        self.bundles.push_back(Bundle { last_event: Slot::from_key(key), pin_count: 0 });
        for event in iterate_stored::<Event<IntentRecord>>(value) {
            let replaced = match event {
                Event::Saved(slot, record, time) => {
                    intents.insert(slot, LoadedIntent::new(record, time, self.pin_last_bundle()))
                }
                Event::SavedWithoutTime(slot, record) => {
                    intents.insert(slot, LoadedIntent::new(record, IntentTime::default(), self.pin_last_bundle()))
                }
                Event::Removed(slot) => intents.remove(&slot),
                Event::Committed(slot) => {
                    intents.entry(slot).and_modify(|intent| intent.record.state = IntentState::Committed);
                    None
                }
                Event::Probed(slot) => {
                    intents.entry(slot).and_modify(|intent| intent.is_probed = true);
                    None
                }
            };
            if let Some(LoadedIntent { pin, .. }) = replaced {
                self.release_pin(pin);
            }
        }
    }

    /// Moves the intents of format version 1 to the end of the log, and adds them to `intents`.
    pub(super) fn move_single_intents(
        &mut self,
        store: &mut dyn GroupStore,
        intents: &mut BTreeMap<Slot, LoadedIntent>,
    ) {
        let mut single_intents = Vec::new();
        store.scan(SINGLE_INTENTS, &KeyRange::ALL, Direction::Forward, &mut |key, value| {
            single_intents.push((Slot::from_key(key), decode_stored(value)));
            true
        });
        for (slot, record) in single_intents {
            store.write(Effect::Delete { column: SINGLE_INTENTS, key: slot.to_key() });
            let pin = self.save_intent(store, slot, &record, IntentTime::default());
            intents.insert(slot, LoadedIntent::new(record, IntentTime::default(), pin));
        }
    }

    pub(crate) fn get_bundle_count(&self) -> usize {
        self.bundles.len()
    }

    pub(crate) fn append_event(&mut self, store: &mut dyn GroupStore, event: Event<&IntentRecord>) {
        let last_event = Slot(store.get_term(), self.event_count);
        self.event_count += 1;
        let has_joined =
            store.append_record(INTENT_LOG, &last_event.to_array(), &mut |value| encode_into(&event, value));
        match self.bundles.back_mut().filter(|_| has_joined) {
            Some(bundle) => bundle.last_event = last_event,
            None => {
                self.delete_unpinned_bundles(store);
                self.bundles.push_back(Bundle { last_event, pin_count: 0 });
            }
        }
    }

    pub(crate) fn save_intent(
        &mut self,
        store: &mut dyn GroupStore,
        slot: Slot,
        record: &IntentRecord,
        prepared_at: IntentTime,
    ) -> Pin {
        self.append_event(store, Event::Saved(slot, record, prepared_at));
        self.pin_last_bundle()
    }

    fn pin_last_bundle(&mut self) -> Pin {
        self.bundles.back_mut().expect("the event is in a bundle").pin_count += 1;
        Pin { bundle_number: self.first_bundle_number + self.bundles.len() as u64 - 1 }
    }

    pub(crate) fn release_pin(&mut self, pin: Pin) {
        self.bundles[(pin.bundle_number - self.first_bundle_number) as usize].pin_count -= 1;
    }

    pub(crate) fn delete_unpinned_bundles(&mut self, store: &mut dyn GroupStore) {
        while !store.is_batch_full()
            && let Some(bundle) = self.bundles.pop_front_if(|bundle| bundle.pin_count == 0)
        {
            store.write(Effect::Delete { column: INTENT_LOG, key: bundle.last_event.to_key() });
            self.first_bundle_number += 1;
        }
    }
}
