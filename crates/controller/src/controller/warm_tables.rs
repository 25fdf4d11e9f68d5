//! Ends the spreading of a table once every group has given away its surplus.

use super::Controller;
use crate::versioned_map::RecordKey;
use coppicedb_protocol::TableRecord;

impl Controller {
    pub(super) fn finish_spreading(&mut self) {
        let map = self.state.get_map();
        let mut tables: Vec<_> = map.tables.values().filter(|table| table.is_spreading()).collect();
        if tables.is_empty() {
            return;
        }
        let get_version = |group_id| self.observations.groups.get(&group_id).map_or(0, |g| g.load.spread_version);
        let finished_version = map.iterate_active_data_groups().map(|group| get_version(group.id)).min().unwrap_or(0);
        let written = self.state.get_written();
        tables.retain(|table| written.get_record_version(RecordKey::Table(table.id)) <= finished_version);
        for mut table in Vec::from_iter(tables.into_iter().map(|table| TableRecord::clone(table))) {
            table.settings.warm_throughput.iter_mut().for_each(|throughput| throughput.is_spreading = false);
            self.state.put_table(table);
        }
    }
}
