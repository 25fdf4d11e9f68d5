"""A late attempt of a table operation succeeds, and does not undo the operations that followed it."""

import uuid
from collections.abc import Callable

import boto3
import pytest
from botocore.awsrequest import AWSPreparedRequest
from mypy_boto3_dynamodb import DynamoDBClient

from cluster import Cluster
from tables import JsonObject, build_definition


def read_table_state(client: DynamoDBClient, table_name: str) -> tuple[object, ...]:
    table = client.describe_table(TableName=table_name)["Table"]
    tags = client.list_tags_of_resource(ResourceArn=table["TableArn"])["Tags"]
    time_to_live = client.describe_time_to_live(TableName=table_name)["TimeToLiveDescription"]
    return table["TableStatus"], table["DeletionProtectionEnabled"], tags, time_to_live["TimeToLiveStatus"]


def create_sender(endpoint: str, attempt_number: int) -> Callable[[str, JsonObject, str], None]:
    """Returns a function that sends an operation's parameters as the attempt `attempt_number` of an invocation id."""
    client = boto3.client("dynamodb", endpoint_url=endpoint)
    headers = {"amz-sdk-request": f"attempt={attempt_number}"}

    def set_headers(request: AWSPreparedRequest, **_: object) -> None:
        for name, value in headers.items():
            request.headers[name] = value

    def send_attempt(operation: str, parameters: JsonObject, invocation_id: str) -> None:
        headers["amz-sdk-invocation-id"] = invocation_id
        getattr(client, operation)(**parameters)

    client.meta.events.register("before-send", set_headers)
    return send_attempt


@pytest.mark.parametrize(("early_number", "late_number"), [(1, 2), (2, 1)])
def test_late_attempts_change_nothing(
    cluster: Cluster, client: DynamoDBClient, table_name: str, early_number: int, late_number: int
) -> None:
    table: JsonObject = {"TableName": table_name}
    resource = {"ResourceArn": f"arn:aws:dynamodb:eu-west-1:000000000000:table/{table_name}"}
    requests: dict[str, JsonObject] = {
        "create_table": build_definition(table_name),
        "update_time_to_live": {**table, "TimeToLiveSpecification": {"Enabled": True, "AttributeName": "expiry"}},
        "tag_resource": {**resource, "Tags": [{"Key": "owner", "Value": "old"}]},
        "untag_resource": {**resource, "TagKeys": ["owner"]},
        "update_table": {**table, "DeletionProtectionEnabled": True},
        "delete_table": table,
    }
    attempts = [(operation, parameters, str(uuid.uuid4())) for operation, parameters in requests.items()]
    send_early_attempt = create_sender(cluster.endpoints[1], early_number)
    for attempt in attempts[:-1]:
        send_early_attempt(*attempt)
    client.update_table(**table, DeletionProtectionEnabled=False)
    send_early_attempt(*attempts[-1])
    client.get_waiter("table_not_exists").wait(**table, WaiterConfig={"Delay": 1, "MaxAttempts": 120})
    client.create_table(**build_definition(table_name), Tags=[{"Key": "owner", "Value": "new"}])

    expected_state = read_table_state(client, table_name)
    send_late_attempt = create_sender(cluster.endpoints[2], late_number)
    for attempt in attempts:
        send_late_attempt(*attempt)
        assert read_table_state(client, table_name) == expected_state, attempt
