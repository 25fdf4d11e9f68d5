"""The report's table of where the time goes follows from the machines' counters."""

import os
import subprocess
import sys
import tempfile
import unittest
from pathlib import Path

from database import Document
from kernel_counters import read_kernel_counters
from time_series import CLOCK, MAX_INTERVAL_COUNT, build_time_series, sum_until
from time_table import Step, build_column, describe_tail, format_time_table

BUSY_TICKS = {"node": 50, "generator": 10, "other_process": 20, "steal": 5, "idle": 10, "iowait": 4}
FILL_SECONDS = 400


def build_record(index: int, share_seconds: int, ticks: dict[str, int] = BUSY_TICKS, work_bytes: int = 100) -> Document:
    """Returns the record of a machine that uses `ticks` of each 100 during its share, and is idle afterwards."""
    samples = []
    for second in range(0, FILL_SECONDS + 1, 20):
        busy_seconds = min(second, share_seconds)
        sample = {f"{name}_ticks_total": count * busy_seconds for name, count in ticks.items()}
        sample["idle_ticks_total"] += 100 * (second - busy_seconds)
        sample |= {"probe_microseconds_total": 1000 * second, "probes_total": second}
        samples.append(sample | {CLOCK: 1000 * second, "all_ticks_total": 100 * second})
    metrics = {"peer_sent_bytes_total": work_bytes, 'refusals_total{limit="storage_backlog"}': 2}
    for bound, count in [("0.01", 40), ("0.05", 98), ("0.5", 100), ("+Inf", 100)]:
        metrics[f'requests_total{{operation="BatchWriteItem",le="{bound}"}}'] = count
    return {
        "phase": "fill",
        "machine_index": index,
        "is_server": True,
        "player_count": 100_000,
        "seconds": FILL_SECONDS,
        "share_seconds": share_seconds,
        "stopped_node_count": 0,
        "disk_rates": {"write": 200_000_000},
        "metrics": metrics,
        "time_series": build_time_series(samples),
    }


class TimeTableTest(unittest.TestCase):
    def test_shares_exclude_the_tail(self) -> None:
        step = Step([*(build_record(index, 100) for index in range(9)), build_record(9, FILL_SECONDS)], None)
        cells = list(build_column(step, 50).values())
        expected_limit = "23 (4.6 GB at the disk's 200 MB/s); 92 (4.6 GB at the link's 50 MB/s)"
        self.assertEqual(cells[:4], ["400", expected_limit, "100 / 100 / 400", "BatchWriteItem up to 50 / 500"])
        self.assertEqual(cells[4:8], ["50; 10", "20; 5.0", "5.0", "4.0; 6.0"])
        self.assertEqual(cells[-1], "storage_backlog 20")
        self.assertIn("| Duration, s | 400 | 400 |", format_time_table([step, step], None))

    def test_each_last_machine_gets_its_cause(self) -> None:
        records = [build_record(index, 100) for index in range(36)] + [
            build_record(36, 400, BUSY_TICKS | {"steal": 50, "node": 5}),
            build_record(37, 300, work_bytes=200),
            build_record(38, 240) | {"share_attempt_count": 2},
            build_record(39, 200, BUSY_TICKS | {"idle": 55, "node": 5}),
        ]
        self.assertEqual(
            [line.partition(";")[0] for line in describe_tail(records)[1:]],
            [
                "  - machine 36, 400 s: a slower machine",
                "  - machine 37, 300 s: more work",
                "  - machine 38, 240 s: a fault",
                "  - machine 39, 200 s: waiting for others",
            ],
        )

    def test_series_is_bounded_and_interpolated(self) -> None:
        series = build_time_series([{CLOCK: 1000 * second, "node_ticks_total": 7 * second} for second in range(1000)])
        self.assertLessEqual(len(series[CLOCK]), MAX_INTERVAL_COUNT)
        self.assertAlmostEqual(sum_until(series, 500)["node_ticks_total"], 3500)
        self.assertEqual(sum_until(series, 2000)["node_ticks_total"], 7 * 999)

    def test_series_survives_a_silent_and_a_restarted_node(self) -> None:
        samples = [{} if ticks is None else {"node_ticks_total": ticks} for ticks in (None, 50, None, 70, 0, 5)]
        self.assertEqual(build_time_series(samples)["node_ticks_total"], [0, 0, 20, 0, 5])

    def test_cpu_time_of_an_ended_generator_is_counted(self) -> None:
        directory = Path(self.enterContext(tempfile.TemporaryDirectory()))
        first_ticks = read_kernel_counters(directory, [])["generator_ticks_total"]
        subprocess.run([sys.executable, "-c", "import time\nwhile time.process_time() < 0.5: pass"], check=True)
        ticks = read_kernel_counters(directory, [])["generator_ticks_total"] - first_ticks
        self.assertGreaterEqual(ticks, 0.4 * os.sysconf("SC_CLK_TCK"))
