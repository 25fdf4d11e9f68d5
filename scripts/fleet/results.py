"""One machine's result file, and the verdicts that the machines and the report share."""

import json
import lzma
from pathlib import Path

from database import Document
from kernel_counters import measure_disk_rates
from options import Options

SUFFIX = ".json.xz"
MAX_FAILED_FRACTION = 0.001
MIN_HELD_FRACTION = 0.97
COUNTER_NAMES = ["request_count", "answered_count", "item_write_count", "failed_call_count", "dropped_count"]
# The report computes percentiles from `latency_counts`. These fields would double the file's size.
OMITTED_TIMELINE_FIELDS = {"p50_ms": 0, "p99_ms": 0, "max_ms": 0, "longest_write_gap_ms": 0, "over_limit_count": 0}


def count_requests(summaries: list[Document]) -> dict[str, int]:
    steps = [step for summary in summaries for step in summary["steps"]]
    return {name: sum(step[name] for step in steps) for name in COUNTER_NAMES if steps}


def is_rate_held(totals: dict[str, int], offered_write_count: float) -> bool:
    """Returns whether nearly all offered item writes were committed in time, and few requests failed."""
    return (
        totals.get("item_write_count", 0) >= MIN_HELD_FRACTION * offered_write_count
        and totals["failed_call_count"] + totals["dropped_count"] <= MAX_FAILED_FRACTION * totals["request_count"]
    )


def drop_details(summary: Document) -> None:
    """Keeps the counts and GetItem's latency, so that the file's size hardly depends on the length of a search."""
    summary["timeline"] = []
    for step in summary["steps"]:
        step["classes"] = {name: latencies for name, latencies in step["classes"].items() if name == "get_item"}


def load_results(path: Path) -> Document:
    results: Document = json.loads(lzma.decompress(path.read_bytes()))
    return results


class ResultFile:
    def __init__(self, options: Options) -> None:
        self._path = options.output_directory / f"{options.get_run_name()}{SUFFIX}"
        self._header: Document = {"machine_index": options.machine_index, "is_server": options.is_server()}
        self._header["disk_rates"] = measure_disk_rates(options.get_state_directory())
        self._steps: list[Document] = []

    def add_step(self, step: Document) -> None:
        for summary in step.get("summaries", []):
            summary["timeline"] = [entry | OMITTED_TIMELINE_FIELDS for entry in summary["timeline"]]
            if step["phase"] == "search":
                drop_details(summary)
        self._steps.append(step)

    def save_results(self, log_problems: list[str]) -> None:
        text = json.dumps(self._header | {"steps": self._steps, "log_problems": log_problems}, separators=(",", ":"))
        temporary_path = self._path.with_suffix(".tmp")
        temporary_path.write_bytes(lzma.compress(text.encode()))
        temporary_path.replace(self._path)

    def is_clean(self) -> bool:
        return is_clean(self._steps)


def is_clean(steps: list[Document]) -> bool:
    """Returns whether no node stopped by itself, no generator found a violation, and every verdict is a proof."""
    return all(
        not step["stopped_node_count"]
        and all(summary["violation_count"] == 0 for summary in step.get("summaries", []))
        and all(verdict["is_verified"] for verdict in step.get("verdicts", {}).values())
        for step in steps
    )
