//! Reads the tree and the intents of a new leader in steps, so that the other groups of its shard keep serving.
//!
//! Invariant: the group serves nothing until the last step, so every step sees the same store.

use crate::config::PartitionConfig;
use crate::group::Group;
use crate::intents::IntentLoader;
use crate::layout::{INTENT_LOG, METADATA};
use crate::leader::PartitionLeader;
use crate::tree::Tree;
use coppicedb_model::{Direction, KeyRange, get_next_key};
use coppicedb_protocol::{Column, GroupId, GroupStore, LeaderContext};

/// Keeps the number of turns low however small the configured chunks are.
const MIN_STEP_BYTES: usize = 4 << 10;

/// Derives a [`PartitionLeader`] from a store to which every entry of earlier terms has been applied.
pub struct PartitionLoader {
    group_id: GroupId,
    config: PartitionConfig,
    tree: Tree,
    unread_tree_records: KeyRange,
    intents: IntentLoader,
    unread_intent_log: KeyRange,
}

/// The result of one step of a [`PartitionLoader`].
pub enum LoadProgress {
    /// A later turn must take the next step.
    Loading(Box<PartitionLoader>),
    /// The leader can serve.
    Ready(Box<PartitionLeader>),
}

/// Visits the entries at the start of `unread` and removes them from it, until they have used up `budget_bytes`.
/// Returns whether none remains.
fn scan_within_budget(
    store: &mut dyn GroupStore,
    column: Column,
    unread: &mut KeyRange,
    budget_bytes: &mut usize,
    mut visit: impl FnMut(&[u8], &[u8]),
) -> bool {
    if !unread.is_empty() && *budget_bytes > 0 {
        let mut next_key = None;
        let pause_key = store.scan_step(column, unread, Direction::Forward, &mut |key, value| {
            visit(key, value);
            *budget_bytes = budget_bytes.saturating_sub(key.len() + value.len());
            next_key = (*budget_bytes == 0).then(|| get_next_key(key));
            next_key.is_none()
        });
        unread.start = next_key.or(pause_key).unwrap_or_else(|| unread.end.clone());
    }
    unread.is_empty()
}

impl PartitionLoader {
    /// Returns a loader that has read nothing.
    pub fn new(group_id: GroupId, config: PartitionConfig) -> Box<Self> {
        Box::new(Self {
            group_id,
            config,
            tree: Tree::new(group_id),
            unread_tree_records: Tree::get_record_range(),
            intents: IntentLoader::default(),
            unread_intent_log: KeyRange::ALL,
        })
    }

    /// Returns the number of intents that the steps so far have registered.
    pub fn count_loaded_intents(&self) -> usize {
        self.intents.count_registered_intents()
    }

    /// Loads about [`PartitionConfig::chunk_size_bytes`]. Only the last step has outputs.
    pub fn run_step(mut self: Box<Self>, context: &mut LeaderContext<'_>) -> LoadProgress {
        let Self { config, tree, unread_tree_records, intents, unread_intent_log, .. } = &mut *self;
        let (store, now) = (&mut *context.store, context.now);
        let budget_bytes = &mut config.chunk_size_bytes.max(MIN_STEP_BYTES);
        let is_complete = scan_within_budget(store, METADATA, unread_tree_records, budget_bytes, |key, value| {
            tree.add_stored_record(key, value, now);
        }) && scan_within_budget(store, INTENT_LOG, unread_intent_log, budget_bytes, |key, value| {
            intents.replay_bundle(key, value);
        }) && intents
            .register_intents(store, now, *budget_bytes, |key| tree.leaves.get(key).is_some());
        if !is_complete {
            return LoadProgress::Loading(self);
        }
        let Self { group_id, config, mut tree, intents, .. } = *self;
        tree.load_counts(context.store);
        let intents = intents.into_intents(context);
        let group = Group::load(context, group_id, config, tree, intents);
        LoadProgress::Ready(Box::new(PartitionLeader::new(context, group)))
    }
}
