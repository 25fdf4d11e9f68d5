"""Transactions on one hot item, over a slow network and with skewed clocks.

The temporary cluster has three nodes behind delaying proxies. Each run measures it without and with skew. A cluster
given by --endpoints is measured as it is. The target is 5,000 commits/s, within 10% of the rate without skew, and no
error.
"""

import argparse

from cluster import (
    Summary,
    Topology,
    add_endpoints_argument,
    create_parser,
    create_table_name,
    print_runs,
    start_cluster,
)


def measure_rate(options: argparse.Namespace, skew_ms: float) -> Summary:
    command = f"hot-item --tables={create_table_name()} --warmup=2 --duration={options.duration}"
    command += f" --concurrency={options.concurrency}"
    command += f" --variant {options.variant}" if options.variant else ""
    command += f" --stream {options.stream}" if options.stream else ""
    with start_cluster(options, options.node_options.split(), Topology(3, options.round_trip_ms, skew_ms)) as cluster:
        summary = cluster.run_bench(command)
    step = summary["steps"][0]
    transactions = step["classes"]["transact_write"]
    # A commit writes two items. The plain increments of the mixed variant write one.
    increment_count = step["classes"].get("update_item", {"count": 0})["count"]
    return {
        "commits_per_second": round((step["item_writes_per_second"] - increment_count / options.duration) / 2),
        "p50_ms": transactions["p50_ms"],
        "p99_ms": transactions["p99_ms"],
        "errors": summary["errors"]["by_type"],
        "verified": summary["verified"],
    }


def measure_run(options: argparse.Namespace) -> Summary:
    results = {"as_given" if options.endpoints else "unskewed": measure_rate(options, 0)}
    if options.skew_ms and not options.endpoints:
        results["skewed"] = measure_rate(options, options.skew_ms)
    rates = [result["commits_per_second"] for result in results.values()]
    has_errors = any(result["errors"] for result in results.values())
    return {**results, "is_target_met": rates[-1] >= max(5000, 0.9 * rates[0]) and not has_errors}


def main() -> None:
    parser = create_parser(__doc__, memory_mib=1024)
    add_endpoints_argument(parser)
    parser.add_argument("--round-trip-ms", type=float, default=2, help="the delay that the proxies add")
    parser.add_argument("--skew-ms", type=float, default=500, help="the difference between the outermost clocks")
    parser.add_argument("--variant", choices=["mixed", "non-commuting"], help="see docs/reference/benchmarks.md")
    parser.add_argument("--stream", choices=["keys-only", "both-images"], help="gives the table a stream")
    parser.add_argument("--concurrency", type=int, default=256, help="the number of clients")
    parser.add_argument("--duration", type=int, default=20, help="seconds of each measurement")
    parser.add_argument("--node-options", default="", help="for example --node-options=--fail-fast-conflicts")
    print_runs(parser, measure_run)


if __name__ == "__main__":
    main()
