# The slowest write during a migration

`scripts/measure/migration.py` never saw a refusal while the disk had space, but its slowest write was at first over 50 ms.

| Build | Slowest write of each run on the shared disk, ms | On tmpfs, ms |
| --- | --- | --- |
| Around cebab5e | 74, 94, 86 | 35 (an earlier build) |
| The same, with more cores and the storage threads at normal priority | 51, 61 | |
| c32bd4f | 118, 212, 60 | 31, 51, 30 |
| 4156c77 | 28, 42 | 24, 36, 19 |

I blamed the disk first, and it is part of the cause: a bare `fdatasync` beside the c32bd4f runs took up to 317 ms. But on tmpfs
there was a pause of 20-50 ms about when each 32 MB child finished, which is when the source deletes its copy. 4156c77 has an arena for
the write buffer, an allocator that does not purge, and paced checkpoints, and its pauses no longer coincide with that moment. I did not
measure those three separately. Migration itself needed no change.
