"""Shows that the check of streams detects a lost, repeated, reordered, refused or partial record."""

import unittest

from record import Json, Outcome
from streams import find_stream_error


def build_item(key: str, gold: int) -> Json:
    return {"pk": {"S": key}, "gold": {"N": str(gold)}}


def build_record(transaction_id: str, key: str, old_gold: int | None, gold: int) -> Json:
    images = {"NewImage": build_item(key, gold)} | ({} if old_gold is None else {"OldImage": build_item(key, old_gold)})
    return {"eventID": f"1-{transaction_id}-1", "dynamodb": {"Keys": {"pk": {"S": key}}, **images}}


class StreamTest(unittest.TestCase):
    def test_each_violation_is_reported(self) -> None:
        deposit = build_record("0", "a", None, 5)
        transfer = [build_record("t", "a", 5, 3), build_record("t", "b", None, 2), build_record("t", "r", None, 0)]
        items = [build_item("a", 3), build_item("b", 2), build_item("r", 0)]
        cases: list[tuple[list[Json], Outcome, str | None]] = [
            ([deposit, *transfer], "acknowledged", None),
            ([deposit, *transfer], "unknown", None),
            ([deposit, *transfer], "refused", "P16"),
            ([deposit, *transfer[:2]], "acknowledged", "P16"),
            ([deposit, *transfer[1:]], "unknown", "P16"),
            ([deposit, *transfer, transfer[2]], "acknowledged", "P16"),
            ([*transfer, deposit], "acknowledged", "P16"),
            ([deposit, build_record("u", "a", 5, 3), *transfer[1:]], "acknowledged", "P17"),
        ]
        for records, outcome, expected in cases:
            error = find_stream_error(records, {"r": outcome}, items)
            self.assertEqual(error and error[:3], expected, (records, outcome))
