"""Checks the records of client.py against each promise of docs/reference/guarantees.md.

Exits with 1 if a promise is violated, or if the records hold no evidence for it.
"""

import argparse
import bisect
import graphlib
import itertools
import math
import sys
from collections import Counter, defaultdict
from collections.abc import Callable, Hashable, Iterator
from dataclasses import dataclass, field
from pathlib import Path

from history import History, Observation
from record import Call, Write, get_item_key, get_key_kind, get_returned_items, load_calls
from registers import check_registers
from restores import get_restore_interval
from versions import find_deleters, order_versions

RESOLUTION_LIMIT_SECONDS = 30
PROMISES = {
    "P1": "Acknowledged writes survive",
    "P2": "Reads are current",
    "P3": "Transactions are atomic and strictly serializable",
    "P4": "Conditions are atomic",
    "P5": "A refusal applies nothing and is retryable",
    "P6": "In-doubt transactions are resolved",
    "P7": "A timed-out write does not apply after a read",
    "P8": "A retry applies at most once",
    "P9": "A token applies at most once",
    "P10": "Pages are ordered and have no duplicates",
    "P11": "Replicas are equal",
    "P12": "A restore is a serializable state of its time",
}
CONDITION_ERRORS = {"ConditionalCheckFailedException", "TransactionCanceledException"}
MISMATCH_ERROR = "IdempotentParameterMismatchException"
# A client, a reading of its clock, and a description of what had happened by then.
Event = tuple[str, float, str]
Graph = graphlib.TopologicalSorter[Hashable]
# For each operation: the call that started it, and the call that completed it, if any.
Intervals = dict[Hashable, tuple[Call, Call | None]]


@dataclass
class Verdict:
    evidence: Counter[str] = field(default_factory=Counter)
    violations: list[str] = field(default_factory=list)

    def get_label(self) -> str:
        return "VIOLATED" if self.violations else "held" if self.evidence.total() else "NO EVIDENCE"


def is_condition_true(write: Write, observation: Observation) -> bool:
    if not write.is_conditional:
        return True
    if write.kind == "add":
        return observation.get_gold() >= -write.amount
    if write.kind == "delete":
        return observation.item is not None
    return next(reversed(observation.get_write_ids()), None) == write.expected_head


def add_read(graph: Graph, node: Hashable, key: str, number: int) -> None:
    graph.add(node, ("written", key, number))
    graph.add(("read", key, number), node)


def find_cycle(graph: Graph) -> list[Hashable]:
    try:
        graph.prepare()
    except graphlib.CycleError as error:
        return [node for node in error.args[1] if node[0] != "time"][:40]
    return []


