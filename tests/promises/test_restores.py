"""Tests the judgment of a refused restore."""

import unittest

from restores import is_refusal_justified


class RefusalTest(unittest.TestCase):
    def test_refusal_needs_a_distant_bound(self) -> None:
        self.assertFalse(is_refusal_justified(100, [90, 110], [(80, 120)]))

    def test_each_distant_bound_needs_a_long_outage_on_its_side(self) -> None:
        self.assertTrue(is_refusal_justified(100, [99, 112], [(101, 110)]))
        self.assertTrue(is_refusal_justified(100, [88, 112], [(89, 110)]))
        self.assertFalse(is_refusal_justified(100, [88, 112], [(101, 110)]))
        self.assertFalse(is_refusal_justified(100, [99, 112], [(80, 101), (102, 105), (106, 109)]))
