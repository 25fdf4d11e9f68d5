"""Signed requests in the less common forms of HTTP, as Python's own client sends them."""

import gzip
import http.client
import json

import pytest
from botocore.auth import SigV4Auth
from botocore.awsrequest import AWSRequest
from botocore.credentials import Credentials

from cluster import Cluster
from node_process import ACCESS_KEY_ID, SECRET_ACCESS_KEY


@pytest.mark.parametrize("is_chunked", [False, True])
def test_signed_gzip_body_with_absolute_target(cluster: Cluster, table: str, is_chunked: bool) -> None:
    url = f"{cluster.endpoints[1]}/"
    body = gzip.compress(json.dumps({"TableName": table}).encode())
    headers = {"X-Amz-Target": "DynamoDB_20120810.DescribeTable", "Content-Encoding": "gzip"}
    request = AWSRequest("POST", url, headers, body)
    SigV4Auth(Credentials(ACCESS_KEY_ID, SECRET_ACCESS_KEY), "dynamodb", "eu-west-1").add_auth(request)
    connection = http.client.HTTPConnection(cluster.endpoints[1].removeprefix("http://"))
    connection.request("POST", url, iter([body[:9], body[9:]]) if is_chunked else body, dict(request.headers))
    assert json.load(connection.getresponse())["Table"]["TableName"] == table
    connection.close()
