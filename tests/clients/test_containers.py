"""The Helm chart, whose pods run as processes. Each start of a pod gets a new address and loses its memory volume."""

import itertools
import json
import os
import signal
import ssl
import subprocess
import urllib.error
import urllib.request
from pathlib import Path

import boto3
import pytest
import yaml

from cluster import find_first_port
from conda_programs import find_program
from node_process import PEER_PORT_OFFSET, wait_until
from tables import build_definition, build_item

CHART_DIRECTORY = Path(__file__).parents[2] / "packaging" / "helm" / "coppicedb"


def run_helm(arguments, values):
    flags = [f"--set-json={name}={json.dumps(value)}" for name, value in ({"image": "coppicedb:test"} | values).items()]
    command = [find_program("kubernetes-helm", "4", "helm"), *arguments, CHART_DIRECTORY, "--namespace=game", *flags]
    return subprocess.run(command, capture_output=True, text=True, check=False)


def render_sets(values):
    result = run_helm(["template", "db"], values)
    assert result.returncode == 0, result.stderr
    return [manifest for manifest in yaml.safe_load_all(result.stdout) if manifest["kind"] == "StatefulSet"]


class Pods:
    """Starts the containers of StatefulSets. The pods' names resolve through a hosts file of their own."""

    def __init__(self, binary, directory, stateful_sets):
        self.binary, self.directory = binary, directory
        self.containers, self.domains, self.addresses, self.processes = {}, {}, {}, {}
        self.unused_addresses = (f"127.0.7.{index}" for index in itertools.count(1))
        for stateful_set in stateful_sets:
            for index in range(stateful_set["spec"]["replicas"]):
                name = f"{stateful_set['metadata']['name']}-{index}"
                self.containers[name] = stateful_set["spec"]["template"]["spec"]["containers"][0]
                self.domains[name] = f"{name}.{stateful_set['spec']['serviceName']}.game.svc"

    def start_pod(self, name):
        address = self.addresses[name] = next(self.unused_addresses)
        hosts = "".join(f"{self.addresses[pod]} {self.domains[pod]}\n" for pod in self.addresses)
        (self.directory / "hosts.new").write_text(hosts)
        (self.directory / "hosts.new").replace(self.directory / "hosts")
        volumes = {"data": self.directory / name, "runtime": self.directory / address, "keys": self.directory}
        text = "\n".join(self.containers[name]["args"]).replace("$(POD_NAME)", name).replace("0.0.0.0", address)
        for mount in self.containers[name]["volumeMounts"]:
            volumes[mount["name"]].mkdir(exist_ok=True)
            text = text.replace(mount["mountPath"], str(volumes[mount["name"]]))
        variables = {"LD_PRELOAD": "libnss_wrapper.so", "NSS_WRAPPER_HOSTS": str(self.directory / "hosts")}
        with (self.directory / f"{name}.log").open("ab") as log:
            command = [self.binary, *text.split("\n")]
            self.processes[name] = subprocess.Popen(command, stderr=log, env=os.environ | variables)

    def get_endpoint(self, name):
        return f"https://{self.addresses[name]}:{self.containers[name]['ports'][0]['containerPort']}"

    def check_probe(self, name, kind):
        request = self.containers[name][kind]["httpGet"]
        assert (request["scheme"], request["port"]) == ("HTTPS", "api")
        context = ssl.create_default_context(cafile=self.directory / "cluster.ca.pem")
        try:
            with urllib.request.urlopen(self.get_endpoint(name) + request["path"], context=context, timeout=10):
                return True
        except (urllib.error.URLError, OSError):
            return False

    def run_command(self, name, *arguments):
        flags = [f"--endpoint={self.get_endpoint(name)}", "--ca-file=cluster.ca.pem", "--credentials-file=credentials"]
        command = [self.binary, *arguments, *flags, "--json"]
        return json.loads(subprocess.run(command, cwd=self.directory, stdout=subprocess.PIPE, check=True).stdout)

    def create_client(self, name):
        ca_file = str(self.directory / "cluster.ca.pem")
        return boto3.Session().client("dynamodb", endpoint_url=self.get_endpoint(name), verify=ca_file)


def test_chart_is_valid_and_refuses_a_layout_that_survives_no_failure():
    assert run_helm(["lint", "--strict"], {}).returncode == 0
    assert [stateful_set["spec"]["replicas"] for stateful_set in render_sets({})] == [3]
    for values, expected_text in [
        ({"zones": ["a", "b"]}, "two zones"),
        ({"nodesPerZone": 2}, "three nodes"),
        ({"image": ""}, "set image"),
    ]:
        assert expected_text in run_helm(["template", "db"], values).stderr


def test_pod_names_are_dns_labels_for_numeric_and_capitalized_zones() -> None:
    stateful_sets = render_sets({"zones": [1, "PHX-AD-2", "rack_3.east"]})
    names = [stateful_set["metadata"]["name"] for stateful_set in stateful_sets]
    assert names == ["db-1", "db-phx-ad-2", "db-rack-3-east"]
    pod_specs = [stateful_set["spec"]["template"]["spec"] for stateful_set in stateful_sets]
    zones = [pod_spec["nodeSelector"]["topology.kubernetes.io/zone"] for pod_spec in pod_specs]
    assert zones == ["1", "PHX-AD-2", "rack_3.east"]
    seeds = ",".join(f"{name}-0.db-peers.game.svc:13050" for name in names)
    assert f"--join={seeds}" in pod_specs[0]["containers"][0]["args"]


@pytest.fixture
def pods(cluster, tmp_path, monkeypatch):
    subprocess.run([cluster.binary, "keygen"], cwd=tmp_path, check=True)
    monkeypatch.setenv("AWS_SHARED_CREDENTIALS_FILE", str(tmp_path / "credentials"))
    port = find_first_port()
    values = {"apiPort": port, "peerPort": port + PEER_PORT_OFFSET, "zones": ["a", "b", "c"]}
    pods = Pods(cluster.binary, tmp_path, render_sets(values | {"extraArguments": ["--threads=2", "--memory=512MB"]}))
    yield pods
    for process in pods.processes.values():
        process.kill()
        process.wait()


def test_pods_found_a_cluster_and_keep_its_data_through_their_replacement(pods):
    names = list(pods.containers)
    for name in names:
        pods.start_pod(name)
    wait_until(lambda: all(pods.check_probe(name, "livenessProbe") for name in names), "the start of the pods")
    assert not any(pods.check_probe(name, "readinessProbe") for name in names)
    pods.run_command(names[0], "init")
    assert sorted(node["zone"] for node in pods.run_command(names[0], "status")["nodes"]) == ["a", "b", "c"]
    pods.create_client(names[0]).create_table(**build_definition("items"))

    for index, name in enumerate(names):
        pods.processes[name].send_signal(signal.SIGTERM)
        assert pods.processes[name].wait() == 0
        pods.create_client(names[index - 1]).put_item(TableName="items", Item=build_item("pod", index))
        pods.start_pod(name)
        wait_until(lambda name=name: pods.check_probe(name, "readinessProbe"), "the readiness of a new pod")
        pods.run_command(name, "status", "--wait-healthy")
        assert pods.create_client(name).scan(TableName="items", ConsistentRead=True)["Count"] == index + 1
