# The baseline

Commit 3320b36, called `baseline`, is the first that does the main job end to end. Three nodes with two threads on six cores of
an idle AMD EPYC VM, signed requests, thin LTO, runs of 4 s:

| Workload | Thousands/s | p99 ms | CPU us each |
| --- | --- | --- | --- |
| Put, 128 clients | 39.9, 43.5, 39.6 | 6.7, 6.4, 7.7 | 107, 94, 105 |
| 4-item transaction, 48 clients | 8.0, 9.8, 10.1 | 22, 18, 14 | 447, 382, 368 |
| Read, 384 clients | 193, 229, 209 | 6.1, 3.7, 4.0 | 28, 24, 26 |
| Hot item, 160 clients | 16.7, 18.5, 21.3 | 32, 25, 16 | 210, 190, 173 |

`purlane` with 20,000 players was in limit at no rate. Its PutItem p99 was 201 and 130 ms at 10,000 item writes/s, and 404 and
420 ms at 20,000. Offered 30,000, it served 19,200 and 29,100.
