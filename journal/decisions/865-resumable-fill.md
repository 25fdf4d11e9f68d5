# A fill that continues

A generator whose fill stalled or was killed began its share again ([entry 671](671-a-tenth-of-the-data.md)). At 6 GB for each machine, that repeats up to 20 minutes.

The items of a fill already depended only on their slots. Its order now depends only on the shard too, so one count in the shard's checkpoint says what is written. The count is stored every second.

Reading the slots back instead would cost a third of the fill's time, and would adopt a lost item as a slot that was never written. With the count, the final digest covers both attempts, and the verification finds such a loss.

A fill continues only while the manifest lists it as unfinished, because no run can have changed its slots then. The run phase of `load` writes random items, and still starts over.

The speed of the fill was not changed. Three one-thread nodes on loopback and their generator used 49 CPU-seconds to fill 758 MB, and 19 to verify its 375,000 items. That is 15 MB/s and 19,500 items/s for each core, in one run.
One-core machines had reached 1.75 MB/s and 3,500 items/s with far more data than memory, and spend most of their CPU on their network.
