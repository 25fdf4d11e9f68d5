//! The layout of an archive, and the manifests that describe it; see `docs/internals/formats.md`.
//!
//! Invariant: a manifest, its base, and the manifests back to the base's first one hold every write whose commit
//! timestamp is at or below one of its points.

use crate::format::block::{Block, create_damage_error};
use crate::format::evidence::TimeEvidence;
use crate::format::listing::list_own_objects;
use crate::format::log_index::{IndexedBlock, select_blocks};
use crate::{Archive, BackupError, Host, ObjectInfo, Result};
use bytes::Bytes;
use coppicedb_model::{KeyRange, TableId};
use coppicedb_protocol::{GroupId, LogPosition, TableRecord, Timestamp, decode, encode_into, take_stored};
use futures_util::{StreamExt, future::ready, stream};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::{ops::RangeInclusive, sync::Arc};
use xxhash_rust::xxh3::xxh3_64;

/// Covers every object of an archive.
const FORMAT_VERSION: u8 = 4;
/// The version without [`Header::time_evidence`] and [`Manifest::segment_blocks`].
const UNBOUNDED_FORMAT_VERSION: u8 = 3;
/// The version without [`Header::ordered_seconds`].
const UNORDERED_FORMAT_VERSION: u8 = 2;
/// The version without a [`Header`].
const FIRST_FORMAT_VERSION: u8 = 1;
pub(crate) const MARKER_DIRECTORY: &str = "backups";
pub(crate) const MANIFEST_DIRECTORY: &str = "manifests";
pub(crate) const DATA_DIRECTORY: &str = "data";
pub(crate) const LEASE_DIRECTORY: &str = "leases";
pub(crate) const TEMPORARY_DIRECTORY: &str = "temporary";
const MAX_READ_AHEAD_COUNT: u64 = 64;

/// Names the objects that belong to one manifest.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct ObjectNames {
    /// Unique for each start of a backup. Those of one cluster ascend.
    pub backup_name: String,
    pub manifest_number: u64,
}

impl ObjectNames {
    pub fn get_marker_name(&self) -> String {
        format!("{MARKER_DIRECTORY}/{}", self.backup_name)
    }

    pub async fn write_marker(&self, archive: &impl Archive) -> Result<()> {
        archive.put_object(&self.get_marker_name(), "CoppiceDB backup\n".into()).await
    }

    /// Fails on a node where the location is another directory, for example because a volume is not mounted.
    pub async fn check_marker(&self, archive: &impl Archive) -> Result<()> {
        let result = archive.get_object(&self.get_marker_name(), None).await;
        result.map(drop).map_err(|error| BackupError::Transient(error.to_string()))
    }

    /// Checks that the new, non-empty object `name` is beside the marker. An upload also succeeds below the mount point of
    /// an unmounted volume, which can be mounted again at any time.
    pub async fn check_upload(&self, archive: &impl Archive, name: &str) -> Result<()> {
        self.check_marker(archive).await?;
        let result = archive.get_object(name, Some(0..1)).await;
        result.map(drop).map_err(|error| BackupError::Transient(error.to_string()))
    }

    /// Stores the non-empty `content` as an object of one block, beside the marker.
    pub async fn write_block(&self, archive: &impl Archive, name: &str, content: Bytes) -> Result<Block> {
        let block = Block::write_object(archive, name, content).await?;
        self.check_upload(archive, name).await.map(|()| block)
    }

    /// Returns the directories whose file names start with a manifest number, the manifests' first.
    pub fn list_directories(&self) -> [String; 2] {
        [MANIFEST_DIRECTORY, DATA_DIRECTORY].map(|directory| format!("{directory}/{}", self.backup_name))
    }

    /// Returns the start of the names of the manifests with this number.
    pub fn get_manifest_prefix(&self) -> String {
        self.format_prefix(MANIFEST_DIRECTORY)
    }

    pub fn generate_data_name(&self, host: &impl Host, kind: &str) -> String {
        self.generate_name(host, DATA_DIRECTORY, kind)
    }

    fn format_prefix(&self, directory: &str) -> String {
        format!("{directory}/{}/{:012}", self.backup_name, self.manifest_number)
    }

