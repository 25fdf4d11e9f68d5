# What is promised, and does it hold?

The list below comes from the project's stated promises and from `docs/`, without reading the implementation. The client and
checker in `tests/promises/` were written the same way; [081](081-independent-checker.md) has their design.

## The promises

Evidence is summed over 19 runs of `tests/promises/run` with default node settings apart from the split limits: 216,493 calls, and
at least 3,811 splits, 2,093 promotions, 4,216 migrations, 4,475 transaction recoveries and 920 rejoins. The runs used four builds
between a70aa25 and 8ade68c and 17 seeds; two runs had two cores (103 s and 113 s; 87 s on eight). `purlane` verified in all 19.

| | Promise | Conditions | Evidence | Result |
| --- | --- | --- | --- | --- |
| P1 | Acknowledged writes survive a crash, restart or disk loss of any machine, and power loss on all | One lost or rolled-back disk at a time; three replicas; no `--rejoin-timeout` | 93,663 acknowledged writes | Held. SIGKILL keeps the page cache, so `fsync` was not tested. |
| P2 | A read after an acknowledgment is current, through any node, whatever `ConsistentRead` says | As P1 | 409,587 items read | Held |
| P3 | Transactions are atomic; read transactions see one instant; both are strictly serializable with item operations; nothing uncommitted is shown | Query, Scan and BatchGetItem only for each item | 41,061 transactions; 184,967 operations in the graph | Held |
| P4 | A condition is checked atomically with its write, escrow included | As P1 | 14,214 applied and 11,059 failed conditions; 15,958 deleted objects; 28,425 balances | Held |
| P5 | A refusal applied nothing, for any attempt of the call; load and contention errors are retryable; conflict errors never occur; `UnprocessedItems` never apply | Earlier attempts as P8 | 14,565 refused writes; 26,374 error responses | Held |
| P6 | In-doubt transactions are resolved in 30 s | The groups have quorums | 3,336 read back, 1,242 of them after a lost connection | Held. The 3 s target was not measured. |
| P7 | A timed-out write does not apply after a read that missed it | Monotonic clocks run; a client's timeout is above 10 s | 3,579 keys after a 500 (17 applied); 28 after a client timeout; 4,484 after a closed connection | Held in the runs. **A directed probe violates it for client timeouts**; see below. |
| P8 | An SDK's retry applies at most once | Same invocation id, within 5 minutes | 6,021 applied writes retried after an unknown outcome | Held |
| P9 | A token applies at most once; other actions under it are rejected | 10 minutes | 4,163 repeated and 1,685 mismatched | Held |
| P10 | Pages are ordered and repeat no item | | 5,358 Query and 353 Scan calls | Held |
| P11 | Replicas are equal; old, empty and damaged disks are repaired without an operator | The other replicas are up | 19 comparisons; full replication after each of 228 faults | Held |
| | With full disks reads go on, writes are refused, and freeing space needs no restart | | Once in each run | Held |

Promised, but not checked by this client: service without the controller's quorum (only by chance), repair onto a spare node after
30 s, `drain-node`, a rolling restart without client errors, the 3 s recovery target, time to live, the limits of
`compatibility.md`, and `security.md` beyond signed requests and TLS between nodes.

## Directed probes, at 7931ae8

**P7 does not hold for a client's own timeout.** The docs said that a timeout above 10 s suffices. The probe stops a gateway, delays
its outgoing peer traffic, sends it a write with a timeout of 11 s, and resumes it after 9.5 s. The client is still connected, so
the request gets a new 5 s deadline. The client times out, reads through another node and finds nothing; then the link is restored.
The write applied in 3 of 3 trials. A longer timeout only moves the window. The docs now require a wait of 10 s, or a retry; the
server is unchanged. Starting the deadline at the kernel's receive time would close the window for pauses, though not for a slow
network. The checker still applies the stricter rule, so it reports this case if a run hits it.

**Retry records and tokens last as documented.** With 1,376 migrations and four restarts of two nodes in between, ten retries each
after 65, 150 and 290 s applied once, and ten after 590 s applied twice, as the 5-minute limit allows. Tokens applied once at all
four times.

**A reboot of all machines with one emptied disk needs the operator.** After 20 s, 6 of 11 groups still waited for the old node id,
although a new id had registered at its address. `status` named it, and `remove-node` restored service in 0.3 s with the probe's
three items intact. This is as designed, and is now in `guarantees.md`. `status` counted these groups as under-replicated.

## Failed runs

| Run | Report | Cause |
| --- | --- | --- |
| Seed 4 at 7931ae8, one of the 19 | P2: a Query missed three items | The checker. All four attempts at the second page found a closed port, and the first page was judged as the whole result. The kept record passes the corrected checker. |
| Seed 3 with `COPPICE_REJOIN_TIMEOUT=1`, a deliberate control | 27 violations of P2, a P3 cycle, 44 of P6 | The switch. The restored node and its lagging peer took over two groups and served old data. When that peer later lost its disk, the same two groups stayed unavailable for the remaining 120 s, shown only as under-replicated. Seed 3 passes without the switch. |
