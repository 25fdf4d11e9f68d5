"""A table of `coppice bench purlane --variant new-keys`, whose generator knows the expected state of every item."""

import contextlib
import json
import subprocess
import threading
import time
from collections import Counter
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor

from nodes import Cluster, FaultTestError
from record import Call, Json

TABLE_NAME = "inventory"


def print_step(description: str) -> None:
    print(f"{time.strftime('%T', time.gmtime())} {description}")


class PurlaneTable:
    def __init__(self, binary: str, cluster: Cluster, flags: Sequence[str] = ()) -> None:
        self.cluster = cluster
        self.command = [binary, "bench", "purlane", "--variant=new-keys", f"--tables={TABLE_NAME}", *flags]
        self.command += [*cluster.credential_flags, f"--endpoints={','.join(cluster.endpoints)}", "--threads=1"]
        self.command += ["--skip-busy-endpoints", "--setup-timeout=180"]
        self.cache_flag = f"--cache-directory={cluster.directory / 'bench-cache'}"

    def run_bench(self, *flags: str) -> Json:
        """Returns the summary."""
        result = subprocess.run([*self.command, *flags], capture_output=True, text=True, check=False)
        with (self.cluster.directory / "inventory.log").open("a") as log:
            log.write(result.stderr + result.stdout)
        if result.returncode:
            raise FaultTestError(f"purlane with flags={flags} has status={result.returncode}: {result.stderr[-2000:]}")
        return dict(json.loads(result.stdout.splitlines()[-1]))

    def fill_table(self, size: str) -> None:
        print_step(f"fill of size={size}")
        self.run_bench("--phases=create", f"--size={size}")
        limits = ["--split-size=16MB", "--split-write-rate=500", "--split-read-rate=1500"]
        self.cluster.query_json("admin", "set-limits", TABLE_NAME, *limits)
        self.run_bench("--phases=fill", self.cache_flag)

    @contextlib.contextmanager
    def offer_load(self, request_rate: int, run_seconds: int) -> Iterator[None]:
        """Repeats runs of `run_seconds` until the block has ended."""
        is_finished = threading.Event()
        totals: Counter[str] = Counter()

        def repeat_runs() -> None:
            while not is_finished.is_set():
                flags = ["--phases=run", f"--rate={request_rate}", f"--duration={run_seconds}", "--concurrency=256"]
                for second in self.run_bench(*flags, self.cache_flag)["timeline"]:
                    totals.update(
                        {name: second[name] for name in ("answered_count", "failed_count", "item_write_count")}
                    )

        with ThreadPoolExecutor(1) as executor:
            future = executor.submit(repeat_runs)
            try:
                yield
            finally:
                is_finished.set()
        future.result()
        print_step(f"inventory: load={dict(totals)}")

    def verify_table(self) -> None:
        summary = self.run_bench("--phases=verify")
        if summary["verified"] is not True:
            raise FaultTestError(f"table={TABLE_NAME} is not verified: {summary}")
        print_step(f"inventory: verification={summary['verification']}")

    def replace_table_from_backup(self, restore_time: int) -> None:
        """Deletes the table, and restores it under the same name."""
        result = self.cluster.sdk.execute_call(Call("DeleteTable"), {"TableName": TABLE_NAME}).get_result()
        if result.status != 200:
            raise FaultTestError(f"DeleteTable has status={result.status}, response={result.response}")
        flags = [f"--source={self.cluster.backup_url}", f"--time={restore_time}", f"--table={TABLE_NAME}"]
        self.cluster.query_json("restore", *flags, "--allow-unordered")
        print_step(f"inventory: restored as of restore_time={restore_time}")
