//! Shows that some groups are all that hold a table's items and queued changes, without an answer from the others.

use crate::{GroupId, Timestamp};
use coppicedb_model::{KeyRange, TableId};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use xxhash_rust::xxh3::xxh3_128;

/// The sum, over some ranges, of the hash of the end minus the hash of the start. It equals the digest of one range only
/// if those ranges cover each of its keys exactly once, because only then do all other bounds cancel.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RangeDigest(u128);

impl RangeDigest {
    /// Returns the digest of `range` alone.
    pub fn from_range(range: &KeyRange) -> Self {
        Self(xxh3_128(&range.end).wrapping_sub(xxh3_128(&range.start)))
    }

    /// Adds the ranges of `other`.
    pub fn add_digest(&mut self, other: Self) {
        self.0 = self.0.wrapping_add(other.0);
    }
}

/// One group's part of a table that has a feed.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct TableOwnership {
    /// Of the ranges that the group owns.
    pub digest: RangeDigest,
    /// The groups that ranges have come from, unless their queued changes are known to be delivered. Those have at most
    /// this sequence.
    pub earlier_owners: BTreeMap<GroupId, Timestamp>,
}

/// A group's part of each table that has a feed.
pub type GroupOwnership = BTreeMap<TableId, TableOwnership>;
