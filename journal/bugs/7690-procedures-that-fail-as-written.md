# Procedures that failed as written

**Found by** the independent tests of daily use and of restores, which followed the guide.

| Procedure | Fault | Now |
| --- | --- | --- |
| A lost disk, after a shrink and a lost zone | Every host of the node's `--join` list was gone, so it never joined. | Grow names the lists to update, also those of the load balancer and of Prometheus. Shrink, a lost machine and a lost zone link to it. |
| A node's own certificate | The shipped proxies silently stop using that node. | The guide says so, and what to do. |
| A new cluster key | It had no command, and omitted the proxy. | It has numbered steps. |
| Renewing `proxy.pem` | There was no procedure, and repeating the first step fails because the file exists. | It has one, with `--proxy-cert-file`. |
| Preparing for a launch | `--wait-healthy` does not wait for nodes that have yet to join. | The step first waits until `status` lists them. |
| A cutover | It named three tags, and a full import leaves two. | It says to remove all. |

Other entries have [a ticket's protected table](7716-restore-names-expired-times.md) and [the chart's zone names](7580-chart-mangles-zone-names.md).

**Checked.** A later independent test followed these on nodes: the deletion of a ticket's table, a lost disk, a new cluster key, a new `proxy.pem` behind the shipped HAProxy, and the tags of a cutover.
It found that the rollback of all disks and the recovery of a group omitted the repeated `backup start`, which both now have.

**Two messages.** `status --wait-healthy` now names a blocked drain or repair (`test_wait_for_health_names_a_blocked_drain`), and a step of `bench` names the limits that it exceeds (`test_verdict_names_the_exceeded_limits`).

**What remains.** No alert covers the expiry of `proxy.pem`, because no node has that file. The guide says so.
