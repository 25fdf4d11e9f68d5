"""Runs the JavaScript SDK tests and the examples against the cluster."""

import subprocess
import sys
from pathlib import Path

DIRECTORY = Path(__file__).parent


def test_javascript_sdk():
    subprocess.run(["node", "--test", "sdk.test.js"], cwd=DIRECTORY / "javascript", check=True, timeout=300)


def test_javascript_sdk_and_electrodb_use_indexes():
    subprocess.run(["node", "--test", "indexes.test.js"], cwd=DIRECTORY / "javascript", check=True, timeout=300)


def test_javascript_sdk_reads_a_stream():
    subprocess.run(["node", "--test", "streams.test.js"], cwd=DIRECTORY / "javascript", check=True, timeout=300)


def test_wallet_copy_example():
    command = [sys.executable, DIRECTORY.parent.parent / "examples" / "wallet_copy.py", "--use-aws-credentials"]
    assert subprocess.check_output(command, text=True, timeout=300).splitlines() == [
        "applied 200 trades; the copy's gold after each was {500}",
        "the copy equals the table: True",
    ]


def test_auction_house_example():
    command = [sys.executable, DIRECTORY.parent.parent / "examples" / "auction_house.py", "--use-aws-credentials"]
    assert subprocess.check_output(command, text=True, timeout=300).splitlines() == [
        "swords: rapier for 25, sabre for 40",
        "bob buys the rapier: True",
        "eve buys the rapier: False",
        "swords: sabre for 40",
        "the rapier belongs to bob",
    ]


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
