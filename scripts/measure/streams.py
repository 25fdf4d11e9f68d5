"""Runs `purlane` on three nodes with each kind of stream, at a fixed rate and then in a closed loop.

One consumer follows the first shard at the fixed rate. A record's lag is the time from its commit timestamp, which is
the wall clock on one machine, until the consumer has its page.
"""

import argparse
import re
import time
from concurrent.futures import ThreadPoolExecutor

from client import RawClient
from cluster import MIB, Cluster, Summary, Topology, create_parser, print_runs, start_cluster, wait_until
from purlane import read_cpu_sample

POLL_SECONDS = 0.01
WARMUP_SECONDS = 3


def follow_shard(client: RawClient, arn: str, end_time: float) -> list[float]:
    """Returns the lag of each record in milliseconds. It does not decode the pages, which would take too long."""
    shard_id = client.call_operation("DescribeStream", {"StreamArn": arn})["StreamDescription"]["Shards"][0]["ShardId"]
    parameters = {"StreamArn": arn, "ShardId": shard_id, "ShardIteratorType": "LATEST"}
    iterator = client.call_operation("GetShardIterator", parameters)["ShardIterator"]
    lags_ms: list[float] = []
    while iterator and time.time() < end_time:
        status, body = client.send_signed_request(*client.sign_request("GetRecords", {"ShardIterator": iterator}))
        received_ns = time.time_ns()
        if status == 200:
            lags_ms += [(received_ns - int(text)) / 1e6 for text in re.findall(rb'"eventID":"(\d+)', body)]
            match = re.search(rb'"NextShardIterator":"([^"]*)', body[-1000:])
            iterator = match and match[1].decode()
        time.sleep(POLL_SECONDS)
    return lags_ms


def enable_stream(client: RawClient, view_type: str) -> str:
    table = {"TableName": "purlane"}
    specification = {"StreamEnabled": True, "StreamViewType": view_type}
    response = client.call_operation("UpdateTable", {**table, "StreamSpecification": specification})
    wait_until(lambda: client.call_operation("DescribeTable", table)["Table"]["TableStatus"] == "ACTIVE", "the stream")
    return str(response["TableDescription"]["LatestStreamArn"])


def measure_load(cluster: Cluster, load_flag: str, arn: str | None) -> Summary:
    """Runs one step, with a consumer if `arn` is given."""
    duration, start_time = cluster.options.duration, int(time.time()) + 2
    schedule = f"--warmup={WARMUP_SECONDS} --duration={duration} --start-at={start_time}"
    bench = cluster.start_bench(f"purlane --phases=run,verify {load_flag} {schedule}")
    time.sleep(start_time + WARMUP_SECONDS - time.time())
    with ThreadPoolExecutor(1) as executor:
        first_time, first_totals = read_cpu_sample(cluster)
        consumer = arn and executor.submit(follow_shard, RawClient(cluster.endpoints[0]), arn, first_time + duration)
        time.sleep(duration)
        last_time, last_totals = read_cpu_sample(cluster)
    step = cluster.finish_bench(bench)["steps"][0]
    write_rate = step["item_writes_per_second"]
    result = {
        "item_writes_per_second": round(write_rate),
        "cpu_us_per_write": round((last_totals - first_totals).total() / 1e3 / (last_time - first_time) / write_rate),
        "put_p50_p99_ms": [round(step["classes"]["put_item"][name], 1) for name in ("p50_ms", "p99_ms")],
    }
    if consumer and (lags_ms := sorted(consumer.result())):
        result["lag_p50_p99_ms"] = [round(lags_ms[int(len(lags_ms) * fraction)]) for fraction in (0.5, 0.99)]
    return result


def measure_view_type(options: argparse.Namespace, view_type: str) -> Summary:
    with start_cluster(options, topology=Topology.divide_cores(options, node_count=3)) as cluster:
        cluster.run_bench(f"purlane --players={options.players} --phases=create,fill")
        arn = None if view_type == "none" else enable_stream(RawClient(cluster.endpoints[0]), view_type)
        return {
            "fixed_rate": measure_load(cluster, f"--write-rate={options.write_rate}", arn),
            "closed_loop": measure_load(cluster, f"--concurrency={options.concurrency}", None),
            "stream_mib": sum(stream["size_bytes"] for stream in cluster.query_json("status")["streams"]) // MIB,
        }


def measure_run(options: argparse.Namespace) -> Summary:
    return {view_type: measure_view_type(options, view_type) for view_type in options.view_types.split(",")}


if __name__ == "__main__":
    parser = create_parser(__doc__)
    parser.add_argument("--view-types", default="none,KEYS_ONLY,NEW_AND_OLD_IMAGES", help="`none` has no stream")
    parser.add_argument("--write-rate", type=int, default=6_000, help="item writes/s of the first step")
    parser.add_argument("--concurrency", type=int, default=256, help="clients of the closed loop")
    parser.add_argument("--players", type=int, default=600, help="each has about 140 KB of items")
    parser.add_argument("--duration", type=int, default=8, help="seconds of each step")
    print_runs(parser, measure_run)
