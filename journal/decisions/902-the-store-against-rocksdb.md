# The store against RocksDB on a cluster

## The question

The project's own store was to replace RocksDB only with 1.2 times the rate in limit at ten times the memory, and with an equal rate in memory and with compression. Its
[first comparison](810-native-store.md#the-first-comparison) had shown no gain, and stalled writes.

## Measurements

One plain release build ran both stores, in three alternating rounds. Three nodes had six cores and one disk of an idle AMD EPYC VM, and the workload was `purlane --variant new-keys`. Each round restarted the nodes on
their previous directories, and ran a closed loop before its steps. A step lasted only 12 to 15 s, where a rate in limit needs 60. The own store had the [reads on the shard's thread](900-cold-reads-on-the-shard-thread.md).
Rates are item writes/s for each core, and bold marks a write p99 over 10 ms.

| `--memory 512MB --direct-io`, 5 GB | RocksDB | Own store | With `--compression always`, on another VM |
| --- | --- | --- | --- |
| Closed-loop peak | 3,886; 4,961; 4,588 | 4,570; 5,628; 5,647 | 4,650; 5,164; 5,152 |
| CPU for each request there, us | 118, 92, 100 | 100, 82, 81 | 100, 89, 90 |
| Write p99 at 2,140, ms | 8.0, 7.5, 7.0 | 6.7, 7.4, 7.2 | |
| At 2,640 | **11.6, 80**, 8.8 | 6.7, 9.2, **11.5** | **11.1**, 7.5, **141** |
| At 3,150 | **52, 17, 14** | **15**, 9.6, 9.0 | **19, 11, 49** |
| Disk reads for each request, at 2,640 | 0.58, 0.61, 0.68 | 0.52, 0.55, 0.55 | 0.57, 0.56, 0.55 |
| Bytes that a replica writes for a logical byte, at 2,640 | 4.2, 4.0, 5.3 | 5.2, 5.8, 5.9 | 5.9, 5.3, 4.6 |

| `--memory 4GB`, 1.4 GB | RocksDB | Own store |
| --- | --- | --- |
| Closed-loop peak | 6,305; 6,284; 5,783 | 5,126; 7,489; 6,027 |
| CPU for each request at 5,000, us | 90, 90, 93 | 90, 88, 91 |
| Write p99 at 5,000, ms | **21, 14, 83** | **20, 27, 35** |

The runs with compression and in memory also had the experimental pacing and spares of [entry 901](901-even-merges.md).

## Conclusion

Beyond memory the own store peaks 13% to 23% higher. Its highest step in limit was 1.19 to 1.47 times as high, although one round missed the step below that. In memory and with compression
the difference is smaller than that between two runs. No write stalled. The own store writes more bytes, and RocksDB's reads for each request grew from round to round, so it may have been deferring compaction.
