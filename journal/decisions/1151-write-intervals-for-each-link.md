# A write interval for each link

## Problem

[Entry 1150](1150-where-the-tail-waits.md) found that the slowest requests of 24 machines wait at the few machines whose hosts withhold CPU time, and that a packet costs those machines far more than its bytes.
A trunk's write interval followed only its owner's median queueing delay. A slow machine therefore wrote rarely, while its healthy peers kept writing to it as often as to any other.
Their only reaction came above 30 ms, and was too strong: a flush delay of 60-200 ms on every request and reply.

## What was built

1. The multiple of the median delay grows with the number of processes, from two to six, and the interval ends at 8 ms instead of 16.
2. Each link has an interval of twice its own delay, up to 32 ms. The owner measures that delay in the frames that it receives, so no message or format changes. The flush delay remains only above 100 ms.
3. A read goes through the follower with the faster link, if one link has over twice the median delay plus 2 ms.
4. On trunks, a commit no longer waits up to 10 ms for another message. The write interval already shares its packet, and reads wait for its intents.
5. While the network of nine or more processes has queues, trunks start at a quarter of the usual rate. A slow machine that leads nothing sends too few messages for the usual one. This was on in all rows below, so its own gain is not known.

## Measured

Twenty-four servers and 30 clients with eight virtual cores each held 250,000 item writes/s. One build changed its settings every 6 s by the wall clock, so that all rows had the same machines and data. The first second of each period is left out.
The hosts took 6% of the median server's CPU, and 21-38% of four. The latencies are those of GetItem, in ms.

| Settings | Thousand packets/s of all machines | p50 | p90 | p99 | p99 in each of six periods |
| --- | --- | --- | --- | --- | --- |
| As before | 553 | 21 | 54 | 137 | 163, 143, 75, 92, 114, 170 |
| 1 and 4, aligned | 359 | 23 | 48 | 132 | 127, 119, 65, 92, 128, 200 |
| 1-3, aligned | 352 | 22 | 45 | 127 | 116, 119, 199, 69, 72, 135 |
| 1-4, aligned | 359 | 21 | 42 | 101 | 97, 98, 103, 59, 75, 167 |
| **1-4** | 327 | 20 | 41 | 114 | 109, 80, 72, 64, 104, 198 |
| 1-4, aligned, at most 4 ms | 414 | 20 | 42 | 159 | 80, 157, 61, 81, 144, 279 |

The packets fell by 41%, and the p90 was lower in five of six periods. **The p99 varies more between periods than between settings**, so its gain of about a sixth is likely but not proven, and neither are the shares of changes 2 to 4.
In those runs, trunks had no flush delay at all. The one above 100 ms was kept afterwards, because it protects a leader that is short of CPU ([entry 250](250-congestion-collapse.md)).

## What lost

An earlier run on other machines tried these in the same way, with five periods each, and the latencies of all requests.

| Option | Outcome |
| --- | --- |
| *Aligned* writes, which are all due at multiples of one interval, so that the tunnel wakes once for many | With no database, p99 fell from 128 to 91 ms and from 215 to 152. With the database it made no difference, so it was removed. |
| A multiple of three | 16% fewer packets, and no lower p99 than before: 108 against 91 ms. |
| At most 1 ms between a leader's log entries on trunks, instead of twice the queueing delay | A p99 of 108 against 76 ms. |
| Avoiding followers for 200 ms instead of 5 s after an overdue read | Two and a half times as many overdue reads, and no gain. |
| At least 16 credits for each group, and no pause after a slow reply | Under 0.02% of the requests waited for a credit anyway. On the slower machines of entry 1150 it was 2.3%, and this was not tried there. |
| At most two unacknowledged writes on a connection | Tried with no database only: a p99 of 181 and 108 ms, against 91 and 108 with an interval for each link. |
| CUBIC instead of the machines' BBR | Tried with no database only: 256-1,218 ms against 91-304. One more machine became slow between the two, so the comparison shows only that BBR is not the cause. |
| Compression, or small frames before large ones | Not built. A tenth of the bytes lowered the tunnel's CPU only from 55% to 48%, and left a p99 of 256 ms. |

## Cost

With over 23 processes, a busy shard's frames wait longer: three to six times the median queueing delay instead of twice. The p50 above did not rise. Smaller clusters keep their multiple, and three nodes never use trunks.
