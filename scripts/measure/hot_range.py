"""How fast a hot range splits and spreads, and what the other players notice.

`step` and `reads` offer `purlane` at once to a table of one leaf; `reads` leaves only the read limit in force. `viral`
and `ascending` run `coppice bench viral` on a table that already serves. The target is that no splittable leaf stays
over its limit for 3 s, and that in 10 s no node leads more than 1.5 times the mean load. The hot end of
ascending keys is one leaf, so it is exempt from both. `steady` is the control of `viral`: the same run without the
viral hash key, and then a closed loop that finds the peak rate.
"""

import argparse
import time
from collections import Counter
from dataclasses import dataclass

from cluster import (
    Cluster,
    Summary,
    Topology,
    add_endpoints_argument,
    create_parser,
    create_table_name,
    print_runs,
    select_leaves,
    sleep_until,
    start_cluster,
)

WRITE_LIMIT, READ_LIMIT = 500, 1500
PLAYER_COUNT = 400
WORKLOADS = {"viral": "viral", "ascending": "viral --variant ascending"}
ITEM_CLASSES = ["get_item", "put_item", "update_item", "delete_item"]
# A split shows estimated rates at first, so a state counts only once it has lasted this long.
CONFIRMATION_SECONDS = 1.0


@dataclass
class Observation:
    seconds: float
    is_over_limit: bool
    imbalance: float
    """The highest load that a node leads, as a multiple of the mean."""


def is_over_limit(leaf: Summary, traffic: str) -> bool:
    is_splittable = leaf["kind"] == "hash" or (leaf["item_count"] != 1 and traffic != "ascending")
    return is_splittable and (
        leaf["read_rate"] > READ_LIMIT or (traffic != "reads" and leaf["write_rate"] > WRITE_LIMIT)
    )


def observe_cluster(cluster: Cluster, table_name: str, options: argparse.Namespace, start_time: float) -> Observation:
    loads = [node["write_rate"] + node["read_rate"] / 8 for node in cluster.query_json("status")["nodes"]]
    leaves = cluster.list_leaves(table_name)
    # Rates lag, and a leaf splits as soon as they show its heat. Until they show the offered load, it counts as hot.
    is_lagging = sum(leaf["write_rate"] + leaf["read_rate"] for leaf in leaves) < options.rate
    has_hot_leaf = is_lagging or any(is_over_limit(leaf, options.traffic) for leaf in leaves)
    return Observation(time.time() - start_time, has_hot_leaf, max(loads) * len(loads) / max(sum(loads), 1))


def find_longest_period(states: list[tuple[float, bool]], starts_at_zero: bool) -> float:
    """Returns the seconds of the longest period from a true state to a false one that lasts."""
    longest_seconds = 0.0
    period: tuple[float, float] | None = (0.0, 0.0) if starts_at_zero else None
    for (seconds, is_active), (next_seconds, _) in zip(states, states[1:], strict=False):
        if is_active:
            is_continued = period and seconds - period[1] < CONFIRMATION_SECONDS
            period = (period[0] if period and is_continued else seconds, next_seconds)
            longest_seconds = max(longest_seconds, period[1] - period[0])
    return round(longest_seconds, 1)


def count_migrations(tree: Summary) -> dict[int, int]:
    """Returns how many leaves have each number of migrations in their ancestry."""
    ancestry: dict[int, tuple[int, int]] = {}
    for partition in sorted(tree["partitions"], key=lambda partition: partition["depth"]):
        parents = [ancestry[parent_id] for parent_id in partition["parent_ids"] if parent_id in ancestry]
        counts = (count + (group_id != partition["group_id"]) for group_id, count in parents)
        ancestry[partition["id"]] = (partition["group_id"], max(counts, default=0))
    return dict(sorted(Counter(ancestry[leaf["id"]][1] for leaf in select_leaves(tree)).items()))


