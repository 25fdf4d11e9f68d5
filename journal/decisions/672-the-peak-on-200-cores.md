# The peak on 200 cores

Fifty four-core machines ran a plain release build of commit c11aa87, each beside a generator. The flags of `scripts/load-test` were
`--write-rate 5000 --players 1000 --small-leaf-size 64MB --generator-threads 2 --phases fill,hold:300,verify`.

| Run | Item writes/s | Failed or dropped | GetItem p99, ms |
| --- | --- | --- | --- |
| [Entry 476](476-a-thousand-machines.md) | 249,600 | 0.15% | 1,114 |
| This one | 249,994 | 0.01% | 336, with a median of 74 |

All 3,743,463 items and all currency verified, and the longest intent lived 1.4 s. These are single runs on different machines, so the gain is not attributed to any change.

**The target of 50 ms is missed.** The median machine was 84% busy, with 7% steal, and its node took 33%. The generator and the network's tunnel share those cores.
A request cost 1.06 frames, 1.24 packets and 0.03 syncs. The median generator had a p99 of 230 ms. One had 1,229 ms, and all dropped requests were its own.
Generators on further machines were not tried at this size.

The floor ran later, on 50 other machines of that kind, for three steps of 10 s. It served 4,893, 4,886 and 4,808 of the 5,000 item writes/s of each, with a read p50 of 28-30 ms and a p99 of 1,539, 1,042 and 1,042 ms.
It has one thread and sent 2.3 frames for each request, so at this rate it is no lower bound.
