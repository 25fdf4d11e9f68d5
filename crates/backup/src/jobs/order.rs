//! Refuses a point that can have a write and lack an unrelated one that had ended before it began.
//!
//! Both writes would lie between the point's bounds. A *reference* is a point that is ordered, or whose bounds do not overlap
//! those. The restored write follows every earlier reference that is not ordered, and the omitted one precedes every such
//! later reference. So the order holds if the selected items have no write between the point and one reference.

use crate::format::block::{Block, divide_into_batches, iterate_records, read_blocks, sum_block_bytes};
use crate::format::log_index::select_blocks;
use crate::format::manifest::{Manifest, RestorePoint};
use crate::jobs::nearest_times::{Requirement, find_nearest_times};
use crate::jobs::scope::RestoreScope;
use crate::jobs::selection::{ManifestSeconds, Selection, TimeChoice, format_accepted_times};
use crate::{Archive, BackupError, Host, Result, format_unix_ms, format_unix_time};
use coppicedb_model::{KeyRange, TableId};
use coppicedb_protocol::{TableRecord, Timestamp};
use std::{collections::BTreeMap, ops::Bound, sync::Arc};

/// The bounds of two points can be from two machines, and release 0.2.0 confirmed a clock only to about a second.
const BOUND_MARGIN_MS: u64 = 2_000;
/// A search for a reference, or for the writes up to one, gives up after this many manifests.
const MAX_MANIFEST_COUNT: usize = 32;
/// A search for writes gives up after this many bytes of the log.
const MAX_LOG_BYTES: u64 = 64 << 20;

/// A point and the name of its manifest.
type NamedPoint<'a> = (&'a str, RestorePoint);

fn collect_tables<'a>(
    manifest: &'a Manifest,
    point: RestorePoint,
    scope: &RestoreScope,
) -> BTreeMap<TableId, &'a TableRecord> {
    let (covered, omitted) = manifest.list_tables(point);
    covered
        .into_iter()
        .chain(omitted)
        .filter(|table| scope.contains_table(table))
        .map(|table| (table.id, table))
        .collect()
}

/// Returns whether `blocks` have a change of a key in `ranges` whose commit timestamp is in `timestamps`.
async fn has_change(
    host: &impl Host,
    archive: &impl Archive,
    blocks: Vec<Block>,
    ranges: &Arc<[KeyRange]>,
    timestamps: std::ops::RangeInclusive<Timestamp>,
) -> Result<bool> {
    for batch in divide_into_batches(blocks, host.get_config().object_bytes as u64, |block| block.size_bytes) {
        let (contents, ranges, timestamps) = (read_blocks(archive, &batch).await?, ranges.clone(), timestamps.clone());
        let find_change = move || {
            contents.iter().flat_map(iterate_records).any(|(record, _)| {
                let range = ranges.get(ranges.partition_point(|range| range.end <= record.key));
                timestamps.contains(&record.timestamp) && range.is_some_and(|range| range.contains(&record.key))
            })
        };
        if host.run_blocking(find_change).await {
            return Ok(true);
        }
    }
    Ok(false)
}

/// Returns whether the log proves that one history has both points, and no change of `ranges` between them.
async fn is_unchanged_between(
    host: &impl Host,
    archive: &impl Archive,
    (earlier_name, earlier): NamedPoint<'_>,
    (later_name, later): NamedPoint<'_>,
    ranges: &Arc<[KeyRange]>,
) -> Result<bool> {
    let (mut name, mut has_earlier_point, mut log_bytes) = (String::from(later_name), false, 0);
    for _ in 0..MAX_MANIFEST_COUNT {
        let manifest = Manifest::read_object(archive, &name).await?;
        has_earlier_point |= name == earlier_name;
        // A record's sequence is at least its commit timestamp.
        if manifest.positions.values().all(|position| position.sequence <= earlier.timestamp) {
            return Ok(has_earlier_point);
        }
        let select_parts = |(index, segment): (usize, &Block)| match manifest.segment_blocks.get(&index) {
            Some(blocks) => select_blocks(segment, blocks, ranges),
            None => vec![segment.clone()],
        };
        let blocks: Vec<_> = manifest.segments.iter().enumerate().flat_map(select_parts).collect();
        log_bytes += sum_block_bytes(&blocks);
        let timestamps = Timestamp(earlier.timestamp.0 + 1)..=later.timestamp;
        // The log of a manifest without a base can have a gap.
        let Some(previous_name) = manifest.previous_name.filter(|_| manifest.base.is_some()) else { break };
        if log_bytes > MAX_LOG_BYTES || has_change(host, archive, blocks, ranges, timestamps).await? {
            break;
        }
        name = previous_name;
    }
    Ok(false)
}

