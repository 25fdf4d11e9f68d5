# The order of a turn

## Problem

Near the rate in limit, a read spent 2.5 of its 3.3 ms inside the shards, although the median turn took 0.25 ms. A request passes four to seven turns. At each it waits for the rest
of the running turn, and then for the whole of its own, because a turn collected all inputs first and sent all outputs last. Long turns carry more requests, so the turn that a request meets takes about 0.6 ms.

## Method

Three nodes had six cores of a 32-core EPYC VM whose other cores and disk were busy, with `--memory 384MB --direct-io` and 3.8 GB of `purlane --variant new-keys`. The build had no LTO.
One cluster switched between the options in random order every 80 ms, 50 to 90 times each. The load was a closed loop of 128 or 160 clients, whose write p99 of 9 to 10 ms is that of the rate in limit.
A figure is the trimmed mean of the paired windows' ratios. The standard error of a rate is 0.7 to 1.1%, and that of a p99 2 to 3%.

A tenth less latency at a given rate is worth about 3% of that loop's rate.

## Options

| Option | Rate, % | Write p50; p99, % | Kept |
| --- | --- | --- | --- |
| **The frames leave before the cold reads are submitted** | +2.0, +1.9 | 0; 0 | Yes |
| The same, and before the log's job too | +1.1 | 0; 0 | No |
| **The first row, and requests and disk results are collected after the frames were processed** | +1.9 | -2; +1 | Yes |
| **That, and the responses that the frames complete leave at once** | +4.0 | -2; +3 | Yes |
| That, and committed entries are applied after the socket writes | +5.0 | -2.5; -3 | No: the further gain is within the error |
| That, and the frames' cold reads are submitted in a call of their own | +3.2 | -4; -1 | No |
| A second collection of the disk's results within each turn | -0.2 | -2.5; -1 | No |
| At most 8 or 4 new requests in a turn, with 192 clients | -6; -23 | | No |
| At most 32 or 16 inputs in a turn, with 192 clients | -8; -25 | | No |
| At least 300 us between the starts of two turns | 0 | 0; -7 (error 5) | No |

## Result

With [entry 1111](1111-keeping-work-off-the-cpu-of-a-shard.md), and on a later commit, the earlier behaviour served 5.4% less in the closed loop (error 0.6). At 3,800 item writes/s for each core,
its write p50 was 14% higher and its p99 16% (errors 2 and 3). The rate of a lone client differed by 0.1% (error 1.6), and that of eight was 1.6% higher before (error 1.7).

The simulator divides turns in this way only in seeds of their own. When all seeds did, no invariant failed, but the 15 seeds with five voters no longer destroyed a machine, which their test requires.

## Wrong guesses

- That shorter turns would pipeline a burst. A turn has a fixed cost of about 90 us, so any limit on its size lowers the rate.
- That collecting an input twice would halve its wait. It does, but each microsecond of fixed cost lengthens all turns by 1%. Moving a system call pays, and adding one does not.
