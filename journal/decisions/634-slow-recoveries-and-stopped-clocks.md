# Slow recoveries, and stopped clocks

## An intent of 41 s

Commit 09e3d5b ran 1,000 nodes on 100 one-core machines with the settings of [entry 474](474-recovery-storms.md), but without cut links. The machine of the controller's leader was killed for 30 s of each 50 s step.
At 4,000 item writes/s the longest intent lived 6.9 s. At 8,000, two machines had intents of **35 and 41 s**. Neither hosted the controller, and its machine had 921 connections against a median of 819, so
this was not the [storm of dials](633-noisy-machines-and-dials.md).

The cause was inferred from the code. A request then took 1.4 s at the median. A recovery has five steps, each had 5 s for two tries of 2.5 s, and a step that failed restarted the whole recovery.
A step now has 15 s, and the timeout of its tries grows by three median round trips.

```sh
coppicedb-sim scale --nodes 240 --nodes-per-core 10 --leaves-per-node 5 --write-rate 2 --slow-connection-percent 0 --start-seconds 4 \
    --load-seconds 15 --overload-seconds 35 --skip inspection,controller-down,partial-partition,machine-loss,zone-loss,cold-start
```

| Oldest intent, s | Seed 0 | 1 | 2 | 3 |
| --- | --- | --- | --- | --- |
| Before [entry 630](630-recovery-from-overload.md) | 17.1 | 9.1 | | |
| With its target and wait | 18.4 | 12.0 | 13.1 | 12.2 |
| And steps of 15 s | 14.7 | 8.0 | | |
| And longer tries | 9.3 | 8.2 | 9.6 | 11.7 |

On the machines, commit 2986f4c then had 6.0 and 10.3 s, served 3,960 and 7,490 item writes/s, and verified. That is one run before and one after.

## An idle node that reported saturation

In seeds 3793 and 7030 of c11aa87, four contended transactions missed a deadline of 1.5 s long after the last fault. Single frames were 130-200 ms late.

A machine had been frozen with its clock, so its frames seemed to have queued for that time. The least transit time caught up with a time constant of 10 s: 31 s after a freeze of 2 s, 66 ms remained.
A node that got most of its frames from that machine reported itself as saturated, and its peers delayed their frames for it.

The least transit time now also rises to the minimum of each window of 2 s and 16 frames. That alone also forgot a real standing queue of 300 ms after 3 s, in place of 23.
The rise must therefore exceed twice the window's range of transit times. A factor of 8 failed seed 4907, whose steady excess of 20-40 ms was 3-5 times that range, as a fast clock drift gives.
A queue that varies by less than half its least delay is still forgotten; one-way times cannot tell it from a clock.

With the factor of 8 and the gateway's reserve of [entry 630](630-recovery-from-overload.md) (b4ae835), the 1,000 nodes had intents of up to 6.4 and 16.0 s, served 3,940 and 7,620 item writes/s, and verified.
That is one run. The factor of 2 has not run at that size.
