//! Runs a [`MergePlan`] in bounded steps, and applies its result to a layout.

use std::collections::{BTreeSet, VecDeque};
use std::mem;

use coppicedb_model::{Direction, Key};

use super::plan::{Destination, MergePart, MergePlan};
use crate::directory::{Directory, IoPurpose, TableAllocator};
use crate::layout::Slice;
use crate::read::merging::{BYTES_PER_WORK_UNIT, MergingCursor, ReadOptions, Stop};
use crate::table::key::{find_separator, get_prefix};
use crate::table::{Table, TableWriter};
use crate::{StoreConfig, StoreError, StoreLayout};

/// A base also ends at this many hashes for its filter, which bounds the writer's memory and its last step.
const MAX_BASE_HASH_COUNT: usize = 4 << 20;

/// A finished table, and its position in the layout.
#[derive(Clone, Debug)]
enum Output {
    /// It takes the position of the input `table_number`.
    Replacement {
        table_number: u64,
        table: Table,
    },
    Delta {
        slice_start: Key,
        table: Table,
    },
    Base {
        slice_start: Key,
        table: Table,
    },
}

impl Output {
    fn get_table(&self) -> &Table {
        let (Self::Replacement { table, .. } | Self::Delta { table, .. } | Self::Base { table, .. }) = self;
        table
    }
}

/// The durable outputs of a merge.
#[derive(Clone, Debug)]
pub struct MergeResult {
    input_numbers: BTreeSet<u64>,
    outputs: Vec<Output>,
}

impl MergeResult {
    /// Replaces the inputs with the outputs. Since the plan was made, `layout` can have gained checkpoint tables, but no
    /// other merge may have changed it. Returns false, and changes nothing, if it lacks an input.
    pub fn apply(&self, layout: &mut StoreLayout) -> bool {
        let is_input = |table: &Table| self.input_numbers.contains(&table.get_id().number);
        if layout.iterate_tables().filter(|table| is_input(table)).count() != self.input_numbers.len() {
            return false;
        }
        layout.change_tables(|checkpoint_tables, slices| {
            let mut new_slices = Vec::new();
            for output in self.outputs.iter().cloned() {
                match output {
                    Output::Replacement { table_number, table } => {
                        let mut tables =
                            checkpoint_tables.iter_mut().chain(slices.iter_mut().flat_map(|slice| &mut slice.tables));
                        *tables.find(|input| input.get_id().number == table_number).expect("it is an input") = table;
                    }
                    Output::Delta { slice_start, table } => {
                        let index = slices.binary_search_by(|slice| slice.start.cmp(&slice_start));
                        slices[index.expect("no other merge has changed the slices")].tables.push(table);
                    }
                    Output::Base { slice_start, table } => new_slices.push(Slice::new(slice_start, table)),
                }
            }
            checkpoint_tables.retain(|table| !is_input(table));
            slices.iter_mut().for_each(|slice| slice.tables.retain(|table| !is_input(table)));
            slices.append(&mut new_slices);
            slices.sort_by(|left, right| left.start.cmp(&right.start));
        });
        true
    }

    /// Returns the tables that the merge has written.
    pub fn iterate_outputs(&self) -> impl Iterator<Item = &Table> {
        self.outputs.iter().map(Output::get_table)
    }
}

/// Writes the tables of one [`MergePart`]. It creates a table only when it has something to write.
struct PartWriter {
    part: MergePart,
    writer: Option<TableWriter>,
    /// The start of the slice that the current table belongs to.
    slice_start: Key,
    outputs: Vec<Output>,
}

impl PartWriter {
    fn get_writer(
        &mut self,
        config: &StoreConfig,
        allocator: &mut dyn TableAllocator,
    ) -> Result<&mut TableWriter, StoreError> {
        if self.writer.is_none() {
            let expected_bytes = match self.part.destination {
                Destination::Bases { table_bytes } => self.part.data_bytes.min(table_bytes),
                // The estimate includes overwritten values, and a file that is too long needs a truncation.
                Destination::InputPosition | Destination::NewDelta => self.part.data_bytes / 4 * 3,
            };
            let writer = self.writer.insert(TableWriter::new(allocator.create_table(expected_bytes)?, config));
            if self.part.is_compressed {
                writer.enable_compression();
            }
        }
        Ok(self.writer.as_mut().expect("it was created"))
    }

    fn add_entry(
        &mut self,
        key: &[u8],
        value: Option<&[u8]>,
        config: &StoreConfig,
        allocator: &mut dyn TableAllocator,
    ) -> Result<(), StoreError> {
        if let Destination::Bases { table_bytes } = self.part.destination {
            if value.is_none() {
                return Ok(());
            }
            if let Some(writer) = self.writer.as_ref().filter(|writer| is_base_complete(writer, key, table_bytes)) {
                let next_start = Key::copy_from_slice(find_separator(writer.get_last_key(), key));
                self.finish_table()?;
                self.slice_start = next_start;
            }
        }
        self.get_writer(config, allocator)?.add_entry(key, value)
    }

