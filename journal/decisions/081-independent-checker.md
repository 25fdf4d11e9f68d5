# A second checker that trusts no clock

**Problem.** The simulator and `coppice bench` share one checker, so a wrong assumption in it hides a bug from both. That checker
also judges each client process alone. A read on one machine that misses a write acknowledged to another is the case that P2 is
about, and the fault runs step wall clocks, so timestamps cannot order the two.

| Option for ordering calls of two clients | Verdict |
| --- | --- |
| Wall clocks with an error bound | Wrong once a clock is stepped |
| Each client alone | Sound, but has no real-time edge between machines |
| Clients send each other their monotonic readings every 10 ms; a call records the newest that it has received | Chosen. Sound under any skew, delay or loss. It gave 184,714 edges between clients for 184,967 operations, on one machine. |

Only the last option was built.

**Data.** A search for a linearization is exponential in the number of unknown outcomes, and does not say which promise failed.
Instead each read shows its writes. Lists hold write ids. Objects are created once and deleted once, so an absent one is ambiguous
only while its creation and a deletion are both possible; those reads are not judged. A list append cannot share an item with other
writers, so the hot account uses `ADD gold :n, #write_id :one`. That commutes (the nodes counted 14,267 shared writes), shows the
exact set of applied writes, and shows a duplicate as a 2. The cost: no deleted key is ever recreated.

**Unknown outcomes.** A killed node catches few requests in flight. So 5% of writes close their connection within 4 ms, and most of
those retry at once through another node, racing their first attempt. A quarter of all writes have no retries.

**Partitions.** A proxy in front of a peer port sees only who is called. It finds the caller by the socket's inode in `/proc`, so it
can block one direction between two nodes without knowing the peer protocol. It holds bytes and delivers them late, which is the
case that deadlines must reject.

**Does it detect anything?** `test_checker.py` doctors a record for each promise. With real processes, the unsafe
`--rejoin-timeout` is a control: the checker reported stale reads during the old-disk fault ([080](080-promise-audit.md)). A plain
restore would probably not show this, because the two current replicas elect a leader and repair the third. The fault therefore
first makes one peer lag, and then lets the restored node reach only that peer.

**Mistakes.** The first version judged a Query whose later page was never sent, and reported a false violation. It also judged a
repeated token only if the first call had been acknowledged, so it would have accepted a cancellation of a transaction that had
committed after a 500. That check was added after the 19 runs of 080, and three further seeds pass with it.
