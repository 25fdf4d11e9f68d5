# 1060: A faster build of the simulator

**Problem.** A seed of the development build costs about 6 CPU-seconds, so 20,000 seeds take over an hour on 32 cores.

**The profile is flat.** These are shares of the samples of seeds 0 to 23, with the time of callees.

| Part | Share |
| --- | --- |
| The nodes' turns | 64% |
| Their disk jobs | 7% |
| The check of each group's voters after each turn | 5% |
| The queue of events | About 4% |
| Across all parts: `memmove`, and the allocator, which is already mimalloc | 10%, 6% |

No other function has over 2% by itself. The guess that a quadratic checker dominates was wrong: the time is that of the real nodes' code. The median seed costs under 3 s, and four of 24 cost over 9 s.
The simulator's own code could give about a tenth, and was left as it is.

**Decision.** `scripts/build-simulator` builds with profile-guided optimization, LTO and `opt-level = 3`. Debug assertions and overflow checks stay on. Each variant printed the same counters as its development build.

These are the CPU-seconds of seeds 0 to 11, which the training does not use, in three alternating runs on four cores of a 32-core Xeon that other programs kept busy. The two variants are of different commits. The three settings were not measured separately.

| Variant | Development build | Optimized | Gain | Its last build, on the busy machine |
| --- | --- | --- | --- | --- |
| Thin LTO, which was chosen | 72.5, 74.8, 69.4 | 55.7, 54.4, 41.8 | 1.30, 1.38, 1.66 | About 7 minutes |
| Fat LTO, one codegen unit and `target-cpu=native` | 78.0, 79.1, 69.5 | 54.1, 54.4, 46.8 | 1.44, 1.45, 1.48 | 12 minutes, half of it on one core |

Both builds and the training cost 44 CPU-minutes, which about 1,500 seeds repay. CI runs 2,000, and so keeps the development build.

**What stands in the way.** A larger gain needs fewer turns in a seed, or no debug assertions. The first changes what a seed does, and the second removes checks.