    fn generate_name(&self, host: &impl Host, directory: &str, label: &str) -> String {
        format!("{}-{label}-{:016x}", self.format_prefix(directory), host.generate_id())
    }
}

/// Returns the numbers at the start of an object's file name. The first is its manifest number.
pub(crate) fn parse_name_numbers(object_name: &str) -> impl Iterator<Item = u64> {
    let file_name = object_name.rsplit('/').next().unwrap_or_default();
    file_name.split('-').map_while(|field| field.parse().ok())
}

/// A restorable state: every write up to `timestamp`, which the cluster's hybrid clock showed in that second.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct RestorePoint {
    pub unix_seconds: u64,
    pub timestamp: Timestamp,
}

/// A complete scan of the tables.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Base {
    /// The list of its files.
    pub index: Block,
    /// No earlier manifest has a change that follows one of its pages.
    pub first_manifest_number: u64,
    pub started_unix_seconds: u64,
    /// At least the highest sequence of its pages. It can restore no earlier timestamp.
    pub last_sequence: Timestamp,
    pub size_bytes: u64,
    pub table_ids: BTreeSet<TableId>,
    /// Tables from this id on were created after its start.
    pub next_table_id: TableId,
}

/// Precedes the other fields of a manifest.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Header {
    /// The last seconds before the manifest's points that no base can restore. They give the ages of tokens.
    pub unrestorable_points: Vec<RestorePoint>,
    /// The seconds on which clocks disagreed, each with the lead of the clock that disagreed. Empty since version 4.
    pub clock_disagreements: BTreeMap<u64, i64>,
    /// The history continues from copied or rolled-back disks, and no operator has confirmed it.
    pub is_unconfirmed: bool,
    /// A point precedes the first scan of the tokens after an upgrade, so tokens from before the upgrade can be missing.
    pub lacks_earlier_tokens: bool,
    /// The seconds whose timestamps are known to separate the writes in real time. They follow the other fields.
    #[serde(skip)]
    pub ordered_seconds: BTreeSet<u64>,
    /// The evidence for each point, by its second. It follows `ordered_seconds`.
    #[serde(skip)]
    pub time_evidence: BTreeMap<u64, TimeEvidence>,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Manifest {
    /// `None` in a manifest of the first format version.
    #[serde(skip)]
    pub header: Option<Header>,
    pub number: u64,
    pub previous_name: Option<String>,
    /// How far each group's log is archived.
    pub positions: BTreeMap<GroupId, LogPosition>,
    /// The segments since the previous manifest.
    pub segments: Vec<Block>,
    pub base: Option<Base>,
    /// The size of the segments since `base` was completed.
    pub log_bytes: u64,
    pub points: Vec<RestorePoint>,
    /// Each definition of a table, with the seconds of the points at which the table has it.
    pub tables: Vec<(Arc<TableRecord>, RangeInclusive<u64>)>,
    /// Those of `tables` that cannot be restored from `base`.
    pub uncovered_table_ids: BTreeSet<TableId>,
    /// The blocks of the uploaded logs, by their segment's index. Any other segment can have any key. It follows the other
    /// fields.
    #[serde(skip)]
    pub segment_blocks: BTreeMap<usize, Vec<IndexedBlock>>,
}

/// The first fields of a [`Manifest`]. The others can be as large as the catalog.
#[derive(Deserialize)]
pub(crate) struct ChainLink {
    number: u64,
    previous_name: Option<String>,
    pub positions: BTreeMap<GroupId, LogPosition>,
    pub segments: Vec<Block>,
    base: Option<Base>,
    _log_bytes: u64,
    pub points: Vec<RestorePoint>,
    /// See [`Header::unrestorable_points`].
    #[serde(skip)]
    pub unrestorable_points: Vec<RestorePoint>,
    /// See [`Header::ordered_seconds`].
    #[serde(skip)]
    pub ordered_timestamps: Vec<Timestamp>,
}

