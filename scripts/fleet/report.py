"""Combines the result files of scripts/load-test, and prints each run's measurements and verdicts."""

import argparse
import re
import statistics
import sys
from collections import Counter, defaultdict
from pathlib import Path

from database import Document
from generator import merge_summaries
from phases import OVERLOAD_FACTORS
from results import SUFFIX, count_requests, is_clean, is_rate_held, load_results
from time_table import MEAN_ITEM_BYTES, Step, compute_quantile, count_items, format_time_table
from timeline import compute_quantile_ms, find_longest_period, find_served_second, format_recovery

SPLIT_WRITE_RATE = 500
# Load counts as spread while no machine leads more than this multiple of the mean, plus one leaf at its limit.
MAX_IMBALANCE = 1.5
COST_COUNTERS = ["peer_sent_frames_total", "peer_sent_messages_total", "peer_writes_total", "log_syncs_total"]
EVENT_COUNTERS = ["splits_total", "migrations_total", "elections_won_total", "peer_disconnects_total"]
LISTED_MACHINE_COUNT = 3
LISTED_PROBLEM_COUNT = 8


def compute_cpu_percent(record: Document, counter: str) -> float:
    return float(100 * record["metrics"].get(counter, 0) / record["metrics"]["all_ticks_total"])


def print_cpu(role: str, records: list[Document]) -> None:
    if not records:
        return
    shares = {
        "busy": [100 - compute_cpu_percent(record, "idle_ticks_total") for record in records],
        "nodes": [compute_cpu_percent(record, "node_ticks_total") for record in records],
        "steal": [compute_cpu_percent(record, "steal_ticks_total") for record in records],
    }
    parts = [f"{name} {statistics.median(values):.1f} / {max(values):.1f}" for name, values in shares.items()]
    print(f"CPU of the {role} in percent, median / highest: {', '.join(parts)}")


def print_metrics(records: list[Document], step: Document, answered_count: int, is_detailed: bool) -> None:
    records = [record for record in records if "all_ticks_total" in record.get("metrics", {})]
    if not records:
        return
    print_cpu("servers", [record for record in records if record["is_server"]])
    print_cpu("clients", [record for record in records if not record["is_server"]])
    controller_machines = step.get("cluster", {}).get("controller_machines", [])[:1]
    print_cpu("controller's machine", [record for record in records if record["machine_index"] in controller_machines])
    totals: Counter[str] = Counter()
    for record in records:
        totals.update(record["metrics"])
    if answered_count:
        names = [name for name in totals if name.endswith("_sent_packets_total")] + COST_COUNTERS
        parts = [f"{name.removesuffix('_total')} {totals[name] / answered_count:.2f}" for name in names]
        print(f"For each request: {', '.join(parts)}")
    if disks := [record["metrics"].get("disk_used_bytes", 0) / 1e9 for record in records if record["is_server"]]:
        max_gb = max(record["max_disk_bytes"] for record in records) / 1e9
        print(f"Disk use in GB: mean {statistics.mean(disks):.1f}, fullest {max(disks):.1f}, at any time {max_gb:.1f}")
    print("Events:", ", ".join(f"{name.removesuffix('_total')} {totals[name]}" for name in EVENT_COUNTERS))
    for name in sorted(totals) if is_detailed else []:
        values = [record["metrics"].get(name, 0) for record in records]
        print(f"  {name}: sum {totals[name]}, median {statistics.median(values):.0f}, highest {max(values)}")


def print_share_rates(records: list[Document], step: Document) -> None:
    """Prints the speed of a fill or a verification."""
    if seconds := sorted(record["share_seconds"] for record in records if "share_seconds" in record):
        server_count = sum(record["is_server"] for record in records)
        item_rate = count_items(records) / server_count / max(step["seconds"], 1)
        print(
            f"{count_items(records)} items; for each server: {item_rate:.0f} items/s, "
            f"{item_rate * MEAN_ITEM_BYTES / 1e6:.1f} MB/s. "
            f"The shares took {seconds[0]} to {seconds[-1]} s, with a median of {statistics.median(seconds):.0f}"
        )


