# Shared replica groups and effect logging

## Problem

Partitions split constantly, and a message or an fsync costs far more than the write that it carries. One Raft group per
partition spreads writes too thinly to batch, and makes every split race with snapshots and replica removal.

## Decision

A group hosts many partitions, and knows nothing about them: it replicates key-value effects. Followers evaluate no
condition or expression, and snapshots, checksums and recovery are written once for partitions and the controller. The
price is that a small update of a large item logs the whole item. Logging commands instead was not built or measured.

Measured with three hosts on one thread, an in-memory disk, 200-byte puts to new keys, a release build and a busy AMD
EPYC machine. CPU is for all three replicas and includes message encoding and the storage layer, but no system call.

| Writes per entry | CPU per write, three runs | Messages per write |
| --- | --- | --- |
| 1 | 37.7, 21.3, 20.4 µs | 4 |
| 32 | 6.2, 5.6, 6.6 µs | 0.125 |

The limit of 8 uncommitted entries and the 10 ms delay of lazy writes are first choices, not tuned.

## Driving the `raft` crate

The host uses `Raft` directly, without `RawNode` and without ticking it. Every step is logged at once, so a message is
stamped with the state it was computed from, and the crate's unseeded election timeout is never read. Configuration entries
are appended directly in our encoding, so protobuf parses nothing.

Time to the next acknowledged write in the test harness, over 200 seeds, in virtual time with about 1 ms per message and per sync:

| Event | Median | Worst |
| --- | --- | --- |
| Leader killed, first version | 39 ms | 116 ms |
| Leader killed | 14 ms | 17 ms |
| Leader silent | 1,066 ms | 1,138 ms |
| Power loss on all three, from their start | 18 ms | 18 ms |

The first version skipped a campaign while the follower had a sync pending, which under load is the normal state, and a
follower that had refused a shorter log still waited for its turn. Both were changed together.

## What failed

- A new leader did no membership work until its first entry had committed. If its only reachable follower needed a
  snapshot, that entry never committed.
- I assumed that a leader never applies its own removal, since it hands off first. It can inherit the entry from the
  previous leader. Raft 0.7 then keeps leading and panics: 13 of 6,000 random seeds ended in a panic.
- The harness first reported a closed connection before that connection's last messages. They cancelled the suspicion, and
  failover took 1,064 ms. `handle_peer_lost` now documents the order that it needs.
