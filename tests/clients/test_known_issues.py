"""Open rows of docs/reference/known-issues.md that need separate processes."""

from cluster import Cluster


def test_split_size_without_a_unit_is_refused(cluster: Cluster, table: str) -> None:
    assert "at least 1KB" in cluster.run_command("admin", "set-limits", table, "--split-size=64").stderr
