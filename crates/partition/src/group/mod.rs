//! The data of a group as its leader holds it in memory, and the operations that keep its parts consistent.

mod capture;
mod feed_values;
mod items;
mod lost_items;
mod ownership;

pub(crate) use capture::{AppliedChange, ChangeCause};
pub(crate) use items::{build_scan, read_item};
pub(crate) use lost_items::{ITEM_LOST, check_items_known, is_item_lost, skip_lost_items, stop_before_lost_item};
pub(crate) use ownership::Purpose;

use crate::change_log::ChangeLog;
use crate::config::PartitionConfig;
use crate::feed::Feeds;
use crate::intents::Intents;
use crate::migrated_ranges::MigratedRanges;
use crate::migration::{Migrations, is_settling};
use crate::retention::RetainedRecords;
use crate::shape::SizeSplitter;
use crate::state::GroupState;
use crate::tree::Tree;
use crate::versions::ChangeTracker;
use coppicedb_protocol::{GroupId, LeaderContext, LogIndex};

/// The components that requests, migrations and splits share. It knows no waiting request, and never retries one.
pub(crate) struct Group {
    pub(crate) id: GroupId,
    pub(crate) config: PartitionConfig,
    pub(crate) state: GroupState,
    pub(crate) tree: Tree,
    /// The entry that last changed which keys the group owns. Every answer depends on it.
    pub(crate) ownership_index: LogIndex,
    pub(crate) intents: Intents,
    pub(crate) changes: ChangeTracker,
    pub(crate) records: RetainedRecords,
    pub(crate) size_splitter: SizeSplitter,
    pub(crate) migrations: Migrations,
    pub(crate) change_log: ChangeLog,
    /// The group was restarted from a survivor, and `tree` may have ranges that belong to other groups.
    pub(crate) is_settling: bool,
    pub(crate) migrated_ranges: MigratedRanges,
    pub(crate) feeds: Feeds,
}

impl Group {
    /// Loads the components other than `tree` and `intents`, in the last step of a [`crate::PartitionLoader`].
    pub(crate) fn load(
        context: &mut LeaderContext<'_>,
        id: GroupId,
        config: PartitionConfig,
        tree: Tree,
        intents: Intents,
    ) -> Self {
        let is_settling = is_settling(context.store);
        if !is_settling {
            tree.publish_missing_routes(context);
        }
        let change_log = ChangeLog::load(context.store, config.max_change_log_bytes);
        Self {
            id,
            state: GroupState::load(context),
            ownership_index: 0,
            intents,
            tree,
            changes: ChangeTracker::new(),
            records: RetainedRecords::load(context.store, &config, context.now),
            size_splitter: SizeSplitter::default(),
            migrations: Migrations::load(context.store, context.now),
            migrated_ranges: MigratedRanges::load(context.store, change_log.get_version8_migrated_ranges()),
            change_log,
            is_settling,
            feeds: Feeds::load(context.store),
            config,
        }
    }
}
