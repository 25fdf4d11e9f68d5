"""Shows that the check of indexes detects a violation of each of its guarantees."""

import unittest

from indexes import ReadKind, find_page_error


class PageTest(unittest.TestCase):
    def test_each_violation_is_reported(self) -> None:
        cases: list[tuple[ReadKind, list[int], int, str | None]] = [
            ("eventual", [1], 5, None),
            ("eventual", [6], 5, "P13"),
            ("consistent", [4, 4], 4, None),
            ("consistent", [5], 5, None),
            ("consistent", [3, 4], 5, "P14"),
            ("consistent", [4], 4, "P14"),
            ("consistent", [4, 4, 4], 4, "P14"),
            ("snapshot", [5, 5], 5, None),
            ("snapshot", [4, 5], 5, "P15"),
            ("snapshot", [], 5, "P15"),
        ]
        for kind, revisions, sent_revision, expected in cases:
            error = find_page_error(kind, revisions, 2, 4, sent_revision)
            self.assertEqual(error and error[:3], expected, (kind, revisions, sent_revision))
