# The cost of a bulk write, and what else stands in the way

## CPU time

Three one-thread nodes with `--memory 1GB --direct-io` took a fill of 2 GB over loopback, in batches of 25 items of 2 KB. The build was `make optimized` of 7cf37bb3, on four cores of a busy Xeon virtual machine.

| For one item, on all three nodes | Run 1, with a profiler | 2 | 3 |
| --- | --- | --- | --- |
| User time, us | 30.7 | 31.5 | 30.1 |
| System time, us | 9.2 | 8.9 | 8.4 |
| Bytes that a replica writes for one byte | 2.95 | 2.90 | 2.91 |

An item's bytes must pass a core about 27 times: twice for each of 3.7 transfers and of 8.8 writes to a disk, and once each to be parsed and signed. At an assumed 5 GB/s that is **11 us, against the measured 40**.

The shards' threads have 72% of the time, and the log, the checkpoints and the merges 8-10% each. `memmove` has 21%, and no other function over 3.1%. Each item of a batch is a request of its own,
with its own call, lookup of the old item and retry record. Halving the cost would need one request for all items of a leader, which changes the messages between nodes. It was not built.

On one-core machines a node took 97 us for each item, mostly as system time, and the network tunnel and the host took another third of the core.

## Disks after a fill

With 3 GB of items on each of 24 machines, the fullest disk had 1.43 and 1.11 times the mean when the fills ended. Some minutes later it had 1.07 and 1.05.
Neither run had the further groups of a larger fill, which [entry 950](950-density-on-the-native-store.md) ended with at 1.12 and 1.17.

Those groups are still created late and fill slowly. In these runs, 11 migrations at a time finished 14 leaves in 90 s, which is about 0.7 MB/s each, because each has one chunk of 64 KB in flight.
Creating groups earlier would need the final size, which no request states. Faster copies would cost the requests beside them ([entry 241](241-pacing-of-migrations.md)). Neither was changed.

## Time-stamped sort keys

Four writers appended 2,000 items/s to one hash key for 20 s, on three local nodes. That made 4 leaves with equal clocks, and 4 with clocks 300 ms apart, in one run each. [Entry 862](862-close-sequences.md) thus still holds.
