"""Offers `purlane` at multiples of its peak rate, and reports the goodput, the recovery time and the peak RSS.

- Peak: the most answers per second that the same cluster gives in a closed loop just before, of three client counts.
- Offered: Poisson arrivals at the multiple of the peak for 20 s, between two steps at half the peak. They do not depend
  on the nodes. An arrival that finds all --concurrency connections busy for 20 ms is dropped and counts as failed.
- Goodput: the checked answers and the committed item writes per second of those 20 s, relative to the peak's. The
  request class with the least goodput shows whether the mix was kept.
- Reached the nodes: the share of the offered calls that was sent. Requests that wait for admission occupy the
  generator's connections, which lowers it.
- Latency: that of the answered calls from their arrival, as the median over the seconds.
- Recovery: the whole seconds after the overload until no further call fails, and a second's median is within twice
  the worst of the step before the overload.
"""

import statistics
import time

from cluster import Cluster, Summary, create_parser, print_timeline, select_seconds, start_cluster

STEP_SECONDS = 10
NORMAL_LOAD_FRACTION = 0.5
# Too few clients make small batches, and too many make cache misses.
PEAK_CONCURRENCIES = [512, 1024, 2048]


def measure_peak(cluster: Cluster) -> Summary:
    """Returns the summary of the fastest closed loop."""
    summaries = [
        cluster.run_bench(f"purlane --concurrency={concurrency} --warmup=2 --duration=6")
        for concurrency in PEAK_CONCURRENCIES
    ]
    rates = [round(summary["requests_per_second"]) for summary in summaries]
    print(f"peak: {max(rates)} requests/s, the best of {rates} with {PEAK_CONCURRENCIES} clients")
    return summaries[rates.index(max(rates))]


def compute_class_rate(steps: list[Summary], class_name: str) -> float:
    """Returns the answers per second of one request class."""
    answer_count = sum(step["classes"][class_name]["count"] for step in steps if class_name in step["classes"])
    return float(answer_count / sum(step["duration_seconds"] for step in steps))


def find_recovery_seconds(before: list[Summary], after: list[Summary]) -> int | None:
    max_median_ms = 2 * max(second["p50_ms"] for second in before[1:])
    for index, second in enumerate(after):
        if second["p50_ms"] <= max_median_ms and not any(later["failed_count"] for later in after[index:]):
            return index
    return None


def measure_overload(cluster: Cluster, peak: Summary, multiple: float) -> None:
    """Runs one step of normal load, two of overload and one of normal load."""
    options, start_time, peak_rate = cluster.options, int(time.time()) + 5, peak["requests_per_second"]
    factors = [NORMAL_LOAD_FRACTION, multiple, multiple, NORMAL_LOAD_FRACTION]
    rates = ",".join(f"{peak_rate * factor:.0f}" for factor in factors)
    summary = cluster.run_bench(
        f"purlane --rate={rates} --duration={STEP_SECONDS} --start-at={start_time} "
        f"--concurrency={options.concurrency} --max-attempts={options.max_attempts} --max-backlog=0.02 "
        "--connect-at-once"
    )
    before, during, after = (
        select_seconds(summary, start_time + first_step * STEP_SECONDS, start_time + end_step * STEP_SECONDS)
        for first_step, end_step in [(0, 1), (1, 3), (3, 4)]
    )
    if options.timeline:
        print_timeline(summary, start_time)
    goodput, write_goodput, offered_rate, drop_rate = (
        sum(step[name] for step in summary["steps"][1:3]) / (2 * STEP_SECONDS)
        for name in ["answered_count", "item_write_count", "request_count", "dropped_count"]
    )
    class_shares = {
        name: compute_class_rate(summary["steps"][1:3], name) / compute_class_rate(peak["steps"], name)
        for name in peak["steps"][0]["classes"]
    }
    least_class = min(class_shares, key=lambda name: class_shares[name])
    sent_rate = offered_rate - drop_rate
    p50_ms, p99_ms = (statistics.median(second[name] for second in during) for name in ["p50_ms", "p99_ms"])
    recovery_seconds = find_recovery_seconds(before, after)
    print(
        f"{multiple:g}x: goodput {goodput / peak_rate:.0%} of the peak's requests "
        f"and {write_goodput / peak['item_writes_per_second']:.0%} of its item writes "
        f"(least: {least_class} {class_shares[least_class]:.0%}), "
        f"recovery {f'over {STEP_SECONDS}' if recovery_seconds is None else recovery_seconds} s\n"
        f"  offered {offered_rate:.0f}/s, reached the nodes {sent_rate / offered_rate:.0%} "
        f"({sent_rate / peak_rate:.1f}x the peak), answered {goodput:.0f}/s with p50 {p50_ms:.0f} ms "
        f"and p99 {p99_ms:.0f} ms\n"
        f"  failed tries {summary['errors']['by_type']}, "
        f"peak RSS {cluster.read_peak_rss_mib()} of {options.memory_mib} MiB, verified {summary['verified']}",
        flush=True,
    )


def run_measurement() -> None:
    parser = create_parser(__doc__)
    parser.add_argument("--multiples", type=float, nargs="+", default=[2, 5], help="offered rates, in peaks")
    parser.add_argument("--concurrency", type=int, default=16_000, help="the most requests in flight")
    parser.add_argument("--max-attempts", type=int, default=1, help="tries of each call")
    parser.add_argument("--timeline", action="store_true", help="print every second")
    options = parser.parse_args()
    with start_cluster(options) as cluster:
        # The table spreads over the nodes during this run, which therefore understates the peak.
        cluster.measure_peak_rate()
        for multiple in options.multiples:
            measure_overload(cluster, measure_peak(cluster), multiple)


if __name__ == "__main__":
    run_measurement()
