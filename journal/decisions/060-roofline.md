# Rooflines, and where the CPU goes

## Method

The code is that of commit 55c47d5. Three one-thread nodes ran on three cores, with 3 GB each, data on tmpfs and signed requests. A figure is the
CPU of all three for one operation. Other programs kept the 32-core VM at a load average of 30-55, and equal runs differed by up to 19%.

The read, the conditional 2 KB put and the 4-item transaction are those of the comparison with PostgreSQL. Query reads the cached inventories of
`purlane`'s players. A request of `purlane` is 0.48 item writes. Closed loops of 64-256 clients saturated the nodes.

The VM has no hardware counters. A stage is its share of `perf` samples times the CPU of that run, in the thin LTO build with frame pointers,
because the optimized build inlines across stages. The thread that prefaults memory is left out of the shares, and of the totals of Query and `purlane`.

Rooflines are estimates for full batches on this VM, from 9 us for a loopback receive and send (entry 040), 1 us for each KB that crosses a socket,
is hashed or is parsed, and 2 us for each stored 2 KB on each replica. Two thirds of the requests are forwarded to a leader. That of `purlane` is
the mean over its mix, with a read transaction as four reads.

| Least | Read | Put | 4-item transaction | Query of 75 items |
| --- | --- | --- | --- | --- |
| System calls | 2 | 2 | 2 | 2 |
| Peer messages, before batching | 1.3 | 5.3 | About 55 | 1.3 |
| Syncs in sequence | 0 | 1 | 1 | 0 |
| Copies of an item in user space | 1 | 4 | 4 | 1 |
| KB between nodes, and to disks | 1.4, 0 | 5.5, 12 | 22, 48 | 100, 0 |

## At saturation

| CPU us: roofline, measured | Read | Put | Transaction | Query | Request of `purlane` |
| --- | --- | --- | --- | --- | --- |
| **Network** | 12, 15.0 | 17, 19.5 | 42, 47 | 260, 123 | 18.2, 24.9 |
| - The kernel's sockets and scheduler | 13.8 | 16.8 | 33.7 | 85 | 22.0 |
| - Encoding, checksums and decoding of frames | 1.2 | 2.7 | 13.7 | 38 | 2.9 |
| **HTTP, signature, JSON** | 3, 4.3 | 6, 7.6 | 22, 24 | 100, 48 | 6.0, 9.9 |
| **The node's turn** | 1, 2.4 | 8, 9.2 | 40, 68 | 75, 69 | 5.8, 12.4 |
| - Router, coordinator and dispatch | 1.1 | 1.4 | 14.6 | 3 | 2.5 |
| - Leader | 1.0 | 2.5 | 24.7 | 65 | 5.6 |
| - Raft | 0.2 | 1.9 | 7.1 | 1 | 1.2 |
| - Applying | 0.1 | 3.4 | 21.6 | 0 | 3.1 |
| **Storage threads** | 0, 0.1 | 9, 14.1 | 36, 38 | 0, 0 | 4.3, 4.8 |
| - Log | 0.1 | 3.9 | 12.8 | 0 | 2.3 |
| - Checkpoints and compaction | 0 | 10.2 | 25.4 | 0 | 2.5 |
| **Other** | 0, 1.3 | 0, 1.5 | 0, 5 | 0, 6 | 0, 1.6 |
| **Total, thin LTO** | 16, 23 | 40, 52 | 140, 183 | 435, 247 | 34, 54 |
| Three runs of `make optimized`, in busier minutes | 23, 25, 22 | 49, 42, 44 | 165, 196, 188 | 282, 289, 282 | 56, 55, 56 |
| Their median over the roofline | 1.4 | 1.1 | 1.3 | 0.65 | 1.6 |
| Their operations/s, thousands | 129, 115, 136 | 59, 67, 62 | 17.6, 14.1, 15.1 | 8.6, 8.6, 8.8 | 41, 43, 39 |

The two builds did not run alternately here, so their rows do not compare; entries 200 and 331 compare builds.

Every operation is within twice its roofline in these runs. At commit 1c42f27 a read took 23 us, a put 80 and a transaction 373. The margin is
small for a transaction: in the same hour, the thin LTO build also took 207-286 us. Query is below its roofline, so 1 us for each KB is too high
for transfers of 100 KB.

The stage furthest from its roofline is the node's turn, at 1.7-2.4 times for a read, a transaction and `purlane`. It waits for memory: `memmove`
has 13% of a transaction's samples, searching trees 4%, and no other function of ours stands out. Entries 330 and 332 have what was tried.

These figures are favourable in two ways. A log on tmpfs costs no disk driver, and one-thread nodes pass nothing between threads: nodes with two
threads took 87 us for a request of `purlane` in entry 220.

## At a tenth of that load

| Open loop | Read | Put | Transaction | Query | Request of `purlane` |
| --- | --- | --- | --- | --- | --- |
| Operations/s | 13,000 | 5,500 | 1,500 | 1,100 | 5,000 |
| CPU us, two runs of `make optimized` | 112, 99 | 233, 259 | 698, 811 | 537, 587 | 230, 245 |
| Their mean over the roofline | 6.6 | 6.2 | 5.4 | 1.3 | 7.0 |
| Context switches for each, thin LTO | 1.1 | 3.9 | 9.9 | Not measured | 2.8 |
| The kernel's share of the samples | 65% | 59% | 53% | Not measured | 56% |
| The share of waking and switching threads alone | 31% | 34% | 31% | Not measured | 32% |

Only Query is within twice its roofline. The roofline assumes full batches, and here hardly two messages share a frame or a sync. Each hop pays a
send, a receive and a wake-up of an idle virtual CPU, and the kernel alone takes three to four times the whole roofline. The last row is
`finish_task_switch` and `_raw_spin_unlock_irqrestore`. Only waiting fills the batches: that saved up to a quarter of CPU that was otherwise idle,
and tripled the median latency (entry 130).

## Side by side with PostgreSQL on an idle machine

Shortly after commit 1c42f27, PostgreSQL was started on an idle machine, with its installation readable by the `postgres` user and a world-writable data
directory. `docs/reference/performance.md` has the ratios. It also found the rate at which `purlane` is in limit for 60 s, which the
earlier runs had only bounded from above: 9,000 item writes/s passed, and 12,000 had a write p99 of 23 ms with single writes
of over 150 ms. Median latency was still 2.2 ms there, so stalls, not CPU, are the next thing to remove.
