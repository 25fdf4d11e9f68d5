"""Shows that the check of time to live detects early and late deletions."""

import unittest

from expiry import MAX_DELAY_SECONDS, find_expiry_error

EXPIRY_TIMES = {"item": 1000}


class ExpiryTest(unittest.TestCase):
    def test_deletion_before_the_expiry_time_is_an_error(self) -> None:
        self.assertIn("deleted before", str(find_expiry_error(EXPIRY_TIMES, set(), 998, 999)))
        self.assertIsNone(find_expiry_error(EXPIRY_TIMES, set(), 999, 1001))

    def test_item_beyond_the_maximum_delay_is_an_error(self) -> None:
        deadline = 1000 + MAX_DELAY_SECONDS
        self.assertIn("max_delay_seconds", str(find_expiry_error(EXPIRY_TIMES, {"item"}, deadline + 1, deadline + 2)))
        self.assertIsNone(find_expiry_error(EXPIRY_TIMES, {"item"}, deadline - 1, deadline + 2))
