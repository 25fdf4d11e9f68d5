"""Tests the judgment of a refused restore."""

import unittest

from restores import is_refusal_justified, is_unordered_refusal_justified


class RefusalTest(unittest.TestCase):
    def test_refusal_needs_a_distant_bound(self) -> None:
        self.assertFalse(is_refusal_justified(100, [90, 110], [(80, 120)]))

    def test_each_distant_bound_needs_a_long_outage_on_its_side(self) -> None:
        self.assertTrue(is_refusal_justified(100, [99, 112], [(101, 110)]))
        self.assertTrue(is_refusal_justified(100, [88, 112], [(89, 110)]))
        self.assertFalse(is_refusal_justified(100, [88, 112], [(101, 110)]))
        self.assertFalse(is_refusal_justified(100, [99, 112], [(80, 101), (102, 105), (106, 109)]))

    def test_unordered_time_needs_an_accepted_one_nearby_or_an_outage_between_them(self) -> None:
        prefix = "time=1970-01-01T00:01:40Z is not ordered: of two unrelated writes between 1970-01-01T00:01:39Z and"
        refusal = f"{prefix}; the nearest accepted times are 1970-01-01T00:01:00Z and 1970-01-01T00:02:30Z; choose"
        self.assertTrue(is_unordered_refusal_justified(70, refusal, []))
        self.assertTrue(is_unordered_refusal_justified(100, refusal, [(70, 95)]))
        self.assertFalse(is_unordered_refusal_justified(100, refusal, [(0, 60), (95, 105)]))
        self.assertFalse(is_unordered_refusal_justified(100, f"{prefix}; no nearby time is accepted", [(0, 200)]))
