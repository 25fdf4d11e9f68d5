//! Resolves the intents of a stopped cluster. See `journal/decisions/412-transactions-in-a-salvage.md`.
//!
//! The rule is that of recovery: an attempt commits if any trace of its commit exists, or if all its keys are prepared.
//! That is exact if every group has all its committed entries. A group that lacks some can lack a prepare.
//!
//! Invariant: an attempt with a stored event is applied to all its keys or to none, or it is listed as undecided.
//! An attempt without one can be partial only in a group that is listed as unverified.

mod history;
mod prepares;
mod tokens;

pub use prepares::CommittedPrepares;
pub use tokens::{TokenVerdicts, list_stored_tokens};

use crate::intents::IntentState;
use crate::layout::{ITEMS, LEDGER_RECORDS};
use crate::retention::RetentionLog;
use coppicedb_model::{Change, Item, Key};
use coppicedb_protocol::{AttemptId, GroupId, GroupStore, TOKEN_LIFETIME, Timestamp};
use history::{StoredIntent, list_stored_intents};
use std::collections::{BTreeMap, BTreeSet};

/// A data group of a stopped cluster.
pub struct SalvagedGroup<'a> {
    store: &'a mut dyn GroupStore,
    is_current: bool,
    tokens: RetentionLog,
    prepares: CommittedPrepares,
    /// Each attempt whose events the store has deleted committed at or below this, if at all.
    history_start: Timestamp,
}

impl<'a> SalvagedGroup<'a> {
    /// `is_current` tells that `store` has every committed entry. It should also have the recently deleted keys of
    /// [`crate::INTENT_LOG_COLUMN`], which show whether a finished attempt has reached the other groups.
    /// `history_start` is the group's [`crate::read_high_water`] before those deletions.
    pub fn load(
        store: &'a mut dyn GroupStore,
        is_current: bool,
        prepares: CommittedPrepares,
        history_start: Timestamp,
    ) -> Self {
        let tokens = RetentionLog::load(store, LEDGER_RECORDS, TOKEN_LIFETIME);
        Self { store, is_current, tokens, prepares, history_start }
    }
}

/// A transaction that may have been acknowledged, and that is not known to be applied to all its keys.
#[derive(Debug)]
pub struct UndecidedTransaction {
    /// The keys to which it is applied.
    pub applied_keys: Vec<Key>,
    /// The keys to which it is not.
    pub unapplied_keys: Vec<Key>,
    /// Its list of keys is lost, so it can have further unapplied ones.
    pub has_unknown_keys: bool,
}

/// The result of [`resolve_intents`].
#[derive(Default)]
pub struct ResolvedIntents {
    /// The items that replace the stored ones. `None` is a deleted item.
    pub items: BTreeMap<Key, Option<Item>>,
    /// In the order in which they began.
    pub undecided_transactions: Vec<UndecidedTransaction>,
    /// The groups that can lack their part of transactions whose keys are stored nowhere, each with the time up to which
    /// it has all of them.
    pub unverified_groups: BTreeMap<GroupId, Timestamp>,
    /// Which tokens belong to the result.
    pub token_verdicts: TokenVerdicts,
}

/// What all groups store of one attempt.
#[derive(Default)]
struct AttemptTraces {
    ledger_key: Key,
    /// All data keys, if the ledger intent was found.
    keys: Option<Vec<Key>>,
    /// Of the request, if the ledger intent was found.
    digest: u128,
    is_ledger_prepared: bool,
    verdict: Option<Timestamp>,
    committed_keys: BTreeSet<Key>,
    /// The intents of the data keys, in the groups that their items are read from.
    prepared: BTreeMap<Key, StoredIntent>,
}

impl AttemptTraces {
    fn add_intent(&mut self, intent: StoredIntent, is_source: bool) {
        let record = &intent.record;
        let is_pending = is_source && !intent.is_removed;
        self.ledger_key = record.ledger_key.clone();
        match &record.state {
            IntentState::Ledger { keys, verdict, digest } => {
                self.digest = *digest;
                self.keys = Some(keys.clone());
                self.is_ledger_prepared |= is_pending;
                self.verdict = self.verdict.or(*verdict);
            }
            IntentState::Committed => _ = self.committed_keys.insert(record.key.clone()),
            state if is_pending && state.has_staged_item() == intent.staged_item.is_some() => {
                self.prepared.insert(record.key.clone(), intent);
            }
            _ => {}
        }
    }
}

struct Resolver<'a, 'b> {
    groups: BTreeMap<GroupId, SalvagedGroup<'a>>,
    find_source: &'b dyn Fn(&[u8]) -> Option<GroupId>,
    committed_intents: Vec<StoredIntent>,
    result: ResolvedIntents,
}

/// `find_source` returns the group from which the item of a key is read.
pub fn resolve_intents(
    mut groups: BTreeMap<GroupId, SalvagedGroup<'_>>,
    find_source: &dyn Fn(&[u8]) -> Option<GroupId>,
) -> ResolvedIntents {
    let mut attempts = BTreeMap::<AttemptId, AttemptTraces>::new();
    for (&group_id, group) in &mut groups {
        for intent in list_stored_intents(group.store) {
            group.prepares.exclude_released_intent(&intent);
            let is_source = find_source(&intent.record.key) == Some(group_id);
            attempts.entry(intent.record.attempt).or_default().add_intent(intent, is_source);
        }
    }
    let result = ResolvedIntents { unverified_groups: find_unverified_groups(&groups), ..Default::default() };
    let mut resolver = Resolver { groups, find_source, committed_intents: Vec::new(), result };
    for (attempt, traces) in attempts {
        resolver.decide_attempt(attempt, traces);
    }
    // Ordered puts take effect in the order of their votes, and the other intents of one item commute.
    resolver.committed_intents.sort_by_key(|intent| intent.record.vote);
    for intent in std::mem::take(&mut resolver.committed_intents) {
        resolver.apply_intent(intent);
    }
    resolver.result
}

