"""This machine's nodes, and samples of their metrics and of the kernel's counters."""

import contextlib
import functools
import http.client
import os
import re
import signal
import ssl
import subprocess
import threading
import time
from pathlib import Path

from coordination import sleep_until
from kernel_counters import read_kernel_counters, time_processor_probe
from options import SEED_COUNT, Options
from time_series import CLOCK, COUNTER_NAMES, TimeSeries, build_time_series

METRICS_TIMEOUT_SECONDS = 5
METRICS_POLL_SECONDS = 3
INTENT_GAUGES = ["max_intent_lifetime_milliseconds", "oldest_intent_milliseconds"]
LAG_GAUGES = ["index_lag_milliseconds", "stream_lag_milliseconds"]
# The generators report no latencies for a fill or a verification, so the gateways' are kept.
KEPT_BUCKET_PATTERN = re.compile(r'request_duration_seconds_bucket(?=\{operation="(BatchWriteItem|Query)")')
LOG_LINE_COUNT = 20


@functools.cache
def create_tls_context(ca_file: Path) -> ssl.SSLContext:
    return ssl.create_default_context(cafile=ca_file)


def fetch_text(url: str, path: str, timeout: float, ca_file: Path) -> str | None:
    """Returns the body of a response with any status, or None if there is no response."""
    scheme, _, address = url.partition("://")
    connection = (
        http.client.HTTPSConnection(address, timeout=timeout, context=create_tls_context(ca_file))
        if scheme == "https"
        else http.client.HTTPConnection(address, timeout=timeout)
    )
    try:
        connection.request("GET", path)
        return connection.getresponse().read().decode()
    except (OSError, http.client.HTTPException):
        return None
    finally:
        connection.close()


def fetch_metrics(url: str, ca_file: Path) -> dict[str, float]:
    """Returns a node's samples without their prefix, and of its histograms only `KEPT_BUCKET_PATTERN`."""
    text = fetch_text(url, "/metrics", METRICS_TIMEOUT_SECONDS, ca_file) or ""
    lines = KEPT_BUCKET_PATTERN.sub("requests_total", text).splitlines()
    samples = (line.removeprefix("coppice_").rsplit(" ", 1) for line in lines if line.startswith("coppice_"))
    histogram_suffixes = ("_bucket", "_sum", "_count")
    return {name: float(value) for name, value in samples if not name.partition("{")[0].endswith(histogram_suffixes)}


