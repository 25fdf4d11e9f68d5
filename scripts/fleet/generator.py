"""Runs `coppice bench` as one of the fleet's generators."""

import json
import logging
import os
import subprocess
import tempfile
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

from database import Document
from options import Options

# The greatest --setup-timeout.
UNLIMITED_SECONDS = 86_400
CANCELLATION_POLL_SECONDS = 2


@dataclass(frozen=True)
class Population:
    workload: str
    tables: tuple[str, ...]
    player_count: int


def parse_summary(output: str) -> Document | None:
    last_line = output.rstrip().rpartition("\n")[2]
    summary: Document | None = json.loads(last_line) if last_line.startswith("{") else None
    return summary


def merge_summaries(coppice: Path, summaries: list[Document]) -> tuple[Document, str]:
    """Returns the merged summary, and its text for people."""
    with tempfile.TemporaryDirectory() as directory:
        paths = [Path(directory, str(index)) for index in range(len(summaries))]
        for path, summary in zip(paths, summaries, strict=True):
            path.write_text(json.dumps(summary))
        # `merge` refuses the flags of the other workloads.
        variables = {name: value for name, value in os.environ.items() if not name.startswith("COPPICE_BENCH_")}
        result = subprocess.run([coppice, "bench", "merge", *paths], env=variables, capture_output=True, text=True)
    if (merged := parse_summary(result.stdout)) is None:
        raise RuntimeError(f"coppice bench merge failed: {result.stderr}")
    return merged, result.stdout.rstrip().rpartition("\n")[0]


class Generator:
    def __init__(self, options: Options) -> None:
        self._options = options
        generators = options.list_generators()
        self.process_count = len(generators)
        self.process_index = generators.index(options.machine_index) if options.machine_index in generators else None

    def run_bench(
        self,
        population: Population,
        process_index: int,
        flags: str,
        setup_timeout: int = UNLIMITED_SECONDS,
        should_cancel: Callable[[], bool] = lambda: False,
    ) -> Document | None:
        """Returns the summary, or None if there is none. No timeout ends the process."""
        command = self._build_command(population, process_index) + [f"--setup-timeout={setup_timeout}", *flags.split()]
        # A file lets the operator follow the progress.
        output_path = self._options.get_state_directory() / f"{population.workload}.out"
        with (
            output_path.open("w") as output_file,
            subprocess.Popen(command, stdout=output_file, stderr=subprocess.PIPE, text=True) as process,
        ):
            while True:
                try:
                    _, error_output = process.communicate(timeout=CANCELLATION_POLL_SECONDS)
                    break
                except subprocess.TimeoutExpired:
                    if should_cancel():
                        process.kill()
        output = output_path.read_text()
        with (self._options.get_state_directory() / "bench.log").open("a") as log_file:
            log_file.write(f"{' '.join(command)}\n{output}{error_output}")
        summary = parse_summary(output)
        if summary is None:
            logging.info("coppice bench ended with status=%d: %.300s", process.returncode, error_output.strip())
        elif summary["violations"]["count"]:
            logging.info("VIOLATION: %.300s", summary["violations"]["messages"][0])
        return summary

    def _build_command(self, population: Population, process_index: int) -> list[str]:
        options = self._options
        command = [
            str(options.coppice),
            "bench",
            population.workload,
            f"--tables={','.join(population.tables)}",
            f"--players={population.player_count}",
            f"--process-index={process_index}",
            f"--process-count={self.process_count}",
            f"--threads={options.generator_threads}",
            f"--round-trip-ms={options.round_trip_ms}",
            f"--credentials-file={options.key_directory / 'credentials'}",
            f"--ca-file={options.get_ca_file()}",
            f"--cache-directory={options.get_state_directory() / 'slots'}",
            f"--endpoints={','.join(options.list_endpoints())}",
        ]
        command += [f"--fallback-endpoints={url}" for url in options.list_fallback_endpoints()]
        can_lose_generator = not options.client_count and any(phase.name == "machine-loss" for phase in options.phases)
        if can_lose_generator and population.workload != "load":
            command.append("--write-ahead")
        return command