class Checker:
    def __init__(self, calls: list[Call], outage_seconds: float = 0) -> None:
        self.outage_seconds = outage_seconds
        self.history = History(calls)
        self.mutations = self.history.mutations
        self.verdicts = {promise: Verdict() for promise in PROMISES}
        self.observations = list(itertools.chain(*self.history.observations.values()))
        self.applied_ids = {mutation.id for mutation in self.mutations.values() if mutation.acknowledgment}
        for observation in self.observations:
            self.applied_ids.update(observation.get_write_ids())
        self.versions = order_versions(self.history, self.applied_ids)
        self.version_numbers = {
            (key, write_id): number
            for key, versions in self.versions.items()
            for number, write_ids in enumerate(versions, 1)
            for write_id in write_ids
        }

    def assert_promise(self, promise: str, evidence: str, is_held: bool, detail: Callable[[], str] | str) -> None:
        self.verdicts[promise].evidence[evidence] += 1
        if not is_held:
            self.verdicts[promise].violations.append(f"{evidence}: {detail() if callable(detail) else detail}")

    def check_all(self) -> dict[str, Verdict]:
        for observation in self.observations:
            self.check_content(observation)
        self.check_outcomes()
        self.check_conditions()
        for key in self.versions:
            self.check_recency(key)
        for finding in check_registers(self.history, self.applied_ids):
            self.assert_promise(*finding)
        self.check_serializability()
        self.check_restores()
        self.check_repeated_ids()
        self.check_responses()
        self.check_resolution()
        self.check_final_reports()
        return self.verdicts

    def check_content(self, observation: Observation) -> None:
        key, write_ids = observation.key, observation.get_write_ids()
        writes = self.history.writes_by_key[key]
        name = f"key={key}, {observation.call.format_name()}"
        is_known = all(write_id in writes and writes[write_id].kind != "check" for write_id in write_ids)
        is_ordered = observation.version is not None or observation.item is None or get_key_kind(key) == "register"
        promise = observation.call.get_promise("P3")
        self.assert_promise(promise, "items that show a committed state", is_known and is_ordered, name)
        if is_known and len(write_ids) != len(set(write_ids)):
            for write_id in (write_id for write_id, count in Counter(write_ids).items() if count > 1):
                promise = "P9" if len(self.mutations[write_id].calls) > 1 else "P8"
                self.assert_promise(promise, "duplicated writes", False, f"write={write_id}, {name}")
        if is_known and get_key_kind(key) == "account":
            gold, expected_gold = observation.get_gold(), sum(writes[write_id].amount for write_id in write_ids)
            detail = f"gold={gold}, expected={expected_gold}, {name}"
            self.assert_promise("P4", "exact, non-negative balances", gold == expected_gold >= 0, detail)
        if (write := observation.write) and observation.call.get_outcome() == "refused":
            self.assert_promise("P4", "failed conditions", not is_condition_true(write, observation), name)
        elif write and write.kind == "append":
            self.assert_promise("P4", "returned new values", write_ids[-1:] == [write.id], name)
        elif write and write.kind == "add":
            is_new = observation.call.get_result().request["ReturnValues"] == "ALL_NEW"
            self.assert_promise("P4", "returned accounts", (write.id in write_ids) == is_new, name)

    def check_outcomes(self) -> None:
        final_states = {observation.key: observation for observation in self.observations if observation.call.is_final}
        final_ids = {key: set(observation.get_write_ids()) for key, observation in final_states.items()}

        def is_in_final_state(write: Write) -> bool:
            if get_key_kind(write.key) == "slot":
                return (final_states[write.key].version or 0) >= self.version_numbers[write.key, write.id]
            if get_key_kind(write.key) == "register":
                return bool(final_ids[write.key])
            if write.kind == "delete":
                return not final_ids[write.key]
            return write.id in final_ids[write.key] or (write.kind == "create" and final_states[write.key].version == 2)

        for mutation in self.mutations.values():
            name = f"write={mutation.id}, {mutation.calls[0].format_name()}"
            is_applied = mutation.id in self.applied_ids
            if mutation.outcome == "refused":
                self.assert_promise("P5", "refused writes", not is_applied, name)
            # check_content reports duplicates. These count the writes that could have had one.
            if is_applied and any(
                attempt.get_outcome() == "unknown" for call in mutation.calls for attempt in call.attempts[:-1]
            ):
                self.verdicts["P8"].evidence["applied writes that were retried after an unknown outcome"] += 1
            if is_applied and len(mutation.calls) > 1:
                self.verdicts["P9"].evidence["applied transactions that were sent in two calls"] += 1
            if not is_applied or not final_states:
                continue
            writes = [write for write in mutation.writes if write.kind != "check"]
            missing_keys = [write.key for write in writes if not is_in_final_state(write)]
            detail = f"missing_keys={missing_keys}, {name}"
            evidence = "acknowledged writes" if mutation.acknowledgment else "unacknowledged writes that were read"
            self.assert_promise("P1", evidence, not missing_keys, detail)
            if len(writes) > 1:
                self.assert_promise("P3", "applied transactions", len(missing_keys) in (0, len(writes)), detail)

    def get_expected_version(self, write: Write) -> int | None:
        return self.version_numbers.get((write.key, write.expected_head)) if write.expected_head else 0

    def check_conditions(self) -> None:
        for key, writes in self.history.writes_by_key.items():
            deleter_ids = [deleter.id for deleter in find_deleters(self.history, key, self.applied_ids)[0]]
            if deleter_ids and get_key_kind(key) == "object":
                detail = f"key={key}, writes={deleter_ids}"
                self.assert_promise("P4", "objects with one deleter", len(deleter_ids) == 1, detail)
            for write in writes.values():
                number = self.version_numbers.get((key, write.id))
                if write.kind == "append" and write.is_conditional and number:
                    is_held = self.get_expected_version(write) == number - 1
                    self.assert_promise("P4", "applied conditional writes", is_held, f"key={key}, write={write.id}")

    def find_missed_events(self, key: str, events: list[list[Event]]) -> Iterator[tuple[Observation, str]]:
        """Yields each observation that started after an event of a later version. `events` is indexed by version."""
        earliest: dict[str, tuple[float, str]] = {}
        earliest_after = []
        for version_events in reversed(events):
            earliest_after.append(dict(earliest))
            for client, reading, description in version_events:
                earliest[client] = min((reading, description), earliest.get(client, (math.inf, "")))
        earliest_after.reverse()
        for observation in self.history.observations[key]:
            if observation.version is not None:
                for client, (reading, description) in earliest_after[observation.version].items():
                    if reading < observation.call.get_start(client):
                        yield observation, description

    def check_recency(self, key: str) -> None:
        observations = self.history.observations[key]
        completions: list[list[Event]] = [[] for _ in range(len(self.versions[key]) + 1)]
        deadlines: list[list[Event]] = [[] for _ in completions]
        for write_id in self.history.writes_by_key[key] if get_key_kind(key) != "register" else ():
            mutation, number = self.mutations[write_id], self.version_numbers.get((key, write_id))
            if mutation.acknowledgment and number:
                call = mutation.acknowledgment
                completions[number].append((call.client, call.get_end(), f"write={write_id}"))
            elif mutation.outcome == "unknown":
                client, deadline = mutation.calls[0].client, mutation.get_completion_time()
                if number:
                    deadlines[number].append((client, deadline, f"write={write_id}"))
                if any(deadline < other.call.get_start(client) < math.inf for other in observations):
                    status = mutation.calls[-1].get_result().status
                    self.verdicts["P7"].evidence[f"keys read after {status}, {'' if number else 'not '}applied"] += 1
        for observation in observations:
            if observation.version is not None and observation.call.restore_time is None:
                call = observation.call
                completions[observation.version].append((call.client, call.get_end(), call.format_name()))
                self.verdicts["P2"].evidence["items from writes" if call.writes else f"{call.operation} items"] += 1
                if get_key_kind(key) == "slot" and observation.version > 2:
                    self.verdicts["P2"].evidence["of these, slots that were written three times or more"] += 1
        for promise, events in (("P2", completions), ("P7", deadlines)):
            for observation, description in self.find_missed_events(key, events):
                detail = f"key={key}: {observation.call.format_name()} missed {description}"
                self.verdicts[observation.call.get_promise(promise)].violations.append(detail)

    def build_dependency_graph(self) -> tuple[Graph, Intervals]:
        """Returns the data dependencies between the applied writes, and their intervals.

        The nodes ("written", key, n) and ("read", key, n) enclose the reads of version n.
        """
        graph = Graph()
        intervals: Intervals = {}
        for key, versions in self.versions.items():
            for number, write_ids in enumerate(versions, 1):
                graph.add(("read", key, number - 1), ("written", key, number - 1))
                graph.add(("written", key, number), ("read", key, number - 1), *write_ids)
                for write_id in write_ids & self.mutations.keys():
                    graph.add(write_id, ("read", key, number - 1))
                    intervals[write_id] = (self.mutations[write_id].calls[0], self.mutations[write_id].acknowledgment)
        for write_id in self.applied_ids & self.mutations.keys():
            for write in self.mutations[write_id].writes:
                if write.kind == "check" and (version := self.get_expected_version(write)) is not None:
                    add_read(graph, write_id, write.key, version)
        return graph, intervals

    def check_serializability(self) -> None:
        """Requires that data dependencies and real-time order form no cycle.

        Items of Query, Scan and BatchGetItem are no part of the graph, and each failed condition is a read of its own.
        """
        graph, intervals = self.build_dependency_graph()
        for observation in self.observations:
            call = observation.call
            is_failed_condition = observation.write is not None and call.get_outcome() == "refused"
            is_read = call.operation in ("GetItem", "TransactGetItems")
            if observation.version is not None and (is_read or is_failed_condition):
                node = (call.format_name(), id(call), observation.key if is_failed_condition else "")
                add_read(graph, node, observation.key, observation.version)
                intervals[node] = (call, call)

        end_times = defaultdict(list)
        for operation, (_, last_call) in intervals.items():
            if last_call:
                graph.add(("time", last_call.client, last_call.get_end()), operation)
                end_times[last_call.client].append(last_call.get_end())
        for client in end_times:
            readings = sorted(set(end_times[client]))
            for earlier, later in itertools.pairwise(readings):
                graph.add(("time", client, later), ("time", client, earlier))
            for operation, (first_call, _) in intervals.items():
                if index := bisect.bisect_left(readings, first_call.get_start(client)):
                    graph.add(operation, ("time", client, readings[index - 1]))
                    if client != first_call.client:
                        self.verdicts["P3"].evidence["real-time edges between clients"] += 1
        self.verdicts["P3"].evidence["operations in the dependency graph"] += len(intervals)
        if cycle := find_cycle(graph):
            self.verdicts["P3"].violations.append(f"dependency cycle: {cycle}")

    def check_restores(self) -> None:
        """Each restored table is one read in the graph, without real-time order. check_recency finds missing writes."""
        graph, _ = self.build_dependency_graph()
        restore_times = set()
        for observation in self.observations:
            if (restore_time := observation.call.restore_time) is None:
                continue
            restore_times.add(restore_time)
            max_delay = get_restore_interval(observation.call)[1] - restore_time
            key, write_ids = observation.key, set(observation.get_write_ids())
            if observation.version is not None:
                add_read(graph, ("restore", restore_time), key, observation.version)
            for write_id in write_ids & self.history.writes_by_key[key].keys():
                delay = self.mutations[write_id].calls[0].unix_time - restore_time
                detail = f"key={key}, write={write_id} started {delay:.1f} s after restore_time={restore_time}"
                self.assert_promise("P12", "restored writes", delay < max_delay, detail)
        self.verdicts["P12"].evidence["restores"] = len(restore_times)
        if restore_times and (cycle := find_cycle(graph)):
            self.verdicts["P12"].violations.append(f"dependency cycle: {cycle}")

    def check_repeated_ids(self) -> None:
        """Only the first of the equal requests may be acknowledged, and only it may apply."""
        for call in self.history.calls:
            if call.copy_index:
                is_held = call.get_outcome() != "acknowledged"
                self.assert_promise("P8", "requests that repeat an id and a number", is_held, call.format_name())
            for item in get_returned_items(call) if call.has_pages() else []:
                if get_key_kind(key := get_item_key(item)) == "counter":
                    count = int(item["increments"]["N"])
                    self.assert_promise("P8", "counters of repeated requests", count == 1, f"count={count}, key={key}")

    def check_responses(self) -> None:
        for call in self.history.calls:
            if not call.writes and not call.read_keys and call.key_prefix is None:
                continue
            name, error_type = call.format_name(), call.get_result().get_error_type()
            for attempt in call.attempts:
                if isinstance(attempt.status, int) and attempt.status != 200:
                    allowed_errors = {"ThrottlingException", "InternalServerError"}
                    allowed_errors |= CONDITION_ERRORS if call.writes else set()
                    allowed_errors |= {MISMATCH_ERROR} if call.token_reuse == "different" else set()
                    codes = {reason["Code"] for reason in attempt.response.get("CancellationReasons", [])}
                    is_allowed = attempt.get_error_type() in allowed_errors
                    is_allowed &= not codes or codes - {"None"} == {"ConditionalCheckFailed"}
                    detail = f"response={str(attempt.response)[:300]}, {name}"
                    self.assert_promise("P5", attempt.get_error_type(), is_allowed, detail)
            if call.token_reuse == "different":
                is_held = call.writes[0].id not in self.applied_ids
                self.assert_promise("P9", "tokens reused with other actions", is_held, name)
            elif call.token_reuse and call.writes[0].id in self.applied_ids:
                first_call = self.mutations[call.writes[0].id].calls[0]
                is_settled = first_call.get_apply_deadline() < call.get_start(call.client)
                if is_settled or first_call.get_outcome() == "acknowledged":
                    is_held = error_type not in CONDITION_ERRORS
                    self.assert_promise("P9", "repetitions of an applied transaction", is_held, name)
            if call.key_prefix is not None and call.has_pages():
                keys = [get_item_key(item) for item in get_returned_items(call)]
                is_held = len(keys) == len(set(keys)) and all(key.startswith(call.key_prefix) for key in keys)
                if call.operation == "Query":
                    is_held &= keys == sorted(keys, reverse=not call.attempts[0].request["ScanIndexForward"])
                self.assert_promise("P10", f"{call.operation} calls", is_held, name)

    def check_resolution(self) -> None:
        """A read waits for the intents on its keys, so its success shows that the transaction is resolved there."""
        read_ends = defaultdict(list)
        for call in self.history.calls:
            if call.resolves and call.get_outcome() == "acknowledged":
                read_ends[call.resolves].append(call.get_end())
        for call in self.history.calls:
            if call.operation == "TransactWriteItems" and call.get_outcome() == "unknown":
                end = min((end for end in read_ends[call.writes[0].id] if end > call.get_end()), default=math.inf)
                seconds = end - call.get_end()
                is_held = seconds <= RESOLUTION_LIMIT_SECONDS + self.outage_seconds
                evidence = f"read back after {call.get_result().status}"
                self.assert_promise("P6", evidence, is_held, f"seconds={seconds:.1f}, {call.format_name()}")

    def check_final_reports(self) -> None:
        final_calls = [call for call in self.history.calls if call.is_final]
        if statuses := [call for call in final_calls if call.operation == "status"]:
            count = statuses[-1].get_result().response.get("in_doubt_transaction_count")
            seconds = statuses[-1].get_end() - statuses[0].get_start(statuses[0].client)
            is_held = count == 0 and seconds <= RESOLUTION_LIMIT_SECONDS
            self.assert_promise("P6", "final status", is_held, f"in_doubt_count={count}, seconds={seconds:.1f}")
        if checks := [call for call in final_calls if call.operation == "check_replicas"]:
            report = checks[-1].get_result().response
            self.assert_promise("P11", "final comparison", report.get("is_consistent", False), str(report)[:300])


