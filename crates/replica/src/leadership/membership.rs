//! Moves a group's configuration towards its placement, one member at a time.
//!
//! Invariant: a new member is a committed learner that holds the entry which added it before it becomes a voter, and a
//! working voter is removed only after its replacement is a voter. A leader never removes itself. A group that survives
//! the loss of any one process, machine or zone still does after each change, unless its placement does not allow that.
//! No change makes a process, machine or zone a quorum that was none before, unless it has a majority of the placement.

use coppicedb_protocol::NodeId;

use super::Leadership;
use crate::context::Context;
use crate::identity::{Configuration, ReplicaId};
use crate::log::Payload;
use crate::replica::Core;

/// Returns whether `surplus_id` is one end of an exchange, or a voter of the placement is in its process, or every node
/// of a known placement hosts a voter.
pub(super) fn has_replacement(core: &Core, context: &Context, surplus_id: ReplicaId) -> bool {
    let (configuration, placement) = (core.get_configuration(), context.cluster.get_placement(core.group_id));
    let find_voter = |&node_id: &NodeId| configuration.find_member(node_id).filter(|&id| configuration.is_voter(id));
    let mut voter_ids = placement.iter().map(find_voter);
    configuration.exchange.is_some_and(|exchange| [exchange.outgoing, exchange.incoming].contains(&surplus_id))
        || voter_ids.clone().flatten().any(|id| context.cluster.is_same_process([id, surplus_id]))
        || (!placement.is_empty() && voter_ids.all(|id| id.is_some()))
}

/// Returns whether the change to `next` keeps the invariant on quorums. An exchange counts with its result, because it
/// could not end otherwise.
fn is_change_allowed(core: &Core, context: &Context, next: &Configuration) -> bool {
    let placement = context.cluster.get_placement(core.group_id);
    let result = next.exchange.map(|exchange| next.step_towards(next.clone().remove_member(exchange.outgoing)));
    !context.cluster.has_new_quorum_domain(core.get_configuration(), result.as_ref().unwrap_or(next), placement)
}

fn is_outside_placement(placement: &[NodeId], id: ReplicaId) -> bool {
    !placement.is_empty() && !placement.contains(&id.get_node_id())
}

impl Leadership {
    pub(super) fn reconcile_members(&mut self, core: &mut Core, context: &mut Context) {
        self.update_snapshots(core, context);
        if self.begin_transfer(core, context) || !self.can_propose(core) || self.has_unchecked_fence(context) {
            return;
        }
        if let Some(configuration) = self.plan_configuration(core, context) {
            debug_assert!(configuration.contains(core.id), "configuration={configuration:?} lacks its leader");
            debug_assert!(
                configuration.iterate_members().all(|id| configuration.find_member(id.get_node_id()) == Some(id)),
                "configuration={configuration:?} has two members on one node"
            );
            let create_payload = |index| Payload::Configuration(Configuration { index, ..configuration });
            if let Some(index) = self.propose_payload(core, context, create_payload) {
                core.raft.pending_conf_index = index;
            }
        }
    }

