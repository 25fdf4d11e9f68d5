"""Drives a cluster and records what is sent and received, for checker.py.

Run `create` once, `load` on each client machine until SIGTERM or --duration, and `final` once, after every `load`
has exited and every fault has ended. Then run `restored` after each `coppice restore --time T --table-suffix -T`.
`probe` records nothing, and fails unless every endpoint serves all its calls for --duration. `expiry` records nothing
either, and checks time to live with items that live for --duration. `indexes`, `streams` and `order` run beside
`load`, and check secondary indexes, streams and the order of a stream's records by themselves.
"""

import argparse
import gzip
import resource
import signal
import sys
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from expiry import EXPIRY_ATTRIBUTE, build_expiry_times, find_expiry_error
from indexes import IndexCheck, build_indexed_table, check_idle_indexes
from order import OrderCheck, build_ordered_table
from progress import probe_endpoint
from record import (
    LARGE_HASH_KEY,
    REQUEST_LIFETIME_SECONDS,
    Call,
    Json,
    encode_call,
    get_item_key,
    get_returned_items,
    get_table_name,
)
from sdk import Endpoints, Sdk, Signer, VectorClock
from streams import SHORT_RETENTION_SECONDS, StreamCheck, build_streamed_table
from workload import SharedState, Worker, build_table_definition, encode_key

FINAL_TIMEOUT_SECONDS = 60
PADDING_ITEM_COUNT = 20_000
MAX_BATCH_SIZE = 25


def require_success(sdk: Sdk, operation: str, request: Json) -> None:
    result = sdk.execute_call(Call(operation), request).get_result()
    if result.status != 200:
        sys.exit(f"{operation} failed: status={result.status}, response={result.response}")


def create_table(sdk: Sdk, table: str, limits: Json) -> None:
    require_success(sdk, "CreateTable", build_table_definition(table))
    require_success(sdk, "set_limits", {"table": table, **limits})


def create_feed_tables(sdk: Sdk, table: str) -> None:
    require_success(sdk, "CreateTable", build_indexed_table(f"{table}-indexed"))
    require_success(sdk, "set_limits", {"table": f"{table}-indexed", "size_bytes": 1024, "write_rate": 5})
    for name in (f"{table}-streamed", f"{table}-streamed-trimmed"):
        require_success(sdk, "CreateTable", build_streamed_table(name))
        require_success(sdk, "set_limits", {"table": name, "size_bytes": 16 * 1024, "write_rate": 5})
    options = {"retention_seconds": SHORT_RETENTION_SECONDS}
    require_success(sdk, "set_stream", {"table": f"{table}-streamed-trimmed", "options": options})
    name = f"{table}-ordered"
    require_success(sdk, "CreateTable", build_ordered_table(name))
    require_success(sdk, "set_limits", {"table": name, "size_bytes": 8 * 1024, "write_rate": 5})
    require_success(sdk, "set_stream", {"table": name, "options": {"is_sharded_by_hash_key": True}})
    specification = {"StreamEnabled": True, "StreamViewType": "NEW_AND_OLD_IMAGES"}
    require_success(sdk, "UpdateTable", {"TableName": name, "StreamSpecification": specification})


def create_tables(sdk: Sdk, table: str, has_feeds: bool) -> None:
    create_table(sdk, table, {"size_bytes": 256 * 1024, "write_rate": 30, "read_rate": 100})
    if has_feeds:
        create_feed_tables(sdk, table)
    large_table = get_table_name(table, LARGE_HASH_KEY)
    create_table(sdk, large_table, dict.fromkeys(("size_bytes", "write_rate", "read_rate"), 100_000_000))
    for start in range(0, PADDING_ITEM_COUNT, MAX_BATCH_SIZE):
        keys = [f"{LARGE_HASH_KEY}/padding-{start + offset}" for offset in range(MAX_BATCH_SIZE)]
        puts = [{"PutRequest": {"Item": encode_key(key)}} for key in keys]
        require_success(sdk, "BatchWriteItem", {"RequestItems": {large_table: puts}})


def migrate_leaves(sdk: Sdk, table: str, stop_event: threading.Event) -> None:
    """Keeps moving busy leaves of `table` and of the transaction ledger, in addition to the controller's moves."""
    while not stop_event.wait(0.5):
        name = sdk.rng.choice([table, table, table, "system:ledger"])
        tree = sdk.execute_call(Call("tree"), {"table": name}, 1).get_result().response
        leaves = [partition for partition in tree.get("partitions", []) if partition["kind"] != "forwarder"]
        if leaves:
            leaf = sdk.rng.choices(leaves, [leaf["write_rate"] + 0.001 for leaf in leaves])[0]
            sdk.execute_call(Call("migrate"), {"table": name, "partition_id": leaf["id"]}, 1)


