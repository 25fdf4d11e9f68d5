"""Starts one cluster for all tests, and points every client at it and at nothing else."""

import os
import tempfile
import uuid
from collections.abc import Iterator
from contextlib import ExitStack
from pathlib import Path

import boto3
import pytest
from mypy_boto3_dynamodb import DynamoDBClient

from cluster import Cluster, start_cluster
from service_model import check_response
from tables import build_definition


@pytest.fixture(scope="session", autouse=True)
def cluster() -> Iterator[Cluster]:
    with (
        tempfile.TemporaryDirectory(prefix="coppice-clients-") as directory,
        pytest.MonkeyPatch.context() as patch,
        ExitStack() as stack,
    ):
        binary = os.environ["COPPICE_BINARY"]
        for name in list(os.environ):
            if name.startswith(("AWS_", "COPPICE_")) or name.lower().endswith("_proxy"):
                patch.delenv(name)
        cluster = stack.enter_context(start_cluster(binary, Path(directory)))
        patch.setenv("AWS_ENDPOINT_URL", cluster.endpoints[0])
        patch.setenv("AWS_SHARED_CREDENTIALS_FILE", str(cluster.credentials_file))
        patch.setenv("AWS_CONFIG_FILE", os.devnull)
        patch.setenv("AWS_DEFAULT_REGION", "eu-west-1")
        patch.setenv("AWS_REGION", "eu-west-1")
        patch.setenv("AWS_EC2_METADATA_DISABLED", "true")
        yield cluster


@pytest.fixture(scope="session")
def clients(cluster: Cluster) -> list[DynamoDBClient]:
    """One client for each node. Each checks every response against the service model."""
    clients = [boto3.client("dynamodb", endpoint_url=endpoint) for endpoint in cluster.endpoints]
    for client in clients:
        client.meta.events.register("before-parse.dynamodb", check_response)
    return clients


@pytest.fixture
def client(clients: list[DynamoDBClient]) -> DynamoDBClient:
    return clients[0]


@pytest.fixture
def table_name() -> str:
    """An unused name."""
    return f"table-{uuid.uuid4()}"


@pytest.fixture
def table(clients: list[DynamoDBClient], table_name: str) -> str:
    """The name of a new table, which was created through another node than `client` uses."""
    clients[1].create_table(**build_definition(table_name))
    return table_name
