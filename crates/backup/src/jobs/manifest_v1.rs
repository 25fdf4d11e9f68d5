//! Checks a point of the first format version against the neighbouring manifests.
//!
//! The release that wrote it kept only the last definition of each table in a manifest, took a loaded table for an
//! empty one if it was deleted before the manifest's round, and named the seconds by one wall clock.

use crate::format::manifest::{Manifest, parse_name_numbers};
use crate::jobs::scope::RestoreScope;
use crate::jobs::selection::{ManifestSeconds, Selection};
use crate::{Archive, BackupError, Result, format_unix_time};
use coppicedb_model::TableId;
use coppicedb_protocol::{TableRecord, Timestamp};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// The hybrid clock starts at the wall clock and never falls behind, so a second further ahead shows a step.
const MAX_CLOCK_LEAD_SECONDS: u64 = 2;
/// The names in one message, which is part of the job's state.
const MAX_NAME_COUNT: usize = 20;
/// A round can end before the second in which it marked the groups.
const LATER_MANIFEST_COUNT: usize = 3;

/// The definitions and the lifetimes of the tables in one manifest.
struct ManifestTables<'a> {
    manifest: &'a Manifest,
    /// The last definition of each table, and its last second.
    tables: BTreeMap<TableId, (&'a TableRecord, u64)>,
}

impl<'a> ManifestTables<'a> {
    fn new(manifest: &'a Manifest) -> Self {
        let tables = manifest.tables.iter().map(|(table, seconds)| (table.id, (&**table, *seconds.end())));
        Self { manifest, tables: tables.collect() }
    }

    /// Returns the timestamp of the last point that has the table.
    fn find_last_timestamp(&self, table_id: TableId) -> Option<Timestamp> {
        let (_, last_seconds) = self.tables.get(&table_id)?;
        let index = self.manifest.points.binary_search_by_key(last_seconds, |point| point.unix_seconds).ok()?;
        Some(self.manifest.points[index].timestamp)
    }

    /// Returns whether the groups did not report the table as loaded in a round that ended before `existed_at`.
    fn proves_complete_log(&self, table_id: TableId, existed_at: Option<Timestamp>) -> bool {
        let marked_at = self.manifest.positions.values().map(|position| position.sequence).max();
        self.tables.contains_key(&table_id)
            && !self.manifest.uncovered_table_ids.contains(&table_id)
            && self.manifest.base.as_ref().is_some_and(|base| !base.table_ids.contains(&table_id))
            && marked_at < existed_at
    }
}

/// Returns the readable ones of the manifests `names`. The retention period may have deleted the others.
async fn read_manifests(archive: &impl Archive, names: Vec<&String>) -> Result<Vec<Manifest>> {
    let mut manifests = Vec::new();
    for name in names {
        match Manifest::read_object(archive, name).await {
            Err(BackupError::Permanent(_)) => {}
            result => manifests.push(result?),
        }
    }
    Ok(manifests)
}

fn report_tables(messages: &mut Vec<String>, tables: &[&TableRecord], message: &str) {
    if !tables.is_empty() {
        let names: Vec<_> = tables.iter().take(MAX_NAME_COUNT).map(|table| &table.name).collect();
        messages.push(format!("table_count={} tables, among them tables={names:?}, {message}", tables.len()));
    }
}

impl Selection {
    /// Adds the diagnostics of a point of the first format version, for all tables or for the items of `exported_id`.
    /// Returns the tables whose time to live must stay disabled, because it may have been enabled after the point.
    pub(crate) async fn check_manifest_v1(
        &mut self,
        archive: &impl Archive,
        manifests: &ManifestSeconds,
        scope: &RestoreScope,
        is_export: bool,
    ) -> Result<BTreeSet<TableId>> {
        if self.manifest.header.is_some() {
            return Ok(BTreeSet::new());
        }
        self.report_format_limits();
        let directory = self.manifest_name.rsplit_once('/').unwrap_or_default().0;
        let names = manifests.keys().filter(|name| name.starts_with(directory));
        let get_number = |name: &str| parse_name_numbers(name).next().unwrap_or(0);
        let earlier_name = names.clone().rfind(|name| get_number(name) < self.manifest.number);
        let later_names = names.filter(|name| get_number(name) > self.manifest.number).take(LATER_MANIFEST_COUNT);
        let earlier = read_manifests(archive, Vec::from_iter(earlier_name)).await?;
        let later = read_manifests(archive, later_names.collect()).await?;
        Ok(self.compare_manifests(earlier.first(), &later, scope, is_export))
    }

