"""A DynamoDB client that signs and retries as an AWS SDK does, and records every attempt."""

import configparser
import contextlib
import hashlib
import hmac
import http.client
import json
import random
import socket
import ssl
import threading
import time
import uuid
from collections import Counter
from collections.abc import Callable
from pathlib import Path
from urllib.parse import urlsplit

from record import Attempt, Call, Json

CONNECT_TIMEOUT_SECONDS = 1.0
RESPONSE_TIMEOUT_SECONDS = 11.0
CLOCK_INTERVAL_SECONDS = 0.01
STREAM_OPERATIONS = ("DescribeStream", "GetShardIterator", "GetRecords")
HEADER_FORMAT_WEIGHTS = {"standard": 6, "java": 1, "android": 1, "unnumbered": 2}
# These SDKs resend a request unchanged when its connection closes.
RESENDING_USER_AGENTS = ["aws-sdk-dotnet-coreclr/4.0.9", "aws-sdk-cpp/1.11.500"]


def build_attempt_headers(header_format: str, invocation_id: str, number: int) -> dict[str, str]:
    """Returns the headers that identify an attempt. `number` counts from 1."""
    return {
        "standard": {"amz-sdk-invocation-id": invocation_id, "amz-sdk-request": f"attempt={number}; max=10"},
        "java": {"amz-sdk-invocation-id": invocation_id, "amz-sdk-retry": f"{number - 1}/0/500"},
        "android": {"aws-sdk-invocation-id": invocation_id, "aws-sdk-retry": f"{number - 1}/0"},
        "unnumbered": {"amz-sdk-invocation-id": invocation_id},
    }[header_format]


class Signer:
    """Signature Version 4 with a profile of an AWS credentials file, by default the first."""

    def __init__(self, credentials_file: Path, profile_name: str | None = None) -> None:
        parser = configparser.ConfigParser(interpolation=None)
        parser.read_string(credentials_file.read_text())
        profile = parser[profile_name or parser.sections()[0]]
        self.key_id = profile["aws_access_key_id"]
        self.secret = profile["aws_secret_access_key"]

    def sign_request(self, path: str, headers: dict[str, str], body: bytes) -> dict[str, str]:
        timestamp = time.strftime("%Y%m%dT%H%M%SZ", time.gmtime())
        headers = dict(sorted({**headers, "x-amz-date": timestamp}.items()))
        names = ";".join(headers)
        lines = "".join(f"{name}:{value}\n" for name, value in headers.items())
        request = f"POST\n{path}\n\n{lines}\n{names}\n{hashlib.sha256(body).hexdigest()}"
        scope = f"{timestamp[:8]}/us-east-1/dynamodb/aws4_request"
        message = f"AWS4-HMAC-SHA256\n{timestamp}\n{scope}\n{hashlib.sha256(request.encode()).hexdigest()}"
        digest = f"AWS4{self.secret}".encode()
        for part in [*scope.split("/"), message]:
            digest = hmac.digest(digest, part.encode(), "sha256")
        credential = f"Credential={self.key_id}/{scope}, SignedHeaders={names}, Signature={digest.hex()}"
        return {**headers, "authorization": f"AWS4-HMAC-SHA256 {credential}"}


class VectorClock:
    """The newest known reading of each client's monotonic clock, exchanged in UDP datagrams.

    A reading was taken before it was received, so it orders the calls of two machines whatever their clocks show.
    """

    def __init__(self, client: str) -> None:
        self.client = client
        self.readings: dict[str, float] = {}

    def get_readings(self) -> dict[str, float]:
        return {**self.readings, self.client: time.monotonic()}

    def start_exchange(self, own_address: tuple[str, int], peer_addresses: list[tuple[str, int]]) -> None:
        udp_socket = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        udp_socket.bind(own_address)

        def send_readings() -> None:
            while True:
                for address in peer_addresses:
                    with contextlib.suppress(OSError):
                        udp_socket.sendto(json.dumps([self.client, time.monotonic()]).encode(), address)
                time.sleep(CLOCK_INTERVAL_SECONDS)

        def receive_readings() -> None:
            while True:
                client, reading = json.loads(udp_socket.recv(256))
                self.readings = {**self.readings, client: max(reading, self.readings.get(client, reading))}

        for target in (send_readings, receive_readings):
            threading.Thread(target=target, daemon=True).start()