def print_slowest_generators(records: list[Document]) -> None:
    rows = [
        (
            step["failed_call_count"] + step["dropped_count"],
            step["classes"]["get_item"]["p99_ms"],
            record["machine_index"],
        )
        for record in records
        for summary in record.get("summaries", [])
        for step in summary["steps"][:1]
        if "get_item" in step["classes"]
    ]
    if rows:
        worst_rows = sorted(rows, reverse=True)[:LISTED_MACHINE_COUNT]
        parts = [
            f"machine {index} {p99_ms:.0f} ms ({failed_count} failed)" for failed_count, p99_ms, index in worst_rows
        ]
        print(
            f"GetItem p99 of a generator: median {statistics.median(row[1] for row in rows):.0f} ms; {', '.join(parts)}"
        )


def print_lags(records: list[Document]) -> None:
    lags: dict[str, list[float]] = defaultdict(list)
    for record in records:
        for name, values in record.get("lags", {}).items():
            lags[name] += values
    for name, values in lags.items():
        quantiles = " / ".join(f"{compute_quantile(values, quantile):.0f}" for quantile in (0.5, 0.99, 1))
        print(f"{name} in {len(values)} samples of the nodes, p50 / p99 / highest: {quantiles}")


def print_timeline(entries: list[Document]) -> None:
    print("  second  answered  item writes  failed  p50 ms  p99 ms")
    for entry in entries:
        counts = (
            f"{entry['second']:8}{entry['answered_count']:10}{entry['item_write_count']:13}{entry['failed_count']:8}"
        )
        print(f"{counts}{compute_quantile_ms(entry, 0.5):8.0f}{compute_quantile_ms(entry, 0.99):8.0f}")


def print_overload(summary: Document) -> None:
    steps, entries = summary["steps"], summary["timeline"]
    step_seconds = round(steps[0]["duration_seconds"])
    peak_rate = steps[0]["offered_requests_per_second"] / OVERLOAD_FACTORS[0]
    for factor in sorted({factor for factor in OVERLOAD_FACTORS if factor > 1}):
        indexes = [index for index, step_factor in enumerate(OVERLOAD_FACTORS) if step_factor == factor]
        goodput = statistics.mean(steps[index]["requests_per_second"] for index in indexes)
        sent_count = statistics.mean(steps[index]["request_count"] - steps[index]["dropped_count"] for index in indexes)
        after = entries[(indexes[-1] + 1) * step_seconds :][:step_seconds]
        print(
            f"Offered {factor}x the peak: sent {sent_count / step_seconds / peak_rate:.1f}x, "
            f"goodput {goodput / peak_rate:.0%}, {format_recovery(entries[:step_seconds], after)}"
        )


def print_findings(step: Document, summary: Document) -> None:
    """Prints what a phase is there to measure. `summary` is the merged one of its first workload."""
    entries = [entry for entry in summary["timeline"] if entry["second"] < step["warmup_seconds"] + step["seconds"]]
    if step["phase"] in ("search", "hold"):
        is_held = is_rate_held(count_requests([summary]), step["write_rate"] * step["seconds"])
        print(f"{step['write_rate']:.0f} item writes/s are {'held' if is_held else 'NOT held'}")
    if step["phase"] == "overload":
        print_overload(summary)
    if step["phase"] in ("new-table", "warm-table"):
        offered_rate = summary["steps"][0]["request_count"] / step["seconds"]
        print(f"The offered rate is served from second={find_served_second(entries, offered_rate)}")
    if "active_leaf_count" in step:
        print(f"At least {step['active_leaf_count']} of {step['leaf_count']} leaves take traffic")
    if (fault_second := step.get("kill_second", step.get("repair", {}).get("loss_second"))) is not None:
        index = max(0, int(fault_second))
        print(f"Fault at second {fault_second}: {format_recovery(entries[:index], entries[index:])}")
    if "repair" in step:
        print(f"Fully replicated after repair_seconds={step['repair'].get('repair_seconds')}")
    if samples := step.get("heat_samples"):
        hot_seconds = find_longest_period(samples, step["seconds"], has_hot_leaf)
        uneven_seconds = find_longest_period(samples, step["seconds"], has_hot_machine)
        print(
            f"Longest time with a leaf over its limit: {hot_seconds:.1f} s; with a hot machine: {uneven_seconds:.1f} s"
        )


def has_hot_leaf(sample: Document) -> bool:
    return bool(sample["max_leaf_write_rate"] > SPLIT_WRITE_RATE)


def has_hot_machine(sample: Document) -> bool:
    return bool(sample["max_machine_write_rate"] > MAX_IMBALANCE * sample["mean_machine_write_rate"] + SPLIT_WRITE_RATE)


