//! Applies committed entries to the store and to the configuration.

use super::Replica;
use crate::context::Context;
use crate::identity::Configuration;
use crate::log::Payload;
use crate::lost_ranges::apply_effects;

impl Replica {
    pub(super) fn apply_entries(&mut self, context: &mut Context) {
        let raft_log = &self.core.raft.raft_log;
        let store_id = self.core.store_id;
        let was_intact = self.core.is_intact();
        let apply_limit = self.repair_receiver.get_apply_limit(raft_log.applied);
        let indexes = raft_log.applied + 1..=raft_log.committed.min(raft_log.persisted).min(apply_limit);
        for index in indexes.clone() {
            if self.suspend_at_foreign_entry(context, index) {
                return;
            }
            self.core.raft.commit_apply(index);
            if let Some(effects) = self.leadership.as_mut().and_then(|leadership| leadership.overlay.take_batch(index))
            {
                store_id.preload_written_values(&context.storage, &effects);
                apply_effects(&mut context.storage, store_id, &mut self.core.lost_ranges, &effects);
                continue;
            }
            match Payload::from_entry(self.core.raft.store().get_entry(index)) {
                Some(Payload::Effects(effects)) => {
                    apply_effects(&mut context.storage, store_id, &mut self.core.lost_ranges, &effects);
                }
                Some(Payload::Configuration(configuration)) => self.apply_configuration(context, configuration),
                Some(Payload::Checksum) if self.core.is_intact() => {
                    self.checksums.begin_checksum(index, context.storage.create_snapshot(store_id.get_spaces()));
                }
                Some(Payload::Checksum) | None => {}
            }
        }
        if let Some(leadership) = self.leadership.as_mut().filter(|_| !indexes.is_empty()) {
            leadership.overlay.remove_applied(*indexes.end());
        }
        if was_intact && !self.core.is_intact() {
            self.abandon_leadership(context);
        } else if !was_intact && self.core.is_intact() {
            self.repair_receiver.finish_repair(&mut self.core, context);
        }
    }

    fn apply_configuration(&mut self, context: &mut Context, configuration: Configuration) {
        if self.leadership.is_some() && !configuration.is_voter(self.core.id) {
            // It inherited the entry from an earlier leader. Raft 0.7 would go on leading, and then panic.
            self.step_down(context);
        }
        tracing::debug!(group_id = %self.core.group_id, ?configuration, "configuration applied");
        self.core.switch_configuration(configuration);
        // A removed member destroys itself, so a restart must not bring back the configuration that needs its vote.
        self.log_changes(context, true);
        if let Some(leadership) = &mut self.leadership {
            leadership.update_members(&self.core);
        }
        self.flush_raft(context);
    }
}
