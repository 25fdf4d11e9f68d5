# Bug 830: a store refused every write for minutes after a burst

**Found by** reading the pacing of merges, in search of the cause of an observation in [entry 950](../decisions/950-density-on-the-native-store.md): one group still refused single writes for its backlog a minute after a dense fill had ended and all nodes had restarted.
That run's logs are gone, so this is a cause that fits, and not a proven one.

**Cause.** While merges are far behind, each logged byte needs a number of merged bytes that grows eightfold with each unit of the backlog. A store can owe that for up to 32 MiB, which one catch-up after a restart logs at once.
At 64 merged bytes for each, a machine that merges 15 MiB/s then refuses all writes for 137 s, however few there are.

**Fix.** While merges advance, a store also admits 256 KiB/s, from 5 s after a burst at the latest. Stalled merges admit nothing, as before.

**Test.** `test_light_writes_are_admitted_soon_after_a_burst_while_compaction_advances` admitted nothing in 100 s without the fix.
Three local nodes that were killed after a fill of 1.3 GB did not show the bug, because their merges never fell behind.

**Cost.** The store decides once in a tick of 100 ms. A sustained overload therefore gets one such tick in 5 s beyond its share.
