"""What the kernel counts about this machine, and probes of its processor and disk."""

import contextlib
import mmap
import os
import time
from collections import Counter
from pathlib import Path

KERNEL_THREAD_PARENT_ID = 2
SECTOR_BYTES = 512
PROBE_LOOP_COUNT = 20_000
PROBE_BLOCK_BYTES = 4 << 20
PROBE_BLOCK_COUNT = 16


def read_process_ticks(node_process_ids: list[int]) -> dict[str, int]:
    """Returns the CPU time of the nodes, of this script with its generators, and of all other user processes."""
    counters: Counter[str] = Counter()
    for process_id in (int(name) for name in os.listdir("/proc") if name.isdecimal()):
        with contextlib.suppress(OSError):
            fields = Path(f"/proc/{process_id}/stat").read_bytes().rpartition(b")")[2].split()
            family_ids, ticks = (process_id, int(fields[1])), int(fields[11]) + int(fields[12])
            if process_id in node_process_ids:
                counters["node_ticks_total"] += ticks
                counters["node_resident_bytes"] += int(fields[21]) * mmap.PAGESIZE
            elif os.getpid() in family_ids:
                counters["generator_ticks_total"] += ticks + int(fields[13]) + int(fields[14])
            elif KERNEL_THREAD_PARENT_ID not in family_ids:
                counters["other_process_ticks_total"] += ticks
    return counters


def read_disk_counters(directory: Path) -> dict[str, int]:
    """Returns the counters of the block device that holds `directory`, if it has one."""
    device = directory.stat().st_dev
    for fields in map(str.split, Path("/proc/diskstats").read_text().splitlines()):
        if os.makedev(int(fields[0]), int(fields[1])) == device:
            return {
                "device_read_bytes_total": int(fields[5]) * SECTOR_BYTES,
                "device_written_bytes_total": int(fields[9]) * SECTOR_BYTES,
                "device_busy_milliseconds_total": int(fields[12]),
            }
    return {}


def read_kernel_counters(directory: Path, node_process_ids: list[int]) -> dict[str, float]:
    ticks = [int(field) for field in Path("/proc/stat").read_text().split()[1:9]]
    counters: dict[str, float] = {
        "clock_milliseconds_total": round(1000 * time.time()),
        "all_ticks_total": sum(ticks),
        "idle_ticks_total": ticks[3] + ticks[4],
        "iowait_ticks_total": ticks[4],
        "softirq_ticks_total": ticks[6],
        "steal_ticks_total": ticks[7],
    }
    for resource in ("cpu", "io"):
        # A kernel can lack pressure stall information.
        with contextlib.suppress(OSError):
            microseconds = Path("/proc/pressure", resource).read_text().split()[4].removeprefix("total=")
            counters[f"{resource}_pressure_milliseconds_total"] = int(microseconds) // 1000
    for line in Path("/proc/net/dev").read_text().splitlines()[2:]:
        interface, _, fields = line.strip().partition(":")
        counters[f"{interface}_sent_packets_total"] = int(fields.split()[9])
    return counters | read_disk_counters(directory) | read_process_ticks(node_process_ids)


def time_processor_probe() -> int:
    """Returns the microseconds of CPU time for a fixed computation, by which machines can be compared."""
    started_at = time.thread_time_ns()
    sum(number * number for number in range(PROBE_LOOP_COUNT))
    return (time.thread_time_ns() - started_at) // 1000


def measure_disk_rates(directory: Path) -> dict[str, int]:
    """Returns the bytes/s of sequential direct writes and reads, or nothing if `directory` has no direct I/O."""
    path, block, rates = directory / "disk-probe", mmap.mmap(-1, PROBE_BLOCK_BYTES), {}
    block.write(os.urandom(PROBE_BLOCK_BYTES))
    with contextlib.suppress(OSError), open(os.open(path, os.O_RDWR | os.O_CREAT | os.O_DIRECT), "rb") as file:
        for name, transfer in [("write", os.pwritev), ("read", os.preadv)]:
            started_at = time.monotonic()
            size_bytes = sum(transfer(file.fileno(), [block], i * len(block)) for i in range(PROBE_BLOCK_COUNT))
            os.fdatasync(file)
            rates[name] = round(size_bytes / (time.monotonic() - started_at))
    path.unlink(missing_ok=True)
    return rates
