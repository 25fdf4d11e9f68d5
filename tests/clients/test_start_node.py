"""`scripts/start-node`."""

import os
import signal
import subprocess
from pathlib import Path

from cluster import Cluster, find_first_port
from node_process import is_listening, wait_until

SCRIPT_PATH = Path(__file__).parents[2] / "scripts" / "start-node"


def test_node_outlives_the_terminal_of_the_script(cluster: Cluster, tmp_path: Path) -> None:
    port = find_first_port()
    environment = os.environ | {
        "COPPICE": cluster.binary,
        "COPPICE_MEMORY": "256MB",
        "COPPICE_RUNTIME_DIR": str(tmp_path / "runtime"),
        "COPPICE_THREADS": "1",
        "LISTEN_HOST": "127.0.0.1",
        "PORT": str(port),
    }
    # As under `ssh -t`, the script is the controlling process, whose exit sends SIGHUP to its process group.
    command = ["setsid", "--ctty", "--wait", SCRIPT_PATH, tmp_path, cluster.directory, "127.0.0.1", "a", "127.0.0.1"]
    terminal, child_terminal = os.openpty()
    with open(terminal, "rb"), open(child_terminal, "rb") as child_input:
        subprocess.run(list(map(str, command)), env=environment, stdin=child_input, check=True)
    try:
        wait_until(lambda: is_listening(port), "the start of the node", 30)
    finally:
        os.kill(int((tmp_path / "node-0.pid").read_text()), signal.SIGKILL)