    /// Returns the most urgent single change that leaves a quorum of live voters.
    fn plan_configuration(&self, core: &Core, context: &Context) -> Option<Configuration> {
        let current = core.get_configuration();
        let placement = context.cluster.get_placement(core.group_id);
        let is_surplus = |id| is_outside_placement(placement, id);
        let is_incoming =
            |id| !current.is_voter(id) || current.exchange.is_some_and(|exchange| exchange.incoming == id);

        let is_lost = |id| {
            context.cluster.is_removed(id)
                || self.is_lost_by_fence(context, id)
                || context.is_fenced_permanently(core.group_id, id, current)
                || self.find_member(id).is_some_and(|member| member.is_missing)
        };
        let useless_members = self
            .members
            .iter()
            .filter(|member| is_lost(member.id) || (is_incoming(member.id) && is_surplus(member.id)));
        let ready_learners = current.learners.iter().filter(|&&id| self.is_promotable(core, id));
        // With two moves under way, another choice can leave two voters on one machine.
        let promote_learner = |&id: &ReplicaId| {
            let surplus_ids = current.voters.iter().copied().filter(|&voter_id| is_surplus(voter_id));
            let measure_distance = |voter_id| context.cluster.measure_distance([id, voter_id]);
            let nearest_voter = surplus_ids.clone().min_by_key(|&voter_id| measure_distance(voter_id));
            let promote = |replaced_voter| current.clone().promote_learner(id, replaced_voter);
            // A further voter can give a fault tolerance that the removal of any surplus voter would lose again.
            let has_no_safe_removal = || {
                let grown = promote(None);
                let is_safe = |voter_id| {
                    context.cluster.keeps_fault_tolerance(&grown, &grown.clone().remove_member(voter_id), is_lost)
                };
                current.voters.len() > placement.len().max(2)
                    && current.voters.iter().all(|&voter_id| self.is_live(core, voter_id))
                    && !surplus_ids.clone().any(is_safe)
            };
            // Otherwise an exchange is the second choice with an even number of voters, since it has larger quorums.
            let prefers_exchange = current.voters.len() % 2 == 1 || has_no_safe_removal();
            let choices = if prefers_exchange { [nearest_voter, None] } else { [None, nearest_voter] };
            // A running exchange ends first, and its result decides.
            choices
                .into_iter()
                .map(promote)
                .find(|next| current.exchange.is_some() || is_change_allowed(core, context, next))
        };
        let are_voters_intact =
            current.voters.iter().all(|&id| is_surplus(id) || !self.is_live(core, id) || self.is_intact(core, id));
        let is_replaced = |id| are_voters_intact && is_surplus(id) && has_replacement(core, context, id);
        let outgoing_voter = current.exchange.map(|exchange| exchange.outgoing).filter(|&id| is_replaced(id));
        let surplus_voters = [false, true].into_iter().flat_map(|is_live| {
            self.members.iter().filter(move |member| member.is_live == is_live && is_replaced(member.id))
        });
        // If the placement has got both ends of an exchange, no other change would end it.
        let has_only_placed_voters = current.voters.iter().all(|id| placement.contains(&id.get_node_id()));
        let ended_exchange = (current.exchange.is_some() && has_only_placed_voters).then(|| current.clone());

        let changes = (useless_members.map(|member| current.clone().remove_member(member.id)))
            .chain(outgoing_voter.filter(|&id| id != core.id).map(|id| current.clone().remove_member(id)))
            .chain(self.iterate_installed_replicas().map(|id| current.clone().add_learner(id)))
            .chain(ready_learners.filter_map(promote_learner))
            .chain(surplus_voters.map(|member| current.clone().remove_member(member.id)))
            .chain(ended_exchange);
        self.choose_step(core, context, changes, is_lost)
    }

    /// Returns the first allowed step towards one of `changes` that leaves a quorum of live voters and keeps the fault
    /// tolerance. It gives up that tolerance only if waiting would not help, and the placement is known to be current.
    fn choose_step(
        &self,
        core: &Core,
        context: &Context,
        changes: impl Iterator<Item = Configuration>,
        is_lost: impl Fn(ReplicaId) -> bool + Copy,
    ) -> Option<Configuration> {
        let current = core.get_configuration();
        let placement = context.cluster.get_placement(core.group_id);
        let is_surplus = |id| is_outside_placement(placement, id);
        let build_removal = |id| current.step_towards(current.clone().remove_member(id));
        let is_allowed = |next: &Configuration| is_change_allowed(core, context, next);
        // A leader hands off only to a voter of the placement.
        let can_leave = |id| is_surplus(id) && (id != core.id || !current.voters.iter().copied().all(is_surplus));
        // Any other step would end the exchange with both ends as voters, although one of them is about to leave.
        let ends = current.exchange.into_iter().flat_map(|exchange| [exchange.incoming, exchange.outgoing]);
        let must_remove_end = ends.clone().any(|id| can_leave(id) && is_allowed(&build_removal(id)));
        let removes_end = |next: &Configuration| ends.clone().any(|id| !next.contains(id));
        // If the placement has got both ends, and they would be a quorum as ordinary voters, one must be added later.
        let must_cancel_exchange = !must_remove_end && !is_allowed(&current.step_towards(current.clone()));
        let cancellations = ends.clone().filter(|&id| must_cancel_exchange && id != core.id).map(build_removal);
        let mut steps = changes
            .filter(|configuration| !must_remove_end || removes_end(configuration))
            .map(|configuration| current.step_towards(configuration))
            .chain(cancellations)
            .filter(|configuration| configuration.has_quorum(|id| self.is_live(core, id)) && is_allowed(configuration));

        let is_safe = |next: &Configuration| {
            context.cluster.keeps_fault_tolerance(current, next, is_lost)
                && !context.cluster.has_new_quorum_domain(current, next, &[])
        };
        // Such a removal only waits for a leader transfer, or for the other voters to be live and intact.
        let is_safe_removal_pending = || {
            let ids = current.voters.iter().filter(|&&id| can_leave(id) && has_replacement(core, context, id));
            ids.map(|&id| build_removal(id)).any(|next| (!must_remove_end || removes_end(&next)) && is_safe(&next))
        };
        let first_step = steps.next()?;
        if is_safe(&first_step) {
            return Some(first_step);
        }
        // An earlier leader can have followed a newer map than this node has.
        let is_placement_current =
            context.cluster.confirmed_at.is_none_or(|time| time > self.started_at + context.config.election_timeout);
        steps.find(is_safe).or_else(|| (is_placement_current && !is_safe_removal_pending()).then_some(first_step))
    }
}
