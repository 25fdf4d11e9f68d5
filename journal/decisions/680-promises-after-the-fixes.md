# The promises after the fixes of the worst bugs

An independent test recorded clients' requests on commit b0e7984 while a backup ran, and checked the record with a checker that shares no code with the product.
Six runs on 3-5 nodes and a gateway had 1,437,983 attempts and 461 faults, two or three at a time: kills, SIGTERMs, reboots, pauses, partitions, drains, changed `--threads`, and empty and old disks.

| Promise | Verdict | Evidence |
| --- | --- | --- |
| P1 | Held in the record. **A directed test lost 430 items** (bug 164, since fixed). | 211,256 writes and 152,274 trades |
| P2 | Held | 128,487 reads |
| P3 | Held | 2,317 of 2,317 histories strictly serializable |
| P4 | Held | 13,043 failed conditions and 65,486 cancellations |
| P5 | Held | 13,115 refusals left no trace |
| P6 | Held | 43,354 recoveries; the oldest intent lived 11.8 s |
| P7 | Held | 3,270 unknown outcomes |
| P8 | Held | 45,905 retried writes, and 32,575 late retries |
| P9 | Held | 16,780 repetitions, and 3,056 mismatches |
| P10 | Held | 108,586 pages |
| P11 | Held in the record. **Directed tests found bugs 164 and 165.** | 300 replicas compared |
| P12 | Held | 18 restores. One more time was refused as a gap. |

A seventh run has no verdict: full replication took longer than its harness's 60 s, and it saved no history. In the others it took up to 93 s, probably because of the snapshots' pacing.
Clock steps, power loss and long losses of a quorum were not injected, and times of availability were not judged. The fixes after that commit have not had this check.
