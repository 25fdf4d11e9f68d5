# Peer transport

## Problem

Raft and the router need ordered frames between any two of up to 1,000 nodes, and must learn of every loss: a closed
connection starts an election at once. A wake-up of another thread costs more than handling a small frame, so the
sockets have to be polled by the thread that owns the node.

## Decisions

None of the rejected options below was built. They were rejected by reasoning.

**One connection for both directions.** A connection for each direction is simpler, but doubles the sockets and TLS
handshakes, and TCP acknowledgments cannot ride on replies. The difficulty is two nodes that dial each other at once. A
tie-break by address has a race: the loser's abandoned dial can arrive after the winner's connection is established, looks
like a restart of the peer, and causes a disconnect and an election. So simultaneous dials keep both connections, and each
side sends on the first that it saw. Every hello carries a session id that changes with each disconnect. An equal id is
a simultaneous dial, and a different one means that the old connections are dead, even if no FIN arrived.

**Raw public keys, not certificates.** Every node derives the same Ed25519 key from the cluster key. Certificates would
need a generator and would expire, which makes the cluster depend on clocks.

**No keepalive.** An idle pair sends nothing. `TCP_USER_TIMEOUT` closes a connection whose data stays unacknowledged for
5 s. A shorter timeout would mistake a slow first packet between two machines for a failure.

**Join addresses may be aliases.** `--join localhost:13050` reaches a node that advertises `127.0.0.1:13050`. Treated as
two peers, their two sessions would keep replacing each other. The acceptor's hello names its advertised address, and
the dialer redirects the alias to it.

## Measured

Three nodes in network namespaces on one bridge, with TLS, under `bench purlane --rate 500`. One node was detached from
the bridge and attached again. One run for each length; the benchmark had no failed request and verified cleanly.

| Partition | First frame after healing | `status` healthy after |
| --- | --- | --- |
| 1 s | 0.48 s | 0.53 s |
| 2 s | 1.21 s | 1.29 s |
| 3.5 s | 1.85 s | 1.90 s |
| 6 s | 0.35 s | 0.38 s |
| 9 s | 0.44 s | 0.86 s |
| 14 s | 0.55 s | 0.80 s |

The worst case is a partition somewhat shorter than the timeout, where TCP's retransmission backoff is longest. Linux 6.15
has `TCP_RTO_MAX_MS`, which could cap that; it was not tried. Dial pacing was not measured on a large cluster.
