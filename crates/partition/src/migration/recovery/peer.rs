//! What a settling group asks of each other data group, and the answers.

use crate::change_log::ArchiveSettings;
use crate::group::Group;
use crate::intents::IntentState;
use crate::migration::messages::MigrationId;
use crate::migration::seal::load_sealed_records;
use crate::migration::{MigrationDestination, MigrationSource};
use coppicedb_model::Key;
use coppicedb_protocol::{AttemptId, LeaderContext, Route};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// A younger intent that a serving group's leader has prepared itself was prepared after the settling group had lost its quorum.
const MIN_REPORTED_INTENT_AGE: Duration = Duration::from_secs(1);

#[derive(Clone, Serialize, Deserialize)]
pub(in crate::migration) enum RecoveryStep {
    /// Ends the migrations with the sender that are not sealed here. Its id has the sender and its first term since the
    /// loss, so that a late copy does not touch the sender's later migrations.
    ListClaims,
    /// Takes back the sealed migration with this id, except for the parts that `routes` give to a third group.
    RevertSeal { routes: Vec<Route> },
}

#[derive(Serialize, Deserialize)]
pub(in crate::migration) enum RecoveryReply {
    Claims(Claims),
    Reverted,
    Busy,
}

/// The keys of transactions in progress, the ledger's included.
pub(super) type PendingTransactions = BTreeMap<AttemptId, BTreeSet<Key>>;

#[derive(Serialize, Deserialize)]
pub(in crate::migration) struct Claims {
    pub(super) is_settling: bool,
    /// The leaves and the departures.
    pub(super) routes: Vec<Route>,
    /// The sealed migrations to the asking group.
    pub(super) seals: Vec<(MigrationId, Route)>,
    pub(super) transactions: PendingTransactions,
    pub(super) archive_settings: ArchiveSettings,
    /// A map with this version has every table and group that `routes` name.
    pub(super) map_version: u64,
}

impl Group {
    pub(super) fn list_claimed_routes(&self) -> Vec<Route> {
        let leaves = self.tree.leaves.iter();
        let routes = leaves.map(|(range, leaf)| Route {
            range: range.clone(),
            group_id: self.id,
            generation: leaf.record.generation,
        });
        routes.chain(self.tree.iterate_departure_routes()).collect()
    }

    pub(super) fn list_pending_transactions(&self, context: &LeaderContext<'_>) -> PendingTransactions {
        let mut transactions = PendingTransactions::new();
        for intent in self.intents.iter() {
            if self.is_settling
                || intent.is_inherited(context.store)
                || self.intents.get_clock().measure_age(intent.prepared_at, context.now) >= MIN_REPORTED_INTENT_AGE
            {
                let keys = transactions.entry(intent.record.attempt).or_default();
                keys.extend([intent.record.key.clone(), intent.record.ledger_key.clone()]);
                if let IntentState::Ledger { keys: data_keys, .. } = &intent.record.state {
                    keys.extend(data_keys.iter().cloned());
                }
            }
        }
        transactions
    }

    pub(in crate::migration) fn execute_recovery_step(
        &mut self,
        context: &mut LeaderContext<'_>,
        id: MigrationId,
        step: RecoveryStep,
    ) -> RecoveryReply {
        match step {
            _ if context.store.is_batch_full() => RecoveryReply::Busy,
            RecoveryStep::ListClaims => RecoveryReply::Claims(self.collect_claims(context, id)),
            RecoveryStep::RevertSeal { routes } => {
                if let Some(record) = load_sealed_records(context.store).into_iter().find(|record| record.id == id) {
                    let Route { range, group_id: destination, generation } = record.route.clone();
                    self.revert_seal(context, record);
                    let (kept, ceded): (Vec<_>, Vec<_>) =
                        routes.into_iter().partition(|route| route.group_id == destination);
                    ceded.into_iter().for_each(|route| self.cede_range(context, route));
                    let generation = kept.iter().map(|route| route.generation).fold(generation, u64::max);
                    self.publish_leaves(context, &range, |_| generation);
                }
                RecoveryReply::Reverted
            }
        }
    }

    fn collect_claims(&mut self, context: &mut LeaderContext<'_>, asker: MigrationId) -> Claims {
        MigrationSource::new(self).abort_migrations_to(context, |destination| destination == asker.source);
        // A settling group activates none, and may need their items.
        let is_abandoned = |id: &MigrationId| id.source == asker.source && id.term < asker.term && !self.is_settling;
        for id in self.migrations.incoming.keys().copied().filter(is_abandoned).collect::<Vec<_>>() {
            MigrationDestination::new(self).discard_range(context, id);
        }
        let seals = load_sealed_records(context.store).into_iter().map(|record| (record.id, record.route));
        Claims {
            is_settling: self.is_settling,
            routes: self.list_claimed_routes(),
            seals: seals.filter(|(_, route)| route.group_id == asker.source).collect(),
            transactions: self.list_pending_transactions(context),
            archive_settings: self.change_log.get_settings().clone(),
            map_version: self.migrated_ranges.get_map_version(context.map),
        }
    }
}
