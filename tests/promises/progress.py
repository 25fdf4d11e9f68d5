"""Requires that every endpoint serves transactions and reads over the whole hash space, without changing an item."""

import uuid

from record import Call, Json
from sdk import Sdk
from workload import encode_key

KEY_COUNT = 24


def probe_endpoint(sdk: Sdk, table: str) -> list[str]:
    """Returns an error for each call that fails after an SDK's retries. `sdk` must have only one endpoint."""
    actions = [{"TableName": table, "Key": encode_key(f"{uuid.uuid4()}/probe")} for _ in range(KEY_COUNT)]
    deletes = [{"Delete": action} for action in actions]
    requests: dict[str, Json] = {
        "TransactWriteItems": {"TransactItems": deletes, "ClientRequestToken": str(uuid.uuid4())},
        "TransactGetItems": {"TransactItems": [{"Get": action} for action in actions]},
        "DeleteItem": actions[0],
    }
    results = {name: sdk.execute_call(Call(name), request).get_result() for name, request in requests.items()}
    return [
        f"{name} through endpoint={result.endpoint} failed: status={result.status}, response={result.response}"
        for name, result in results.items()
        if result.status != 200
    ]
