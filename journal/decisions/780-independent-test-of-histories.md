# An independent test of the known-nodes rules

The test ran commit 88231baf as separate processes, against the rules of [700](700-known-nodes.md). Except in the test of
bug 460, each data node had `--threads 4`, which gives two shards. Three clients sent transactions over two tables, and read
each one back through a random node. A final scan looked for lost and partial transactions.

## Bug 460: a gateway that became a data node undoes writes after a rollback

`admit_node` assumed that a node in the restored map was restored too. But a gateway is in that map, and has no data to
restore. If it has since become a data node, the controller admits it with the logs of the abandoned history.

1. Start three data nodes and a gateway, create 12 tables, and copy the data nodes' disks.
2. Restart the gateway without `--gateway-only`. Restart the others three times each, and write an item to each table.
3. Restore the three copies, start them, and write another item to each table.
4. Start the former gateway. Kill and restart each pair of the others.

In both runs, 2 of the 12 writes of step 3 were lost, and 8 abandoned ones returned. `status` showed nothing, and
`check-replicas` found a difference in one run. Release 7d50ad21 lost 6. The control, in which the fourth node first joins in
step 2, passed.

## The other scenarios

| Scenario | Runs | Result |
| --- | --- | --- |
| Rollback of all disks beside a later node and a gateway that keep running | 1 | Nothing is lost, and the later node is refused. |
| One-node copy: plain, with its gateways as the later data nodes, or from the release and taking 1,200 writes | 1 each | Nothing is lost. With the plain copy, the release lost parts of 173 transactions. |
| Reboot of one node; power losses during growth to 3 and 5 nodes, and twice in a row | 3 | Nothing is lost. Writes resume within 2 s. |
| A node down during growth, then a power loss, a reboot and an empty disk | 2 | Nothing is lost. Writes resume within 0.2 s, as with the release. |
| Upgrade of a cluster that was killed during growth, with and without restart markers | 1 each | Nothing is lost. |

The first three runs with one-node copies were inconclusive, because they expected the peers to serve without an operator.
When all nodes have rebooted and one has an old disk, groups wait until that node is removed, as they do with the release.
Those runs also gave the copy a fifth thread, which the later ones did not.

## Not explained

- In the first run of the third and of the fourth scenario, on a busy machine, `status --wait-healthy` timed out after 30 s,
  three times in all. In the fourth, five groups then did not answer `check-replicas`. Three later runs did not show this.
- With several nodes, writes resumed 2 s after 4 of the third scenario's 9 power losses. The release took at most 0.3 s in 6.
  The client's timeout was 2 s, so one lost request would give that figure.

Copied clusters, `--moved-from` and the init token were reviewed in the code, without a find, and were not run. No scenario
forced a migration.
