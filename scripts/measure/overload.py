"""Offers `purlane` at multiples of its peak rate, and reports the goodput, the recovery time and the peak RSS."""

import statistics
import time

from cluster import Cluster, create_parser, print_timeline, select_seconds, start_cluster

STEP_SECONDS = 10
NORMAL_LOAD_FRACTION = 0.5
# Fewer clients make smaller batches, and understate the peak.
PEAK_CONCURRENCY = 2048
ITEM_WRITES_PER_REQUEST = 0.48


def measure_overload(cluster: Cluster, peak_rate: float, multiple: float) -> None:
    """Runs one step of normal load, two of overload and one of normal load."""
    options, start_time = cluster.options, int(time.time()) + 5
    factors = [NORMAL_LOAD_FRACTION, multiple, multiple, NORMAL_LOAD_FRACTION]
    rates = ",".join(f"{peak_rate * factor:.0f}" for factor in factors)
    summary = cluster.run_bench(
        f"purlane --rate={rates} --duration={STEP_SECONDS} --start-at={start_time} "
        f"--concurrency={options.concurrency} --max-attempts={options.max_attempts} --max-backlog=0.1 "
        "--connect-at-once"
    )
    before, during, after = (
        select_seconds(summary, start_time + first_step * STEP_SECONDS, start_time + end_step * STEP_SECONDS)
        for first_step, end_step in [(0, 1), (1, 3), (3, 4)]
    )
    if options.timeline:
        print_timeline(summary, start_time)
    goodput = statistics.mean(second["answered_count"] for second in during)
    write_goodput = statistics.mean(second["item_write_count"] for second in during)
    refusal_rate = summary["errors"]["error_response_count"] / len(during)
    # Recovery ends with the first second that has no failure, and a median within twice the worst of the first step.
    max_median_ms = 2 * max(second["p50_ms"] for second in before[1:])
    is_recovered = [second["failed_count"] == 0 and second["p50_ms"] <= max_median_ms for second in after]
    recovery_seconds = is_recovered.index(True) if any(is_recovered) else f"over {STEP_SECONDS}"
    print(
        f"{multiple}x: goodput {goodput:.0f}/s ({goodput / peak_rate:.0%} of the peak), "
        f"item writes {write_goodput / (ITEM_WRITES_PER_REQUEST * peak_rate):.0%} of the peak, "
        f"median {statistics.median(second['p50_ms'] for second in during):.0f} ms, "
        f"refused by the nodes {refusal_rate:.0f}/s, answered or refused {(goodput + refusal_rate) / peak_rate:.1f}x, "
        f"never sent {summary['dropped_count'] / len(during):.0f}/s, recovery {recovery_seconds} s, "
        f"peak RSS {cluster.read_peak_rss_mib()} of {options.memory_mib} MiB, verified {summary['verified']}"
    )


def run_measurement() -> None:
    parser = create_parser(__doc__, memory_mib=1024)
    parser.add_argument("--multiples", type=float, nargs="+", default=[2, 5], help="offered rates, in peaks")
    parser.add_argument("--concurrency", type=int, default=16_000, help="the most requests in flight")
    parser.add_argument("--max-attempts", type=int, default=1, help="tries of each call")
    parser.add_argument("--timeline", action="store_true", help="print every second")
    parser.add_argument("--peak-rate", type=float, help="requests per second, instead of the measured peak")
    options = parser.parse_args()
    with start_cluster(options) as cluster:
        # The table spreads over the nodes during this run, which therefore understates the peak.
        cluster.measure_peak_rate()
        for multiple in options.multiples:
            peak_rate = options.peak_rate or cluster.measure_peak_rate(PEAK_CONCURRENCY)
            print(f"peak: {peak_rate:.0f} requests/s")
            measure_overload(cluster, peak_rate, multiple)


if __name__ == "__main__":
    run_measurement()
