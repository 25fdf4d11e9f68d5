"""The shipped configurations of nginx and haproxy, with TLS on both sides."""

import socket
import ssl
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

import boto3
import pytest
from botocore.config import Config
from botocore.exceptions import ClientError, ConnectionClosedError

from cluster import create_cluster
from node_process import is_listening, wait_until
from tables import build_definition, build_item, expect_error

PACKAGING_DIRECTORY = Path(__file__).parents[2] / "packaging"
FILE_NAMES = {"nginx": "nginx.conf", "haproxy": "haproxy.cfg"}
MOCK_CERTIFICATE_FLAGS = "--proxy-name=node.coppice.internal --proxy-cert-file=mock.pem"


@pytest.fixture(scope="module")
def tls_cluster(cluster, tmp_path_factory):
    """A cluster with derived certificates, whose directory stands for /etc/coppice."""
    directory = tmp_path_factory.mktemp("tls-cluster")
    with create_cluster(cluster.binary, directory) as tls_cluster, pytest.MonkeyPatch.context() as patch:
        for flags in ["--ca-only", "--proxy-name=127.0.0.1", MOCK_CERTIFICATE_FLAGS]:
            subprocess.run([cluster.binary, "keygen", *flags.split()], cwd=directory, check=True)
        patch.setenv("AWS_CA_BUNDLE", str(directory / "cluster.ca.pem"))
        tls_cluster.credential_flags.append(f"--ca-file={directory / 'cluster.ca.pem'}")
        tls_cluster.endpoints = [endpoint.replace("http", "https") for endpoint in tls_cluster.endpoints]
        for node in tls_cluster.nodes:
            node.command.append("--tls")
            node.start_process()
        tls_cluster.query_json("init")
        tls_cluster.query_json("status", "--wait-healthy")
        yield tls_cluster


@pytest.fixture
def table(tls_cluster, table_name):
    boto3.client("dynamodb", endpoint_url=tls_cluster.endpoints[1]).create_table(**build_definition(table_name))
    return table_name


def create_mock_node(tls_cluster, handler_type, certificate_file="mock.pem"):
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(tls_cluster.directory / certificate_file)
    server = ThreadingHTTPServer(("127.0.0.1", 0), handler_type)
    server.socket = context.wrap_socket(server.socket, server_side=True, do_handshake_on_connect=False)
    return server


@contextmanager
def start_proxy(program, tls_cluster, directory, addresses, removed_line=""):
    """Yields a client without retries."""
    with socket.create_server(("127.0.0.1", 0)) as listener:
        port = listener.getsockname()[1]
    text = (PACKAGING_DIRECTORY / FILE_NAMES[program]).read_text().replace(removed_line, "")
    text = text.replace("bind :8000", f"bind 127.0.0.1:{port}").replace("listen 8000", f"listen 127.0.0.1:{port}")
    text = text.replace("/etc/coppice", str(tls_cluster.directory))
    for number, address in zip("123", addresses, strict=True):
        text = text.replace(f"db{number}:8000", address)
    path = directory / FILE_NAMES[program]
    command = ["/usr/sbin/haproxy", "-f", path]
    if program == "nginx":
        modules = ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"]
        paths = "".join(f"{module}_temp_path {directory};" for module in modules)
        text = f"http {{ access_log off; {paths}\n{text} }}"
        text += f"daemon off; master_process off; pid {directory}/pid; events {{}}"
        command = ["/usr/sbin/nginx", "-e", "stderr", "-c", path]
    path.write_text(text)
    with subprocess.Popen(command) as process:
        try:
            wait_until(lambda: is_listening(port), f"the start of {program}", 30)
            config = Config(retries={"total_max_attempts": 1})
            yield boto3.client("dynamodb", endpoint_url=f"https://127.0.0.1:{port}", config=config)
        finally:
            process.terminate()


def list_addresses(tls_cluster):
    return [endpoint.removeprefix("https://") for endpoint in tls_cluster.endpoints]


@pytest.mark.parametrize("program", FILE_NAMES)
def test_signed_requests_avoid_a_stopped_node(program, tls_cluster, table, tmp_path):
    with socket.socket() as stopped_node:
        stopped_node.bind(("127.0.0.1", 0))
        addresses = [f"127.0.0.1:{stopped_node.getsockname()[1]}", *list_addresses(tls_cluster)[1:]]
        with start_proxy(program, tls_cluster, tmp_path, addresses) as client:
            for sort_key in range(10):
                client.put_item(TableName=table, Item=build_item("a", sort_key, text="x" * 300_000))
            assert sum(page["Count"] for page in client.get_paginator("scan").paginate(TableName=table)) == 10


