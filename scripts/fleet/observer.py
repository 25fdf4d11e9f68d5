"""What one machine records about the whole cluster while a phase runs."""

import json
import logging
import statistics
import time
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import urlsplit

from coordination import sleep_until
from database import Database, Document
from local_nodes import fetch_text
from options import Options

CONTROLLER_GROUP_ID = 0
PROBE_TIMEOUT_SECONDS = 2
GROUP_TIMEOUT_SECONDS = 90
MIN_GROUP_FRACTION = 0.995


def select_leaves(tree: Document | None) -> list[Document]:
    return [partition for partition in (tree or {}).get("partitions", []) if partition["kind"] != "forwarder"]


class Observer:
    def __init__(self, options: Options, database: Database) -> None:
        self._options = options
        self._database = database
        # An inspection sends one request to each node.
        self._poll_seconds = max(0.5, options.count_servers() * options.nodes_per_machine / 200)

    def describe_cluster(self) -> Document:
        """Returns the totals of `coppice status`, and the machines of the controller's replicas, its leader's first."""
        status = self._database.run_command("status")
        if status is None:
            return {}
        indexes = {self._options.get_host(index): index for index in range(self._options.machine_count)}
        machines = {node["id"]: indexes[urlsplit(node["api_url"]).hostname] for node in status["nodes"]}
        controller = next(group for group in status["groups"] if group["id"] == CONTROLLER_GROUP_ID)
        members = sorted(controller["members"], key=lambda node_id: node_id != controller["leader"])
        write_rates = [0.0] * self._options.machine_count
        for node in status["nodes"]:
            write_rates[machines[node["id"]]] += node["write_rate"]
        return {name: value for name, value in status.items() if name.endswith("_count")} | {
            "down_node_count": sum(not node["up"] for node in status["nodes"]),
            "controller_machines": [machines[node_id] for node_id in members],
            "writing_machine_count": sum(rate > 1 for rate in write_rates),
            "max_machine_write_rate": round(max(write_rates)),
            "mean_machine_write_rate": round(statistics.mean(write_rates[: self._options.count_servers()])),
        }

    def wait_for_groups(self) -> None:
        """Returns once nearly every node can lead a group, because a table is warmed only over the existing groups."""
        deadline = time.time() + GROUP_TIMEOUT_SECONDS
        min_count = MIN_GROUP_FRACTION * self._options.count_servers() * self._options.nodes_per_machine
        while time.time() < deadline:
            groups = (self._database.run_command("status") or {}).get("groups", [])
            if (group_count := sum(group["leader"] is not None for group in groups)) >= min_count:
                return
            logging.info("waiting for groups: group_count=%d", group_count)
            time.sleep(self._poll_seconds)

    def count_leaves(self, tables: tuple[str, ...], traffic_end_at: int) -> Document:
        """A leaf's rates decay within seconds, so the count of those with traffic is a lower bound."""
        sleep_until(traffic_end_at - self._poll_seconds)
        with ThreadPoolExecutor() as executor:
            trees = executor.map(lambda table: self._database.run_command("tree", table), tables)
        leaves = [leaf for tree in trees for leaf in select_leaves(tree)]
        active_count = sum(leaf["write_rate"] + leaf["read_rate"] > 0 for leaf in leaves)
        return {"leaf_count": len(leaves), "active_leaf_count": active_count}

    def watch_heat(self, table: str, start_at: int, seconds: int) -> Document:
        """Samples the busiest leaf that can split, and the busiest machine."""
        samples = []
        sleep_until(start_at)
        while (elapsed := time.time() - start_at) < seconds:
            summary = self._database.run_command("tree", table)
            leaves = [leaf for leaf in select_leaves(summary) if leaf["kind"] == "hash" or leaf["item_count"] != 1]
            cluster = self.describe_cluster()
            if leaves and cluster:
                sample = {name: value for name, value in cluster.items() if "machine_" in name}
                sample |= {"second": round(elapsed, 1), "leaf_count": len(leaves)}
                samples.append(sample | {"max_leaf_write_rate": round(max(leaf["write_rate"] for leaf in leaves))})
            time.sleep(self._poll_seconds)
        return {"heat_samples": samples}

    def watch_repair(self, start_at: int, result: Document) -> None:
        """Stores in `result` when the first victim last answered, and when all groups were fully replicated again."""
        victim_url = self._options.list_node_urls(self._options.list_victims()[0])[0]
        own_url = self._options.list_endpoints()[0]
        answered_at, was_degraded = time.time(), False
        while True:
            if fetch_text(victim_url, "/health", PROBE_TIMEOUT_SECONDS, self._options.get_ca_file()) is not None:
                answered_at, was_degraded = time.time(), False
                result.pop("loss_second", None)
            elif health := fetch_text(own_url, "/health", PROBE_TIMEOUT_SECONDS, self._options.get_ca_file()):
                result["loss_second"] = round(answered_at - start_at, 1)
                is_replicated = json.loads(health).get("is_fully_replicated")
                if was_degraded and is_replicated and self.describe_cluster().get("under_replicated_group_count") == 0:
                    result["repair_seconds"] = round(time.time() - answered_at)
                    return
                was_degraded |= not is_replicated
            time.sleep(0.5)