    /// Keeps the range deletions and samples of the inputs for as long as older tables exist.
    fn finish_part(
        mut self,
        config: &StoreConfig,
        allocator: &mut dyn TableAllocator,
    ) -> Result<Vec<Output>, StoreError> {
        if !matches!(self.part.destination, Destination::Bases { .. }) {
            let range = self.part.range.clone();
            let inputs = self.part.inputs.clone();
            for deleted_range in inputs.iter().flat_map(|table| table.get_tail().deleted_ranges.intersect_range(&range))
            {
                self.get_writer(config, allocator)?.delete_range(deleted_range);
            }
            if let Some(writer) = &mut self.writer {
                let samples = inputs.iter().flat_map(|table| &table.get_tail().samples);
                samples
                    .filter(|sample| range.contains(&sample.key))
                    .for_each(|sample| writer.add_sample(sample.clone()));
            }
        }
        self.finish_table()?;
        Ok(self.outputs)
    }

    fn finish_table(&mut self) -> Result<(), StoreError> {
        let Some(writer) = self.writer.take() else { return Ok(()) };
        let (table, slice_start) = (writer.finish_table()?, self.slice_start.clone());
        self.outputs.push(match self.part.destination {
            Destination::InputPosition => {
                Output::Replacement { table_number: self.part.inputs[0].get_id().number, table }
            }
            Destination::NewDelta => Output::Delta { slice_start, table },
            Destination::Bases { .. } => Output::Base { slice_start, table },
        });
        Ok(())
    }
}

/// Returns whether a base of about `table_bytes` ends before `next_key`. It prefers to end between two hash keys.
fn is_base_complete(writer: &TableWriter, next_key: &[u8], table_bytes: u64) -> bool {
    let data_bytes = writer.get_data_bytes();
    let is_same_hash_key = || get_prefix(next_key).is_some_and(|prefix| writer.get_last_key().starts_with(prefix));
    (data_bytes >= table_bytes && (data_bytes >= table_bytes + table_bytes / 64 || !is_same_hash_key()))
        || writer.get_hash_count() >= MAX_BASE_HASH_COUNT
}

/// A running merge. After an error or its result, it can only be dropped.
pub struct MergeJob {
    config: StoreConfig,
    purpose: IoPurpose,
    remaining_parts: VecDeque<MergePart>,
    current_part: Option<(MergingCursor, PartWriter)>,
    input_numbers: BTreeSet<u64>,
    outputs: Vec<Output>,
}

impl MergeJob {
    /// Does no I/O.
    pub fn new(plan: MergePlan, config: &StoreConfig) -> Self {
        Self {
            config: config.clone(),
            purpose: plan.purpose,
            remaining_parts: plan.parts.into(),
            current_part: None,
            input_numbers: plan.input_numbers,
            outputs: Vec::new(),
        }
    }

    /// Merges about [`StoreConfig::merge_read_bytes`] of the inputs. Returns the result after the last step.
    pub fn run_step(
        &mut self,
        directory: &dyn Directory,
        allocator: &mut dyn TableAllocator,
    ) -> Result<Option<MergeResult>, StoreError> {
        if let Some((mut cursor, mut writer)) = self.current_part.take().or_else(|| self.start_part()) {
            let read_bytes = self.config.merge_read_bytes as u64;
            let options = ReadOptions {
                directory,
                cache: None,
                purpose: self.purpose,
                first_read_bytes: read_bytes,
                max_read_bytes: read_bytes,
            };
            // Each key also counts as one unit, so that a step over tiny entries takes no longer.
            let max_work = cursor.work + 4 * self.config.merge_read_bytes.div_ceil(BYTES_PER_WORK_UNIT);
            let mut write_result = Ok(());
            let stop = cursor.visit_entries(&options, max_work, |key, value, _| {
                write_result = writer.add_entry(key, value, &self.config, allocator);
                write_result.is_ok()
            })?;
            write_result?;
            if stop == Stop::End {
                self.outputs.extend(writer.finish_part(&self.config, allocator)?);
            } else {
                self.current_part = Some((cursor, writer));
            }
        }
        Ok((self.current_part.is_none() && self.remaining_parts.is_empty()).then(|| MergeResult {
            input_numbers: mem::take(&mut self.input_numbers),
            outputs: mem::take(&mut self.outputs),
        }))
    }

    /// Returns the size of the files that it has written so far.
    pub fn sum_output_bytes(&self) -> u64 {
        let part = self.current_part.as_ref().map(|(_, part)| part);
        let outputs = self.outputs.iter().chain(part.into_iter().flat_map(|part| &part.outputs));
        let unfinished_bytes = part.and_then(|part| part.writer.as_ref()).map_or(0, TableWriter::estimate_file_bytes);
        outputs.map(|output| output.get_table().get_size_bytes()).sum::<u64>() + unfinished_bytes
    }

    fn start_part(&mut self) -> Option<(MergingCursor, PartWriter)> {
        let part = self.remaining_parts.pop_front()?;
        let cursor = MergingCursor::new(&Vec::from_iter(&part.inputs), &part.range, Direction::Forward);
        Some((cursor, PartWriter { slice_start: part.range.start.clone(), part, writer: None, outputs: Vec::new() }))
    }
}
