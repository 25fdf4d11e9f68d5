"""Requires that time to live deletes no item before its expiry time, and every item soon after it."""

EXPIRY_ATTRIBUTE = "expires"
ITEM_COUNT = 100
MAX_DELAY_SECONDS = 70


def build_expiry_times(unix_time: int, lifetime_seconds: int) -> dict[str, int]:
    """Returns the expiry time by key: ITEM_COUNT items have expired, and as many live for `lifetime_seconds`."""
    times = {"expired": unix_time - 1, "live": unix_time + lifetime_seconds}
    return {f"{kind}-{index}/item": expiry_time for kind, expiry_time in times.items() for index in range(ITEM_COUNT)}


def find_expiry_error(expiry_times: dict[str, int], keys: set[str], start_time: float, end_time: float) -> str | None:
    """Checks the `keys` of a Scan that ran from `start_time` to `end_time`."""
    if early_keys := sorted(key for key in expiry_times.keys() - keys if end_time < expiry_times[key]):
        return f"keys={early_keys} were deleted before their expiry time, at end_time={end_time:.1f}"
    if late_keys := sorted(key for key in keys if start_time > expiry_times[key] + MAX_DELAY_SECONDS):
        return f"keys={late_keys} exist more than max_delay_seconds={MAX_DELAY_SECONDS} after their expiry time"
    return None
