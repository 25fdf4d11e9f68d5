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

**Checked.** The new `keygen` and `openssl` commands were run. The changed procedures have not been followed on a cluster.

**What remains.** No alert covers the expiry of `proxy.pem`. Two faulty messages of the same test were not examined: `status --wait-healthy` does not name a blocked drain, and `bench viral` says `over the limits` without naming one.
