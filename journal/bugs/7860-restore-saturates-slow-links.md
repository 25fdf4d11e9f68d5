# A restore over slow links took the leaders of all groups

**Found by** the independent test of the operator's tools. Release 0.2.0 has it too.

**Symptom.** On three nodes with links of 100 Mbit/s, a restore of 250 MB sent 3.5 to 5 GB, caused 83 to 199 elections, and failed 16% to 42% of the writes to another table.

**Cause.** Each group ran a task with four chunks of 256 KB in flight, whatever the links carried. Heartbeats queued behind them, and each timeout sent its chunk again.

**Fix.** The chunks of restores, imports, salvages and tokens share one window for each process (`jobs/load_window.rs`). It starts at 32 KB, grows while a chunk waits in queues for under 100 ms, and halves otherwise.
The wait is the latency less twice the least one, so distance is not taken for congestion. A chunk gets its size when it starts, and keeps its share through all its tries, so a failure brings no new chunk.
The transactions of an incremental import count in the window, but keep their size of 256 KB.

| Links, threads, data | Before, as the test reported it | After, one run each |
| --- | --- | --- |
| 100 Mbit/s, 8, 250 MB | 83 s or unfinished, 40 to 63 failed writes | 18 s, 742 MB sent, 2 elections, no failed write |
| 20 Mbit/s, 1, 40 MB | Unfinished after 100 s (0.2.0), 766 MB sent | 26 s, 135 MB sent, 4 elections, no failed write |
| 5 Mbit/s, 2, 10 MB | Groups unavailable until the limit was lifted (20 MB) | 49 s, 47 MB sent, 7 elections, no failed write |
| 300 Mbit/s with 12 s at 30 Mbit/s, 8, 250 MB | Failed writes, 84 elections (16 threads) | 19 s, 5 elections, no failed write, the slowest took 3.5 s |
| 10 Gbit/s, 8, 250 MB | 2 to 3 s | 3 s |

The causes of the remaining elections were not examined. At 10 Gbit/s, three alternating restores of 500 MB on a busy machine took 7.0 to 7.9 s without the window, and 5.9 to 7.0 s with it.

**Tests.** `test_import_fills_a_slow_link_and_keeps_its_queue_short` and `test_import_does_not_take_a_long_round_trip_for_congestion`.

**A regression with large items.** The independent test of the fixes imported 20 MB of 40 KB items with a round trip of 70 ms. That took 59 s, against 8 s without the window.
Only a chunk of up to 32 KB measured the least latency. Without one, the whole latency counted as a wait in queues, so the window stayed at one item for each commit.
Until it has that measurement, the window now subtracts the latency of the latest chunk that started with no other in flight, up to 250 ms. That value is not doubled, and it does not let the window double in a round trip,
because it can be the time that a slow link takes for one item. The same import then took 14.5 s, in one run on a busy machine.
`test_import_of_large_items_does_not_take_a_long_round_trip_for_congestion` fails without this, and `test_import_of_large_items_keeps_the_queue_of_a_slow_link_short` checks the opposite case.

The next independent test imported 12 MB of 40 KB items with a round trip of 200 ms in 93 s, against 11 s in 0.2.0, because a commit through a remote leader takes two round trips.
The limit of that latency is therefore 500 ms, as with small chunks. In return, a slow link that takes up to 600 ms for one item can have two in its queue.
`test_import_of_large_items_does_not_take_two_long_round_trips_for_congestion` covers it. That import then took 27 s, in one run of a debug build on a busy machine.

**What remains.** If every item exceeds 32 KB and a commit takes over 600 ms, the window still holds one item (`test_import_of_large_items_does_not_take_a_commit_of_700_ms_for_congestion`, an expected failure). Below that it grows slowly, so such imports are slower than in 0.2.0. No command cancels a job. The window does not cover the reads of a backup.
