"""The checker accepts a correct record, and attributes each mutated record to the promise that it violates."""

import unittest
from typing import Any

from checker import Checker
from record import Attempt, Call, Json, Write
from workload import encode_item, encode_key

LIST_A, LIST_B, ACCOUNT, OBJECT = "e0-0/list-0", "e0-1/list-0", "e0-0/account", "e0-0/object-c"
NEXT_LIST, SLOT = "e0-0/list-1", "e0-0/slot-0"
REGISTERS = ["e0-1/register-0", "e0-2/register-0"]
THROTTLED = {"__type": "namespace#ThrottlingException"}
TIMED_OUT = {"__type": "namespace#InternalServerError"}


def build_list(key: str, log: str) -> Json:
    """Each character of `log` is the id of a write."""
    return encode_item(key, list(log))


def build_account(gold: int, write_ids: str) -> Json:
    return {**encode_key(ACCOUNT), "gold": {"N": str(gold)}, **{write_id: {"N": "1"} for write_id in write_ids}}


def build_registers(write_id: str) -> list[Json]:
    return [build_list(key, write_id) for key in REGISTERS]


def build_cancellation(code: str, item: Json | None = None) -> Json:
    reason = {"Code": code, **({"Item": item} if item else {})}
    return {"__type": "TransactionCanceledException", "CancellationReasons": [reason]}


