"""Runs SeaweedFS as an S3 server on loopback."""

import json
import socket
import subprocess
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path

from conda_programs import find_program
from node_process import is_listening, wait_until

ACCESS_KEY_ID = "BACKUPTESTS"
SECRET_ACCESS_KEY = "dummy-s3-secret"


def choose_ports() -> dict[str, int]:
    """Returns a free port for each flag that names one."""
    flags = [f"{service}.{kind}" for service in ("master", "volume", "filer", "s3") for kind in ("port", "port.grpc")]
    with ExitStack() as stack:
        return {flag: stack.enter_context(socket.create_server(("127.0.0.1", 0))).getsockname()[1] for flag in flags}


@contextmanager
def start_s3_server(directory: Path) -> Iterator[str]:
    """Yields the endpoint of a server that verifies signatures."""
    program = find_program("seaweedfs", "4.18", "weed")
    credentials = [{"accessKey": ACCESS_KEY_ID, "secretKey": SECRET_ACCESS_KEY}]
    identity = {"name": "tests", "credentials": credentials, "actions": ["Admin"]}
    (directory / "s3.json").write_text(json.dumps({"identities": [identity]}))
    ports = choose_ports()
    command = [str(program), "server", "-s3", "-ip=127.0.0.1", "-dir=.", "-s3.config=s3.json", "-s3.port.iceberg=0"]
    command += ["-master.telemetry=false", "-master.volumeSizeLimitMB=256", "-volume.max=100"]
    command += [f"-{flag}={port}" for flag, port in ports.items()]
    with (directory / "s3.log").open("w") as log, subprocess.Popen(command, cwd=directory, stderr=log) as process:
        try:
            wait_until(lambda: is_listening(ports["s3.port"]), "the start of the S3 server")
            yield f"http://127.0.0.1:{ports['s3.port']}"
        finally:
            process.kill()