class LocalNodes:
    def __init__(self, options: Options) -> None:
        self._options = options
        self._directory = options.get_state_directory()
        self._urls = options.list_node_urls(options.machine_index)
        self._max_intent_ms = 0.0
        self._max_disk_bytes = 0.0
        self._probe_counters = {"probe_microseconds_total": 0, "probes_total": 0}
        self._samples: list[dict[str, float]] = []
        threading.Thread(target=self._poll_metrics, daemon=True).start()

    def start_nodes(self) -> None:
        """Starts the nodes that are not running."""
        options = self._options
        host = options.get_host(options.machine_index)
        variables = {
            "COPPICE": str(options.node_program or options.coppice),
            "NODES_PER_MACHINE": str(len(self._urls)),
            "PORT": str(options.port),
            "COPPICE_ALLOW_PLAIN_HTTP" if options.allow_plain_http else "COPPICE_TLS": "true",
        }
        if host.startswith("127."):
            variables["LISTEN_HOST"] = host
        if not options.is_server():
            variables["COPPICE_GATEWAY_ONLY"] = "true"
        seed_hosts = [options.get_host(index) for index in range(min(SEED_COUNT, options.count_servers()))]
        script = Path(__file__).parent.parent / "start-node"
        zone = options.get_zone(options.machine_index)
        command = [str(script), str(self._directory), str(options.key_directory), host, zone, *seed_hosts]
        subprocess.run(command, env=os.environ | variables, stdout=subprocess.DEVNULL, check=True)

    def kill_nodes(self) -> None:
        for process_id in self._list_process_ids():
            with contextlib.suppress(ProcessLookupError):
                os.kill(process_id, signal.SIGKILL)

    def count_stopped_nodes(self) -> int:
        return len(self._urls) - len(self._list_process_ids())

    def get_max_intent_ms(self) -> float:
        """Returns the longest lifetime of an intent so far, resolved or not, over the restarts of the nodes."""
        return self._max_intent_ms

    def get_max_disk_bytes(self) -> float:
        """Returns the most disk space that one node has used so far."""
        return self._max_disk_bytes

    def measure_period(self, start_at: float, seconds: int) -> dict[str, int]:
        sleep_until(start_at)
        first = self.read_metrics()
        sleep_until(start_at + seconds)
        return self.measure_since(first)

    def measure_since(self, first: dict[str, float]) -> dict[str, int]:
        """Returns the growth of each counter and the last value of each gauge. Omits zeros and restarted counters."""
        last = self.read_metrics()
        values = {name: value - first.get(name, 0) if "_total" in name else value for name, value in last.items()}
        # If a node did not answer the first reading, its counters have no start value.
        is_comparable = "uptime_seconds" in first
        return {name: round(value) for name, value in values.items() if value > 0 and (is_comparable or name in first)}

    def build_time_series(self, first: dict[str, float]) -> TimeSeries:
        """Returns the growth of the counters over time, since `read_metrics` returned `first`."""
        samples = [sample for sample in self._samples if sample[CLOCK] > first[CLOCK]]
        return build_time_series([first, *samples, self.read_metrics()])

    def list_lags(self, start_at: float, seconds: int) -> dict[str, list[float]]:
        """Returns the samples in that period of each of `LAG_GAUGES` that was not always zero."""
        samples = [sample for sample in self._samples if 0 <= sample[CLOCK] / 1000 - start_at <= seconds]
        lags = {name: [sample[name] for sample in samples if name in sample] for name in LAG_GAUGES}
        return {name: values for name, values in lags.items() if any(values)}

    def read_metrics(self) -> dict[str, float]:
        """Returns the kernel's counters, and the sums of the nodes' metrics and CPU time."""
        totals = read_kernel_counters(self._directory, self._list_process_ids()) | self._probe_counters
        samples = [sample for url in self._urls for sample in self._fetch_node_metrics(url).items()]
        for name, value in samples:
            totals[name] = totals.get(name, 0) + value
        return totals

    def list_log_problems(self) -> list[str]:
        """Returns the last warnings and errors of the nodes."""
        lines = (line for path in self._directory.glob("node-*.log") for line in path.read_text().splitlines())
        problems = [line[:300] for line in lines if any(word in line for word in ("WARN", "ERROR", "panicked"))]
        return problems[-LOG_LINE_COUNT:]

    def _fetch_node_metrics(self, url: str) -> dict[str, float]:
        metrics = fetch_metrics(url, self._options.get_ca_file())
        self._max_intent_ms = max(self._max_intent_ms, *(metrics.get(name, 0) for name in INTENT_GAUGES))
        self._max_disk_bytes = max(self._max_disk_bytes, metrics.get("disk_used_bytes", 0))
        return metrics

    def _poll_metrics(self) -> None:
        while True:
            time.sleep(METRICS_POLL_SECONDS)
            self._probe_counters["probe_microseconds_total"] += time_processor_probe()
            self._probe_counters["probes_total"] += 1
            # --clean-up deletes the directory.
            with contextlib.suppress(FileNotFoundError):
                metrics = self.read_metrics()
                self._samples.append({name: metrics[name] for name in COUNTER_NAMES + LAG_GAUGES if name in metrics})

    def _list_process_ids(self) -> list[int]:
        """A process id can be reused, so the data directory in its arguments is compared too."""
        process_ids = []
        for path in self._directory.glob("node-*.pid"):
            with contextlib.suppress(OSError, ValueError):
                process_id = int(path.read_text())
                if str(path.with_suffix("")) in Path(f"/proc/{process_id}/cmdline").read_text().split("\0"):
                    process_ids.append(process_id)
        return process_ids
