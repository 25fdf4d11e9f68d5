"""The table that shows where the time of each phase goes, and why its last machines were last."""

import math
import re
import statistics
from collections import Counter
from collections.abc import Mapping
from dataclasses import dataclass

from database import Document
from phases import SLOTS_PER_PLAYER
from time_series import CLOCK, sum_until

MEAN_ITEM_BYTES = 2048
REPLICA_COUNT = 3
TAIL_QUANTILE = 0.9
# A machine is slower, or has more work, if it differs from the median machine by this factor.
OUTLIER_FACTOR = 1.1
LISTED_MACHINE_COUNT = 5
LISTED_REFUSAL_COUNT = 3
SHARE_OPERATIONS = {"fill": "BatchWriteItem", "verify": "Query"}

Counters = Mapping[str, float]


@dataclass(frozen=True)
class Step:
    records: list[Document]
    """Each machine's record."""
    summary: Document | None
    """The merged summary of the first workload."""


def compute_quantile(values: list[float], quantile: float) -> float:
    return sorted(values)[max(0, math.ceil(quantile * len(values)) - 1)]


def count_items(records: list[Document]) -> int:
    """Returns the items that a fill has written, or that a verification has read."""
    verified_counts = [record["verdicts"]["purlane"].get("item_count", 0) for record in records if "verdicts" in record]
    filled_counts = {index: count for record in records for index, count in record.get("filled_counts", {}).items()}
    item_count: int = max(verified_counts, default=sum(filled_counts.values()))
    return item_count or records[0]["player_count"] * SLOTS_PER_PLAYER


def get_end_seconds(record: Document) -> float | None:
    """Returns when this machine's own share or generator ended, if it had one."""
    seconds: float | None = record.get("share_seconds", record.get("end_seconds"))
    return seconds


def get_counters(record: Document, seconds: float) -> Counters:
    """Returns the counters of the first `seconds` of a fill or verification, and of the whole of any other step."""
    return sum_until(record["time_series"], seconds) if "time_series" in record else dict(record["metrics"])


def divide_counters(counters: Counters, name: str, total_name: str) -> float:
    return counters.get(name, 0) / max(counters.get(total_name, 0), 1)


def format_limit(records: list[Document], link_mb_per_second: float | None) -> str:
    """A fill sends and writes each item once for each replica. A verification reads and sends it once."""
    phase, servers = records[0]["phase"], [record for record in records if record["is_server"]]
    if phase not in SHARE_OPERATIONS:
        return "Fixed"
    copy_count, direction = (REPLICA_COUNT, "write") if phase == "fill" else (1, "read")
    server_bytes = copy_count * count_items(records) * MEAN_ITEM_BYTES / max(len(servers), 1)
    disk_rates = [rate for record in servers if (rate := record["disk_rates"].get(direction))]
    rates = {"disk": statistics.median(disk_rates or [0]), "link": 1e6 * (link_mb_per_second or 0)}
    return "; ".join(
        f"{server_bytes / rate:.0f} ({server_bytes / 1e9:.1f} GB at the {name}'s {rate / 1e6:.0f} MB/s)"
        for name, rate in rates.items()
        if rate
    )


def format_latency(step: Step, totals: Counters) -> str:
    """A fill and a verification have only the gateways' histograms, whose bucket bounds are printed."""
    if step.summary is not None:
        classes = step.summary["steps"][0]["classes"]
        names = [name for name in ("get_item", "put_item", "batch_write") if name in classes]
        return "; ".join(f"{name} {classes[name]['p50_ms']:.0f} / {classes[name]['p99_ms']:.0f}" for name in names)
    operation = SHARE_OPERATIONS.get(step.records[0]["phase"])
    pattern = re.compile(rf'requests_total\{{operation="{operation}",le="(.+)"\}}')
    counts = {float(match[1]): count for name, count in totals.items() if (match := pattern.fullmatch(name))}
    if not counts:
        return ""
    p50, p99 = (min(bound for bound in counts if counts[bound] >= share * counts[math.inf]) for share in (0.5, 0.99))
    return f"{operation} up to {1000 * p50:g} / {1000 * p99:g}"


def format_refusals(totals: Counters) -> str:
    counts = Counter({name.split('"')[1]: count for name, count in totals.items() if name.startswith("refusals_total")})
    return "; ".join(f"{name} {count:.0f}" for name, count in counts.most_common(LISTED_REFUSAL_COUNT)) or "0"


