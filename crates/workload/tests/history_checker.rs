//! The history checker reports each anomaly, and accepts every history of a correct store.

use std::collections::BTreeMap;

use coppicedb_workload::history::Outcome::{Acknowledged, ConditionFailed, Refused, TimedOut, Unknown};
use coppicedb_workload::history::{
    Access, Anomaly, CycleStep, Dependency, History, Operation, OperationKind, Outcome, Planner, check_history,
};

fn read_list(register: u64, write_ids: &[u64]) -> Access {
    Access::Read { register, write_ids: write_ids.to_vec() }
}

fn append_id(register: u64, write_id: u64) -> Access {
    Access::Append { register, write_id, expected_length: None }
}

fn append_id_at(register: u64, write_id: u64, length: usize) -> Access {
    Access::Append { register, write_id, expected_length: Some(length) }
}

fn create_operation(invoked_at_ns: u64, completed_at_ns: u64, outcome: Outcome, accesses: &[Access]) -> Operation {
    let kind = match accesses[0] {
        Access::Read { .. } => OperationKind::ReadTransaction,
        _ => OperationKind::WriteTransaction,
    };
    Operation { kind, invoked_at_ns, completed_at_ns, outcome, accesses: accesses.to_vec() }
}

fn check_operations(operations: &[Operation]) -> Vec<Anomaly> {
    check_history(&History { operations: operations.to_vec() })
}

#[track_caller]
fn assert_cycle(operations: &[Operation], expected_steps: &[(usize, Dependency)]) {
    let steps = expected_steps.iter().map(|&(operation, precedes_by)| CycleStep { operation, precedes_by }).collect();
    assert_eq!(check_operations(operations), [Anomaly::Cycle { steps }]);
}

#[test]
fn test_lost_write() {
    let anomalies = check_operations(&[
        create_operation(0, 1, Acknowledged, &[append_id(7, 1)]),
        create_operation(2, 3, Acknowledged, &[read_list(7, &[])]),
    ]);
    assert_eq!(anomalies, [Anomaly::LostWrite { operation: 0, register: 7, reader: 1 }]);
}

#[test]
fn test_stale_read() {
    let anomalies = check_operations(&[
        create_operation(0, 1, Acknowledged, &[append_id(7, 1)]),
        create_operation(2, 3, Acknowledged, &[read_list(7, &[])]),
        create_operation(4, 5, Acknowledged, &[read_list(7, &[1])]),
    ]);
    assert_eq!(anomalies, [Anomaly::StaleRead { operation: 0, register: 7, reader: 1 }]);
}

#[test]
fn test_duplicated_unwritten_and_reused_values() {
    let write = create_operation(0, 1, Acknowledged, &[append_id(7, 1)]);
    let check_read =
        |list| check_operations(&[write.clone(), create_operation(2, 3, Acknowledged, &[read_list(7, list)])]);
    assert_eq!(check_read(&[1, 1]), [Anomaly::DuplicatedWrite { operation: 1, register: 7, write_id: 1 }]);
    assert_eq!(check_read(&[1, 2]), [Anomaly::UnwrittenValue { operation: 1, register: 7, write_id: 2 }]);
    assert_eq!(check_operations(&[write.clone(), write]), [Anomaly::ReusedWriteId { operation: 1, write_id: 1 }]);
}

#[test]
fn test_diverging_reads() {
    let anomalies = check_operations(&[
        create_operation(0, 9, Acknowledged, &[append_id(7, 1)]),
        create_operation(0, 9, Acknowledged, &[append_id(7, 2)]),
        create_operation(0, 9, Acknowledged, &[read_list(7, &[2])]),
        create_operation(0, 9, Acknowledged, &[read_list(7, &[1, 2])]),
    ]);
    assert_eq!(anomalies, [Anomaly::DivergingReads { operation: 3, other_operation: 2, register: 7 }]);
}

#[test]
fn test_refused_write_must_not_appear() {
    for outcome in [Refused, ConditionFailed { access_index: 0 }] {
        let anomalies = check_operations(&[
            create_operation(0, 1, outcome, &[append_id_at(7, 1, 0)]),
            create_operation(2, 3, Acknowledged, &[read_list(7, &[1])]),
        ]);
        assert_eq!(anomalies, [Anomaly::RefusedWriteApplied { operation: 0, register: 7 }], "outcome={outcome:?}");
    }
}

#[test]
fn test_timed_out_write_must_not_apply_after_later_read() {
    let check_outcome = |outcome, first_read_ns| {
        check_operations(&[
            create_operation(0, 2, outcome, &[append_id(7, 1)]),
            create_operation(first_read_ns, 4, Acknowledged, &[read_list(7, &[])]),
            create_operation(5, 6, Acknowledged, &[read_list(7, &[1])]),
        ])
    };
    assert_eq!(check_outcome(TimedOut, 3), [Anomaly::LateWrite { operation: 0, register: 7, reader: 1 }]);
    assert_eq!(check_outcome(TimedOut, 1), []);
    assert_eq!(check_outcome(Unknown, 3), []);
}

#[test]
fn test_two_writes_must_not_satisfy_one_condition() {
    let mut operations = vec![
        create_operation(0, 9, Acknowledged, &[append_id_at(7, 1, 0)]),
        create_operation(0, 9, Acknowledged, &[append_id_at(7, 2, 0)]),
    ];
    let expected_anomalies = [Anomaly::ConditionIgnored { operation: 1, register: 7, length: 0 }];
    assert_eq!(check_operations(&operations), expected_anomalies);
    operations.push(create_operation(10, 11, Acknowledged, &[read_list(7, &[1, 2])]));
    assert_eq!(check_operations(&operations), expected_anomalies);
}

