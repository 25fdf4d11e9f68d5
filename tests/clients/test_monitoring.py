"""The shipped alerting rules and dashboard."""

import json
import re
import subprocess
from pathlib import Path

from mypy_boto3_dynamodb import DynamoDBClient

from cluster import Cluster

DIRECTORY = Path(__file__).parents[2] / "packaging" / "monitoring"
RULES = (DIRECTORY / "alerts.yml").read_text()
DASHBOARD = json.loads((DIRECTORY / "grafana-dashboard.json").read_text())
QUERIES = [target["expr"] for panel in DASHBOARD["panels"] for target in panel["targets"]]


def test_each_alert_fires_only_for_its_fault() -> None:
    subprocess.run(["promtool", "test", "rules", "alerts.test.yml"], cwd=DIRECTORY, check=True)
    tested_names = re.findall(r'alertname="(\w+)"', (DIRECTORY / "alerts.test.yml").read_text())
    assert tested_names == re.findall(r"- alert: (\w+)", RULES)


def test_dashboard_queries_are_valid(tmp_path: Path) -> None:
    queries = [query.replace("$__rate_interval", "1m") for query in QUERIES]
    rules = [{"record": f"query_{index}", "expr": query} for index, query in enumerate(queries)]
    (tmp_path / "rules.yml").write_text(json.dumps({"groups": [{"name": "dashboard", "rules": rules}]}))
    subprocess.run(["promtool", "check", "rules", tmp_path / "rules.yml"], check=True)


def test_node_exports_every_metric_that_is_used(cluster: Cluster, clients: list[DynamoDBClient], table: str) -> None:
    clients[1].scan(TableName=table)
    used_names = set(re.findall(r"coppice_(\w+)", RULES + " ".join(QUERIES)))
    # Only a node with TLS has a certificate.
    assert used_names - cluster.nodes[1].read_metrics().keys() == {"tls_certificate_expiry_time_seconds"}
