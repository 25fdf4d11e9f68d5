"""Orders the Scan of a restored table among the clients' calls, by their wall clocks."""

import math
import re
from datetime import datetime

from record import Call

# A restore names a whole second, and the wall clocks of the clients and the nodes must agree within the remainder.
RESTORE_MARGIN_SECONDS = 1.5
# The bounds that a restore prints are by a node's wall clock, which must agree with the clients' within this.
BOUND_MARGIN_SECONDS = 0.5
# A time is refused if a bound is further from it.
MAX_BOUND_DISTANCE_SECONDS = 10
# The rest of that distance can be the intervals between restore points, and a part of a neighboring fault.
MIN_OUTAGE_SECONDS = 5
# Without a fault, a slow leader or the budget of the pause leaves no second further than this from an ordered one.
MAX_ORDERED_DISTANCE_SECONDS = 20


def is_refusal_justified(restore_time: int, bounds: list[float], outages: list[tuple[float, float]]) -> bool:
    """Returns whether one of `bounds` is too far from `restore_time`, and one of `outages` explains each such bound."""
    gaps = [sorted((bound, restore_time)) for bound in bounds if abs(bound - restore_time) > MAX_BOUND_DISTANCE_SECONDS]
    return bool(gaps) and all(
        any(min(end, gap_end) - max(start, gap_start) >= MIN_OUTAGE_SECONDS for start, end in outages)
        for gap_start, gap_end in gaps
    )


def is_unordered_refusal_justified(restore_time: int, refusal: str, outages: list[tuple[float, float]]) -> bool:
    """Returns whether `refusal` names an accepted time that is near `restore_time`, not counting the `outages`."""
    for text in re.findall(r"\d{4}-[\d-]+T[\d:]+Z", refusal.partition("the nearest accepted time")[2]):
        gap_start, gap_end = sorted((restore_time, datetime.fromisoformat(text).timestamp()))
        outage_seconds = sum(max(0, min(end, gap_end) - max(start, gap_start)) for start, end in outages)
        if gap_end - gap_start - outage_seconds <= MAX_ORDERED_DISTANCE_SECONDS:
            return True
    return False


def get_restore_interval(scan: Call) -> tuple[float, float]:
    """Returns the Unix time before which the restore must have every write, and that after which it must have none.

    Both must be near `restore_time`, and within the bounds that the restore printed.
    """
    assert scan.restore_time is not None
    lower_bound, upper_bound = scan.restore_bounds or (-math.inf, math.inf)
    return (
        max(scan.restore_time - RESTORE_MARGIN_SECONDS, lower_bound - BOUND_MARGIN_SECONDS),
        min(scan.restore_time + RESTORE_MARGIN_SECONDS, upper_bound + BOUND_MARGIN_SECONDS),
    )


def set_restore_starts(calls: list[Call]) -> None:
    """Makes each such Scan a read that starts with its restore interval."""
    for scan in calls:
        if scan.restore_time is not None:
            scan.start = {}
            start_time, _ = get_restore_interval(scan)
            for call in calls:
                if call.writes and call.unix_time < start_time:
                    scan.start[call.client] = max(call.start[call.client], scan.start.get(call.client, -math.inf))