impl Selection {
    /// Returns whether `point` of `manifest` is a reference on the side that `is_earlier` selects.
    fn is_reference(&self, manifest: &Manifest, point: RestorePoint, is_earlier: bool) -> bool {
        let [own, other] = [(&self.manifest, self.point), (manifest, point)].map(|(manifest, point)| {
            (point.timestamp, manifest.get_time_evidence(point).map(|evidence| evidence.bounds))
        });
        let [(earlier_timestamp, earlier), (later_timestamp, later)] =
            if is_earlier { [other, own] } else { [own, other] };
        let end_ms = earlier.and_then(|bounds| bounds.excludes_writes_after_ms);
        let start_ms = later.and_then(|bounds| bounds.includes_writes_before_ms);
        let is_separate = end_ms.zip(start_ms).is_some_and(|(end_ms, start_ms)| end_ms + BOUND_MARGIN_MS <= start_ms);
        earlier_timestamp <= later_timestamp && (manifest.is_ordered(point) || is_separate)
    }

    /// Returns whether `scope` has the same state at the nearest reference on the side that `is_earlier` selects.
    async fn equals_reference(
        &self,
        host: &impl Host,
        archive: &impl Archive,
        manifests: &ManifestSeconds,
        scope: &RestoreScope,
        is_earlier: bool,
    ) -> Result<bool> {
        let own_bound = Bound::Included(&self.manifest_name);
        let names: Vec<_> = match is_earlier {
            true => {
                manifests.range::<String, _>((Bound::Unbounded, own_bound)).rev().take(MAX_MANIFEST_COUNT).collect()
            }
            false => manifests.range::<String, _>((own_bound, Bound::Unbounded)).take(MAX_MANIFEST_COUNT).collect(),
        };
        for (name, _) in names {
            let manifest = Manifest::read_object(archive, name).await?;
            let mut points = manifest.points.iter().filter(|&&point| self.is_reference(&manifest, point, is_earlier));
            let Some(&point) = (if is_earlier { points.next_back() } else { points.next() }) else { continue };
            // A change of a table counts as a write.
            if collect_tables(&manifest, point, scope) != collect_tables(&self.manifest, self.point, scope) {
                break;
            }
            let ranges = scope.list_ranges(&self.manifest.list_tables(self.point).0)?.into();
            let (own, other) = ((&*self.manifest_name, self.point), (&**name, point));
            let (earlier, later) = if is_earlier { (other, own) } else { (own, other) };
            return is_unchanged_between(host, archive, earlier, later, &ranges).await;
        }
        Ok(false)
    }

    /// Returns whether the state of `scope` is proven to keep the real-time order. Fails if it is not, unless `choice` allows
    /// that, or the manifest has a version without bounds.
    pub(crate) async fn check_order(
        &self,
        host: &impl Host,
        archive: &impl Archive,
        manifests: &ManifestSeconds,
        scope: &RestoreScope,
        choice: &TimeChoice,
    ) -> Result<bool> {
        let is_ordered = self.manifest.is_ordered(self.point);
        let evidence = self.manifest.get_time_evidence(self.point);
        let Some(evidence) = evidence.filter(|_| !is_ordered && !choice.allows_unordered()) else {
            return Ok(is_ordered);
        };
        for is_earlier in [true, false] {
            match self.equals_reference(host, archive, manifests, scope, is_earlier).await {
                // The retention period deletes objects that the point itself does not need.
                Ok(false) | Err(BackupError::Permanent(_)) => {}
                result => return result,
            }
        }
        let unix_seconds = self.point.unix_seconds;
        let accepted_times =
            find_nearest_times(archive, manifests, unix_seconds, Requirement::from_choice(choice)).await;
        let [lower, upper] = [evidence.bounds.includes_writes_before_ms, evidence.bounds.excludes_writes_after_ms]
            .map(|bound_ms| bound_ms.map_or("an unknown time".into(), format_unix_ms));
        Err(BackupError::Permanent(format!(
            "{}time={} is not ordered: of two unrelated writes between {lower} and {upper}, its state can have the later \
             and lack the earlier; {}; choose another --time, or add --allow-unordered to use this one, which has every \
             transaction whole",
            if self.is_time_chosen { "" } else { "the latest " },
            format_unix_time(unix_seconds),
            format_accepted_times(accepted_times)
        )))
    }
}
