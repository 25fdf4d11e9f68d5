"""No wait of scripts/load-test lasts for ever."""

import subprocess
import tempfile
import unittest
from pathlib import Path
from types import SimpleNamespace
from unittest import mock

from coordination import Coordinator
from database import Database, StallError

STALL_TIMEOUT_SECONDS = 30


class StallTest(unittest.TestCase):
    def setUp(self):
        self.now = 0.0
        self.enterContext(mock.patch("time.time", lambda: self.now))
        self.enterContext(mock.patch("time.sleep", self.advance_time))
        directory = Path(self.enterContext(tempfile.TemporaryDirectory()))
        (directory / "credentials").write_text("[default]\naws_access_key_id = id\naws_secret_access_key = secret\n")
        self.options = SimpleNamespace(
            coppice="coppice",
            key_directory=directory,
            get_ca_file=lambda: directory / "unused",
            name="test",
            run_number=1,
            machine_index=0,
            machine_count=5,
            stall_timeout=STALL_TIMEOUT_SECONDS,
            list_endpoints=lambda: ["unused"],
            list_fallback_endpoints=list,
        )

    def advance_time(self, seconds):
        self.now += seconds
        self.assertLess(self.now, 10 * STALL_TIMEOUT_SECONDS, "the wait does not end")

    def create_coordinator(self, arrived_indexes):
        item = {"arrived": {"NS": arrived_indexes}, "arrived_at": {"N": "0"}}
        return Coordinator(self.options, SimpleNamespace(call_operation=lambda *_: {"Item": item}))

    def test_call_to_a_stopped_cluster_ends(self):
        refusal = subprocess.CompletedProcess([], 7, "", "connection refused")
        with mock.patch("subprocess.run", return_value=refusal), self.assertRaisesRegex(StallError, "refused"):
            Database(self.options).call_operation("GetItem", {})

    def test_barrier_without_a_majority_ends(self):
        with self.assertRaisesRegex(StallError, "machine_count=4"):
            self.create_coordinator(["0"]).pass_barrier({})

    def test_lost_share_is_taken_over_while_others_still_complete(self):
        arrived_indexes, taken_indexes = ["0", "1", "2", "3"], []

        def call_operation(*_):
            return {"Item": {"arrived": {"NS": arrived_indexes}, "arrived_at": {"N": str(self.now)}}}

        def run_share(index):
            taken_indexes.append(index)
            arrived_indexes.append(str(index))
            return {}

        self.options.stall_timeout = 100 * STALL_TIMEOUT_SECONDS
        Coordinator(self.options, SimpleNamespace(call_operation=call_operation)).complete_shares(5, None, 1, run_share)
        self.assertEqual(taken_indexes, [4])

    def test_slow_share_is_repeated_only_if_it_is_read_only(self):
        for is_read_only, expected_indexes in [(True, [4]), (False, [])]:
            self.now, repeated_indexes = 0.0, []

            def call_operation(operation, parameters, repeated_indexes=repeated_indexes):
                # The machine of share 4 keeps its claim, and needs 100 s.
                if operation == "PutItem" and parameters["Item"]["pk"]["S"].startswith("claims"):
                    return None if parameters["Item"]["sk"]["N"] == "4" else {}
                complete_count = 5 if repeated_indexes or self.now > 100 else 4
                return {"Item": {"arrived": {"NS": [str(index) for index in range(complete_count)]}}}

            coordinator = Coordinator(self.options, SimpleNamespace(call_operation=call_operation))
            coordinator.complete_shares(
                5, None, 1, lambda index, indexes=repeated_indexes: indexes.append(index) or {}, None, is_read_only
            )
            self.assertEqual(repeated_indexes, expected_indexes)

    def test_share_of_a_lost_majority_is_taken_over_and_ends_if_it_keeps_failing(self):
        with self.assertRaisesRegex(StallError, "keeps failing"):
            self.create_coordinator(["0"]).complete_shares(5, None, 1, lambda _: None)
