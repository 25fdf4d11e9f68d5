# The rate in limit beyond memory, against 7d50ad21

## Method

The targets were 4,200 item writes/s for each core at ten times the memory, and twice the rate of 7d50ad21. Plain release builds of 7d50ad21 and 03d4a59b each filled three nodes with 5 GiB once, at `--memory 512MB --direct-io`.
They then ran alternately on six cores and one disk of an idle AMD EPYC VM, with the generator of 03d4a59b. Each round restarted the nodes, ran a closed loop for 8 s, and then offered two or three rates for 60 s each.
The rate rose by 300 after a run in limit, and fell by 300 otherwise. The driver called `measure_rate` of `rate_in_limit.py`, whose own search fills anew for each round.

## Results

Each cell lists a rate with its write p99 in ms, and bold marks a run that was not in limit. No request failed.

| Round | 7d50ad21 | 03d4a59b | Ratio of the best rates |
| --- | --- | --- | --- |
| 1 | **2,300: 16**; **2,000: 12**; 1,700: 6.2 | 3,400: 9.8; **3,700: 60**; **3,400: 10.9** | 2.0 |
| 2 | 2,000: 9.1; 2,300: 9.1; **2,600: 13** | 3,100: 7.5; 3,400: 9.3; **3,700: 11.1** | 1.48 |
| 3 | 2,300: 9.9; **2,600: 14** | **3,400: 14**; 3,100: 7.6 | 1.35 |

Both targets are missed. The ratio of the medians is 1.48, and that of the closed-loop peaks 1.24 to 1.41. 3,400 was in limit in only two runs of four, and 3,100 in both of its runs.
Every item of 03d4a59b was verified after the last round, in about 90 s. The verification of 7d50ad21 had not ended after about 135 s, when the round's timeout stopped it.

## Earlier figures that were wrong

[Entry 824](824-the-request-path-beyond-memory.md) had 830 to 1,290 for 7d50ad21, which would make the ratio 2.6 or more. Those runs varied widely, and these do not confirm them. Its unexplained timeout was not reproduced
as a hang; a verification this slow could account for it.

One earlier attempt at this comparison is left out. In five of its six rounds the host withheld much of the CPU time, and neither build was in limit at any rate while it did.
Its three undisturbed runs were all in limit: 7d50ad21 at 1,700, and f43b3038 at 2,200 and 2,500.
