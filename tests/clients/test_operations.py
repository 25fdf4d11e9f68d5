"""Procedures of docs/guide/operations.md, each on a cluster of its own."""

from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import boto3
from mypy_boto3_dynamodb import DynamoDBClient

from cluster import NODE_COUNT, Cluster, create_cluster, start_cluster
from node_process import wait_until
from tables import build_definition, build_item


def put_pairs(client: DynamoDBClient, table_name: str, sort_keys: range) -> None:
    """Puts two items for each of `sort_keys`, in one transaction."""
    for sort_key in sort_keys:
        items = [build_item(hash_key, sort_key) for hash_key in ("buyer", "seller")]
        client.transact_write_items(TransactItems=[{"Put": {"TableName": table_name, "Item": item}} for item in items])


def test_concurrent_inits_bootstrap_one_cluster(cluster: Cluster, tmp_path: Path) -> None:
    with create_cluster(cluster.binary, tmp_path) as new_cluster, ThreadPoolExecutor(NODE_COUNT) as executor:
        for node in new_cluster.nodes:
            node.start_process()
        # An init leaves out the nodes that it cannot reach.
        wait_until(lambda: all("node started" in node.log_file.read_text() for node in new_cluster.nodes), "the start")

        def run_inits() -> int:
            """Returns the number that succeeded. All are refused if each has reserved one of the nodes."""
            results = executor.map(lambda index: new_cluster.run_command("init", node_index=index), range(NODE_COUNT))
            success_count = sum(result.returncode == 0 for result in results)
            assert success_count <= 1
            return success_count

        wait_until(run_inits, "a successful init")
        new_cluster.wait_until_replicated()
        nodes = new_cluster.query_json("status", "--wait-healthy")["nodes"]
        assert sorted(node["api_url"] for node in nodes) == new_cluster.endpoints


def test_salvage_from_one_stale_replica_copies_its_transactions_and_warns(
    cluster: Cluster, client: DynamoDBClient, table_name: str, tmp_path: Path
) -> None:
    with start_cluster(cluster.binary, tmp_path) as lost_cluster:
        lost_client = boto3.client("dynamodb", endpoint_url=lost_cluster.endpoints[0])
        lost_client.create_table(**build_definition(table_name))
        put_pairs(lost_client, table_name, range(20))
        expected_items = lost_client.scan(TableName=table_name)["Items"]
        assert lost_cluster.query_json("admin", "check-replicas")["is_consistent"]
        survivor = lost_cluster.nodes[-1]
        survivor.stop_process()
        put_pairs(lost_client, table_name, range(20, 25))

    result = cluster.run_command("salvage", f"--data-dir={survivor.data_directory}")
    assert result.returncode == 0, result.stderr
    assert "no majority" in result.stdout
    assert client.scan(TableName=table_name)["Items"] == expected_items