impl ChainLink {
    /// With `ranges`, `segments` has only the blocks that can have one of their keys.
    fn decode_object(object: &[u8], name: &str, ranges: Option<&[KeyRange]>) -> Result<Self> {
        let (_, header, content) = split_object(object, name)?;
        let mut link: Self = take_stored(&mut &*content);
        if let Some(ranges) = ranges {
            let segment_blocks = Manifest::decode_object(object, name)?.segment_blocks;
            let select_parts = |(index, segment)| match segment_blocks.get(&index) {
                Some(blocks) => select_blocks(&segment, blocks, ranges),
                None => vec![segment],
            };
            link.segments = link.segments.into_iter().enumerate().flat_map(select_parts).collect();
        }
        let header = header.unwrap_or_default();
        let ordered_points = link.points.iter().filter(|point| header.ordered_seconds.contains(&point.unix_seconds));
        link.ordered_timestamps = ordered_points.map(|point| point.timestamp).collect();
        link.unrestorable_points = header.unrestorable_points;
        Ok(link)
    }
}

/// Returns the format version and the header of the manifest `name`, and the verified encoding of its other fields.
fn split_object<'a>(object: &'a [u8], name: &str) -> Result<(u8, Option<Header>, &'a [u8])> {
    match object.split_last_chunk().filter(|(content, checksum)| xxh3_64(content).to_le_bytes() == **checksum) {
        Some(([FIRST_FORMAT_VERSION, content @ ..], _)) => Ok((FIRST_FORMAT_VERSION, None, content)),
        Some(([version @ UNORDERED_FORMAT_VERSION..=FORMAT_VERSION, content @ ..], _)) => {
            let mut content = content;
            let mut header: Header = take_stored(&mut content);
            if *version > UNORDERED_FORMAT_VERSION {
                header.ordered_seconds = take_stored(&mut content);
            }
            if *version > UNBOUNDED_FORMAT_VERSION {
                header.time_evidence = take_stored(&mut content);
            }
            Ok((*version, Some(header), content))
        }
        Some(([version, ..], _)) => Err(BackupError::Permanent(format!(
            "the object {name} has format_version={version}, and this program reads up to {FORMAT_VERSION}"
        ))),
        _ => Err(create_damage_error(name)),
    }
}

impl Manifest {
    pub fn generate_name(&self, host: &impl Host, names: &ObjectNames) -> String {
        let label = match self.points.first().zip(self.points.last()) {
            Some((first, last)) => format!("{}-{}", first.unix_seconds, last.unix_seconds),
            None => "none".into(),
        };
        names.generate_name(host, MANIFEST_DIRECTORY, &label)
    }

    fn encode_object(&self) -> Bytes {
        let mut content = vec![FORMAT_VERSION];
        let header = self.header.clone().unwrap_or_default();
        encode_into(&(&header, &header.ordered_seconds, &header.time_evidence), &mut content);
        encode_into(&(self, &self.segment_blocks), &mut content);
        content.extend(xxh3_64(&content).to_le_bytes());
        content.into()
    }

    fn decode_object(object: &[u8], name: &str) -> Result<Self> {
        let (version, header, content) = split_object(object, name)?;
        let fields = match version > UNBOUNDED_FORMAT_VERSION {
            true => decode(content),
            false => decode(content).map(|manifest| (manifest, BTreeMap::new())),
        };
        let (manifest, segment_blocks) = fields.map_err(|_| create_damage_error(name))?;
        Ok(Self { header, segment_blocks, ..manifest })
    }

    pub async fn write_object(&self, archive: &impl Archive, name: &str) -> Result<()> {
        archive.put_object(name, self.encode_object()).await
    }

    pub async fn read_object(archive: &impl Archive, name: &str) -> Result<Self> {
        Self::decode_object(&archive.get_object(name, None).await?, name)
    }

    /// Returns whether `point` is known to separate the writes in real time.
    pub fn is_ordered(&self, point: RestorePoint) -> bool {
        self.header.as_ref().is_some_and(|header| header.ordered_seconds.contains(&point.unix_seconds))
    }

    /// See [`Header::is_unconfirmed`].
    pub fn is_unconfirmed(&self) -> bool {
        self.header.as_ref().is_some_and(|header| header.is_unconfirmed)
    }

