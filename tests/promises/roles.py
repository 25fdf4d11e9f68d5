"""Requires that an endpoint grants an access key exactly the operations of its role, without changing an item."""

from record import Call, Json
from sdk import HEADER_FORMAT_WEIGHTS, Sdk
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
    errors = []
    for header_format in HEADER_FORMAT_WEIGHTS:
        sdk.header_weights = {header_format: 1}
        for role_index, requests in enumerate(build_requests(table)):
            for operation, request in requests.items():
                is_denied = role_index > ROLES.index(role)
                if is_denied and header_format == "unnumbered" and not operation.islower():
                    # It can be a retry of a write that applied, so its denial has status 500 and names the cause.
                    result = sdk.execute_call(Call(operation), request, max_attempts=2).get_result()
                    is_expected = result.status == 500 and f"has role={role};" in result.response.get("message", "")
                else:
                    result = sdk.execute_call(Call(operation), request).get_result()
                    is_expected = result.status in ((403,) if is_denied else (200, 400, 404))
                if not is_expected:
                    call = f"{operation} with role={role} and header_format={header_format}"
                    errors.append(f"{call} through {result.endpoint} got status={result.status}")
    return errors
