"""Requires that an endpoint grants an access key exactly the operations of its role, without changing an item."""

from record import Call, Json
from sdk import Sdk
from workload import encode_key

ROLES = ["read-only", "read-write", "admin"]


def build_requests(table: str) -> list[dict[str, Json]]:
    """Returns, for each of ROLES, the requests that need at least that role."""
    key = encode_key("roles/probe")
    action = {"TableName": table, "Key": key}
    false_condition = {"ConditionExpression": "attribute_exists(pk)"}
    reads: dict[str, Json] = {
        "GetItem": action,
        "BatchGetItem": {"RequestItems": {table: {"Keys": [key]}}},
        "TransactGetItems": {"TransactItems": [{"Get": action}]},
        "DescribeTable": {"TableName": table},
        "status": {},
        "tree": {"table": table},
    }
    writes: dict[str, Json] = {
        "PutItem": {"TableName": table, "Item": key, **false_condition},
        "UpdateItem": {**action, "UpdateExpression": "REMOVE head", **false_condition},
        "DeleteItem": action,
        "BatchWriteItem": {"RequestItems": {table: [{"DeleteRequest": {"Key": key}}]}},
        "TransactWriteItems": {"TransactItems": [{"Delete": action}]},
    }
    absent_table = f"{table}-absent"
    commands: dict[str, Json] = {
        "DeleteTable": {"TableName": absent_table},
        "UpdateTable": {"TableName": absent_table, "DeletionProtectionEnabled": True},
        "set_limits": {"table": absent_table},
        "migrate": {"table": absent_table, "partition_id": 1},
    }
    return [reads, writes, commands]


def find_role_errors(sdk: Sdk, table: str, role: str) -> list[str]:
    """`sdk` must sign with a key of `role`."""
    # An unnumbered write can be a retry of one that applied, so its denial has status 500 and not 403.
    sdk.header_weights["unnumbered"] = 0
    errors = []
    for role_index, requests in enumerate(build_requests(table)):
        for operation, request in requests.items():
            result = sdk.execute_call(Call(operation), request).get_result()
            expected_statuses = (403,) if role_index > ROLES.index(role) else (200, 400, 404)
            if result.status not in expected_statuses:
                errors.append(f"{operation} with role={role} through {result.endpoint} got status={result.status}")
    return errors
