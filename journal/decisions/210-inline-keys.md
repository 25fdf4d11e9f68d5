# Inline keys, and what else a transaction's CPU is spent on

## Problem

A 4-item transaction cost 275-310 us over three replicas. The target needs about 220, and entry 060 puts the roofline at 140.

## Method

Transactions of four conditional 2 KB puts with Zipf(0.9) keys, 160 clients, three nodes on four cores, data on tmpfs, no LTO, at a
load average of 30-75. Two builds ran at the same time on the same cores, for four windows of 3 s. **Two copies of one build differed
by -6% to +4%** in that set-up, mostly because their checkpoints and compactions fall into different windows. Smaller gains are
therefore given as shares of `perf` samples.

## Roofline and profile

A transaction touched about three groups. The roofline is that of entry 060.

| Stage | Roofline, us | Before: share of 316 us | After: share of 280 us |
| --- | --- | --- | --- |
| Leader: locks, conditions, intents | | 17% | 15.5% |
| Applying on three replicas | | 12% | 12.7% |
| Coordinator and calls | | 8% | 8.9% |
| Raft and its encoding | | 5% | 6.3% |
| Those four together | 40 | 133 us | 122 us |

"Before" is the thin LTO build of 02cdc8d. "After" has no LTO, a larger write buffer, and the allocator's cache (entry 220), so the
columns show where the time is, not a gain. The four stages are still at three times their roofline. No function of theirs has over
1.3% of the samples, except the write buffer's insertion, at 4-5%. Checkpoints and compaction took between 9% and 30% of a window.

## Changes

| Change | Measured | Kept |
| --- | --- | --- |
| **Keys of up to 54 bytes are inline**, and are compared by words (6e69e34) | CPU 0.85, 0.96, 0.96, 0.96 of the build before. The allocator's share fell from 10.2% to 8.0% | Yes |
| Item locks in a hash table (fa10c04) | Locking and unlocking 2.9% of the samples, then 1.5%. The allocator's cache arrived between the two profiles | Yes |
| Staged items bypass the leader's overlay (c929ea6) | CPU 0.96, 0.93, 1.01, 1.02, which is noise. The overlay's functions lost about 1.1% of the samples | Yes |
| A move searches the write buffer once for its source (8215b6d) | Search and removal 1.9% of the samples, then 1.2-1.7% | Yes |
| `RangeMap` compares keys in place of slices | 0.09 of applying's share, before and after. Entry 120 found the same | No, and never committed |

A key was a `Bytes`. Decoding one allocated, its first clone allocated again, and each clone and drop was atomic. A longer key still
takes one allocation. A scan now visits every lock of its group, since they are no longer ordered; a group has some hundreds at saturation.

Three repairs had no effect that these runs could show. A hit on a retry record no longer collects its bundle, though it still parses
it, because records have no lengths. A prepare reads a locked item only if the holders could admit it, and looks for a fence only if
one is as recent as its attempt. A release that finds no intent logs an ordinary fence, which replaces a list of the last 64 such attempts.

## Not built

These are estimates from the profiles.

- **One round for a transaction in one group.** The token's key must depend on the token alone, or its reuse with other items would not
  be detected. It is therefore in a random group, and four random keys are rarely in one.
- **Deltas in the log.** Sending, hashing and logging bytes has about 7% of `purlane`'s samples, and updates are under half of those
  bytes. Each follower would have to read the old value, at about 15 us from RocksDB, which is twice the saving.
- **A hash table as the write buffer**, ordered only where it is scanned: about 4% of a transaction and 1.5% of `purlane`. A new
  leader's first scan would stall while it sorts.
- **Puts that never wait.** With 256 clients, 60 requests queued for every 100 transactions, and the p99 was 2.6-3.0 times the median,
  against 1.8-1.9 with uniform keys. A put could log its intent at once and only withhold its vote. But recovery takes a durable
  intent for a yes, and the vote's timestamp would be known only after it was logged.

## Wrong guess

That allocation was most of the gap, because the allocator and reference counts had 15% of the samples. Their instructions are often just
the first to touch cold memory, and the time moves to the next instruction when they go.
