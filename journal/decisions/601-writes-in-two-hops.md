# Writes in two hops

## Problem

One client's put took 0.70-0.73 ms and its transaction 0.99, against 0.89 and 0.98 for PostgreSQL. A put caused 6.7 turns and 17 context switches. Each hop wakes an idle
virtual CPU and runs on cold caches. Under load each hop waits for a turn instead: at the peak of `purlane`, a write's median was 9.0 ms and a read's 4.8.

## Decision

On three nodes, two thirds of the writes enter at a gateway that has a follower of their group. The leader now sends that follower the entry at once, and the reply as
soon as its own sync ends. The gateway releases the reply when its follower has synced too. The acknowledgment and the leader's answer to it leave the critical path.

[Entry 443](443-fewer-hops-and-frames.md) built this for any follower, and removed it because it added a frame on 100 machines. Limited to the gateway's own follower, it adds
none: the leader omits its usual reply once that follower has acknowledged. If the other follower is faster, the usual reply is sent too, so a gateway's slow disk delays nothing.
`replica/tests/three_hop_model.rs` has that entry's three rules for writes again, and finds a stale read when any is left out.

Under a light load, a shard also writes its clients' responses before its frames, because the frame beside a response is now usually that acknowledgment.

## Measured

The method is that of [entry 463](463-cpu-for-each-request.md): switches drawn at random every 30-65 ms in one cluster, in a build without LTO. A cell is the change of one client's
rate in percent, for a put and then for a 4-item transaction. The standard errors are 0.7-1.5 on the disk of an idle VM, and 1.4-2.4 on tmpfs of a busy one.

| Option | Disk | tmpfs | Kept |
| --- | --- | --- | --- |
| The gateway releases the reply | +8.5, +13.6 | +16.8, +19.3 | Yes |
| Responses before frames | | +4.0, +5.7 | Yes |
| Only sending a put's entry to the gateway first | +0.9 | | As part of the first row |
| The sync on the shard's own thread | +1.5, -2.8 | | No |
| Write and flush in one `pwritev2` with `RWF_DSYNC` | -0.2, -0.4 | | No |
| The same through `io_submit`, which saves a wake-up | +1.7, +1.6; again +4.0, +1.3 | | No; see [entry 600](600-the-tail-near-the-peak.md) |
| Waking the log thread before the socket writes | +0.1, -1.3 | | No |
| The same, with that thread on the other CPU | -12.6, -5.8 | | No |
| The gateway delays its sync until the other leaders' entries have arrived | -0.1, +1.5 | | No |
| A follower applies one turn later | | +0.8, +3.2 | No: it adds a turn |

At saturation the first row cost nothing: puts +6 (error 4), transactions +4 (2.4) and `purlane` +2 (1.9). A write's median at the peak of `purlane` was then 1.2-1.3 times a read's on tmpfs, against 1.4.

The [comparison of whole builds](602-the-misses-on-one-machine.md) does not show these gains: its single seconds of one build differed by 30-45%.

## Roofline

A write still needs four wake-ups across sockets and one sync, whose write and flush wake the interrupt's CPU and the log thread twice each. At 50 us for each hop and 0.25-0.3 ms for two syncs that share
a disk, that is about 0.5 ms, or 0.55 times PostgreSQL's put. A transaction's gateway syncs twice in sequence, for its own entry and then for those of the other leaders,
which makes 0.7-0.75 ms before any work of ours. These are estimates. The target of 0.7 times PostgreSQL's transaction is 0.67-0.94 ms, so it is at that roofline.

## Wrong guesses

- That the hand-off to the log thread was worth removing. On one CPU it is two context switches, and a shard that blocks in a sync cannot take the next entry.
- That merging the gateway's two syncs would save one. The three syncs then start together, and probably wait for each other in the disk.
