"""A minimal DynamoDB client without retries, which times only the HTTP exchange."""

import http.client
import json
import time
from typing import Any

from botocore.auth import SigV4Auth
from botocore.awsrequest import AWSRequest
from botocore.credentials import Credentials

from node_process import ACCESS_KEY_ID, SECRET_ACCESS_KEY

REGION = "us-east-1"
STREAM_OPERATIONS = ("DescribeStream", "GetShardIterator", "GetRecords")

Document = dict[str, Any]


class RawClient:
    """One connection to one node."""

    def __init__(self, endpoint: str) -> None:
        self.endpoint = endpoint
        self.connection = http.client.HTTPConnection(endpoint.removeprefix("http://"), timeout=30)
        self.signer = SigV4Auth(Credentials(ACCESS_KEY_ID, SECRET_ACCESS_KEY), "dynamodb", REGION)
        self.latency_ms = 0.0

    def sign_request(self, operation: str, parameters: Document) -> tuple[bytes, dict[str, str]]:
        """Returns the body and the headers of a request."""
        body = json.dumps(parameters).encode()
        service = "DynamoDBStreams" if operation in STREAM_OPERATIONS else "DynamoDB"
        request = AWSRequest("POST", self.endpoint, {"X-Amz-Target": f"{service}_20120810.{operation}"}, body)
        self.signer.add_auth(request)
        return body, dict(request.headers.items())

    def send_signed_request(self, body: bytes, headers: dict[str, str]) -> tuple[int, bytes]:
        """Returns the status and the body of the response, and sets `latency_ms`."""
        started_at = time.perf_counter()
        self.connection.request("POST", "/", body, headers)
        response = self.connection.getresponse()
        response_body = response.read()
        self.latency_ms = 1000 * (time.perf_counter() - started_at)
        return response.status, response_body

    def call_admin(self, operation: str, parameters: Document) -> Document | None:
        """Returns the response of an admin operation, or None if it was refused."""
        path, body = f"/admin/{operation}", json.dumps(parameters).encode()
        request = AWSRequest("POST", self.endpoint + path, {}, body)
        self.signer.add_auth(request)
        self.connection.request("POST", path, body, dict(request.headers.items()))
        response = self.connection.getresponse()
        document: Document = json.load(response)
        return document if response.status == 200 else None

    def send_request(self, operation: str, parameters: Document) -> tuple[int, Document]:
        status, response_body = self.send_signed_request(*self.sign_request(operation, parameters))
        return status, json.loads(response_body)

    def call_operation(self, operation: str, parameters: Document) -> Document:
        """Returns the response of a request that must succeed."""
        status, response = self.send_request(operation, parameters)
        if status != 200:
            raise RuntimeError(f"operation={operation} failed with status={status}: {response}")
        return response


def create_table(client: RawClient, table_name: str) -> None:
    """Creates a table with the string hash key `pk` and the numeric sort key `sk`."""
    parameters = {
        "TableName": table_name,
        "KeySchema": [{"AttributeName": "pk", "KeyType": "HASH"}, {"AttributeName": "sk", "KeyType": "RANGE"}],
        "AttributeDefinitions": [
            {"AttributeName": "pk", "AttributeType": "S"},
            {"AttributeName": "sk", "AttributeType": "N"},
        ],
        "BillingMode": "PAY_PER_REQUEST",
    }
    client.call_operation("CreateTable", parameters)


def create_key(index: int) -> Document:
    """Returns a key of a table of `create_table`, with a hash key of its own."""
    return {"pk": {"S": str(index)}, "sk": {"N": "0"}}
