//! Resolves the keys of a request to groups, and splits a request whose keys have several owners.
//!
//! Invariant: the parts of a split request hold each of its keys exactly once, in the original order.

use crate::RouteCache;
use coppicedb_model::{Direction, Key, TableId};
use coppicedb_protocol::{
    ClientRequest, ClusterMap, GroupId, GroupRequest, ItemWrite, Keys, Prepare, ReadMode, RouteSource, ScanRequest,
};
use smallvec::SmallVec;

/// Where a key is sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Target {
    Group(GroupId),
    /// The table is deleted.
    Dropped,
    /// The table is newer than the local map.
    Unmapped,
}

/// One target for each key of a request. The ledger key of a prepare comes last.
pub(crate) type Targets = SmallVec<[Target; 10]>;

#[derive(Clone, Copy)]
pub(crate) struct Resolver<'a> {
    pub routes: &'a RouteCache,
    pub map: &'a ClusterMap,
}

impl Resolver<'_> {
    /// Returns the target of a key that a client reads or writes.
    pub fn resolve_client_key(self, key: &[u8]) -> Target {
        self.resolve_in_table(TableId::from_key(key), self.routes.find_group(key), true)
    }

    pub fn resolve_scan(self, scan: &ScanRequest) -> Target {
        let cached_group = match scan.direction {
            Direction::Forward => self.routes.find_group(&scan.range.start),
            Direction::Backward => self.routes.find_group_before(&scan.range.end),
        };
        self.resolve_in_table(TableId::from_key(&scan.range.start), cached_group, true)
    }

    /// Returns the group of each key of `request` that has one.
    pub fn list_groups(self, request: &ClientRequest) -> SmallVec<[GroupId; 10]> {
        let (keys, writes, scan): (&[Key], &[ItemWrite], _) = match request {
            ClientRequest::Read(keys, _) => (keys, &[], None),
            ClientRequest::Scan(scan, _) | ClientRequest::Query(scan, _) => (&[], &[], Some(scan)),
            ClientRequest::Write(write, _) => (&[], std::slice::from_ref(write), None),
            ClientRequest::Transaction(transaction) => {
                (std::slice::from_ref(&transaction.ledger_key), &transaction.writes, None)
            }
            ClientRequest::Catalog(_) | ClientRequest::Job(_) | ClientRequest::FindWrites { .. } => (&[], &[], None),
        };
        let keys = keys.iter().chain(writes.iter().map(|write| &write.key));
        let scan_target = scan.into_iter().map(|scan| self.resolve_scan(scan));
        let targets = keys.map(|key| self.resolve_client_key(key)).chain(scan_target);
        targets
            .filter_map(|target| match target {
                Target::Group(group_id) => Some(group_id),
                Target::Dropped | Target::Unmapped => None,
            })
            .collect()
    }

    /// Returns no target for a request that addresses a group and not keys.
    pub fn resolve_request(self, request: &GroupRequest) -> Targets {
        let resolve_key = |key: &Key| self.resolve_in_table(TableId::from_key(key), self.routes.find_group(key), false);
        let mut targets = Targets::new();
        match request {
            GroupRequest::Read { keys, .. } => targets.extend(keys.iter().map(|key| self.resolve_client_key(key))),
            GroupRequest::Scan(scan) => targets.push(self.resolve_scan(scan)),
            GroupRequest::Write { write, .. } => targets.push(self.resolve_client_key(&write.key)),
            GroupRequest::Prepare(prepare) => {
                targets.extend(prepare.writes.iter().map(|write| self.resolve_client_key(&write.key)));
                targets.extend(prepare.ledger_write.as_ref().map(|_| resolve_key(&prepare.ledger_key)));
            }
            GroupRequest::Commit { keys, .. }
            | GroupRequest::Release { keys, .. }
            | GroupRequest::Revoke { keys, .. }
            | GroupRequest::Withdraw { keys, .. }
            | GroupRequest::Probe { keys, .. } => {
                targets.extend(keys.iter().map(resolve_key));
            }
            GroupRequest::Archive(request) => targets.extend(request.get_key().map(|key| self.resolve_client_key(key))),
            GroupRequest::Feed(request) => targets.extend(request.get_key().map(|key| self.resolve_client_key(key))),
            GroupRequest::Decide { ledger_key, .. } => targets.push(resolve_key(ledger_key)),
            GroupRequest::Validate { .. }
            | GroupRequest::OtherVotes { .. }
            | GroupRequest::DelegateCommit { .. }
            | GroupRequest::Command(_)
            | GroupRequest::Ping
            | GroupRequest::PollTask { .. }
            | GroupRequest::Inspect(_)
            | GroupRequest::FindWrite { .. }
            | GroupRequest::ListRetriedWrites { .. }
            | GroupRequest::Internal(_) => {}
        }
        targets
    }

    /// A table in deletion is closed to clients, but its transactions are still resolved.
    fn resolve_in_table(self, table_id: TableId, cached_group: Option<GroupId>, is_client_request: bool) -> Target {
        match self.map.tables.get(&table_id) {
            Some(table) if table.is_deleting && is_client_request => Target::Dropped,
            Some(table) => Target::Group(cached_group.unwrap_or(table.root_group_id)),
            None if self.map.is_table_deleted(table_id) => Target::Dropped,
            None => cached_group.map_or(Target::Unmapped, Target::Group),
        }
    }
}