#[test]
fn test_true_condition_must_not_fail() {
    let failure = create_operation(0, 1, ConditionFailed { access_index: 0 }, &[append_id_at(7, 1, 0)]);
    let expected_anomaly = Anomaly::FalseConditionFailure { operation: 0, register: 7, length: 0 };
    assert_eq!(check_operations(std::slice::from_ref(&failure)), [expected_anomaly]);
    assert_eq!(check_operations(&[failure.clone(), create_operation(0, 1, Unknown, &[append_id(7, 2)])]), []);
    let later_write = create_operation(2, 3, Acknowledged, &[append_id_at(7, 2, 0)]);
    assert_cycle(&[failure, later_write], &[(0, Dependency::RealTime), (1, Dependency::WriteRead(7))]);
}

#[test]
fn test_fractured_read_is_allowed_only_in_query() {
    let mut operations = [
        create_operation(0, 9, Acknowledged, &[append_id(7, 1), append_id(8, 2)]),
        create_operation(1, 8, Acknowledged, &[read_list(7, &[1]), read_list(8, &[])]),
    ];
    assert_cycle(&operations, &[(0, Dependency::WriteRead(7)), (1, Dependency::ReadWrite(8))]);
    operations[1].kind = OperationKind::Query;
    assert_eq!(check_operations(&operations), []);
}

#[test]
fn test_unknown_transaction_must_be_atomic() {
    let operations = [
        create_operation(0, 1, Unknown, &[append_id(7, 1), append_id(8, 2)]),
        create_operation(2, 3, Acknowledged, &[read_list(7, &[1])]),
        create_operation(4, 5, Acknowledged, &[read_list(8, &[])]),
    ];
    assert_cycle(
        &operations,
        &[(0, Dependency::WriteRead(7)), (1, Dependency::RealTime), (2, Dependency::ReadWrite(8))],
    );
}

#[test]
fn test_write_skew() {
    let operations = [
        create_operation(0, 9, Acknowledged, &[append_id(7, 1), Access::Check { register: 8, expected_length: 0 }]),
        create_operation(0, 9, Acknowledged, &[append_id(8, 2), Access::Check { register: 7, expected_length: 0 }]),
    ];
    assert_cycle(&operations, &[(0, Dependency::ReadWrite(8)), (1, Dependency::ReadWrite(7))]);
}

#[test]
fn test_writes_must_follow_real_time() {
    let operations = [
        create_operation(0, 1, Acknowledged, &[append_id(7, 1)]),
        create_operation(2, 3, Acknowledged, &[append_id(7, 2)]),
        create_operation(4, 5, Acknowledged, &[read_list(7, &[2, 1])]),
    ];
    assert_cycle(&operations, &[(0, Dependency::RealTime), (1, Dependency::WriteWrite(7))]);
}

/// Applies `operation` atomically to a sequential store.
fn execute_operation(store: &mut BTreeMap<u64, Vec<u64>>, operation: &mut Operation) {
    let failed_index = operation.accesses.iter().position(|access| {
        let length = store.get(&access.get_register()).map_or(0, Vec::len);
        access.get_expected_length().is_some_and(|expected_length| expected_length != length)
    });
    operation.outcome = failed_index.map_or(Acknowledged, |access_index| ConditionFailed { access_index });
    for access in operation.accesses.iter_mut().filter(|_| failed_index.is_none()) {
        let list = store.entry(access.get_register()).or_default();
        match access {
            Access::Read { write_ids, .. } => write_ids.clone_from(list),
            Access::Append { write_id, .. } => list.push(*write_id),
            Access::Check { .. } => {}
        }
    }
}

/// Runs eight concurrent clients against a correct store that refuses requests and loses answers.
fn simulate_history(seed: u64, step_count: u64, has_final_reads: bool) -> History {
    let mut rng = fastrand::Rng::with_seed(seed);
    let mut planner = Planner::new(seed, 2);
    let mut store = BTreeMap::new();
    let mut clients: Vec<Option<Operation>> = vec![None; 8];
    let mut operations = Vec::new();
    for now_ns in 0..step_count {
        let client = &mut clients[rng.usize(..8)];
        match (client.take(), rng.u32(..20)) {
            (None, _) => *client = Some(planner.plan_operation(now_ns)),
            (Some(mut operation), 2..) if operation.outcome == Unknown => {
                execute_operation(&mut store, &mut operation);
                *client = Some(operation);
            }
            (Some(mut operation), fault) => {
                operation.completed_at_ns = now_ns;
                operation.outcome = match (fault, operation.outcome) {
                    (0, _) => TimedOut,
                    (1, Unknown) => Refused,
                    (1, _) => Unknown,
                    (_, outcome) => outcome,
                };
                planner.observe_operation(&operation);
                operations.push(operation);
            }
        }
    }
    operations.extend(clients.into_iter().flatten().map(|operation| Operation { outcome: Unknown, ..operation }));
    for mut operation in planner.plan_final_reads(step_count).into_iter().filter(|_| has_final_reads) {
        execute_operation(&mut store, &mut operation);
        operations.push(operation);
    }
    History { operations }
}

#[test]
fn test_correct_store_has_no_anomaly() {
    for seed in 0..300 {
        assert_eq!(check_history(&simulate_history(seed, 3_000, seed % 2 == 0)), [], "seed={seed}");
    }
}

#[test]
fn test_large_history_survives_serialization() {
    let history = simulate_history(1, 300_000, true);
    let decoded_history: History = serde_json::from_str(&serde_json::to_string(&history).unwrap()).unwrap();
    assert_eq!(decoded_history, history);
    assert_eq!(check_history(&decoded_history), []);
}
