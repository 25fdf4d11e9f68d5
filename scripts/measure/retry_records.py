"""Measures what retry records and tokens cost under `purlane --writes-only`, and then kills a node."""

import argparse
import time

from cluster import MIB, Cluster, Summary, create_parser, print_runs, select_seconds, sleep_until, start_cluster

WARMUP_SECONDS = 5
FAILOVER_SECONDS = 5


def read_totals(cluster: Cluster) -> dict[str, float]:
    return {
        "cpu_us": sum(1e6 * node.read_cpu_seconds() for node in cluster.nodes),
        "log_bytes": sum(node.read_metric("log_written_bytes_total") for node in cluster.nodes),
        "peer_bytes": sum(node.read_metric("peer_sent_bytes_total") for node in cluster.nodes),
        "page_reads": sum(node.read_metric("retry_index_page_reads_total") for node in cluster.nodes),
    }


def measure_run(options: argparse.Namespace) -> Summary:
    with start_cluster(options) as cluster:
        cluster.run_bench(f"purlane --players={options.players} --phases=create,fill")
        start_time = int(time.time()) + 3
        kill_time = start_time + WARMUP_SECONDS + options.duration
        bench = cluster.start_bench(
            f"purlane --writes-only --rate={options.rate} --start-at={start_time} --warmup=0 "
            f"--duration={kill_time + FAILOVER_SECONDS - start_time}"
        )
        sleep_until(start_time + WARMUP_SECONDS)
        initial_totals = read_totals(cluster)
        sleep_until(kill_time)
        result: Summary = {
            f"{name}_per_request": round((total - initial_totals[name]) / (options.rate * options.duration), 4)
            for name, total in read_totals(cluster).items()
        }
        result["index_mib"] = [round(node.read_metric("retry_index_bytes") / MIB, 1) for node in cluster.nodes]
        result["peak_rss_mib"] = cluster.read_peak_rss_mib()
        max(cluster.nodes, key=lambda node: node.read_metric("retry_index_bytes")).kill_process()
        summary = cluster.finish_bench(bench)
    steady_seconds = select_seconds(summary, start_time + WARMUP_SECONDS, kill_time - 1)
    failover_seconds = select_seconds(summary, kill_time, kill_time + FAILOVER_SECONDS)
    return result | {
        "median_p99_ms": sorted(second["p99_ms"] for second in steady_seconds)[len(steady_seconds) // 2],
        "lowest_rate": min(second["answered_count"] for second in steady_seconds),
        "failover_max_ms": [second["max_ms"] for second in failover_seconds],
        "failed_calls": summary["failed_call_count"] + summary["dropped_count"],
        "verified": summary["verified"],
    }


if __name__ == "__main__":
    parser = create_parser(__doc__)
    parser.add_argument("--rate", type=int, default=15_000, help="requests per second")
    parser.add_argument("--duration", type=int, default=30, help="seconds before the kill; 660 fill both indexes")
    parser.add_argument("--players", type=int, default=200, help="players, whose items should fit in memory")
    print_runs(parser, measure_run)