def build_column(step: Step, link_mb_per_second: float | None) -> dict[str, str]:
    records = step.records
    seconds = max(record["seconds"] for record in records)
    ends = [end for record in records if (end := get_end_seconds(record)) is not None] or [seconds]
    finished = [compute_quantile(ends, quantile) for quantile in (0.5, TAIL_QUANTILE, 1)]
    prefix: Counter[str] = Counter()
    totals: Counter[str] = Counter()
    for record in (record for record in records if record["is_server"]):
        prefix.update(get_counters(record, finished[1]))
        totals.update(record["metrics"])
    prefix["pure_idle_ticks_total"] = prefix["idle_ticks_total"] - prefix["iowait_ticks_total"]
    known_ticks = sum(prefix[f"{name}_ticks_total"] for name in ("node", "generator", "other_process", "steal", "idle"))
    prefix["kernel_ticks_total"] = max(0, prefix["all_ticks_total"] - known_ticks)

    def format_ratios(names: str, suffix: str, total_name: str, factor: float) -> str:
        ratios = (factor * divide_counters(prefix, f"{name}_{suffix}_total", total_name) for name in names.split())
        return "; ".join(f"{ratio:.1f}" if ratio < 10 else f"{ratio:.0f}" for ratio in ratios)

    def format_cpu(names: str) -> str:
        return format_ratios(names, "ticks", "all_ticks_total", 100)

    def format_time(names: str) -> str:
        return format_ratios(names, "milliseconds", CLOCK, 100)

    return {
        "Duration, s": str(seconds),
        "Limit, s": format_limit(records, link_mb_per_second),
        "50% / 90% / all machines had finished, s": " / ".join(f"{end:.0f}" for end in finished),
        "Request p50 / p99, ms": format_latency(step, totals),
        "CPU %, computing: nodes; generators": format_cpu("node generator"),
        "CPU %: other processes, such as a network tunnel; kernel threads": format_cpu("other_process kernel"),
        "CPU %: stolen by the host": format_cpu("steal"),
        "CPU %, idle: waiting for the disk; for other machines or requests": format_cpu("iowait pure_idle"),
        "CPU % in network interrupts, which is part of the above": format_cpu("softirq"),
        "Time % in which a task waited for: a CPU; the disk": format_time("cpu_pressure io_pressure"),
        "Time %: disk busy; log syncs": format_time("device_busy log_sync"),
        "Time % with writes held for: log; checkpoint; compaction": format_time(
            "log_stall checkpoint_stall compaction_stall"
        ),
        "MB/s of a server: disk writes; disk reads; sent to peers": format_ratios(
            "device_written device_read peer_sent", "bytes", CLOCK, 1e-3
        ),
        "Refusals in the whole phase": format_refusals(totals),
    }


def get_tail_rank(record: Document) -> float | None:
    """Returns the seconds of a machine's share or, in a step of fixed duration, its generator's highest p99 in ms."""
    classes = [step["classes"] for summary in record.get("summaries", [])[:1] for step in summary["steps"]]
    latencies = [latencies["p99_ms"] for step_classes in classes for latencies in step_classes.values()]
    rank: float | None = record.get("share_seconds", max(latencies, default=None))
    return rank


def measure_machine(record: Document) -> dict[str, float]:
    """Returns what can make a machine slow. Its speed covers its own share, and its work the whole step."""
    counters, metrics = get_counters(record, get_end_seconds(record) or 0), record["metrics"]
    return {
        "steal": divide_counters(counters, "steal_ticks_total", "all_ticks_total"),
        "idle": divide_counters(counters, "idle_ticks_total", "all_ticks_total"),
        "iowait": divide_counters(counters, "iowait_ticks_total", "all_ticks_total"),
        "probe": divide_counters(counters, "probe_microseconds_total", "probes_total"),
        "work": metrics.get("log_written_bytes_total", 0) + metrics.get("peer_sent_bytes_total", 0),
    }


def find_cause(record: Document, own: Counters, median: Counters) -> str:
    """`own` and `median` are results of `measure_machine`."""

    def compute_cost(measures: Counters) -> float:
        return measures["probe"] / max(1 - measures["steal"] - measures["iowait"], 0.01)

    if record["stopped_node_count"] or record.get("share_attempt_count", 1) > 1 or "kill_second" in record:
        return "a fault"
    factor, cause = max(
        (compute_cost(own) / max(compute_cost(median), 1), "a slower machine"),
        (own["work"] / max(median["work"], 1), "more work"),
    )
    if factor > OUTLIER_FACTOR:
        return cause
    return "waiting for others" if own["idle"] >= median["idle"] else "no outlier"


def describe_tail(records: list[Document]) -> list[str]:
    """Returns a line with the causes of the last tenth of the machines, and a line for each of the very last."""
    ranks = {record["machine_index"]: rank for record in records if (rank := get_tail_rank(record)) is not None}
    ranked = sorted((r for r in records if r["machine_index"] in ranks), key=lambda r: -ranks[r["machine_index"]])
    if not ranked:
        return []
    measures = [measure_machine(record) for record in ranked]
    median = {name: statistics.median(own[name] for own in measures) for name in measures[0]}
    tail_count = math.ceil(round((1 - TAIL_QUANTILE) * len(ranked), 6))
    causes = [find_cause(record, own, median) for record, own in zip(ranked[:tail_count], measures, strict=False)]
    unit = "s" if "share_seconds" in ranked[0] else "ms at p99"
    lines = [
        f"- {ranked[0]['phase']}, the last {tail_count}: "
        + ", ".join(f"{cause} {count}" for cause, count in Counter(causes).most_common())
        + f". The median machine: {statistics.median(ranks.values()):.0f} {unit}, steal {median['steal']:.0%}, "
        f"idle {median['idle']:.0%}"
    ]
    for record, own, cause in zip(ranked, measures, causes[:LISTED_MACHINE_COUNT], strict=False):
        lines.append(
            f"  - machine {record['machine_index']}, {ranks[record['machine_index']]:.0f} {unit}: {cause}; "
            f"steal {own['steal']:.0%}, idle {own['idle']:.0%} ({own['iowait']:.0%} for the disk), "
            f"CPU time of a fixed computation {own['probe'] / max(median['probe'], 1):.2f}x, "
            f"bytes logged and sent {own['work'] / max(median['work'], 1):.2f}x, "
            f"leads {record['metrics'].get('led_groups', 0)} groups"
        )
    return lines


def format_time_table(steps: list[Step], link_mb_per_second: float | None) -> str:
    """Returns Markdown with one column for each step. Shares are the servers' means until 90% had finished."""
    columns = [build_column(step, link_mb_per_second) for step in steps]
    rows = [["", *(step.records[0]["phase"] for step in steps)], ["---"] * (len(steps) + 1)]
    rows += [[label, *(column[label] for column in columns)] for label in columns[0]]
    lines = [f"| {' | '.join(row)} |" for row in rows]
    return "\n".join([*lines, "", *(line for step in steps for line in describe_tail(step.records))])
