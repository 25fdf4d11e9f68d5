"""Measures that the report derives from the merged seconds of a step."""

import itertools
import statistics
from collections.abc import Callable

from database import Document
from results import MAX_FAILED_FRACTION

BUCKETS_PER_DOUBLING = 4
# A second has recovered if its p99 is within this factor of the median p99 before the fault.
RECOVERY_FACTOR = 2
# A state counts once it has lasted this many seconds.
WINDOW_SECONDS = 5
MIN_SERVED_FRACTION = 0.9


def compute_quantile_ms(entry: Document, quantile: float) -> float:
    """Returns the upper bound of the bucket that holds `quantile` of one second's answers."""
    rank = quantile * entry["answered_count"]
    index = sum(count < rank for count in itertools.accumulate(entry["latency_counts"]))
    return float(2 ** (index / BUCKETS_PER_DOUBLING))


def compute_failed_fraction(entries: list[Document]) -> float:
    failed_count = sum(entry["failed_count"] for entry in entries)
    answered_count = sum(entry["answered_count"] for entry in entries)
    return float(failed_count / (failed_count + answered_count)) if answered_count else 1.0


def list_windows(entries: list[Document]) -> list[list[Document]]:
    return [entries[index : index + WINDOW_SECONDS] for index in range(len(entries) - WINDOW_SECONDS + 1)]


def find_recovery_seconds(before: list[Document], after: list[Document]) -> int | None:
    """Returns the seconds of `after` that precede the first window with the latency of `before` and few failures."""
    if not before:
        return None
    max_p99_ms = RECOVERY_FACTOR * statistics.median(compute_quantile_ms(entry, 0.99) for entry in before)
    for index, window in enumerate(list_windows(after)):
        is_fast = all(compute_quantile_ms(entry, 0.99) <= max_p99_ms for entry in window)
        if is_fast and compute_failed_fraction(window) <= MAX_FAILED_FRACTION:
            return index
    return None


def format_recovery(before: list[Document], after: list[Document]) -> str:
    """Returns the recovery time, with a remark if the failures of `before` already exceeded their limit."""
    text = f"recovery_seconds={find_recovery_seconds(before, after)}"
    if (failed_fraction := compute_failed_fraction(before)) > MAX_FAILED_FRACTION:
        return f"{text} (no healthy baseline: failed_fraction={failed_fraction:.2%} before)"
    return text


def find_served_second(entries: list[Document], requests_per_second: float) -> int | None:
    """Returns the second from which every window answers the offered rate with few failures."""
    served_second = None
    for index, window in reversed(list(enumerate(list_windows(entries)))):
        answered_rate = statistics.mean(entry["answered_count"] for entry in window)
        has_failures = compute_failed_fraction(window) > MAX_FAILED_FRACTION
        if has_failures or answered_rate < MIN_SERVED_FRACTION * requests_per_second:
            break
        served_second = index
    return served_second


def find_longest_period(samples: list[Document], end_second: float, is_active: Callable[[Document], bool]) -> float:
    """Returns the most seconds from an active sample to the next one that is not."""
    starts = [(state, next(group)["second"]) for state, group in itertools.groupby(samples, is_active)]
    periods = itertools.pairwise([*starts, (False, end_second)])
    return float(max((end - start for (state, start), (_, end) in periods if state), default=0))