def create_stop_event(duration_seconds: int) -> threading.Event:
    stop_event = threading.Event()
    for signal_number in (signal.SIGTERM, signal.SIGINT, signal.SIGALRM):
        signal.signal(signal_number, lambda *_: stop_event.set())
    signal.alarm(duration_seconds)
    return stop_event


def run_load(create_sdk: Callable[[str], Sdk], arguments: argparse.Namespace) -> None:
    stop_event = create_stop_event(arguments.duration)
    state = SharedState(arguments.table, arguments.name, 0.75 if arguments.provoke_timeouts else 0.25)
    interval_seconds = arguments.threads / arguments.rate
    with ThreadPoolExecutor(arguments.threads + 1) as executor:
        futures = [executor.submit(migrate_leaves, create_sdk("admin"), arguments.table, stop_event)]
        for index in range(arguments.threads):
            worker = Worker(state, create_sdk(str(index)))
            futures.append(executor.submit(worker.run_until_stopped, stop_event, interval_seconds))
        for future in futures:
            future.result()


def build_scan(table: str, key_prefix: str) -> Json:
    """Returns a Scan of the table of `key_prefix`, without the padding items."""
    account_filter = {"FilterExpression": "attribute_exists(gold)"} if key_prefix else {}
    return {"TableName": get_table_name(table, key_prefix), **account_filter}


def read_final_state(sdk: Sdk, table: str) -> None:
    def retry_until(
        operation: str, request: Json, is_complete: Callable[[Json], bool], key_prefix: str | None = None
    ) -> None:
        deadline = time.monotonic() + FINAL_TIMEOUT_SECONDS
        while time.monotonic() < deadline:
            call = Call(operation, key_prefix=key_prefix, is_final=True)
            result = sdk.execute_call(call, request).get_result()
            if result.status == 200 and is_complete(result.response):
                return
            time.sleep(0.5)

    retry_until("status", {}, lambda status: status["in_doubt_transaction_count"] == 0)
    for key_prefix in ("", f"{LARGE_HASH_KEY}/"):
        retry_until("Scan", build_scan(table, key_prefix), lambda _: True, key_prefix)
    retry_until("check_replicas", {}, lambda report: report["is_consistent"] or report["mismatched_groups"])


def read_restored_state(sdk: Sdk, table: str, restore_time: int, restore_bounds: list[float] | None) -> None:
    for key_prefix in ("", f"{LARGE_HASH_KEY}/"):
        request = build_scan(table, key_prefix)
        request["TableName"] += f"-{restore_time}"
        call = Call("Scan", key_prefix=key_prefix, restore_time=restore_time, restore_bounds=restore_bounds)
        result = sdk.execute_call(call, request, max_attempts=10).get_result()
        if result.status != 200:
            sys.exit(f"Scan of {request['TableName']} failed: status={result.status}, response={result.response}")


def probe_progress(signer: Signer, arguments: argparse.Namespace) -> None:
    deadline = time.monotonic() + arguments.duration

    def probe_until_deadline(url: str) -> list[list[str]]:
        sdk = Sdk(Endpoints([url]), signer, VectorClock(arguments.name), url, lambda _: None)
        rounds = [probe_endpoint(sdk, arguments.table)]
        while time.monotonic() < deadline:
            time.sleep(0.2)
            rounds.append(probe_endpoint(sdk, arguments.table))
        return rounds

    urls = arguments.endpoints.split(",")
    with ThreadPoolExecutor(len(urls)) as executor:
        results = list(executor.map(probe_until_deadline, urls))
    print(f"probe: rounds through each endpoint={[len(rounds) for rounds in results]}")
    if errors := [error for rounds in results for round_errors in rounds for error in round_errors]:
        sys.exit("\n".join(errors))


def check_expiry(sdk: Sdk, table: str, lifetime_seconds: int) -> None:
    """Scans expiring items every second until none is left. This machine's wall clock must be correct."""
    create_table(sdk, table, {})
    specification = {"Enabled": True, "AttributeName": EXPIRY_ATTRIBUTE}
    require_success(sdk, "UpdateTimeToLive", {"TableName": table, "TimeToLiveSpecification": specification})
    expiry_times = build_expiry_times(int(time.time()), lifetime_seconds)
    for key, expiry_time in expiry_times.items():
        item = {**encode_key(key), EXPIRY_ATTRIBUTE: {"N": str(expiry_time)}}
        require_success(sdk, "PutItem", {"TableName": table, "Item": item})
    keys, scan_count = set(expiry_times), 0
    while keys:
        time.sleep(1)
        start_time = time.time()
        call = sdk.execute_call(Call("Scan"), {"TableName": table})
        if call.get_outcome() == "acknowledged":
            keys = set(map(get_item_key, get_returned_items(call)))
            scan_count += 1
            if error := find_expiry_error(expiry_times, keys, start_time, time.time()):
                sys.exit(error)
    delay_seconds = time.time() - max(expiry_times.values())
    print(f"expiry: scan_count={scan_count}, delay_seconds={delay_seconds:.1f} until the last deletion")