class Endpoints:
    """Prefers endpoints below `max_in_flight` as a load balancer does, so a paused node cannot block every thread."""

    def __init__(
        self, urls: list[str], max_in_flight: int = 3, timeout_seconds: float = RESPONSE_TIMEOUT_SECONDS
    ) -> None:
        self.max_in_flight = max_in_flight
        self.timeout_seconds = timeout_seconds
        self.hosts = [urlsplit(url).netloc for url in urls]
        # The context trusts the certificates of SSL_CERT_FILE.
        self.tls_context = ssl.create_default_context() if any(url.startswith("https://") for url in urls) else None
        self.in_flight: Counter[str] = Counter()
        self.lock = threading.Lock()

    def create_connection(self, host: str) -> http.client.HTTPConnection:
        if self.tls_context is None:
            return http.client.HTTPConnection(host, timeout=CONNECT_TIMEOUT_SECONDS)
        return http.client.HTTPSConnection(host, timeout=CONNECT_TIMEOUT_SECONDS, context=self.tls_context)

    def acquire_host(self, rng: random.Random, previous_host: str | None) -> str:
        with self.lock:
            hosts = rng.sample(self.hosts, len(self.hosts))
            host = min(hosts, key=lambda host: (host == previous_host, self.in_flight[host] // self.max_in_flight))
            self.in_flight[host] += 1
            return host

    def release_host(self, host: str) -> None:
        with self.lock:
            self.in_flight[host] -= 1


class Sdk:
    """The connections of one thread."""

    def __init__(
        self, endpoints: Endpoints, signer: Signer, clock: VectorClock, seed: str, save_call: Callable[[Call], None]
    ) -> None:
        self.header_weights = dict(HEADER_FORMAT_WEIGHTS)
        self.extra_headers: dict[str, str] = {}
        self.endpoints = endpoints
        self.signer = signer
        self.clock = clock
        self.rng = random.Random(seed)
        self.save_call = save_call
        self.repeated_invocation_id = str(uuid.uuid4())
        self.connections: dict[str, http.client.HTTPConnection] = {}

    def execute_call(self, call: Call, request: Json, max_attempts: int = 4, abandons_first: bool = False) -> Call:
        """Sends `request`, and its following pages, and saves `call`. Lower-case operations are admin requests.

        With `abandons_first`, the first attempt's connection is closed before its response is read.
        """
        call.client, call.start = self.clock.client, self.clock.get_readings()
        call.unix_time = time.time()
        while True:
            self.send_with_retries(call, request, max_attempts, abandons_first)
            last_key = call.attempts[-1].response.get("LastEvaluatedKey")
            if last_key is None:
                break
            request = {**request, "ExclusiveStartKey": last_key}
        self.save_call(call)
        return call

    def send_with_retries(self, call: Call, request: Json, max_attempts: int, abandons_first: bool) -> None:
        invocation_id = str(uuid.uuid4())
        header_format = self.rng.choices(list(self.header_weights), list(self.header_weights.values()))[0]
        if call.copy_index is not None:
            invocation_id, header_format = self.repeated_invocation_id, "standard"
        is_resent = abandons_first and max_attempts > 1 and self.rng.random() < 0.5
        user_agent = self.rng.choice(RESENDING_USER_AGENTS) if is_resent else ""
        host = None
        for number in range(1, max_attempts + 1):
            headers = {}
            if is_resent:
                headers = build_attempt_headers("standard", invocation_id, max(1, number - 1))
                headers["user-agent"] = user_agent
            elif max_attempts > 1 or call.copy_index is not None or self.rng.random() < 0.5:
                headers = build_attempt_headers(header_format, invocation_id, number)
            host = self.endpoints.acquire_host(self.rng, host)
            attempt = Attempt(host, 0, "unsent", request, headers=headers)
            self.send_attempt(call.operation, attempt, abandons_first and number == 1)
            attempt.end = time.monotonic()
            self.endpoints.release_host(host)
            call.attempts.append(attempt)
            is_retryable = attempt.status not in (200, 400, 403, 404) or "Throttling" in attempt.get_error_type()
            if not is_retryable:
                return
            if number < max_attempts and attempt.status != "abandoned":
                time.sleep(self.rng.uniform(0, 0.025 * 2**number))

    def send_attempt(self, operation: str, attempt: Attempt, is_abandoned: bool) -> None:
        path = f"/admin/{operation}" if operation.islower() else "/"
        service = "DynamoDBStreams" if operation in STREAM_OPERATIONS else "DynamoDB"
        body = json.dumps(attempt.request).encode()
        headers = {
            **attempt.headers,
            **self.extra_headers,
            "host": attempt.endpoint,
            "content-type": "application/x-amz-json-1.0",
            "x-amz-target": f"{service}_20120810.{operation}",
        }
        connection = self.connections.pop(attempt.endpoint, None)
        try:
            if connection is None:
                connection = self.endpoints.create_connection(attempt.endpoint)
                connection.connect()
                connection.sock.settimeout(self.endpoints.timeout_seconds)
            attempt.status = "disconnected"
            connection.request("POST", path, body, self.signer.sign_request(path, headers, body))
            if is_abandoned:
                time.sleep(self.rng.uniform(0, 0.004))
                attempt.status = "abandoned"
            else:
                response = connection.getresponse()
                attempt.response = json.loads(response.read() or "{}")
                attempt.status = response.status
                if not response.will_close:
                    self.connections[attempt.endpoint] = connection
                    return
        except TimeoutError:
            if attempt.status != "unsent":
                attempt.status = "timeout"
        except (OSError, http.client.HTTPException):
            pass
        if connection is not None:
            connection.close()