/// Splits `request` into one part for each distinct value of `targets`.
pub(crate) fn split_request<T: Copy + Eq>(request: GroupRequest, targets: &[T]) -> Vec<(T, GroupRequest)> {
    let split_keys = |keys: Keys, create_part: &dyn Fn(Keys) -> GroupRequest| {
        group_by_target(keys, targets).into_iter().map(|(target, keys)| (target, create_part(keys))).collect()
    };
    match request {
        GroupRequest::Read { keys, mode, priority } => {
            let mode = if mode == ReadMode::Complete { ReadMode::Tentative } else { mode };
            split_keys(keys, &|keys| GroupRequest::Read { keys, mode, priority })
        }
        GroupRequest::Commit { attempt, keys, timestamp } => {
            split_keys(keys, &|keys| GroupRequest::Commit { attempt, keys, timestamp })
        }
        GroupRequest::Release { attempt, keys } => split_keys(keys, &|keys| GroupRequest::Release { attempt, keys }),
        GroupRequest::Revoke { attempt, keys } => split_keys(keys, &|keys| GroupRequest::Revoke { attempt, keys }),
        GroupRequest::Withdraw { attempt, keys } => split_keys(keys, &|keys| GroupRequest::Withdraw { attempt, keys }),
        GroupRequest::Probe { attempt, keys } => split_keys(keys, &|keys| GroupRequest::Probe { attempt, keys }),
        GroupRequest::Prepare(Prepare {
            attempt,
            priority,
            ledger_key,
            mut ledger_write,
            writes,
            read_lock_timeout,
        }) => {
            let ledger_target = targets.get(writes.len()).copied();
            let mut parts: Vec<(T, Vec<ItemWrite>)> = group_by_target(writes, targets);
            if let Some(target) = ledger_target.filter(|&target| parts.iter().all(|part| part.0 != target)) {
                parts.push((target, Vec::new()));
            }
            let parts = parts.into_iter().map(|(target, writes)| {
                let ledger_write = ledger_write.take_if(|_| Some(target) == ledger_target);
                let prepare = Prepare {
                    attempt,
                    priority,
                    ledger_key: ledger_key.clone(),
                    ledger_write,
                    writes,
                    read_lock_timeout,
                };
                (target, GroupRequest::Prepare(prepare))
            });
            parts.collect()
        }
        request => vec![(targets[0], request)],
    }
}

fn group_by_target<T: Copy + Eq, I, C>(items: C, targets: &[T]) -> Vec<(T, C)>
where
    C: IntoIterator<Item = I> + FromIterator<I> + Extend<I>,
{
    let mut parts: Vec<(T, C)> = Vec::with_capacity(targets.len().min(8));
    for (item, &target) in items.into_iter().zip(targets) {
        match parts.iter_mut().find(|part| part.0 == target) {
            Some((_, part)) => part.extend([item]),
            None => parts.push((target, C::from_iter([item]))),
        }
    }
    parts
}

/// Returns the index in `all_keys` of each key of `part_keys`, which is a subsequence of it.
pub(crate) fn find_key_indices<'a>(
    all_keys: impl Iterator<Item = &'a Key>,
    part_keys: impl Iterator<Item = &'a Key>,
) -> impl Iterator<Item = usize> {
    let mut all_keys = all_keys.enumerate();
    part_keys.filter_map(move |part_key| all_keys.find(|(_, key)| *key == part_key).map(|(index, _)| index))
}