@pytest.mark.parametrize("program", FILE_NAMES)
def test_proxy_selects_http_1_although_its_client_prefers_http_2(program, tls_cluster, tmp_path):
    context = ssl.create_default_context(cafile=tls_cluster.directory / "cluster.ca.pem")
    context.set_alpn_protocols(["h2", "http/1.1"])
    with start_proxy(program, tls_cluster, tmp_path, list_addresses(tls_cluster)) as client:
        port = int(client.meta.endpoint_url.rpartition(":")[2])
        with context.wrap_socket(socket.create_connection(("127.0.0.1", port)), server_hostname="127.0.0.1") as stream:
            assert stream.selected_alpn_protocol() == "http/1.1"


@pytest.mark.parametrize("program", FILE_NAMES)
def test_sent_request_is_not_resent_and_restarted_nodes_are_used(program, tls_cluster, tmp_path):
    bodies = []
    crash_count = 6

    class CrashingNode(BaseHTTPRequestHandler):
        def do_GET(self):
            self.send_response(200)
            self.end_headers()

        def do_POST(self):
            bodies.append(self.rfile.read(int(self.headers["content-length"])))
            if len(bodies) > crash_count:
                self.do_GET()

    with create_mock_node(tls_cluster, CrashingNode) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        with start_proxy(program, tls_cluster, tmp_path, [f"127.0.0.1:{server.server_port}"] * 3) as client:
            for index in range(crash_count):
                # haproxy closes a client's reused connection instead of responding.
                pattern = "502|closed" if program == "haproxy" and index > 0 else r"\(502\)"
                with pytest.raises((ClientError, ConnectionClosedError), match=pattern):
                    client.put_item(TableName="inventory", Item=build_item("a", 1))
            assert len(bodies) == crash_count
            client.put_item(TableName="inventory", Item=build_item("a", 1))
        server.shutdown()


def test_haproxy_finds_the_busy_node_after_the_others_have_stopped(tls_cluster, tmp_path):
    busy_servers, is_finished = [], threading.Event()

    class BusyNode(BaseHTTPRequestHandler):
        def do_GET(self):
            self.send_response(200)
            self.end_headers()

        def do_POST(self):
            self.rfile.read(int(self.headers["content-length"]))
            if not busy_servers:
                busy_servers.append(self.server)
                is_finished.wait()
            self.do_GET()

    servers = [create_mock_node(tls_cluster, BusyNode) for _ in range(3)]
    for server in servers:
        threading.Thread(target=server.serve_forever, args=[0.01], daemon=True).start()
    addresses = [f"127.0.0.1:{server.server_port}" for server in servers]
    with start_proxy("haproxy", tls_cluster, tmp_path, addresses) as client, ThreadPoolExecutor() as executor:
        try:
            executor.submit(client.list_tables)
            wait_until(lambda: bool(busy_servers), "the first request", 30)
            for server in set(servers) - set(busy_servers):
                server.shutdown()
                server.server_close()
            assert [client.list_tables()["ResponseMetadata"]["HTTPStatusCode"] for _ in range(5)] == [200] * 5
        finally:
            is_finished.set()
    busy_servers[0].shutdown()
    busy_servers[0].server_close()


def test_nginx_avoids_a_node_that_fails_its_calls(tls_cluster, tmp_path):
    class FailingNode(BaseHTTPRequestHandler):
        def do_POST(self):
            self.rfile.read(int(self.headers["content-length"]))

    with create_mock_node(tls_cluster, FailingNode) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        addresses = [f"127.0.0.1:{server.server_port}", *list_addresses(tls_cluster)[1:]]
        with start_proxy("nginx", tls_cluster, tmp_path, addresses) as client:
            started_at, failure_count = time.monotonic(), 0
            for _ in range(30):
                try:
                    client.list_tables()
                except ClientError:
                    failure_count += 1
            # nginx tries the node again every 10 s.
            assert 1 <= failure_count <= 1 + (time.monotonic() - started_at) // 10
        server.shutdown()


@pytest.mark.parametrize("program", FILE_NAMES)
def test_rolling_restart_fails_and_repeats_no_call(program, tls_cluster, table, tmp_path):
    is_finished = threading.Event()

    def increment_counter(client, sort_key):
        count = 0
        while not is_finished.is_set():
            count += 1
            response = client.update_item(
                TableName=table,
                Key=build_item("a", sort_key),
                UpdateExpression="ADD n :one",
                ExpressionAttributeValues={":one": {"N": "1"}},
                ReturnValues="UPDATED_NEW",
            )
            assert response["Attributes"] == {"n": {"N": str(count)}}
        return count

    with (
        start_proxy(program, tls_cluster, tmp_path, list_addresses(tls_cluster)) as proxy_client,
        ThreadPoolExecutor() as executor,
    ):
        client = boto3.client("dynamodb", endpoint_url=proxy_client.meta.endpoint_url)
        counts = [executor.submit(increment_counter, client, sort_key) for sort_key in range(4)]
        try:
            for node in tls_cluster.nodes:
                node.stop_process()
                node.start_process()
                tls_cluster.query_json("status", "--wait-healthy")
        finally:
            is_finished.set()
        assert all(count.result() > 0 for count in counts)


