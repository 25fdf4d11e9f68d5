"""Requires that the retry of an applied write is neither refused nor applied again after its table was deleted."""

import itertools
import uuid
from collections.abc import Callable

from node_process import wait_until
from nodes import FaultTestError
from record import Attempt, Call, Json
from sdk import Sdk, build_attempt_headers
from workload import build_table_definition, encode_key

TABLE = "promises-recreated"


class RetriedCall:
    """One call, whose attempts can be far apart."""

    def __init__(self, sdk: Sdk, operation: str, request: Json, header_format: str = "standard") -> None:
        self.sdk = sdk
        self.operation = operation
        self.request = request
        self.header_format = header_format
        self.invocation_id = str(uuid.uuid4())
        self.numbers = itertools.count(1)

    def send_attempt(self) -> Attempt:
        headers = build_attempt_headers(self.header_format, self.invocation_id, next(self.numbers))
        attempt = Attempt(self.sdk.rng.choice(self.sdk.endpoints.hosts), 0, "unsent", self.request, headers=headers)
        self.sdk.send_attempt(self.operation, attempt, is_abandoned=False)
        return attempt

    def retry_until_applied(self) -> None:
        def is_applied() -> bool:
            attempt = self.send_attempt()
            return attempt.status == 200 and not attempt.response.get("UnprocessedItems")

        wait_until(is_applied, f"the success of {self.operation} with header_format={self.header_format}")


def build_calls(sdk: Sdk, header_format: str) -> list[RetriedCall]:
    items = [encode_key(f"{header_format}/{index}") for index in range(3)]
    requests: dict[str, Json] = {
        "PutItem": {"TableName": TABLE, "Item": items[0]},
        "BatchWriteItem": {"RequestItems": {TABLE: [{"PutRequest": {"Item": items[1]}}]}},
        "TransactWriteItems": {"TransactItems": [{"Put": {"TableName": TABLE, "Item": items[2]}}]},
    }
    return [RetriedCall(sdk, operation, request, header_format) for operation, request in requests.items()]


def check_recreation(sdk: Sdk, inject_fault: Callable[[], None]) -> None:
    """Calls `inject_fault` while the table does not exist."""
    table = {"TableName": TABLE}

    def is_table_missing() -> bool:
        result = sdk.execute_call(Call("DescribeTable"), table).get_result()
        return result.get_error_type() == "ResourceNotFoundException"

    writes = [*build_calls(sdk, "standard"), *build_calls(sdk, "unnumbered")]
    deletion = RetriedCall(sdk, "DeleteTable", table)
    for call in [RetriedCall(sdk, "CreateTable", build_table_definition(TABLE)), *writes, deletion]:
        call.retry_until_applied()
    wait_until(is_table_missing, f"the deletion of table={TABLE}")
    for call in writes:
        attempt = call.send_attempt()
        if attempt.status != "unsent" and attempt.get_outcome() == "refused":
            raise FaultTestError(f"the retry of an applied {call.operation} got response={attempt.response}")

    inject_fault()
    for call in [RetriedCall(sdk, "CreateTable", build_table_definition(TABLE)), *writes, deletion]:
        call.retry_until_applied()
    scan = sdk.execute_call(Call("Scan"), table, max_attempts=10).get_result()
    if scan.response.get("Items") != []:
        raise FaultTestError(f"retries changed the new table={TABLE}: response={scan.response}")
    RetriedCall(sdk, "DeleteTable", table).retry_until_applied()
