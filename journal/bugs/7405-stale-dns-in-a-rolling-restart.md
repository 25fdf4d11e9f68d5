# Bug 405: a rolling restart behind a DNS cache stopped writes

**Symptom.** Three nodes restart in turn, each at a new IP address, and DNS returns the old one for 30 s more. Writes stop for 19-27 s,
although each restart followed `status --wait-healthy`.

**Cause.** The first two restarted nodes each dial the third, but neither can resolve the other. They talk through the third as a relay, so the
cluster is healthy until that node stops.

| Option | Assessment |
| --- | --- |
| `--wait-healthy` waits while any peer is relayed | Each restart would take a cache lifetime, and a lasting partial partition would block upgrades. An orchestrator that probes `/health` would still cause the outage. |
| Store the peers' last IP addresses in the data directory | A copy of that directory, in an environment with the same names, would dial the original cluster. |
| Put IP addresses in the cluster map | The map is stored, so it has the same hazard. A change also needs the quorum that is at stake. |
| Exchange IP addresses in the handshake, and keep them in memory | Chosen. |

**Fix.** A hello has the sender's listening IP address, and those of the peers that most recently connected to it from a new one. The list is limited to
440 bytes, since a whole table would cost the cube of the node count at a cluster's start. The source address of a connection is used only for a
wildcard listener, because it need not be the listening one. Hints are a suffix that earlier releases ignore, so `WIRE_VERSION` stays 2.

DNS goes first, and a hint counts only if the process there advertises the dialed name. A hint therefore reaches no process that a DNS answer
could not have reached. Only the TCP connects race: two handshakes with one peer would make it end the session when the loser is dropped.

**A first version failed** with an outage of 26.7 s, although its tests passed. It learned its listening address when the listener opened, and a real
node dials before that. The address is now an argument of the constructor.

**Cost that remains.** The last node to restart has only stale answers, and joins when the first of them expires. It is not ready until then, and the others serve.

**Tests.** `test_peers_with_stale_or_missing_records_connect_through_hints`, `test_hint_that_leads_to_another_process_is_ignored` and
`test_largest_hello_is_read_with_and_without_hints`.
