"""The layout that follows from the flags."""

import unittest
from collections import Counter
from unittest import mock

from options import parse_options


class LayoutTest(unittest.TestCase):
    def test_zones_are_even_and_victims_share_one(self) -> None:
        for machine_count in (3, 5, 24, 100, 101, 200, 1000):
            flags = f"--hosts=db{{}} --machine-index=0 --machine-count={machine_count}"
            flags += " --key-directory=. --data-directory=. --output-directory=."
            with mock.patch("sys.argv", ["load-test", *flags.split()]):
                options = parse_options(None)
            sizes = Counter(map(options.get_zone, range(machine_count))).values()
            self.assertEqual((len(sizes), max(sizes) - min(sizes) <= 1), (3, True), f"machine_count={machine_count}")
            self.assertEqual(len(set(map(options.get_zone, options.list_victims()))), 1)
