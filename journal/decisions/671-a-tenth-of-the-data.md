# 421 GB on 100 small machines

## The run

Three million players filled 100 one-core machines with 421 GB, at the default split limits. Each machine had 4 GiB and 24 GB of disk, and 13 GB of replicas. Three machines vanished by themselves before the measurement;
the cause is not known, and the largest surviving node peaked at 934 MiB. The other 97 ran a plain release build of commit bf9ac03, each beside a generator:

```sh
coppice bench purlane --players 3000000 --process-count 100 --write-ahead --phases run --write-rate 25800 ...
```

| Phase | Item writes/s | Failed or dropped | GetItem p50 / p99, ms | PutItem p99 | Transaction p99 |
| --- | --- | --- | --- | --- | --- |
| 120 s, starting with two groups in repair | 25,043 | 0 | 73 / 272 | 455 | 428 |
| 330 s in which a machine is destroyed, with its generator | 24,776 | 0 | 73 / 285 | 299 | 375 |
| Data in memory, on other machines ([entry 476](476-a-thousand-machines.md)) | 24,000 | | 58 / 181 | | |

The earlier p99 returned 7 s after the destruction. **Its four groups were replicated after 414 s, against a target of 300**; the load ended after 290 s. A group had about 4 GB, which one leader sends on a core that is already
full, so one copy takes about six minutes. More and smaller groups would shorten it, at the price of more peers and frames for each node. That was not tried.

The verification was complete: 224,335,941 items had one owner each, and the currency of 3,060,001 accounts was conserved. The longest intent lived 5.6 s.

## The fill was the hard part

It took 40 minutes for 99% of the data, and **it did not finish by itself**. It was stopped after 52 minutes with 0.3% of the slots empty, and the generators were then started directly. The nodes were restarted three times for fixes,
once from format version 4 to 5. The first restart did not wait for health, and left two groups without a quorum for three minutes.

| Fault | Evidence | Change |
| --- | --- | --- |
| A full link collapsed a group | [Entry 670](670-saturated-links.md) | Credits follow the bytes. |
| Replicas of 4 GB left nodes that were slow for a minute | 13-16 degraded nodes and about 20 copies at any time; some disks had under 1 GB free | A replica waits for as long as its copy would take. |
| A receiver near its backlog still took 10 MB/s of snapshots, more than its core compacted | 59 sorted runs; its groups refused writes for minutes | It takes 1 MB/s while it sheds writes. |
| Optional copies delayed a repair, and arrived on full disks | One group lacked a replica for over 12 minutes | They pause. That change came after the run. |
| The generator gave up a write in doubt after one read timed out | No shard stored a digest after the fill | It reads again. |
| Idle machines took over shares that were only long | Fills began again, several at once for one share | A worker renews its claim. |

Each change but the last has a test. **None was measured by itself on this cluster**, and the fill was not repeated. A fill that stalls for 30 s still begins its share again.

Because the digests were missing, every generator read its slots before the measurement, and the verification covers the time since. For the 60 shares whose fill had ended and whose machine survived,
that reading was also compared with the fill's own record: all 134,584,665 acknowledged items were there.

## Batches for one leader

With 100 generators, consecutive slots of a shard belong to different players, so the 25 or 100 keys of a batch went to as many leaders. The fill and the verification now batch keys that are adjacent in the key order. `load` does not.

| For each machine | Before | After |
| --- | --- | --- |
| Frames/s during the fill | 1,420 | 460 |
| Data after about five minutes | 0.60 GB | 0.69 GB, with the collapse above |
| Verified items/s | 1,200, on 20 machines | 3,500, also with a faster table reader |
