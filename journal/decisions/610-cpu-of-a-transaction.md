# The CPU of a transaction

## Problem

[Entry 463](463-cpu-for-each-request.md) found 4-item transactions 9-33% slower than at 9f9835b, and the hot item up to half slower. It did not say why.

## Method

Three nodes ran on six cores of a busy AMD EPYC VM (family 26), with data on tmpfs, in plain release builds with frame pointers. The workloads are those of the comparison
with PostgreSQL, with 192 and 384 clients. One binary's shard took 150-280 us for a transaction within ten minutes, so consecutive runs compare nothing.

- **Builds** ran as four clusters on the same cores, whose drivers were resumed in turn for 120 ms each. That favours all rates a little, because background work continues in the pauses.
- **Options** were switches that were drawn at random every 35-50 ms in one cluster, as in entry 463. The standard error is 0.5-0.7 points. A switch without
  any effect measured -0.4 to +0.9%, so a result within about 1.5% is noise unless it repeats. The switches were not committed.

## The regression

| Thousands/s, three runs | 4 items | Hot item | Shard's us: 4 items | Hot item |
| --- | --- | --- | --- | --- |
| 9f9835b, plaintext between nodes | 13.2, 15.3, 18.1 | 34.6, 34.0, 37.9 | 205, 198, 164 | 81, 86, 79 |
| 9f9835b with `--cluster-key-file` | 13.3, 14.6, 15.5 | 34.0, 31.7, 36.0 | 214, 206, 194 | 88, 97, 86 |
| 40d8802, before this entry | 12.5, 13.4, 15.6 | 30.8, 30.4, 34.5 | 242, 233, 197 | 96, 101, 89 |
| 9c09f83, after it | 14.3, 14.4, 17.0 | 34.2, 33.7, 38.9 | 196, 209, 176 | 84, 90, 78 |

The real loss was 5-14%, and **about half of it is TLS between nodes**, which [credentials now imply](460-credentials-imply-authenticated-peers.md). In the second run's profiles, the shard spent 31 us
of a 4-item transaction on sockets without TLS, and 50 us with it, in the old build as in the new. AES is 8 us of the difference. The call record of a transaction without a token
cost another 2-4%, and the lookup of a request's groups for flow control under 1%. No other function stood out.

The larger losses of the hot item were most likely an effect of timing. When the item becomes hot, the balancer moves nearly all other leaves off its node, which took 4-16 s.
In the first seconds the shards took 1.7-2.7 times their later CPU for a transaction, in all four builds; that overstates it, because migrations also ran in the pauses. Entry 463 measured for 2-3 s right after another workload.

9c09f83 has 7-14% more throughput than 40d8802, and with TLS it is within -6% to +8% of 9f9835b without. The 4-item column also varies with the placement of the leaves, which favoured the last row:
a transaction had 0.32-0.38 log entries there, and 0.39-0.51 in the row above. The last row also has the other commits of that hour.

## Kept

The shard waits for memory. State that is not used for one round trip has left the processor's caches, because a turn copies about as many bytes as they hold.

| Change | 4 items, % | Hot item, % |
| --- | --- | --- |
| The calls, coordinators and writes of a turn's replies are preloaded together | +3.8 | +5.6 |
| The keys of an entry are preloaded in the write buffer ([entry 611](611-key-map.md)) | +5.5 | +1.9 |
| A transaction with neither a token nor an invocation id gets a generated token, and so no call record | +3.6 | +1.9 |
| The intents and locks of a turn's commits and releases are preloaded | +1.6, +1.3 | +0.7, +1.1 |

The third row does nothing for AWS SDKs, which send an invocation id. **The three preloads did not change the rate of `purlane` or of puts** (-1.1 to +1.2%), whose shards were only 82-84% busy.
In `purlane`, prepares and commits have 3% of the shard's samples, and the kernel has 42%. Reads moved by -2.6 to +1.3%, and the lowest figure is for a switch that they never execute.

Three small changes were not timed alone. A hot item's holders are a ring buffer, an action is checked against the escrow without being admitted and released, and
a reply waits for its barrier together with its requester.

## Not kept

A *bound* omits necessary work, so no correct change can gain more.

| Option | 4 items, % | Hot item, % |
| --- | --- | --- |
| Bound: a put never waits for the other votes of an earlier put | +7.4 | +1.0 |
| Bound: followers do not copy items to their write buffers | +3.5 | +1.7 |
| Bound: no timeout checks of tries; no lookup of groups for credits | +0.4; +0.4 | +0.1; +0.3 |
| A read buffer under TLS (commit 8ddd7ed) | +1.3 | +1.1 |
| Frames start with 120 KB | +1.5 | +0.2 |
| Cleanup waits 10 ms, as at 9f9835b; data commits never wait | +1.2; -0.2 | -0.2; 0 |
| The second follower gets every entry at once; after 256 KB, not 64 | -0.7; -3.8 | +0.2; -2.8 |
| One uncommitted entry for a group | -4.7 | -3.8 |
| No preference for the gateway's follower | -0.1 | 0 |
| A follower applies six entries at a time | +0.3 | +0.1 |
| Only a put behind a queue asks for the other votes | -0.8 | +0.7 |
| No spare capacity in the table of locks | +0.3 | -0.6 |
| Preloading a follower's whole entry | +1.3, 0 | -0.5, +0.5 |
| Preloading the staged keys of an entry | +1.2, +0.7 | -0.2, +0.1 |
| Eight other preloads, among them the index of tokens, the leaves and a request's items | -1.4 to +0.7 | -0.9 to +0.8 |

Followers could keep slices of their log entries in place of copies. That was not built, because an entry would then count whole, with the allocator's rounding, and checkpoints would come sooner.

## What remains

These are the shard's microseconds in the second run of 9c09f83.

| Stage | 4 items | Hot item |
| --- | --- | --- |
| Sockets and TLS | 50 | 18 |
| Waking other threads, and sleeping | 15 | 6 |
| Applying on three replicas | 35 | 12 |
| Leader: prepares, commits, queues and replies | 30 | 18 |
| Router and coordinator | 20 | 11 |
| Raft, and encoding entries and log records | 16 | 6 |
| Decoding, range lookups and preloads | 13 | 7 |
| RocksDB reads and migrations | 4 | 1 |
| The rest: moving messages, building frames and some HTTP. No function has 2 us | 26 | 12 |

In one sweep of 2 s windows in a quieter minute, 9c09f83 reached these rates with a p99 within 25 ms. PostgreSQL did not run beside it.

| | Thousands/s | Clients | p99, ms | CPU us of all threads | Roofline | Needed, by PostgreSQL's rates in entry 463's runs |
| --- | --- | --- | --- | --- | --- | --- |
| 4 items | 22.7; 23.2 | 96; 192 | 10; 22 | 219; 247 | 152 | 23-40 |
| Hot item, after 10 s | 46.4; 46.8 | 256; 384 | 9; 15 | 116; 105 | | 40-48 |

So five times PostgreSQL's best run of 4-item transactions needs the roofline itself: six cores at 152 us make 39,000/s. The shard's thread is 95% busy and the node's other CPU about 70%. By these figures, moving
the peers' sockets and TLS there would gain under a tenth, not the fifth that entry 463 estimated. It was not built.

## Wrong guesses

- That the longer cleanup delay kept more state alive at a cost. Under load, some frame leaves in every turn and takes the cleanup along.
- That more clients would fill the batches. The rate of 4-item transactions is level from 96 to 192 clients and then falls by a quarter, while ever more prepares wait for the busiest items.
- That any visible cache miss is worth a preload. Only chains of misses for many keys at once were.
