# Bug 265: the simulator let maintenance jobs starve a checkpoint

**Found by** seed 155, while the fix of bug 263 was tested. A node shed writes with `storage_backlog` for 9 s, so a trade failed without any fault.

**Cause.** The simulator was wrong. It kept the jobs of both checkpoint workers on one stack, and each completion ran the newest. Hundreds of maintenance jobs in a row thus overtook one checkpoint.
A real node has two threads for these jobs.

**Fix.** Each simulated worker has its own job, which completes after its own latency. Either job can still finish first. The checks, profiles and seeds are unchanged.

**Cost.** None.

**Test.** The simulator's fixed seeds.