def parse_address(text: str) -> tuple[str, int]:
    host, _, port = text.rpartition(":")
    return host, int(port)


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "command", choices=["create", "load", "probe", "expiry", "indexes", "streams", "order", "final", "restored"]
    )
    parser.add_argument("--endpoints", required=True, help="comma-separated URLs, all http:// or all https://")
    parser.add_argument("--credentials-file", required=True, type=Path)
    parser.add_argument("--output-directory", required=True, type=Path, help="receives NAME.jsonl.gz")
    parser.add_argument("--name", help="unique among the clients of a run (default: the command)")
    parser.add_argument("--table", default="promises")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--threads", type=int, default=16)
    parser.add_argument("--rate", type=float, default=150, help="operations per second, at zero latency")
    parser.add_argument("--duration", type=int, default=0, help="seconds (default: until SIGTERM)")
    parser.add_argument("--restore-time", type=int, help="for `restored`: the Unix time T")
    parser.add_argument("--restore-bounds", type=float, nargs=2, help="for `restored`: its bounds, in Unix seconds")
    parser.add_argument(
        "--provoke-timeouts",
        action="store_true",
        help="keep calling silent nodes, with the shortest conclusive timeout and few retries; needs many --threads",
    )
    parser.add_argument("--no-feeds", action="store_true", help="omit the tables with indexes and streams")
    parser.add_argument("--clock-listen", type=parse_address, help="HOST:PORT that receives clock readings over UDP")
    parser.add_argument("--clock-peer", type=parse_address, action="append", default=[], help="another --clock-listen")
    arguments = parser.parse_args()
    arguments.name = arguments.name or f"{arguments.command}{arguments.restore_time or ''}"
    return arguments


def run_client() -> None:
    arguments = parse_arguments()
    signer = Signer(arguments.credentials_file)
    if arguments.command == "probe":
        probe_progress(signer, arguments)
        return
    urls = arguments.endpoints.split(",")
    indexed_table = f"{arguments.table}-indexed"

    def create_unrecorded_sdk(thread_name: str) -> Sdk:
        seed = f"{arguments.seed}/{arguments.name}/{thread_name}"
        return Sdk(Endpoints(urls), signer, VectorClock(arguments.name), seed, lambda _: None)

    if arguments.command == "expiry":
        check_expiry(create_unrecorded_sdk("main"), f"{arguments.table}-expiry", arguments.duration)
        return
    if arguments.command == "indexes":
        IndexCheck(indexed_table, create_stop_event(arguments.duration)).run_until_stopped(create_unrecorded_sdk)
        return
    if arguments.command == "streams":
        stop_event = create_stop_event(arguments.duration)
        StreamCheck(f"{arguments.table}-streamed", stop_event).run_until_stopped(create_unrecorded_sdk)
        return
    if arguments.command == "order":
        stop_event = create_stop_event(arguments.duration)
        OrderCheck(f"{arguments.table}-ordered", stop_event).run_until_stopped(create_unrecorded_sdk)
        return
    # Each thread keeps a connection to each endpoint.
    _, file_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (file_limit, file_limit))
    endpoints = Endpoints(urls)
    if arguments.provoke_timeouts:
        endpoints = Endpoints(urls, max_in_flight=sys.maxsize, timeout_seconds=REQUEST_LIFETIME_SECONDS)
    clock = VectorClock(arguments.name)
    if arguments.clock_listen:
        clock.start_exchange(arguments.clock_listen, arguments.clock_peer)
    file_lock = threading.Lock()
    with gzip.open(arguments.output_directory / f"{arguments.name}.jsonl.gz", "xt", compresslevel=4) as file:

        def save_call(call: Call) -> None:
            # A tree is large, and no check uses it.
            if call.operation != "tree":
                line = encode_call(call)
                with file_lock:
                    file.write(line)

        def create_sdk(thread_name: str) -> Sdk:
            return Sdk(endpoints, signer, clock, f"{arguments.seed}/{arguments.name}/{thread_name}", save_call)

        if arguments.command == "create":
            create_tables(create_sdk("main"), arguments.table, not arguments.no_feeds)
        elif arguments.command == "load":
            run_load(create_sdk, arguments)
        elif arguments.command == "restored":
            read_restored_state(create_sdk("main"), arguments.table, arguments.restore_time, arguments.restore_bounds)
            if not arguments.no_feeds:
                check_idle_indexes(create_unrecorded_sdk("main"), f"{indexed_table}-{arguments.restore_time}", False)
        else:
            read_final_state(create_sdk("main"), arguments.table)
            if not arguments.no_feeds:
                check_idle_indexes(create_unrecorded_sdk("main"), indexed_table, True)


if __name__ == "__main__":
    run_client()
