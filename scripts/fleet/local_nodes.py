"""This machine's nodes, and the counters of the nodes and the kernel."""

import contextlib
import functools
import http.client
import os
import signal
import ssl
import subprocess
import threading
import time
from pathlib import Path

from coordination import sleep_until
from options import SEED_COUNT, Options

METRICS_TIMEOUT_SECONDS = 5
GAUGE_POLL_SECONDS = 3
INTENT_GAUGES = ["max_intent_lifetime_milliseconds", "oldest_intent_milliseconds"]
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
    """Returns a node's samples other than those of histograms, without their prefix."""
    lines = (fetch_text(url, "/metrics", METRICS_TIMEOUT_SECONDS, ca_file) or "").splitlines()
    samples = (line.removeprefix("coppice_").rsplit(" ", 1) for line in lines if line.startswith("coppice_"))
    histogram_suffixes = ("_bucket", "_sum", "_count")
    return {name: float(value) for name, value in samples if not name.partition("{")[0].endswith(histogram_suffixes)}


def read_kernel_counters() -> dict[str, float]:
    ticks = [int(field) for field in Path("/proc/stat").read_text().split()[1:9]]
    counters: dict[str, float] = {
        "all_ticks_total": sum(ticks),
        "idle_ticks_total": ticks[3] + ticks[4],
        "steal_ticks_total": ticks[7],
    }
    for line in Path("/proc/net/dev").read_text().splitlines()[2:]:
        interface, _, fields = line.strip().partition(":")
        counters[f"{interface}_sent_packets_total"] = int(fields.split()[9])
    return counters


class LocalNodes:
    def __init__(self, options: Options) -> None:
        self._options = options
        self._directory = options.get_state_directory()
        self._urls = options.list_node_urls(options.machine_index)
        self._max_intent_ms = 0.0
        self._max_disk_bytes = 0.0
        threading.Thread(target=self._poll_gauges, daemon=True).start()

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

    def read_metrics(self) -> dict[str, float]:
        """Returns the kernel's counters, and the sums of the nodes' metrics and CPU time."""
        totals = read_kernel_counters()
        samples = [sample for url in self._urls for sample in self._fetch_node_metrics(url).items()]
        for process_id in self._list_process_ids():
            with contextlib.suppress(OSError):
                fields = Path(f"/proc/{process_id}/stat").read_text().rpartition(")")[2].split()
                samples.append(("node_ticks_total", int(fields[11]) + int(fields[12])))
                samples.append(("node_resident_bytes", int(fields[21]) * os.sysconf("SC_PAGE_SIZE")))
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

    def _poll_gauges(self) -> None:
        while True:
            time.sleep(GAUGE_POLL_SECONDS)
            for url in self._urls:
                self._fetch_node_metrics(url)

    def _list_process_ids(self) -> list[int]:
        """A process id can be reused, so the data directory in its arguments is compared too."""
        process_ids = []
        for path in self._directory.glob("node-*.pid"):
            with contextlib.suppress(OSError, ValueError):
                process_id = int(path.read_text())
                if str(path.with_suffix("")) in Path(f"/proc/{process_id}/cmdline").read_text().split("\0"):
                    process_ids.append(process_id)
        return process_ids
