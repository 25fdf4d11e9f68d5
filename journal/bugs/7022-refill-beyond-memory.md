# Bug 22: beyond memory, a disk's refill dropped requests

**Found by** the hour at ten times the memory, and by a fill of 20 machines.

**Causes and fixes** are in entries [621](../decisions/621-refill-under-load.md), [622](../decisions/622-smallest-memory-setting.md), [623](../decisions/623-second-hour-beyond-memory.md) and [671](../decisions/671-a-tenth-of-the-data.md). The repeated hour had no failure in 95 million requests.
The fill of 421 GB on 97 machines needed three restarts with fixes, and was not repeated. Neither run has been repeated since, and the fixes have had no independent test at those sizes.

**A smaller repetition** did not reproduce it: `large_data.py --memory-mib 256 --ratio 3 --write-rates 1500 --duration 180 --restart-at 20 --replace-at 70`, with a debug build on a loaded machine. Through a rolling restart and a replaced disk,
which was replicated after 40 s, no request failed and every item verified. The largest node peaked at 260 MiB. Ten times the memory and many machines were not run.
