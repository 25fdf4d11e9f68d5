//! Stores the completed tasks of a base scan, so that the next coordinator continues it.
//!
//! Invariant: the state names a scan only together with a chain of manifests that has every change from the scan's start
//! on. Pages need no common time, so those of several coordinators form one base.

use crate::archiving::base::ScanResult;
use crate::format::block::Block;
use crate::format::manifest::ObjectNames;
use crate::{Archive, Host, Result};
use coppicedb_model::{KeyRange, TableId};
use coppicedb_protocol::{GroupId, encode};
use serde::{Deserialize, Serialize};
use std::cell::RefCell;

/// The result of one task.
#[derive(Serialize, Deserialize)]
pub(crate) enum ScanStep {
    Tokens(GroupId, Vec<Block>),
    Range(KeyRange, ScanResult),
}

/// What the current scan has done.
#[derive(Default)]
pub(crate) struct ScanProgress {
    /// In the order of their completion.
    pub steps: Vec<ScanStep>,
    /// Why a task is being repeated, unless one has ended since.
    pub error: Option<String>,
}

impl ScanProgress {
    pub fn add_step(&mut self, step: ScanStep) {
        self.steps.push(step);
        self.error = None;
    }
}

/// A scan that has not yet become a base. The first fields are those of [`crate::format::manifest::Base`].
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct ScanState {
    pub first_manifest_number: u64,
    pub started_unix_seconds: u64,
    pub next_table_id: TableId,
    /// Consecutive lists of steps, each with its length. The lengths fall by half or more, so there are few.
    pub step_blocks: Vec<(usize, Block)>,
}

impl ScanState {
    pub async fn read_steps(&self, archive: &impl Archive) -> Result<Vec<ScanStep>> {
        let mut steps = Vec::new();
        for (_, block) in &self.step_blocks {
            steps.extend(block.read_value::<Vec<ScanStep>>(archive).await?);
        }
        Ok(steps)
    }

    /// Writes the steps of `progress` that follow the stored ones.
    pub async fn write_steps(
        &mut self,
        host: &impl Host,
        archive: &impl Archive,
        names: &ObjectNames,
        progress: &RefCell<ScanProgress>,
    ) -> Result<()> {
        let end_index = progress.borrow().steps.len();
        let mut start_index: usize = self.step_blocks.iter().map(|(step_count, _)| step_count).sum();
        if start_index >= end_index {
            return Ok(());
        }
        while let Some((step_count, _)) = self.step_blocks.pop_if(|(count, _)| *count < 2 * (end_index - start_index)) {
            start_index -= step_count;
        }
        let content = encode(&&progress.borrow().steps[start_index..]);
        let block = names.write_block(archive, &names.generate_data_name(host, "steps"), content).await?;
        self.step_blocks.push((end_index - start_index, block));
        Ok(())
    }
}
