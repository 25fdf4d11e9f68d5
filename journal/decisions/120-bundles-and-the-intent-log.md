# Fewer stored keys for each write

## Problem

A 4-item transaction cost 380-430 us over three replicas, of which 163 us was routing, the leader, Raft and applying (entry
060). It had 23 effects on each replica: for each key an intent, a staged item, a marker, a move and a delete, and three for
the token. A plain write had two, the item and its retry record.

## Method

Three nodes on four cores, data on tmpfs, thin LTO, 2 KB items with Zipf(0.9) keys. Compilers and simulators used the rest
of the VM (load average 20-50), and one binary's CPU for each transaction varied between 290 and 590 us. Entries 120-122
therefore compare in two ways: both clusters run at the same time on the same cores (*paired*), or a function's share of
`perf` samples is divided by that of request parsing, which the change does not touch.

## Options

| Option | Effects of a transaction in three groups | Result |
| --- | --- | --- |
| A record for each key | 23 | The start |
| A record for each group and attempt | 15 | Not built: a migration splits such a record, and it does nothing for retry records |
| **Records of one Raft entry share a value** (0f39304) | 8, and up to 3 for each entry | Chosen |
| Staged items inside that value, committed by copying a slice | 4, and up to 3 for each entry | Not built: staging has about 3.5% of a transaction's samples, and it adds a copy |

Intents became a log of events whose oldest bundles are deleted once no intent needs them. A released marker is not logged. It
can reappear on a new leader, which is the same as a lost release. An intent that stays in doubt is logged again, so that it
does not keep the events behind it. A bundle is stored under the key of its last record, so a value of the old format is a
bundle of one, and a range delete never removes a live record.

| Measure | Before | After |
| --- | --- | --- |
| Applying, relative to parsing | 2.56 | 2.17 |
| The node's whole turn, relative to parsing | 8.3 | 7.8 |
| Log bytes of a transaction, three replicas | 31,500 | 29,800 |
| CPU us of a transaction, paired | 414, 456 | 434, 364 |
| CPU us of a put, paired | 147 | 140 |
| CPU us of an item write of `purlane` at 3,000/s, paired | 438 | 450 |

The gain is about 6% of a transaction's turn, and is within the noise from end to end.

## Wrong guess

That the number of effects was the cost. Removing over half of them removed 15% of applying. The removed ones were in small
trees that stay in the processor's cache. What remains is cache misses: the write buffer's tree of items, the item cache, and
each first touch of 2 KB. After the change `memmove` has 9% of the samples, the allocator 9%, and no function of ours over 3%.

## Other changes and candidates

| Change | Measured | Kept |
| --- | --- | --- |
| The items of a page share allocations (35f4b15) | Copying on the leader 0.5-0.6% of `purlane`'s samples, then 0.2%; the allocator 8.0-8.2%, then 7.5-7.6% | Yes |
| One group for each node in place of four | Paired: a transaction 384, 344 us against 389, 406; `purlane` 495 against 475 | No |
| Two groups for each node | Paired `purlane`: 495 against 492 | No |
| Inline key prefixes in `RangeMap`, and a hash table of locks | Range lookups 1.0-1.1%, then 1.1-1.2%; intents 1.5%, then 1.2-1.4%; the turn unchanged | No, and never committed |

The runs with fewer groups lasted under a minute, and the planner had usually spread their data over only about three groups. A
table that fills all twelve may gain more.

Not built, from the profile alone:

- **Delta logging.** Updates are a quarter of `purlane`'s item writes. Followers keep no item cache, so each would read the old
  value, often from RocksDB and on the core thread. One such read costs more than copying and hashing 2 KB.
- **One round for a transaction in one group.** The token's key is random, so it is rarely in that group beyond three nodes.
- **A cheaper conversion of Raft messages.** Handling them has 1.1-1.5% of the samples in all, the log record included.
