"""Runs the JavaScript SDK tests and the example against the cluster."""

import subprocess
import sys
from pathlib import Path

DIRECTORY = Path(__file__).parent


def test_javascript_sdk():
    subprocess.run(["node", "--test", "sdk.test.js"], cwd=DIRECTORY / "javascript", check=True, timeout=300)


def test_trading_example_uses_endpoint_of_environment():
    example = DIRECTORY.parent.parent / "examples" / "trading_service.py"
    command = [sys.executable, example, "--use-aws-credentials"]
    assert subprocess.check_output(command, text=True, timeout=300).splitlines() == [
        "bob buys the sword: completed",
        "the same trade again: completed",
        "eve buys the same sword: the seller does not have the item",
        "ada: 130 gold, items []",
        "bob: 70 gold, items ['sword']",
        "eve: 100 gold, items []",
    ]
