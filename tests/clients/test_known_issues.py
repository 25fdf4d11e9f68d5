"""Open rows of docs/reference/known-issues.md that need separate processes."""

from typing import Any

import pytest
from botocore.exceptions import ClientError

from cluster import Cluster
from tables import build_item


def test_split_size_without_a_unit_is_refused(cluster: Cluster, table: str) -> None:
    assert "at least 1KB" in cluster.run_command("admin", "set-limits", table, "--split-size=64").stderr


@pytest.mark.xfail(reason="known issue 688", raises=ClientError, strict=True)
def test_attribute_type_accepts_a_value(client: Any, table: str) -> None:
    values = {":price": {"N": "5"}, ":type": {"S": "N"}}
    condition = {"ConditionExpression": "attribute_type(:price, :type)", "ExpressionAttributeValues": values}
    client.put_item(TableName=table, Item=build_item("a", 1), **condition)


@pytest.mark.xfail(reason="known issue 688", raises=AssertionError, strict=True)
def test_query_that_reaches_its_last_possible_key_has_no_last_evaluated_key(client: Any, table: str) -> None:
    client.put_item(TableName=table, Item=build_item("a", 1))
    values = {":pk": {"S": "a"}, ":sk": {"N": "1"}}
    condition = {"KeyConditionExpression": "pk = :pk AND sk = :sk", "ExpressionAttributeValues": values}
    assert "LastEvaluatedKey" not in client.query(TableName=table, Limit=1, **condition)
