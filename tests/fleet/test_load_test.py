"""scripts/load-test reaches a verdict although one machine is destroyed and another is suspended."""

import contextlib
import os
import random
import signal
import subprocess
import tempfile
import time
import unittest
from pathlib import Path
from types import SimpleNamespace

from database import Database
from local_nodes import fetch_text

SCRIPT_DIRECTORY = Path(__file__).resolve().parents[2] / "scripts"
BINARY = os.environ["COPPICE_BINARY"]
MACHINE_COUNT = 5
PORT = 5390
TIMEOUT_SECONDS = 600


def wait_until(condition):
    deadline = time.time() + TIMEOUT_SECONDS
    while not condition():
        assert time.time() < deadline, f"the condition is still false after {TIMEOUT_SECONDS} s"
        time.sleep(0.1)


def kill_process_group(process):
    with contextlib.suppress(ProcessLookupError):
        os.killpg(process.pid, signal.SIGKILL)
    process.wait()


class LoadTest(unittest.TestCase):
    def setUp(self):
        self.directory = Path(self.enterContext(tempfile.TemporaryDirectory()))
        self.hosts = f"127.{random.randrange(1, 255)}.{random.randrange(255)}.{{}}"
        self.urls = [f"https://{self.hosts.format(index)}:{PORT}" for index in range(MACHINE_COUNT)]
        subprocess.run([BINARY, "keygen"], cwd=self.directory, capture_output=True, check=True)
        self.ca_file = self.directory / "cluster.ca.pem"

    def start_machine(self, index, phases):
        flags = f"--hosts={self.hosts} --port={PORT} --machine-index={index} --machine-count={MACHINE_COUNT}"
        flags += f" --key-directory=. --data-directory=data-{index} --output-directory=results/{index}"
        flags += f" --players=10 --write-rate=100 --phases={phases}"
        runtime_directory = self.enterContext(tempfile.TemporaryDirectory(dir="/dev/shm"))
        variables = {"COPPICE_THREADS": "1", "COPPICE_MEMORY": "256MB", "COPPICE_RUNTIME_DIR": runtime_directory}
        variables["COPPICE_BENCH_WRITE_AHEAD"] = "true"
        process = subprocess.Popen(
            [SCRIPT_DIRECTORY / "load-test", f"--coppice={BINARY}", *flags.split()],
            cwd=self.directory,
            env=os.environ | variables,
            stdout=self.enterContext((self.directory / f"{index}.log").open("w")),
            start_new_session=True,
        )
        self.addCleanup(kill_process_group, process)
        return process

    def read_log(self, index):
        return (self.directory / f"{index}.log").read_text()

    def delete_inventory(self, player):
        options = SimpleNamespace(
            coppice=BINARY,
            key_directory=self.directory,
            get_ca_file=lambda: self.ca_file,
            stall_timeout=TIMEOUT_SECONDS,
            list_endpoints=lambda: self.urls,
            list_fallback_endpoints=list,
        )
        for slot in range(75):
            key = {"pk": {"S": f"player#{player}"}, "sk": {"S": f"slot#{slot:02}"}}
            Database(options).call_operation("DeleteItem", {"TableName": "load-test-large", "Key": key})

    def test_verdict_survives_destroyed_and_suspended_machine(self):
        machines = [
            self.start_machine(index, "fill,machine-loss:10,verify,idle:5,verify") for index in range(MACHINE_COUNT)
        ]
        wait_until(lambda: "TransactWriteItems" in (fetch_text(self.urls[4], "/metrics", 10, self.ca_file) or ""))
        kill_process_group(machines[4])
        machines[3].send_signal(signal.SIGSTOP)
        wait_until(lambda: all("verdict on purlane" in self.read_log(index) for index in range(3)))
        for machine in machines[:3]:
            machine.send_signal(signal.SIGSTOP)
        self.delete_inventory(48)
        for machine in machines[:4]:
            machine.send_signal(signal.SIGCONT)
        for machine in machines:
            machine.wait(TIMEOUT_SECONDS)

        command = [SCRIPT_DIRECTORY / "load-test-report", f"--coppice={BINARY}", self.directory / "results"]
        report = subprocess.run(command, capture_output=True, text=True)
        _, first_verdict, second_verdict = report.stdout.split("## verify")
        self.assertIn("1 generator threads were interrupted", first_verdict)
        self.assertIn("Every item has exactly one owner and currency is conserved", first_verdict)
        self.assertIn("VIOLATION", second_verdict)
        self.assertIn("|  | fill | machine-loss | verify | idle | verify |", second_verdict)
        self.assertRegex(second_verdict, r"Request p50 / p99, ms \| BatchWriteItem up to \d.* \| get_item \d")
        self.assertEqual(report.returncode, 1)
        self.assertIn("the test has ended", self.read_log(3))