    /// Returns `None` in a manifest of version 3 or lower.
    pub fn get_time_evidence(&self, point: RestorePoint) -> Option<TimeEvidence> {
        self.header.as_ref()?.time_evidence.get(&point.unix_seconds).copied()
    }

    /// Returns the tables of `point` that can be restored, and the others.
    pub fn list_tables(&self, point: RestorePoint) -> (Vec<&TableRecord>, Vec<&TableRecord>) {
        let tables = self.tables.iter().filter(|(_, seconds)| seconds.contains(&point.unix_seconds));
        tables.map(|(table, _)| &**table).partition(|table| !self.uncovered_table_ids.contains(&table.id))
    }
}

/// Returns the base of the manifest `name`, which has a point, and the segments from the start of that base on.
/// `find_min_sequence` gets each manifest, the latest first. The segments of manifests that end
/// before its result can be left out, and so can the blocks without a key of `ranges`, which are disjoint and ascend.
pub(crate) async fn read_manifest_chain(
    host: &impl Host,
    archive: &impl Archive,
    name: &str,
    ranges: Option<Arc<[KeyRange]>>,
    mut find_min_sequence: impl FnMut(&ChainLink) -> Timestamp,
) -> Result<(Base, Vec<Block>)> {
    let read_link = async |name: String| {
        let (object, ranges) = (archive.get_object(&name, None).await?, ranges.clone());
        host.run_blocking(move || ChainLink::decode_object(&object, &name, ranges.as_deref())).await
    };
    let mut manifest = read_link(name.into()).await?;
    let base = manifest.base.take().expect("a manifest with a point has a base");
    let mut segments = Vec::new();
    let mut take_previous_name = |manifest: &mut ChainLink| {
        let min_sequence = find_min_sequence(manifest);
        segments.append(&mut manifest.segments);
        let needs_previous = manifest.number > base.first_manifest_number
            && manifest.positions.values().any(|position| position.sequence >= min_sequence);
        manifest.previous_name.take().filter(|_| needs_previous)
    };
    let mut next_name = take_previous_name(&mut manifest);
    // A chain continues in another directory where its backup has changed its name.
    while let Some(name) = &next_name {
        let directory = name.rsplit_once('/').unwrap_or_default().0.to_owned();
        // A day has 17,000 manifests, so those of a listing are read ahead. It also has those of deposed coordinators.
        let numbers = base.first_manifest_number..manifest.number;
        let mut objects = list_own_objects(archive, &directory, "").await?;
        objects
            .retain(|object| parse_name_numbers(&object.name).next().is_some_and(|number| numbers.contains(&number)));
        objects.sort_unstable_by(|left, right| right.name.cmp(&left.name));
        let max_size_bytes = objects.iter().map(|object| object.size_bytes).fold(1, Ord::max);
        let read_ahead_count = (host.get_config().get_task_bytes() / max_size_bytes).clamp(1, MAX_READ_AHEAD_COUNT);
        let read_listed_link = async |object: ObjectInfo| (read_link(object.name.clone()).await, object.name);
        let mut results = stream::iter(objects).map(read_listed_link).buffered(read_ahead_count as usize);
        while let Some(name) = next_name.take_if(|name| name.starts_with(&directory)) {
            let result = results.by_ref().filter(|(_, listed_name)| ready(*listed_name == name)).next().await;
            manifest = result.ok_or_else(|| BackupError::Permanent(format!("the object {name} is missing")))?.0?;
            next_name = take_previous_name(&mut manifest);
        }
    }
    Ok((base, segments))
}

#[cfg(test)]
mod tests {
    use super::*;
    use coppicedb_model::KeyPosition;

    #[test]
    fn test_manifest_stores_the_index_of_its_log() {
        let [first_position, last_position] = [1, 2].map(|hash| KeyPosition { table_id: TableId(7), hash });
        let blocks = vec![IndexedBlock { first_position, last_position, size_bytes: 3, checksum: 4 }];
        let manifest = Manifest { segment_blocks: [(0, blocks)].into(), ..Manifest::default() };
        let object = manifest.encode_object();
        assert_eq!(
            (object[0], Manifest::decode_object(&object, "").unwrap().segment_blocks),
            (4, manifest.segment_blocks)
        );
    }
}