def test_haproxy_uses_nodes_that_all_fail_their_health_check(tls_cluster, tmp_path):
    class UnreadyNode(BaseHTTPRequestHandler):
        def do_GET(self):
            self.send_error(503)

        def do_POST(self):
            self.rfile.read(int(self.headers["content-length"]))
            self.send_response(200)
            self.end_headers()

    with create_mock_node(tls_cluster, UnreadyNode) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        with start_proxy("haproxy", tls_cluster, tmp_path, [f"127.0.0.1:{server.server_port}"] * 3) as client:
            time.sleep(2)
            client.put_item(TableName="inventory", Item=build_item("a", 1))
        server.shutdown()


def test_haproxy_tries_no_stopped_node_while_the_last_one_fails_its_health_check(tls_cluster, tmp_path):
    health_checks = []

    class UnreadyNode(BaseHTTPRequestHandler):
        def do_GET(self):
            health_checks.append(self.path)
            self.send_error(503)

        def do_POST(self):
            self.rfile.read(int(self.headers["content-length"]))
            self.send_response(200)
            self.end_headers()

    with create_mock_node(tls_cluster, UnreadyNode) as server, socket.socket() as stopped_node:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        stopped_node.bind(("127.0.0.1", 0))
        addresses = [f"127.0.0.1:{port}" for port in [stopped_node.getsockname()[1]] * 2 + [server.server_port]]
        # Without that line, a request that tries a stopped node fails instead of being delayed.
        with start_proxy("haproxy", tls_cluster, tmp_path, addresses, "option redispatch 1") as client:
            wait_until(lambda: len(health_checks) >= 5, "the checks of all servers", 30)
            assert [client.list_tables()["ResponseMetadata"]["HTTPStatusCode"] for _ in range(6)] == [200] * 6
        server.shutdown()


def test_haproxy_holds_requests_while_all_nodes_are_paused(tls_cluster, tmp_path):
    class HealthyNode(BaseHTTPRequestHandler):
        def do_GET(self):
            self.send_response(200)
            self.end_headers()

        def do_POST(self):
            self.rfile.read(int(self.headers["content-length"]))
            self.do_GET()

    with create_mock_node(tls_cluster, HealthyNode) as server, ThreadPoolExecutor(6) as executor:
        # Until the server runs, only the kernel accepts its connections, as for a paused process.
        server.socket.listen(1024)
        with start_proxy("haproxy", tls_cluster, tmp_path, [f"127.0.0.1:{server.server_port}"] * 3) as client:
            responses = []
            for _ in range(6):
                responses.append(executor.submit(client.list_tables))
                time.sleep(0.5)
            threading.Thread(target=server.serve_forever, daemon=True).start()
            assert [response.result()["ResponseMetadata"]["HTTPStatusCode"] for response in responses] == [200] * 6
        server.shutdown()


def test_signature_error_names_a_changed_host_header(tls_cluster, tmp_path):
    with (
        start_proxy(
            "nginx", tls_cluster, tmp_path, list_addresses(tls_cluster), "proxy_set_header Host $http_host;"
        ) as client,
        expect_error("InvalidSignatureException", 'Host header, which arrived as "coppice"'),
    ):
        client.list_tables()


@pytest.mark.parametrize("program", FILE_NAMES)
def test_node_of_another_cluster_gets_no_request(program, tls_cluster, tmp_path):
    class ForeignNode(BaseHTTPRequestHandler):
        def do_GET(self):
            self.rfile.read(int(self.headers.get("content-length", 0)))
            self.send_response(200)
            self.end_headers()

        def do_POST(self):
            self.do_GET()

    for flags in ["", MOCK_CERTIFICATE_FLAGS]:
        subprocess.run([tls_cluster.binary, "keygen", *flags.split()], cwd=tmp_path, check=True)
    with create_mock_node(tls_cluster, ForeignNode, tmp_path / "mock.pem") as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        with (
            start_proxy(program, tls_cluster, tmp_path, [f"127.0.0.1:{server.server_port}"] * 3) as client,
            pytest.raises(ClientError, match=r"\(50[23]\)"),
        ):
            client.list_tables()
        server.shutdown()


def test_derived_certificate_passes_strict_verification(tls_cluster):
    context = ssl.create_default_context(cafile=tls_cluster.directory / "cluster.ca.pem")
    # Python 3.13 sets this by default.
    context.verify_flags |= ssl.VERIFY_X509_STRICT
    host, port = list_addresses(tls_cluster)[0].split(":")
    with socket.create_connection((host, int(port))) as connection:
        context.wrap_socket(connection, server_hostname=host).close()