def print_step(records: list[Document], first_start_at: int, options: argparse.Namespace) -> Step:
    """`records` has each machine's record of one step. Returns them with their merged summary."""
    step = {name: value for record in records for name, value in record.items() if value != {}}
    is_detailed = step["phase"] in options.details
    offset = step["start_at"] - first_start_at
    print(f"\n## {step['phase']}: {step['seconds']} s from second {offset}, {len(records)} machines")
    summaries = defaultdict(list)
    for summary in (summary for record in records for summary in record.get("summaries", []) if summary["steps"]):
        summaries[summary["workload"]].append(summary)
    merged_summaries = []
    for workload, workload_summaries in summaries.items():
        merged, text = merge_summaries(options.coppice, workload_summaries)
        merged_summaries.append(merged)
        # The result files omit the gaps between writes.
        text = re.sub(r"Longest gap.*\n", "", text)
        print(f"{workload} from {len(workload_summaries)} generators. {text}")
        if is_detailed:
            print_timeline(merged["timeline"])
    if merged_summaries:
        print_findings(step, merged_summaries[0])
    for sample in step.get("heat_samples", []) if is_detailed else []:
        print(f"  {sample}")
    print_share_rates(records, step)
    print_slowest_generators(records)
    print_lags(records)
    print_metrics(records, step, count_requests(merged_summaries).get("answered_count", 0), is_detailed)
    for workload, verdict in step.get("verdicts", {}).items():
        print(f"Verdict on {workload}: {verdict['text']}")
    print("Afterwards:", ", ".join(f"{name}={value}" for name, value in step.get("cluster", {}).items()))
    print(f"Longest lifetime of an intent so far: {max(record['max_intent_ms'] for record in records) / 1000:.1f} s")
    if machine_indexes := [record["machine_index"] for record in records if record["stopped_node_count"]]:
        print(f"NODES STOPPED BY THEMSELVES on machine_indexes={machine_indexes}")
    return Step(records, next(iter(merged_summaries), None))


def print_run(paths: list[Path], options: argparse.Namespace) -> bool:
    """Returns whether nothing was wrong, and each verification has a verdict."""
    max_bytes = max(path.stat().st_size for path in paths)
    print(f"# {paths[0].name.removesuffix(SUFFIX)}: {len(paths)} result files of at most {max_bytes} bytes")
    steps = defaultdict(list)
    problems: Counter[str] = Counter()
    for results in map(load_results, paths):
        problems.update({re.sub(r"\b[0-9a-f]*\d\w*|\d+", "N", line) for line in results["log_problems"]})
        header = {name: results.get(name, {}) for name in ("machine_index", "is_server", "disk_rates")}
        for record in results["steps"]:
            steps[record["start_at"]].append(record | header)
    if printed_steps := [print_step(steps[start_at], min(steps), options) for start_at in sorted(steps)]:
        print(f"\n## Where the time goes\n\n{format_time_table(printed_steps, options.link_rate)}\n")
    for line, count in problems.most_common(LISTED_PROBLEM_COUNT):
        print(f"Logged on {count} machines: {line}")
    verifications = [records for records in steps.values() if records[0]["phase"] == "verify"]
    has_verdicts = all(any("verdicts" in record for record in records) for records in verifications)
    return has_verdicts and all(map(is_clean, steps.values()))


def print_report() -> None:
    parser = argparse.ArgumentParser("load-test-report", description=__doc__)
    parser.add_argument("directory", type=Path, help="holds the output directories of all machines")
    parser.add_argument("--coppice", type=Path, default="coppice", help="the program")
    parser.add_argument("--name", default="*", help="the run (default: all)")
    parser.add_argument("--details", nargs="+", default=[], metavar="PHASE", help="adds every second and every metric")
    parser.add_argument("--link-rate", type=float, metavar="MB/S", help="of one machine, for the limit of a phase")
    options = parser.parse_args()
    runs = defaultdict(list)
    for path in sorted(options.directory.rglob(f"{options.name}{SUFFIX}")):
        runs[path.name].append(path)
    if not runs:
        parser.error(f"directory={options.directory} has no file {options.name}{SUFFIX}")
    verdicts = [print_run(paths, options) for paths in runs.values()]
    sys.exit(0 if all(verdicts) else 1)


if __name__ == "__main__":
    print_report()
