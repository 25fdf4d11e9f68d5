"""Limits the page cache without privileges, by evicting table files in turn while a node has too much cached."""

import os
import subprocess
from collections import deque
from contextlib import AbstractContextManager, suppress
from pathlib import Path

from cluster import MIB, Cluster, Node, run_periodically

EVICTION_INTERVAL_SECONDS = 0.25


class PageCacheLimiter:
    """Keeps the cached part of one node's table files below `limit_bytes`."""

    def __init__(self, node: Node, limit_bytes: int) -> None:
        self.directory, self.limit_bytes = node.data_directory / "store", limit_bytes
        self.eviction_order: deque[str] = deque()

    def read_cached_sizes(self) -> dict[str, int]:
        paths: list[Path] = []
        with suppress(FileNotFoundError):
            paths = sorted(self.directory.glob("*.sst"))
        command = ["fincore", "--bytes", "--raw", "--noheadings", "--output=RES,FILE", *map(str, paths)]
        # Compaction removes files at any time, so the exit status means nothing.
        lines = subprocess.run(command, capture_output=True, text=True, check=False).stdout.splitlines()
        return {path: int(size_bytes) for size_bytes, path in map(str.split, lines)}

    def evict_excess(self) -> None:
        cached_sizes = self.read_cached_sizes()
        self.eviction_order = deque(path for path in self.eviction_order if path in cached_sizes)
        self.eviction_order.extend(sorted(cached_sizes.keys() - set(self.eviction_order)))
        excess_bytes = sum(cached_sizes.values()) - self.limit_bytes
        while excess_bytes > 0:
            path = self.eviction_order[0]
            self.eviction_order.rotate(-1)
            excess_bytes -= cached_sizes[path]
            with suppress(FileNotFoundError), open(path, "rb") as file:
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def limit_page_cache(cluster: Cluster, limit_mib: int) -> AbstractContextManager[None]:
    """Applies `limit_mib` to every node until the context ends."""
    limiters = [PageCacheLimiter(node, limit_mib * MIB) for node in cluster.nodes]

    def evict_excess() -> None:
        for limiter in limiters:
            limiter.evict_excess()

    return run_periodically(evict_excess, EVICTION_INTERVAL_SECONDS)