def print_verdicts(calls: list[Call], outage_seconds: float) -> bool:
    """Prints the verdict and evidence of each promise, and returns whether all held."""
    verdicts = Checker(calls, outage_seconds).check_all()
    migration_count = sum(call.operation == "migrate" and call.get_outcome() == "acknowledged" for call in calls)
    print(f"{len(calls)} calls, of which {migration_count} started a migration")
    for promise, verdict in verdicts.items():
        print(f"{promise:<4}{verdict.get_label()}: {PROMISES[promise]}")
        print("      " + "; ".join(f"{name}: {count}" for name, count in sorted(verdict.evidence.items())))
        for violation in verdict.violations[:5]:
            print(f"      ! {violation}")
        if len(verdict.violations) > 5:
            print(f"      ! {len(verdict.violations)} violations in all")
    return all(verdict.get_label() == "held" for verdict in verdicts.values())


def run_checker() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("records", nargs="+", type=Path, help="the .jsonl.gz files of all clients")
    parser.add_argument(
        "--outage-seconds", type=float, default=0, help="the longest time without a quorum, which P6 does not count"
    )
    arguments = parser.parse_args()
    sys.exit(0 if print_verdicts(load_calls(arguments.records), arguments.outage_seconds) else 1)


if __name__ == "__main__":
    run_checker()