class CheckerTest(unittest.TestCase):
    """Unless a test sets other times, each call starts after the previous one has ended."""

    def setUp(self) -> None:
        self.calls: list[Call] = []
        self.now = 0.0

    def add_call(self, call: Call, status: Any = 200, response: Json | None = None) -> Call:
        call.client, call.start = "a", {"a": self.now + 1}
        call.unix_time = self.now + 1
        self.now += 2
        call.attempts = [Attempt("node", self.now, status, {"ScanIndexForward": True}, response or {})]
        self.calls.append(call)
        return call

    def add_write(self, *writes: Write, status: Any = 200, response: Json | None = None, **fields: Any) -> Call:
        operation = "TransactWriteItems" if len(writes) > 1 else "UpdateItem"
        return self.add_call(Call(operation, list(writes), **fields), status, response)

    def add_appends(self, write_id: str, *keys: str, **fields: Any) -> Call:
        return self.add_write(*(Write(write_id, key, "append") for key in keys), **fields)

    def add_read(self, keys: list[str], *items: Json, **fields: Any) -> Call:
        response = {"Responses": [{"Item": item} for item in items]}
        return self.add_call(Call("TransactGetItems", read_keys=keys, **fields), response=response)

    def add_query(self, *items: Json) -> Call:
        return self.add_call(Call("Query", key_prefix="e0-0/"), response={"Items": list(items)})

    def assert_violated(self, expected_promises: set[str], *final_items: Json) -> None:
        self.add_call(Call("Scan", key_prefix="", is_final=True), response={"Items": list(final_items)})
        verdicts = Checker(self.calls).check_all()
        violations = {promise: verdict.violations for promise, verdict in verdicts.items() if verdict.violations}
        self.assertEqual(set(violations), expected_promises, violations)

    def test_correct_record_is_accepted(self) -> None:
        self.add_appends("1", LIST_A, LIST_B)
        self.add_appends("2", LIST_A, status=400, response=THROTTLED)
        self.add_appends("3", LIST_A, LIST_B, status=500, response=TIMED_OUT)
        self.add_read([LIST_A, LIST_B], build_list(LIST_A, "13"), build_list(LIST_B, "13"), resolves="3")
        self.add_write(Write("4", LIST_A, "append", True, "3"))
        self.add_write(Write("c", OBJECT, "create"))
        self.add_write(Write("d", OBJECT, "delete", True))
        self.add_write(Write("g", ACCOUNT, "add", amount=5))
        self.assert_violated(set(), build_list(LIST_A, "134"), build_list(LIST_B, "13"), build_account(5, "g"))

    def test_lost_write_violates_p1(self) -> None:
        self.add_appends("1", LIST_A)
        self.add_appends("2", LIST_A)
        self.assert_violated({"P1"}, build_list(LIST_A, "2"))

    def test_lost_object_violates_p1(self) -> None:
        self.add_write(Write("c", OBJECT, "create"))
        self.assert_violated({"P1", "P2"})

    def test_lost_delete_violates_p1(self) -> None:
        self.add_write(Write("c", OBJECT, "create"))
        self.add_write(Write("d", OBJECT, "delete", True))
        self.assert_violated({"P1", "P2"}, build_list(OBJECT, "c"))

    def test_stale_query_violates_p2(self) -> None:
        self.add_appends("1", LIST_A)
        self.add_query()
        self.assert_violated({"P2"}, build_list(LIST_A, "1"))

    def add_query_with_unsent_page(self, *items: Json) -> None:
        self.add_appends("1", LIST_A, NEXT_LIST)
        self.add_query(*items).attempts.append(Attempt("node", self.now, "unsent", {"ExclusiveStartKey": {}}))

    def test_keys_of_unsent_page_are_not_checked(self) -> None:
        self.add_query_with_unsent_page(build_list(LIST_A, "1"))
        self.assert_violated(set(), build_list(LIST_A, "1"), build_list(NEXT_LIST, "1"))

    def test_item_missing_before_unsent_page_violates_p2(self) -> None:
        self.add_query_with_unsent_page(build_list(NEXT_LIST, "1"))
        self.assert_violated({"P2"}, build_list(LIST_A, "1"), build_list(NEXT_LIST, "1"))

    def add_stale_query_of_other_client(self, received_reading: float) -> None:
        self.add_appends("1", LIST_A)
        query = self.add_query()
        query.client, query.start, query.attempts[0].end = "b", {"a": received_reading, "b": 9000}, 9001

    def test_stale_read_of_other_client_violates_p2(self) -> None:
        self.add_stale_query_of_other_client(received_reading=2.5)
        self.assert_violated({"P2"}, build_list(LIST_A, "1"))

    def test_clocks_of_two_clients_are_not_compared(self) -> None:
        self.add_stale_query_of_other_client(received_reading=1.5)
        self.assert_violated(set(), build_list(LIST_A, "1"))

    def add_slot_writes(self, write_ids: str) -> list[Call]:
        """Creates and deletes the slot in turn."""
        return [
            self.add_write(Write(write_id, SLOT, "delete" if index % 2 else "create"))
            for index, write_id in enumerate(write_ids)
        ]

    def test_recreated_slot_is_accepted(self) -> None:
        self.add_slot_writes("12")
        self.add_query()
        self.add_slot_writes("3")
        self.add_query(build_list(SLOT, "3"))
        self.add_query().start = {"a": 0}
        self.add_write(Write("4", SLOT, "delete"), status=500, response=TIMED_OUT)
        self.assert_violated(set())

    def test_query_that_misses_recreated_slot_violates_p2(self) -> None:
        self.add_slot_writes("123")
        self.add_query()
        self.add_write(Write("4", SLOT, "delete"))
        self.assert_violated({"P2"})

    def test_query_that_shows_deleted_slot_violates_p2(self) -> None:
        self.add_slot_writes("12")
        self.add_query(build_list(SLOT, "1"))
        self.assert_violated({"P2"})

    def test_lost_recreation_violates_p1(self) -> None:
        self.add_slot_writes("123")
        self.assert_violated({"P1", "P2"})

    def test_late_delete_of_slot_violates_p7(self) -> None:
        self.add_slot_writes("1")
        self.add_write(Write("2", SLOT, "delete"), status=500, response=TIMED_OUT)
        self.add_query(build_list(SLOT, "1"))
        self.assert_violated({"P7"})

    def test_unapplied_delete_of_slot_is_accepted_without_final_state(self) -> None:
        self.add_slot_writes("1")
        self.add_write(Write("2", SLOT, "delete"), status=500, response=TIMED_OUT)
        self.add_query(build_list(SLOT, "1"))
        self.assertEqual(Checker(self.calls).check_all()["P7"].get_label(), "held")

    def add_puts(self, write_id: str, expected_head: str | None = None) -> Call:
        first_put = Write(write_id, REGISTERS[0], "create", expected_head is not None, expected_head)
        return self.add_write(first_put, Write(write_id, REGISTERS[1], "create"))

    def test_concurrent_puts_are_accepted_in_either_order(self) -> None:
        self.add_puts("1")
        self.add_puts("2").start = {"a": 0}
        self.add_read(REGISTERS, *build_registers("1"))
        self.add_puts("3", expected_head="1")
        self.assert_violated(set(), *build_registers("3"))

    def test_put_that_supersedes_a_later_one_violates_p2(self) -> None:
        self.add_puts("1")
        self.add_puts("2")
        self.assert_violated({"P2"}, *build_registers("1"))

    def test_absent_register_after_put_violates_p2(self) -> None:
        self.add_puts("1")
        self.add_read(REGISTERS)
        self.assert_violated({"P2"}, *build_registers("1"))

    def test_puts_in_opposite_orders_violate_p3(self) -> None:
        self.add_puts("1")
        self.add_puts("2").start = {"a": 0}
        self.assert_violated({"P3"}, build_list(REGISTERS[0], "1"), build_list(REGISTERS[1], "2"))

    def test_put_that_expected_a_replaced_value_violates_p4(self) -> None:
        self.add_puts("1")
        self.add_puts("2")
        self.add_puts("3", expected_head="1")
        self.assert_violated({"P4"}, *build_registers("3"))

    def test_two_puts_that_expected_one_value_violate_p4(self) -> None:
        self.add_puts("1")
        self.add_puts("2", expected_head="1")
        self.add_puts("3", expected_head="1").start = {"a": 2.5}
        self.assert_violated({"P4"}, *build_registers("3"))

    def test_partial_transaction_violates_p3(self) -> None:
        self.add_appends("1", LIST_A, LIST_B)
        self.assert_violated({"P1", "P3"}, build_list(LIST_A, "1"))

    def test_fractured_read_violates_p3(self) -> None:
        self.add_appends("1", LIST_A, LIST_B)
        self.add_read([LIST_A, LIST_B], build_list(LIST_A, "1")).start = {"a": 0}
        self.assert_violated({"P3"}, build_list(LIST_A, "1"), build_list(LIST_B, "1"))

    def test_write_skew_violates_p3(self) -> None:
        self.add_write(Write("1", LIST_A, "append"), Write("1", LIST_B, "check", True))
        self.add_write(Write("2", LIST_B, "append"), Write("2", LIST_A, "check", True)).start = {"a": 0}
        self.assert_violated({"P3"}, build_list(LIST_A, "1"), build_list(LIST_B, "2"))

    def test_real_time_inversion_across_keys_violates_p3(self) -> None:
        self.add_appends("1", LIST_A)
        self.add_appends("2", LIST_B)
        self.add_read([LIST_A, LIST_B], build_list(LIST_B, "2")).start = {"a": 0}
        self.assert_violated({"P3"}, build_list(LIST_A, "1"), build_list(LIST_B, "2"))

    def test_deposits_seen_in_opposite_orders_violate_p3(self) -> None:
        for write_id in "12":
            self.add_write(Write(write_id, ACCOUNT, "add", amount=1)).start = {"a": 0}
            self.add_read([ACCOUNT], build_account(1, write_id)).start = {"a": 0}
        self.assert_violated({"P3"}, build_account(2, "12"))

    def test_query_with_commuting_writes_out_of_real_time_order_violates_p3(self) -> None:
        for write_id in "12":
            self.add_write(Write(write_id, ACCOUNT, "add", amount=1))
        self.add_query(build_account(1, "2")).start = {"a": 0}
        self.assert_violated({"P3"}, build_account(2, "12"))

    def test_new_account_without_its_write_violates_p4(self) -> None:
        self.add_write(Write("1", ACCOUNT, "add", amount=1))
        call = self.add_write(Write("2", ACCOUNT, "add", amount=1), response={"Attributes": build_account(1, "1")})
        call.attempts[0].request["ReturnValues"] = "ALL_NEW"
        self.assert_violated({"P4"}, build_account(2, "12"))

    def test_write_under_false_condition_violates_p4(self) -> None:
        self.add_appends("1", LIST_A)
        self.add_write(Write("2", LIST_A, "append", True))
        self.assert_violated({"P4"}, build_list(LIST_A, "12"))

    def test_failure_of_true_condition_violates_p4(self) -> None:
        response = build_cancellation("ConditionalCheckFailed")
        self.add_write(Write("1", LIST_A, "append", True), status=400, response=response)
        self.assert_violated({"P4"})

    def test_object_traded_twice_violates_p4(self) -> None:
        self.add_write(Write("c", OBJECT, "create"))
        for write_id, key in (("1", LIST_A), ("2", LIST_B)):
            self.add_write(Write(write_id, OBJECT, "delete", True), Write(write_id, key, "append"))
        self.assert_violated({"P4"}, build_list(LIST_A, "1"), build_list(LIST_B, "2"))

    def test_overdraft_violates_p4(self) -> None:
        self.add_write(Write("1", ACCOUNT, "add", True, amount=-3))
        self.assert_violated({"P4"}, build_account(-3, "1"))

    def test_applied_refusal_violates_p5(self) -> None:
        self.add_appends("1", LIST_A, status=400, response=THROTTLED)
        self.assert_violated({"P5"}, build_list(LIST_A, "1"))

    def test_conflict_error_violates_p5(self) -> None:
        self.add_appends("1", LIST_A, status=400, response=build_cancellation("TransactionConflict"))
        self.assert_violated({"P5"})

    def test_late_resolution_violates_p6(self) -> None:
        self.add_appends("1", LIST_A, LIST_B, status="disconnected")
        self.now += 30
        self.add_read([LIST_A, LIST_B], resolves="1")
        self.assert_violated({"P6"})

    def test_remaining_intent_violates_p6(self) -> None:
        self.add_call(Call("status", is_final=True), response={"in_doubt_transaction_count": 1})
        self.assert_violated({"P6"})

    def test_write_after_timeout_and_read_violates_p7(self) -> None:
        self.add_appends("1", LIST_A, status=500, response=TIMED_OUT)
        self.add_read([LIST_A])
        self.assert_violated({"P7"}, build_list(LIST_A, "1"))

    def test_write_soon_after_disconnect_is_accepted(self) -> None:
        self.add_appends("1", LIST_A, status="disconnected")
        self.add_read([LIST_A])
        self.assert_violated(set(), build_list(LIST_A, "1"))

    def test_duplicated_retry_violates_p8(self) -> None:
        self.add_appends("1", LIST_A).attempts.insert(0, Attempt("node", 1.5, "disconnected"))
        self.assert_violated({"P8", "P3"}, build_list(LIST_A, "11"))

    def test_duplicated_deposit_violates_p8(self) -> None:
        self.add_write(Write("1", ACCOUNT, "add", amount=2))
        self.assert_violated({"P8"}, {**build_account(4, ""), "1": {"N": "2"}})

    def test_duplicated_token_violates_p9(self) -> None:
        self.add_appends("1", LIST_A)
        self.add_appends("1", LIST_A, token_reuse="same")
        self.assert_violated({"P9", "P3"}, build_list(LIST_A, "11"))

    def test_cancellation_of_committed_token_violates_p9(self) -> None:
        write = Write("1", LIST_A, "append", True)
        self.add_write(write, status=500, response=TIMED_OUT)
        response = build_cancellation("ConditionalCheckFailed", build_list(LIST_A, "1"))
        self.add_write(write, status=400, response=response, token_reuse="same")
        self.assert_violated({"P9"}, build_list(LIST_A, "1"))

    def test_accepted_token_mismatch_violates_p9(self) -> None:
        self.add_appends("1", LIST_A, token_reuse="different")
        self.assert_violated({"P9"}, build_list(LIST_A, "1"))

    def test_repeated_item_in_page_violates_p10(self) -> None:
        self.add_appends("1", LIST_A)
        self.add_query(build_list(LIST_A, "1"), build_list(LIST_A, "1"))
        self.assert_violated({"P10"}, build_list(LIST_A, "1"))

    def test_checksum_mismatch_violates_p11(self) -> None:
        self.add_call(Call("check_replicas", is_final=True), response={"is_consistent": False})
        self.assert_violated({"P11"})

    def test_dropped_call_with_repeated_id_violates_p8(self) -> None:
        for index in (0, 1):
            self.add_call(Call("UpdateItem", copy_index=index), response={"Attributes": {"increments": {"N": "1"}}})
        self.assert_violated({"P8"})

    def test_resent_request_that_applies_twice_violates_p8(self) -> None:
        self.assert_violated({"P8"}, {**encode_key("e0-0/counter-1"), "increments": {"N": "2"}})

    def add_restore(self, restore_time: int, *items: Json, bounds: list[float] | None = None) -> None:
        scan = Call("Scan", key_prefix="", restore_time=restore_time, restore_bounds=bounds)
        self.add_call(scan, response={"Items": list(items)}).client = "restored"

    def test_restore_with_overwritten_register_violates_p12(self) -> None:
        self.add_puts("1")
        self.add_puts("2")
        self.add_appends("3", LIST_A)
        self.add_restore(9, *build_registers("1"), build_list(LIST_A, "3"))
        self.assert_violated({"P12"}, *build_registers("2"), build_list(LIST_A, "3"))

    def assert_restore_violates(
        self, expected_promises: set[str], restore_time: int, log_a: str, log_b: str, bounds: list[float] | None = None
    ) -> None:
        """The transactions 1 to 4 append to both lists, and start at the Unix times 1, 3, 5 and 7."""
        for write_id in "1234":
            self.add_appends(write_id, LIST_A, LIST_B)
        self.add_restore(restore_time, build_list(LIST_A, log_a), build_list(LIST_B, log_b), bounds=bounds)
        self.assert_violated(expected_promises, build_list(LIST_A, "1234"), build_list(LIST_B, "1234"))

    def test_restore_of_its_time_is_accepted(self) -> None:
        self.assert_restore_violates(set(), 5, "12", "12")

    def test_restore_with_partial_transaction_violates_p12(self) -> None:
        self.assert_restore_violates({"P12"}, 5, "123", "12")

    def test_restore_without_earlier_write_violates_p12(self) -> None:
        self.assert_restore_violates({"P12"}, 7, "1", "1")

    def test_restore_with_later_write_violates_p12(self) -> None:
        self.assert_restore_violates({"P12"}, 5, "1234", "1234")

    def test_restore_outside_its_printed_lower_bound_violates_p12(self) -> None:
        self.assert_restore_violates({"P12"}, 6, "1", "1", bounds=[6, 6])

    def test_restore_outside_its_printed_upper_bound_violates_p12(self) -> None:
        self.assert_restore_violates({"P12"}, 4, "123", "123", bounds=[4, 4])

    def test_restore_in_another_order_violates_p12(self) -> None:
        self.assert_restore_violates({"P12"}, 5, "21", "21")

    def test_empty_record_proves_nothing(self) -> None:
        self.assertEqual({verdict.get_label() for verdict in Checker([]).check_all().values()}, {"NO EVIDENCE"})
