# What an index and a stream cost the main job

Three nodes with keys had six cores of a 32-core EPYC VM whose other cores and disk were busy. They ran a closed loop of `purlane --variant new-keys --players 1500` in memory, in builds without link-time optimization.
With `--index keys-only --stream keys-only` they made 24,308 item writes/s at 107 us for a request, and without them 34,591 at 78 us. These are single runs of 8 s.

| Work with feeds | Before, % of the samples | After, in another run |
| --- | --- | --- |
| Applying entries on three replicas. Each change adds an insertion and a deletion in each queue, and a put in each feed. | 9.9 | 10.0 |
| Storing delivered values, of which the lookup of the old version is over half | 2.3 | 2.6 |
| Reading the queues | 0.8 | 1.0 |
| **Acknowledging records** | **1.4** | **0.3** |
| Deriving and queueing the writes | 2.1 | 2.7 |
| The dispatcher | 1.3 | 1.5 |

**Change.** An acknowledgment read each record back for its size, which also put it into the item cache, and each call scanned the queue for its head. A leader now keeps the sequences and sizes of
the last 4,096 records of each queue. The other rows have risen with the machine's load or with the shrinking of the rest, so the gain is about 1.5% of the CPU, and below the noise of a run.

**What remains.** No other part is large. One stored key for the records of a log entry would save about 3%, and needs a new format of the queue with partial acknowledgments.
One range deletion for each acknowledgment was not built, because a range deletion estimates its size in every table file of three replicas.
