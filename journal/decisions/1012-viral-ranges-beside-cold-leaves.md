# Viral ranges beside cold leaves

## Problem

On 24 one-core machines with 3 GB of items each, a viral key kept one machine at 1,300-1,500 writes/s for 27 s, where the mean was 350. On 100 machines with little data, that had taken under 2 s
([entry 640](640-spreading-a-viral-range.md)). Every earlier test of a viral range had only small leaves.

The run's counters show a leader that made seven splits, copied throughout, and finished no migration in 50 s. A migration has one chunk of 64 KB in flight, so on those machines a leaf of 45 MB took about 70 s.
Three things then make a viral range wait for such a leaf. Each was reproduced in a test of the partition; the run's logs do not say which of them happened.

| Cause | Change |
| --- | --- |
| A key warms up, and the balancer moves its whole leaf. The key then goes viral and splits, but all its parts are migrating, and the controller counts their load as moved. | The source aborts that migration once hot leaves in it have twice its first load, plus half the write limit. |
| An urgent plan fills each remainder with cold leaves. Three of them reach the group's limit of 128 MB, and the later destinations get nothing. | It takes no cold leaf if hot ones have half of the group's load, and half the write limit. |
| Moves of bytes, which follow every fill, have already used that limit. They also prolong a suspension to its 5 s. | Such a plan aborts them. |

A leaf is *cold* if it has over 4 MB, and under an eighth of the best load per byte. A migration with under 8 MB of cold leaves left is not aborted, nor is one that an operator or `WarmThroughput` has started.

## Options that were not built

| Option | Why not |
| --- | --- |
| Pause the cold copies, and exempt the hot ones from the limit | It keeps their progress, but does not free a key whose own leaf is migrating. |
| Several chunks in flight | A cold leaf would still take seconds, and the requests beside it pay for its bytes ([entry 241](241-pacing-of-migrations.md)). |

## Results

In the three tests, 80% of 3,000 viral writes/s have moved 4 s after the plan, at a migration rate of 1 MB/s.

Twelve local nodes with 2.4 GB and `--migration-rate 4MB` **did not reproduce the problem**. A node was above twice the mean for 5 s before the change and 3 s after it, in one run each on a busy machine.
