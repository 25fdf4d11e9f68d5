# Compact the store as tiered slices

## Problem

With leveled compaction, three nodes wrote 170-290 MB/s for 15,000 item writes/s ([entry 272](272-compaction-of-large-stores.md)). It also never reached the
tombstones of a store that nobody writes to: ten minutes after 90% of a table was deleted, a node held 1,044 MiB for 95.

## Layouts

Commit af5c5d3 selects the first four by `COPPICE_STORE_LAYOUT`. A throw-away driver ran the storage layer alone, on tmpfs with buffered I/O. It had write buffers of 8 MiB and
1 GiB of 2 KB items, which is the proportion of a node with data at ten times its memory. It made the writes of `new-keys`, 20,000 a second with Zipf(0.9) players.
The figures cover the last two of three million writes, and 926 reads of players outside the busiest sixteenth. Each layout ran once, all at the same time.

| Layout | Compaction for an item write: KB written, KB read, CPU us | Disk over data: mean, peak | Cold GetItem: reads, KB | Cold Query: blocks, KB |
| --- | --- | --- | --- | --- |
| Leveled, as it was | 4.7, 5.7, 15.6 | 1.45, 1.70 | 1.03, 8.5 | 40, 263 |
| `fanout-3` | 4.2, 5.1, 14.5 | 1.67, 1.93 | 1.02, 8.5 | 46, 302 |
| `blobs`: key-value separation | 3.9, 4.9, 19.1 | 1.27, 1.54 | 2.37, 10.4 | 83, 190 |
| `universal` | 2.9, 3.9, 9.5 | 1.57, 2.81 | 1.02, 8.4 | 38, 250 |
| **Tiered slices** | 2.4, 3.4, 9.3 | 1.34, 1.56 | 1.02, 8.4 | 40, 253 |

Checkpoints wrote 1.0 KB in each. The space excludes the log and the spare files.

- Key-value separation was the expected winner, and saved only a sixth. A Query also has to read each of its values alone.
- Universal compaction rewrites the whole store in one job, which needs as much free space again.
- A slice is a key range that is tiered by itself. It has universal compaction's writes, and needs free space for one slice. Its cost is the number of
  sorted runs, whose filters every miss passes ([entry 424](424-cold-reads-at-ten-times.md)).
- Files that end at leaf boundaries were not built. A run of twelve checkpoints over 500 GB would give each leaf a file of 400 KB. Repairs and
  migrations therefore still send items, and not files.

The constants of `policy.rs` were not varied one by one.

## The disk's roofline

`purlane` has 0.54 values of 2 KB in an item write; the others are deletions and wallets. The measured column is one of three real nodes at 15,000 item writes/s, with direct I/O.

| For one replica | Least | Measured |
| --- | --- | --- |
| Log, KB for an item write | 1.1 | 1.5, with records, intents and padding |
| Checkpoint | 1.0 | 1.0 |
| Compaction, with at most half the data as garbage | 2.0 without overwrites among the runs | 2.4 |
| Cold GetItem | One read of 2.5 KB | One of 9 KB |
| Cold Query | One read of 150 KB | 250 KB in the driver, from each run that has the player |
| Space | 1.0 | 1.3-1.6 |

So the bytes are within a fifth of what a log-structured store needs, and only the reads could be much smaller. On the test machine's disk that would gain little, since the number of operations dominates:

| Direct I/O on the virtual disk, 0.7 s each | Rate | Time of one |
| --- | --- | --- |
| Reads of 8.5 KiB: one at a time; 32 at once | 8,900/s; 43,800/s | 112 us; 23 us |
| Reads of 4.5 KiB, 32 at once | 50,300/s | 20 us |
| Reads; writes of 256 KiB | 960; 1,080 MiB/s | 260; 230 us |
| Write of 16 KiB and its sync | 4,000/s | 250 us |

At 18,000 item writes/s, three nodes on this one disk make 18,000 small reads, which are 41% of its time, and move 400 MiB/s, which are another 40%. Their syncs come on top.

## Deleted items

Three nodes with 1 GB each held 500,000 items of 2 KB in 1,270 MiB. Ten seconds after the scans that followed the deletion of 90%, they had 344-352 MiB, and 289-309 once the retry records had expired.
The store was then 101-113 MiB for 95 of items. The rest is the log's reusable segments, whose size follows `--memory` and not the data.

## What went wrong on full disks

| Fault | How it showed | Change |
| --- | --- | --- |
| Spare files were removed in paced steps only | A node refused writes beside 7 GB of them | Beyond their share of the free space, they are removed at once. |
| Two jobs each planned with all the free space | Compactions failed for lack of it | A running job reserves the size of its inputs. |
| RocksDB never releases the space that it reserves for a moved file. After one `ENOSPC` it compares that sum with the free space. | After a volume was full for about a second, every compaction was refused from then on, in three runs of three | That error is cleared. No job was refused in three further runs. No test in the repository covers it. |
| A slice whose upper runs exceeded the free space got no job | A wrong guess for the previous row, found by reading | It is divided file by file. |

A volume of 1,300-1,400 MiB with 1,014 of items still stays full for most of the time. The thresholds count the reserve as free, which matters only where that is an eighth of the volume.
