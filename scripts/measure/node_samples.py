"""Samples the metrics, memory, CPU time and disk reads of nodes that can restart."""

import time
from collections import defaultdict
from contextlib import suppress
from dataclasses import dataclass
from http.client import HTTPException
from pathlib import Path

from node_process import Node

Values = defaultdict[str, float]


@dataclass(frozen=True)
class Sample:
    unix_time: float
    node: Node
    values: Values
    increases: Values
    """Since the node's previous sample. A restart loses one interval."""


def read_field(path: Path, label: str) -> int:
    return int(path.read_text().split(f"\n{label}:")[1].split()[0])


def read_values(node: Node) -> Values:
    """Returns the metrics, and `cpu:<thread name>` in seconds and `read:<thread name>` in bytes."""
    values, process_directory = defaultdict(float, node.read_metrics()), Path(f"/proc/{node.process.pid}")
    values["rss_bytes"] = 1024 * read_field(process_directory / "status", "VmRSS")
    values["peak_rss_bytes"] = 1024 * read_field(process_directory / "status", "VmHWM")
    values["written_bytes"] = read_field(process_directory / "io", "write_bytes")
    for thread in (process_directory / "task").iterdir():
        with suppress(OSError):
            name = (thread / "comm").read_text().strip()
            values[f"cpu:{name}"] += int((thread / "schedstat").read_text().split()[0]) / 1e9
            values[f"read:{name}"] += read_field(thread / "io", "read_bytes")
    for path in node.data_directory.rglob("*"):
        with suppress(OSError):
            values["directory_bytes"] += path.stat().st_size
    return values


class Sampler:
    def __init__(self, nodes: list[Node]) -> None:
        self.nodes = nodes
        self.samples: list[Sample] = []
        self.previous_values: dict[Node, Values] = {}

    def sample_nodes(self) -> None:
        """Adds a sample of each node that is running."""
        for node in self.nodes:
            with suppress(OSError, HTTPException, IndexError):
                values = read_values(node)
                previous_values = self.previous_values.get(node, values)
                increases = {name: max(0, value - previous_values.get(name, 0)) for name, value in values.items()}
                self.previous_values[node] = values
                self.samples.append(Sample(time.time(), node, values, defaultdict(float, increases)))

    def summarize_interval(self, start_time: float, end_time: float) -> tuple[Values, Values]:
        """Returns each value's increase per second over all nodes, and its maximum on any node."""
        rates: Values = defaultdict(float)
        maximums: Values = defaultdict(float)
        for sample in self.samples:
            if start_time < sample.unix_time <= end_time:
                for name, increase in sample.increases.items():
                    rates[name] += increase / (end_time - start_time)
                    maximums[name] = max(maximums[name], sample.values[name])
        return rates, maximums
