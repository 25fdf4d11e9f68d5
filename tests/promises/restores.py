"""Orders the Scan of a restored table among the clients' calls, by their wall clocks."""

import math

from record import Call

# A restore names a whole second, and the wall clocks of the clients and the nodes must agree within the remainder.
RESTORE_MARGIN_SECONDS = 1.5


def set_restore_starts(calls: list[Call]) -> None:
    """Makes each such Scan a read that starts RESTORE_MARGIN_SECONDS before its `restore_time`."""
    for scan in calls:
        if scan.restore_time is not None:
            scan.start = {}
            for call in calls:
                if call.writes and call.unix_time < scan.restore_time - RESTORE_MARGIN_SECONDS:
                    scan.start[call.client] = max(call.start[call.client], scan.start.get(call.client, -math.inf))
