"""Writes to a 64 MB leaf while it splits and migrates.

A leaf just over 64 MB takes 500 item writes/s of `purlane`. Its limits are restored, so that it splits. Its children
are then migrated one at a time, for 20 s and until each has left the first group, so they move several times unless
--migration-rate slows them. The target is no refusal and no write over 50 ms. The seconds after the migrations are
the control.
"""

import argparse
import sys
import time

from cluster import (
    Cluster,
    Summary,
    Topology,
    add_endpoints_argument,
    create_parser,
    create_table_name,
    print_runs,
    select_seconds,
    sleep_until,
    start_cluster,
    wait_until,
)

PLAYER_COUNT = 450
MIGRATION_SECONDS = 20
RUN_SECONDS = 32


def migrate_leaves(cluster: Cluster, table_name: str, first_group: int) -> int:
    """Returns the bytes of the leaves that were migrated."""
    end_time, migrated_bytes = time.monotonic() + MIGRATION_SECONDS, 0
    while time.monotonic() < end_time + RUN_SECONDS:
        leaves = cluster.list_leaves(table_name)
        unmoved_leaves = [leaf for leaf in leaves if leaf["group_id"] == first_group]
        has_moved = not unmoved_leaves or migrated_bytes >= sum(leaf["size_bytes"] for leaf in leaves)
        if not leaves or any("migrating_to" in leaf for leaf in leaves):
            time.sleep(0.1)
        elif time.monotonic() > end_time and has_moved:
            return migrated_bytes
        else:
            leaf = max(unmoved_leaves or leaves, key=lambda leaf: leaf["size_bytes"])
            if cluster.run_command("admin", "migrate", table_name, str(leaf["id"])).returncode == 0:
                migrated_bytes += leaf["size_bytes"]
    sys.exit(f"the migrations did not end within timeout_seconds={MIGRATION_SECONDS + RUN_SECONDS}")


def measure_run(options: argparse.Namespace) -> Summary:
    table_name = create_table_name()
    node_arguments = [f"--migration-rate={options.migration_rate}"] if options.migration_rate else []
    with start_cluster(options, node_arguments, Topology(node_count=5)) as cluster:
        cluster.fill_single_leaf(table_name, PLAYER_COUNT)
        start_time = int(time.time()) + 5
        command = f"purlane --tables={table_name} --writes-only --write-rate=500 --phases=run,verify"
        bench = cluster.start_bench(f"{command} --duration={RUN_SECONDS} --start-at={start_time}")
        sleep_until(start_time + 1)
        [root] = cluster.list_leaves(table_name)
        cluster.query_json("admin", "set-limits", table_name)
        wait_until(lambda: len(cluster.list_leaves(table_name)) > 1, "the split")
        migrated_bytes = migrate_leaves(cluster, table_name, root["group_id"])
        end_seconds = time.time() - start_time
        summary = cluster.finish_bench(bench)
    classes = summary["steps"][0]["classes"].values()
    refused_count = sum(summary["errors"]["by_type"].values()) + summary["dropped_count"]
    max_ms = max(latencies["max_ms"] for latencies in classes)
    later_seconds = select_seconds(summary, start_time + end_seconds, start_time + RUN_SECONDS)
    return {
        "leaf_mb": round(root["size_bytes"] / 2**20, 1),
        "migrated_mb": round(migrated_bytes / 2**20),
        "migration_seconds": round(end_seconds - 1, 1),
        "write_count": sum(latencies["count"] for latencies in classes),
        "refused_count": refused_count,
        "p99_ms": max(latencies["p99_ms"] for latencies in classes),
        "max_ms": max_ms,
        "max_ms_after_migrations": max((second["max_ms"] for second in later_seconds), default=None),
        "max_ms_by_second": [round(second["max_ms"]) for second in summary["timeline"]],
        "start_time": start_time,
        "verified": summary["verified"],
        "is_target_met": refused_count == 0 and max_ms <= 50 and end_seconds < RUN_SECONDS,
    }


def main() -> None:
    parser = create_parser(__doc__, memory_mib=1024)
    add_endpoints_argument(parser)
    parser.add_argument("--migration-rate", help="of the temporary cluster; 3600KB moves the leaf once in about 20 s")
    print_runs(parser, measure_run)


if __name__ == "__main__":
    main()
