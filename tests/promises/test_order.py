"""Shows that the check of a stream's order detects a record that contradicts real time or the commit order."""

import unittest

from order import TimedWrite, find_order_error
from record import Json


def build_record(commit_timestamp: int, key: str, write_id: int) -> Json:
    keys = {"pk": {"S": key[0]}, "sk": {"S": key[1]}}
    image = {"gold": {"N": str(write_id)}}
    return {"eventID": f"{commit_timestamp}-0-1", "dynamodb": {"Keys": keys, "NewImage": image}}


class OrderTest(unittest.TestCase):
    def test_each_violation_is_reported(self) -> None:
        # Write 2 starts after the acknowledgment of write 1, and write 3 has an unknown outcome.
        writes = {1: TimedWrite(0, 1), 2: TimedWrite(2, 3), 3: TimedWrite(0)}
        cases = [
            ([(1, "ax", 1), (2, "ax", 2), (3, "ax", 3)], True),
            ([(1, "bx", 2), (2, "ax", 1)], True),
            ([(1, "ax", 2), (2, "ax", 1)], False),
            ([(1, "ay", 2), (2, "ax", 1)], False),
            ([(2, "ax", 1), (1, "ax", 2)], False),
            ([(1, "ax", 1)], False),
            ([(1, "ax", 1), (2, "ax", 2), (3, "ax", 4)], False),
        ]
        for parts, is_valid in cases:
            error = find_order_error([build_record(*part) for part in parts], writes)
            self.assertEqual(error is None, is_valid, (parts, error))