def measure_run(options: argparse.Namespace) -> Summary:
    table_name, traffic = create_table_name(), options.traffic
    is_step = traffic in ("step", "reads")
    workload = WORKLOADS.get(traffic, "purlane")
    flags = f"--tables={table_name} --rate={options.rate} --round-trip-ms={options.round_trip_ms}"
    with start_cluster(options, topology=Topology(node_count=options.nodes)) as cluster:
        cluster.fill_single_leaf(table_name, PLAYER_COUNT)
        if not is_step:
            cluster.query_json("admin", "set-limits", table_name)
            cluster.run_bench(f"purlane {flags} --duration={options.warmup} --phases=run")
        start_time = int(time.time()) + 5
        flags += f" --duration={options.duration} --phases=run,verify --start-at={start_time}"
        bench = cluster.start_bench(f"{workload} {flags}")
        # The generator reads every item before its start, which must not split the leaf.
        sleep_until(start_time - 0.2)
        limits = ["--split-size=64MB", f"--split-read-rate={READ_LIMIT}"] if traffic == "reads" else []
        cluster.query_json("admin", "set-limits", table_name, *limits)
        first_leaf_count = len(cluster.list_leaves(table_name))
        observations = []
        sleep_until(start_time if is_step else start_time + 0.1 * options.duration)
        while time.time() < start_time + options.duration - 0.5:
            observations.append(observe_cluster(cluster, table_name, options, start_time))
            time.sleep(0.2)
        tree = cluster.query_json("tree", table_name)
        summary = cluster.finish_bench(bench)
        peak_rate = round(cluster.measure_peak_rate(256, table_name)) if traffic == "steady" else None
    split_seconds = find_longest_period([(entry.seconds, entry.is_over_limit) for entry in observations], is_step)
    spread_seconds = find_longest_period([(entry.seconds, entry.imbalance > 1.5) for entry in observations], is_step)
    step, leaves = summary["steps"][0], select_leaves(tree)
    return {
        "over_limit_seconds": split_seconds,
        "uneven_seconds": spread_seconds,
        "imbalance_by_second": list({int(entry.seconds): round(entry.imbalance, 2) for entry in observations}.values()),
        "leaf_counts": [first_leaf_count, len(leaves)],
        "range_leaf_count": sum(leaf["kind"] == "range" for leaf in leaves),
        "leaves_by_migration_count": count_migrations(tree),
        "item_writes_per_second": round(step["item_writes_per_second"]),
        "peak_requests_per_second": peak_rate,
        "other_players_item_p99_ms": max(step["classes"][name]["p99_ms"] for name in ITEM_CLASSES),
        "p99_ms": {name: latencies["p99_ms"] for name, latencies in step["classes"].items()},
        "p99_ms_by_second": [round(second["p99_ms"]) for second in summary["timeline"]],
        "other_players_within_limits": step["other_players_within_limits"],
        "errors": summary["errors"]["by_type"],
        "verified": summary["verified"],
        "is_target_met": split_seconds <= 3
        and (spread_seconds <= 10 or traffic == "ascending")
        and not summary["errors"]["by_type"],
    }


def main() -> None:
    parser = create_parser(__doc__, memory_mib=1024)
    add_endpoints_argument(parser)
    parser.add_argument("--traffic", choices=["step", "reads", "steady", *WORKLOADS], default="step", help="see above")
    parser.add_argument("--round-trip-ms", type=float, default=0, help="of --endpoints; raises the latency limits")
    parser.add_argument("--nodes", type=int, default=5, help="of the temporary cluster")
    parser.add_argument("--rate", type=int, default=10_000, help="requests per second")
    parser.add_argument("--duration", type=int, default=20, help="seconds of traffic")
    parser.add_argument("--warmup", type=int, default=8, help="seconds of earlier traffic; 300 fill the retry records")
    print_runs(parser, measure_run)


if __name__ == "__main__":
    main()
