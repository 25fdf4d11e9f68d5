# Stalls with the data in memory

## The report

At 3,700 item writes/s for each core and without `--direct-io`, seven runs had a p99 of 5 ms to 4.5 s, and the worst stalls lasted about ten seconds. Two runs on tmpfs had none. The writeback of dirty pages was the suspect.

## What was measured

Three nodes with `--memory 4GB` ran `purlane` at that rate for 70 s and for 60 s, on six cores of a 32-core EPYC VM whose other cores and disk were busy. A monitor sampled the kernel stack of every blocked thread, the disk's counters and the dirty pages.

- **The long stalls did not occur.** The worst second had a p99 of 229 ms in the first run, which may have shared the disk with another cluster, and 59 ms in the second.
- **Dirty pages are not the cause.** The machine's total stayed within about 25 MB during all slow seconds but the last one of the first run, because a table's writer waits for each previous step of 256 KiB.
- **In every slow second, the log waited for the device,** in its write or its flush, and the shard's thread was not among the most often blocked. Most of those seconds overlapped a checkpoint or a merge.
- **The device stalls without the database too.** A C program that wrote 160 MB/s beside one synced write of 32 KB at a time saw a slowest write of 1.7 to 24 ms in eight runs of 4 s, for appends and for overwrites.
  Beside other users of the disk, that was 29 to 185 ms.

The cause of the ten-second stalls is therefore unknown. The likeliest one is the host's side of the virtual disk, which all three replicas share here.
[Entry 1141](1141-table-files-without-truncation.md) removes three bursts that the store itself sent to the disk in these runs: the start of a checkpoint, the first reads of a merge, and the discards after a merge.

## A cost of this file system

The machine's ext4 has no journal, so `fdatasync` also writes the inode whenever its modification time has changed. The device counted 2.9 writes for each flush, where the data and the flush explain 2.
That is a third round trip in nearly every sync of the log. A file system with a journal, or the mount option `lazytime`, should avoid it. Neither was tried.
