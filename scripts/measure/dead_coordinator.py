"""In-doubt time after a coordinator dies with intents in at least five groups.

Clients send transactions of 25 items through one of five nodes, which also leads groups. That node is killed or frozen.
No request touches the items afterwards, since one would start the recovery earlier. The target is that no intent is
left after 3 s. The items of each transaction must then agree.
"""

import argparse
import contextlib
import http.client
import signal
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from client import RawClient, create_key
from cluster import Summary, Topology, create_parser, print_runs, start_cluster, wait_until
from forced_tree import add_levels, create_unsplit_table

CLIENT_COUNT = 32
ITEM_COUNT = 25


def list_keys(client_index: int) -> list[Summary]:
    return [create_key(client_index * ITEM_COUNT + index) for index in range(ITEM_COUNT)]


def send_transactions(endpoint: str, table_name: str, client_index: int) -> int:
    """Increments the client's items until the connection fails, and returns the number of acknowledgments."""
    update = {
        "TableName": table_name,
        "UpdateExpression": "ADD update_count :one",
        "ExpressionAttributeValues": {":one": {"N": "1"}},
    }
    actions = [{"Update": {**update, "Key": key}} for key in list_keys(client_index)]
    client, acknowledged_count = RawClient(endpoint), 0
    with contextlib.suppress(OSError, http.client.HTTPException):
        while True:
            client.call_operation("TransactWriteItems", {"TransactItems": actions})
            acknowledged_count += 1
    return acknowledged_count


def check_items(client: RawClient, table_name: str, client_index: int, acknowledged_count: int) -> None:
    gets = [{"Get": {"TableName": table_name, "Key": key}} for key in list_keys(client_index)]
    responses = client.call_operation("TransactGetItems", {"TransactItems": gets})["Responses"]
    counts = {int(response["Item"]["update_count"]["N"]) for response in responses}
    if counts not in ({acknowledged_count}, {acknowledged_count + 1}):
        sys.exit(f"client_index={client_index} has counts={counts} after acknowledged_count={acknowledged_count}")


def measure_run(options: argparse.Namespace) -> Summary:
    with ThreadPoolExecutor(CLIENT_COUNT) as pool, start_cluster(options, topology=Topology(node_count=5)) as cluster:
        client = RawClient(cluster.endpoints[0])
        table_name = create_unsplit_table(cluster, client)
        add_levels(cluster, client, table_name, 5)
        futures = [
            pool.submit(send_transactions, cluster.endpoints[-1], table_name, index) for index in range(CLIENT_COUNT)
        ]
        time.sleep(2)
        cluster.nodes[-1].process.send_signal(signal.Signals[f"SIG{options.signal}"])
        activities: list[Summary] = []

        def is_resolved() -> bool:
            activity = client.call_admin("activity", {})
            activities.extend([activity] if activity else [])
            return activity is not None and activity["intent_count"] == 0 and not activity["unavailable_groups"]

        in_doubt_seconds = wait_until(is_resolved, "the resolution of every intent")
        cluster.nodes[-1].kill_process()
        for index, future in enumerate(futures):
            check_items(client, table_name, index, future.result())
    transactions = [entry for activity in activities for entry in activity["in_doubt_transactions"]]
    group_count = max((len(transaction["group_ids"]) for transaction in transactions), default=0)
    return {
        "intent_count": max(activity["intent_count"] for activity in activities),
        "max_groups_of_one_transaction": group_count,
        "in_doubt_seconds": round(in_doubt_seconds, 2),
        "is_target_met": in_doubt_seconds <= 3 and group_count >= 5,
    }


def main() -> None:
    parser = create_parser(__doc__, memory_mib=1024)
    parser.add_argument("--signal", choices=["KILL", "STOP"], default="KILL", help="STOP leaves its connections open")
    print_runs(parser, measure_run)


if __name__ == "__main__":
    main()