    /// Reports what no manifest of that version has, and a step of its clock.
    fn report_format_limits(&mut self) {
        self.diagnostics.warnings.push(
            "an earlier release archived this second: its time is that of one clock, it has no transaction tokens, and \
             a table setting that changed and changed back within one manifest is not in it"
                .into(),
        );
        let hybrid_seconds = Duration::from_nanos(self.point.timestamp.0).as_secs();
        if self.point.unix_seconds > hybrid_seconds + MAX_CLOCK_LEAD_SECONDS {
            self.report_wrong_time(format!(
                "the clock that named that second had stepped forward; without the step, this is the state of {}",
                format_unix_time(hybrid_seconds)
            ));
        }
    }

    fn compare_manifests(
        &mut self,
        earlier: Option<&Manifest>,
        later: &[Manifest],
        scope: &RestoreScope,
        is_export: bool,
    ) -> BTreeSet<TableId> {
        let (earlier, own) = (earlier.map(ManifestTables::new), ManifestTables::new(&self.manifest));
        let later: Vec<_> = later.iter().map(ManifestTables::new).collect();
        let mut tables = self.manifest.list_tables(self.point).0;
        tables.retain(|table| scope.contains_table(table));
        let [mut changed, mut expiring, mut deleted, mut recent] = [const { Vec::new() }; 4];
        for table in tables {
            if !is_export && own.tables[&table.id].1 != self.point.unix_seconds {
                let earlier_settings =
                    earlier.as_ref().and_then(|earlier| Some(&earlier.tables.get(&table.id)?.0.settings));
                let attribute = &table.settings.time_to_live_attribute;
                if attribute.is_some() && earlier_settings.is_none_or(|s| s.time_to_live_attribute != *attribute) {
                    expiring.push(table);
                }
                if earlier_settings.is_some_and(|settings| *settings != table.settings) {
                    changed.push(table);
                }
            }
            let existed_at = later.iter().chain([&own]).filter_map(|other| other.find_last_timestamp(table.id)).max();
            let is_complete = self.manifest.base.as_ref().is_some_and(|base| base.table_ids.contains(&table.id))
                || earlier.iter().chain([&own]).any(|other| other.proves_complete_log(table.id, existed_at));
            let last_timestamp = later.last().unwrap_or(&own).manifest.points.last().map(|point| point.timestamp);
            match (is_complete, existed_at == last_timestamp) {
                (true, _) => {}
                (false, true) => recent.push(table),
                (false, false) => deleted.push(table),
            }
        }
        let diagnostics = &mut self.diagnostics;
        let message = "are restored without their time to live, which may have been enabled after that second";
        report_tables(&mut diagnostics.uncertainties, &expiring, message);
        report_tables(&mut diagnostics.uncertainties, &changed, "may have settings from after that second");
        let message =
            "were deleted soon after their creation; one that was imported or restored lacks its loaded items";
        report_tables(&mut diagnostics.uncertainties, &deleted, message);
        let message = "were new when the backup ended; one that was imported or restored, and deleted at once, lacks its \
                       loaded items";
        report_tables(&mut diagnostics.warnings, &recent, message);
        expiring.iter().map(|table| table.id).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::format::block::Block;
    use crate::format::manifest::{Base, RestorePoint};
    use crate::jobs::scope::RestoreScope;
    use crate::jobs::selection::RestoreDiagnostics;
    use coppicedb_model::{KeyAttribute, KeySchema, KeyType};
    use coppicedb_protocol::{GroupId, LogPosition, TableSettings};
    use std::{ops::RangeInclusive, sync::Arc};

    const TABLE_ID: TableId = TableId(7);

    /// Returns a manifest of `seconds`, in which a table that no base has exists until `last_table_seconds`.
    fn build_manifest(seconds: RangeInclusive<u64>, last_table_seconds: u64, attribute: Option<&str>) -> Manifest {
        let table = TableRecord {
            id: TABLE_ID,
            name: "orders".into(),
            key_schema: KeySchema {
                hash_key: KeyAttribute { name: "id".into(), key_type: KeyType::String },
                sort_key: None,
            },
            root_group_id: GroupId::CONTROLLER,
            created_unix_ms: 0,
            is_deleting: false,
            settings: TableSettings { time_to_live_attribute: attribute.map(String::from), ..TableSettings::default() },
        };
        let base = Base {
            index: Block::new("index", 0, &[]),
            first_manifest_number: 1,
            started_unix_seconds: 0,
            last_sequence: Timestamp(0),
            size_bytes: 0,
            table_ids: BTreeSet::new(),
            next_table_id: TABLE_ID,
        };
        let table_seconds = *seconds.start()..=last_table_seconds.min(*seconds.end());
        let position = LogPosition { sequence: Timestamp(seconds.end() * 10 + 5), ..LogPosition::default() };
        Manifest {
            positions: [(GroupId::CONTROLLER, position)].into(),
            base: Some(base),
            points: seconds
                .map(|unix_seconds| RestorePoint { unix_seconds, timestamp: Timestamp(unix_seconds * 10) })
                .collect(),
            tables: Vec::from_iter((!table_seconds.is_empty()).then(|| (Arc::new(table), table_seconds))),
            ..Manifest::default()
        }
    }

    fn build_selection(point: RestorePoint, manifest: Manifest) -> Selection {
        Selection {
            point,
            manifest,
            manifest_name: String::new(),
            is_time_chosen: true,
            diagnostics: RestoreDiagnostics::default(),
        }
    }

    fn check_point(earlier: &Manifest, manifest: Manifest, later: Manifest, unix_seconds: u64) -> (bool, String) {
        let point = RestorePoint { unix_seconds, timestamp: Timestamp(unix_seconds * 10) };
        let mut selection = build_selection(point, manifest);
        let table_ids = selection.compare_manifests(Some(earlier), &[later], &RestoreScope::default(), false);
        (table_ids.contains(&TABLE_ID), selection.diagnostics.uncertainties.join("; "))
    }

    #[test]
    fn test_time_to_live_is_restored_only_if_it_was_archived_before_or_at_the_second() {
        let enabled = Some("expiry");
        for (earlier, unix_seconds, expected_disabled) in [
            (build_manifest(1..=5, 99, None), 8, true),
            (build_manifest(1..=5, 0, None), 8, true),
            (build_manifest(1..=5, 99, None), 10, false),
            (build_manifest(1..=5, 99, enabled), 8, false),
        ] {
            let [manifest, later] = [6..=10, 11..=15].map(|seconds| build_manifest(seconds, 99, enabled));
            let (is_disabled, text) = check_point(&earlier, manifest, later, unix_seconds);
            assert_eq!(
                (is_disabled, text.contains("without their time to live")),
                (expected_disabled, expected_disabled)
            );
            assert_eq!(text.is_empty(), !expected_disabled, "text={text}");
        }
    }

    #[test]
    fn test_time_to_live_that_was_disabled_only_within_one_manifest_gives_a_warning() {
        // It is disabled from second 7 to second 9, and each manifest has the definition of its last second.
        let find_attribute = |unix_seconds| (!(7..=9).contains(&unix_seconds)).then_some("expiry");
        let [earlier, manifest, later] =
            [1..=5, 6..=10, 11..=15].map(|seconds| build_manifest(seconds.clone(), 99, find_attribute(*seconds.end())));
        let mut selection = build_selection(manifest.points[2], manifest);
        selection.report_format_limits();
        assert!(
            selection.compare_manifests(Some(&earlier), &[later], &RestoreScope::default(), false).is_empty(),
            "no manifest shows the change"
        );
        assert!(selection.diagnostics.warnings.concat().contains("changed and changed back"));
    }

    #[test]
    fn test_step_of_the_only_clock_fails_the_restore_and_its_constant_lead_gives_a_warning() {
        // The hybrid clock starts at the wall clock, and follows no later step of it.
        let check_clock = |initial_lead_seconds: u64, step_seconds: u64| {
            let hybrid_time = Duration::from_secs(1_000 + initial_lead_seconds);
            let timestamp = Timestamp(hybrid_time.as_nanos() as u64);
            let point = RestorePoint { unix_seconds: hybrid_time.as_secs() + step_seconds, timestamp };
            let mut selection = build_selection(point, Manifest::default());
            selection.report_format_limits();
            selection.diagnostics
        };
        assert_eq!([check_clock(0, 0).uncertainties.len(), check_clock(0, 15).uncertainties.len()], [0, 1]);
        assert!(check_clock(15, 0).warnings.concat().contains("its time is that of one clock"));
    }

    #[test]
    fn test_imported_table_that_was_deleted_before_the_last_round_is_named() {
        // The table is imported in second 6, and deleted between second 10 and its round, so no group reports the load.
        let check_table = |later: &[Manifest]| {
            let manifest = build_manifest(6..=10, 10, None);
            let mut selection = build_selection(manifest.points[2], manifest);
            selection.compare_manifests(Some(&build_manifest(1..=5, 0, None)), later, &RestoreScope::default(), false);
            selection.diagnostics
        };
        // Only a later manifest shows the deletion.
        assert!(check_table(&[build_manifest(11..=15, 10, None)]).uncertainties.concat().contains("orders"));
        assert!(check_table(&[]).warnings.concat().contains("orders"));
    }

    #[test]
    fn test_table_that_outlived_no_round_is_reported() {
        for (exists_earlier, last_seconds, expected_report) in
            [(false, 8, true), (false, 10, true), (false, 11, false), (true, 8, false)]
        {
            let earlier = build_manifest(1..=5, if exists_earlier { 99 } else { 0 }, None);
            let [manifest, later] = [6..=10, 11..=15].map(|seconds| build_manifest(seconds, last_seconds, None));
            let (_, text) = check_point(&earlier, manifest, later, 7);
            assert_eq!(text.contains("lacks its loaded items"), expected_report, "last_seconds={last_seconds}");
        }
    }
}
