"""The growth of a few counters during a step, from which the report derives any prefix of that step."""

import bisect
import itertools
import math
from collections.abc import Mapping, Sequence

CLOCK = "clock_milliseconds_total"
MAX_INTERVAL_COUNT = 24
COUNTER_NAMES = [
    CLOCK,
    *(f"{name}_ticks_total" for name in ("all", "node", "generator", "other_process")),
    *(f"{name}_ticks_total" for name in ("softirq", "steal", "iowait", "idle")),
    *(f"{name}_milliseconds_total" for name in ("cpu_pressure", "io_pressure", "device_busy", "log_sync")),
    *(f"{name}_milliseconds_total" for name in ("log_stall", "checkpoint_stall", "compaction_stall")),
    *(f"{name}_bytes_total" for name in ("device_read", "device_written", "peer_sent", "log_written")),
    "probe_microseconds_total",
    "probes_total",
]
# Rounding bytes to this unit halves the size of a compressed series.
BYTE_UNIT = 100_000

TimeSeries = dict[str, list[int]]


def build_time_series(samples: Sequence[Mapping[str, float]]) -> TimeSeries:
    """Returns each counter's growth in at most `MAX_INTERVAL_COUNT` intervals between the first and last sample.

    A sample can lack the counters of a node that did not answer, and a restarted node counts from zero.
    """
    stride = max(1, math.ceil((len(samples) - 1) / MAX_INTERVAL_COUNT))
    series = {}
    for name in COUNTER_NAMES:
        growths, previous = [], samples[0].get(name)
        for sample in samples[1:]:
            value = sample.get(name, previous)
            growths.append(0 if value is None or previous is None else max(0, value - previous))
            previous = value
        unit = BYTE_UNIT if "_bytes_" in name else 1
        series[name] = [unit * round(sum(growths[i : i + stride]) / unit) for i in range(0, len(growths), stride)]
    return series


def sum_until(series: TimeSeries, seconds: float) -> dict[str, float]:
    """Returns each counter's growth in the first `seconds`, interpolated within the last interval."""
    ends = list(itertools.accumulate(series[CLOCK]))
    index = bisect.bisect_right(ends, 1000 * seconds)
    if index == len(ends):
        return {name: sum(growths) for name, growths in series.items()}
    fraction = 1 - (ends[index] - 1000 * seconds) / series[CLOCK][index]
    return {name: sum(growths[:index]) + fraction * growths[index] for name, growths in series.items()}
