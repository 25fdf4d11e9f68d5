# The API uses TLS by default beyond loopback

**Problem.** Over plain HTTP, a captured write of boto3 applies again ([bug 37](../bugs/7037-replayed-write.md)). TLS prevents that, but needed a certificate from elsewhere, so the documented set-up ran without it.
Neither `coppice bench` nor the shipped proxy configurations could use it.

**Decision.** Every node derives one certificate authority (CA) from the cluster key, and issues its own certificate. Clients get one file that never changes, and nodes get no new file.

| Question | Choice | Rejected |
| --- | --- | --- |
| Where the CA's key is | It is derived from the cluster key, so an existing cluster has one already. | A key file of its own, or a certificate for each node from `keygen`: growth and upgrades would need new files on every machine. |
| Algorithm | ECDSA with P-256. `ring` cannot compute a public key from a given P-256 secret, so `p256` does. | Ed25519, which the peers use: browsers refuse it, and the console runs in one. |
| Lifetime | 800 days. A node reissues its certificate after 30 days, or when its clock has gone back by a day. | No expiry: macOS refuses a server certificate of more than 825 days. One issue at the start: a node that boots with a wrong clock would keep an invalid certificate. |
| Proxies | They end TLS with a certificate from `keygen --proxy-name`, and verify the nodes by the name `node.coppice.internal`. nginx verifies one name for a whole upstream. | A plain front end: requests could be captured there, and a node with TLS keeps no replay records. TCP mode: an open connection would stay with a node that fails its health check. It works with `--tls-name`, but is not shipped. |
| Upgrade | A node with an older directory and no TLS setting refuses to start, before it opens its storage, so the earlier release can still start. | Turning TLS on silently cuts off all clients. Staying on plain HTTP silently makes the protocol depend on the disk, so an emptied node would change it. Serving both on one port keeps the replay. |

The cost of TLS in throughput was not measured. `test_purlane_verifies_over_tls_on_five_nodes_under_faults` checks the answers.

## The limit

With `--allow-plain-http`, these two executions send a node the same bytes:

1. boto3 sends two equal writes in one second. They differ only in the invocation id, which it does not sign.
2. boto3 sends one write, and somebody who has captured it sends it again with another invocation id.

The first must apply twice, so the second does too. The remedy is the default, which `test_replayed_connection_applies_no_write` tests.
