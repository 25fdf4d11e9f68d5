//! The first plans for nodes that lead many times the mean load.

use crate::model::{Model, STEP};
use coppicedb_controller::planner::LoadBalancer;
use coppicedb_protocol::*;
use std::time::Duration;

struct Fixture {
    model: Model,
    balancer: LoadBalancer,
}

impl Fixture {
    fn new(node_count: usize) -> Self {
        let mut model = Model::new(0, node_count, 3);
        model.converge_placement();
        Self { model, balancer: LoadBalancer::default() }
    }

    fn set_write_rate(&mut self, group_id: GroupId, write_rate: f64) {
        let leaf_count = (write_rate / 100.0) as u32;
        self.model.observations.groups.get_mut(&group_id).unwrap().load =
            GroupLoad { write_rate, max_leaf_load: write_rate.min(300.0), leaf_count, ..GroupLoad::default() };
    }

    /// Returns the destinations that a round gives `group_id`, after every node has reported.
    fn plan_round(&mut self, group_id: GroupId) -> Vec<GroupId> {
        let Model { now, map, observations, .. } = &mut self.model;
        *now = *now + STEP;
        observations.nodes.values_mut().for_each(|node| node.reported_at = *now);
        match self.balancer.plan_moves(*now, map, observations).into_iter().find(|command| command.0 == group_id) {
            Some((_, GroupCommand::MoveLoad(plan))) => plan.moves.into_iter().map(|(group_id, _)| group_id).collect(),
            _ => Vec::new(),
        }
    }

    fn measure_time_until_plan(&mut self, group_id: GroupId) -> Duration {
        STEP * (0..100).find(|_| !self.plan_round(group_id).is_empty()).expect("no round has planned a move")
    }
}

#[test]
fn test_only_a_viral_node_gets_a_plan_at_its_first_report() {
    for (node_count, write_rate, expected_ms) in
        [(60, 1_000.0, 600), (60, 4_000.0, 0), (150, 1_000.0, 2_000), (150, 4_000.0, 0)]
    {
        let mut fixture = Fixture::new(node_count);
        fixture.set_write_rate(GroupId(1), write_rate);
        assert_eq!(
            fixture.measure_time_until_plan(GroupId(1)).as_millis(),
            expected_ms,
            "node_count={node_count}, write_rate={write_rate}"
        );
    }
}

#[test]
fn test_each_part_of_a_viral_range_finds_destinations_although_others_are_planned_first() {
    let mut fixture = Fixture::new(700);
    fixture.set_write_rate(GroupId(1), 3_000.0);
    let part_ids = fixture.plan_round(GroupId(1));
    assert_eq!(part_ids.len(), 63);
    fixture.set_write_rate(GroupId(1), 0.0);
    for group_id in part_ids {
        fixture.set_write_rate(group_id, 3_000.0);
        let destination_count = fixture.plan_round(group_id).len();
        assert!(destination_count >= 6, "group_id={group_id}, destination_count={destination_count}");
        fixture.set_write_rate(group_id, 0.0);
    }
}
