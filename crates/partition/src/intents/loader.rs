//! Rebuilds the intents of a new leader from their stored events, in steps.

use super::Intents;
use super::clock::{IntentClock, IntentTime};
use super::log::{LoadedIntent, Slot};
use coppicedb_model::Key;
use coppicedb_protocol::{GroupStore, LeaderContext, MonotonicTime};
use std::collections::BTreeMap;

/// Registering an intent takes about as long as replaying this many bytes of events.
const REGISTRATION_COST_BYTES: usize = 128;

#[derive(Default)]
pub(crate) struct IntentLoader {
    intents: Intents,
    /// The intents that remain after the replayed events, and are not yet in `intents`.
    unregistered: BTreeMap<Slot, LoadedIntent>,
    has_moved_single_intents: bool,
    latest_prepare_time: Option<IntentTime>,
}

impl IntentLoader {
    pub(crate) fn replay_bundle(&mut self, key: &[u8], value: &[u8]) {
        self.intents.log.replay_bundle(key, value, &mut self.unregistered);
    }

    /// Follows the last bundle. Locks the items of as many intents as `budget_bytes` allows, and returns whether that
    /// were all.
    ///
    /// The release of a marker is not logged, so one can reappear here. Recovery releases it again, unless the group no
    /// longer owns its key.
    pub(crate) fn register_intents(
        &mut self,
        store: &mut dyn GroupStore,
        now: MonotonicTime,
        budget_bytes: usize,
        is_owned: impl Fn(&Key) -> bool,
    ) -> bool {
        if !std::mem::replace(&mut self.has_moved_single_intents, true) {
            self.intents.log.move_single_intents(store, &mut self.unregistered);
        }
        let remaining = std::iter::from_fn(|| self.unregistered.pop_first());
        for (slot, intent) in remaining.take(budget_bytes / REGISTRATION_COST_BYTES) {
            let LoadedIntent { record, prepared_at, pin, is_probed } = intent;
            self.latest_prepare_time = self.latest_prepare_time.max(Some(prepared_at));
            if is_owned(&record.key) || !record.is_marker() {
                self.intents.register_intent(record, slot, pin, None, prepared_at, now).is_probed = is_probed;
            } else {
                self.intents.log.release_pin(pin);
            }
        }
        self.unregistered.is_empty()
    }

    pub(crate) fn count_registered_intents(&self) -> usize {
        self.intents.iter().count()
    }

    pub(crate) fn into_intents(self, context: &mut LeaderContext<'_>) -> Intents {
        Intents { clock: IntentClock::load(context, self.latest_prepare_time), ..self.intents }
    }
}
