"""Builds a deep tree with the operator's commands."""

import random
import sys
import time

from client import RawClient, create_table
from cluster import UNLIMITED, Cluster, Summary, create_table_name, select_leaves

TIMEOUT_SECONDS = 120


def list_leaves(client: RawClient, table_name: str) -> list[Summary]:
    """Returns leaves that cover the table. A leaf is in no group between its seal and its activation."""
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while time.monotonic() < deadline:
        leaves = select_leaves(client.call_admin("tree", {"table": table_name}) or {"partitions": []})
        if abs(sum(leaf["end_fraction"] - leaf["start_fraction"] for leaf in leaves) - 1) < 1e-9:
            return leaves
        time.sleep(0.1)
    sys.exit(f"the leaves did not cover table_name={table_name} within timeout_seconds={TIMEOUT_SECONDS}")


def replace_leaves(client: RawClient, table_name: str, operation: str, group_ids: list[int]) -> None:
    """Splits every leaf, or migrates each to another of `group_ids`, and waits until all have become forwarders."""
    leaves = list_leaves(client, table_name)
    old_ids = {leaf["id"] for leaf in leaves}
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while leaves:
        if time.monotonic() > deadline:
            sys.exit(f"operation={operation} left leaf_count={len(leaves)} after timeout_seconds={TIMEOUT_SECONDS}")
        # A group refuses a migration while it has too many, so the command is repeated.
        for leaf in (leaf for leaf in leaves if "migrating_to" not in leaf):
            parameters = {"table": table_name, "partition_id": leaf["id"]}
            if operation == "migrate":
                parameters["destination"] = random.choice([other for other in group_ids if other != leaf["group_id"]])
            client.call_admin(operation, parameters)
        time.sleep(0.1)
        leaves = [leaf for leaf in list_leaves(client, table_name) if leaf["id"] in old_ids]


def create_unsplit_table(cluster: Cluster, client: RawClient) -> str:
    """Creates a table that does not split by itself, and returns its name."""
    table_name = create_table_name()
    create_table(client, table_name)
    cluster.query_json("admin", "set-limits", table_name, *UNLIMITED)
    return table_name


def add_levels(cluster: Cluster, client: RawClient, table_name: str, level_count: int) -> None:
    """For each level, splits every leaf and migrates both children."""
    group_ids = [group["id"] for group in cluster.query_json("status")["groups"] if group["id"] != 0]
    for _ in range(level_count):
        replace_leaves(client, table_name, "split", group_ids)
        replace_leaves(client, table_name, "migrate", group_ids)
