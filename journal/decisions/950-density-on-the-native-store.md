# Density on the native store

## The questions

One machine cannot answer these, because its nodes share one page cache, one disk and a loopback network, and because it cannot lose its unsynced writes.

| Question | Machines |
| --- | --- |
| Does a one-core machine with 4 GiB take its share of 6 TB on 1,000 machines, which is 6 GB of items and 18 GB of replicas? The full run needs at most 22 GB on the fullest disk, an unattended fill of 5 MB/s and a verification of 7,000 items/s for each machine. | 24 with one core |
| Does every acknowledged write survive a power loss of one node, a zone and all nodes, also during the conversion of a RocksDB directory? | 6 with one core, and a client |
| With 4 GB of items on each machine, what do a reboot and a silent zone copy, does the loss of three quarters of a zone fill a disk, and how long does a repair take? | 12 with one core, the fewest that have four in each zone |