/// A replica that was lagging looks like one of an idle group, so both are listed.
fn find_unverified_groups(groups: &BTreeMap<GroupId, SalvagedGroup<'_>>) -> BTreeMap<GroupId, Timestamp> {
    let history_starts: Vec<_> = groups.iter().map(|(&group_id, group)| (group_id, group.history_start)).collect();
    let mut unverified_groups = BTreeMap::new();
    for (&group_id, group) in groups.iter().filter(|(_, group)| !group.is_current) {
        let complete_until = group.prepares.complete_until;
        if history_starts.iter().any(|&(other_id, start)| other_id != group_id && start > complete_until) {
            unverified_groups.insert(group_id, complete_until);
        }
    }
    unverified_groups
}

impl<'a> Resolver<'a, '_> {
    fn find_group(&mut self, key: &[u8]) -> Option<&mut SalvagedGroup<'a>> {
        self.groups.get_mut(&(self.find_source)(key)?)
    }

    fn is_current(&mut self, key: &[u8]) -> bool {
        self.find_group(key).is_some_and(|group| group.is_current)
    }

    fn find_token_timestamp(&mut self, attempt: AttemptId, ledger_key: &Key) -> Option<Timestamp> {
        let group = self.find_group(ledger_key)?;
        group.tokens.find_commit_timestamp(group.store, attempt, ledger_key)
    }

    fn decide_attempt(&mut self, attempt: AttemptId, traces: AttemptTraces) {
        let AttemptTraces { ledger_key, keys, digest, is_ledger_prepared, verdict, committed_keys, prepared } = traces;
        let timestamp = verdict.or_else(|| self.find_token_timestamp(attempt, &ledger_key));
        let has_commit = timestamp.is_some() || !committed_keys.is_empty();
        // A ledger intent that was committed or aborted long ago has no stored event either.
        // A current group can also have dropped the token of an intent whose commit a lagging one lacks.
        let has_unknown_keys = keys.is_none()
            && timestamp.is_none()
            && !prepared.keys().chain([&ledger_key]).all(|key| self.is_current(key));
        let has_key_list = keys.is_some();
        let mut found_keys = committed_keys;
        found_keys.extend(prepared.keys().cloned());
        let mut missing_keys: Vec<_> = keys.into_iter().flatten().filter(|key| !found_keys.contains(key)).collect();

        let applied_keys;
        let unapplied_keys;
        let is_undecided;
        if has_commit || (is_ledger_prepared && missing_keys.is_empty()) {
            self.committed_intents.extend(prepared.into_values());
            let has_prepare = |group: &mut SalvagedGroup<'_>| {
                group.is_current || timestamp.is_some_and(|timestamp| timestamp <= group.prepares.complete_until)
            };
            missing_keys.retain(|key| !self.find_group(key).is_some_and(has_prepare));
            is_undecided = has_unknown_keys || !missing_keys.is_empty();
            if has_key_list && let Some(group) = self.find_group(&ledger_key) {
                let now = Timestamp::default();
                let token = group.tokens.build_archived_token(&ledger_key, digest, timestamp.unwrap_or_default(), now);
                let verdicts = &mut self.result.token_verdicts;
                verdicts.is_whole_by_token.insert((token.id, token.timestamp), !is_undecided);
                verdicts.pending_tokens.extend(Some(token).filter(|_| is_ledger_prepared));
            }
            applied_keys = found_keys.into_iter().collect();
            unapplied_keys = missing_keys;
        } else {
            let may_be_prepared = is_ledger_prepared && !missing_keys.iter().any(|key| self.is_current(key));
            is_undecided = may_be_prepared || (has_unknown_keys && !prepared.is_empty());
            applied_keys = Vec::new();
            unapplied_keys = found_keys.into_iter().chain(missing_keys).collect();
        }
        if is_undecided {
            let transaction = UndecidedTransaction { applied_keys, unapplied_keys, has_unknown_keys };
            self.result.undecided_transactions.push(transaction);
        }
    }

    fn read_item(&mut self, key: &Key) -> Option<Item> {
        match self.result.items.get(key) {
            Some(item) => item.clone(),
            None => self.find_group(key)?.store.get(ITEMS, key).map(Item::from_encoded),
        }
    }

    fn apply_intent(&mut self, StoredIntent { record, staged_item, .. }: StoredIntent) {
        let item = match record.state {
            IntentState::Action(action) => match action.kind.apply(self.read_item(&record.key).as_ref()) {
                Ok(Change::Put(item)) => Some(item),
                Ok(Change::Delete) => None,
                // A prepared action fails only on an item that no replica can read, which the caller reports.
                Ok(Change::Keep) | Err(_) => return,
            },
            _ => staged_item.map(Item::from_encoded),
        };
        self.result.items.insert(record.key, item);
    }
}
