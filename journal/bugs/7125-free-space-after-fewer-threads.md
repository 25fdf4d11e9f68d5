# Bug 125: the reported free space was a fraction of the real one after a lower `--threads`

**Found by** the independent test of operations: 14.2 GiB of 56.8 after going from 8 threads to 2. The planner got the same figure.

**Cause.** Each shard reports an equal share of the volume, and the number of shares was fixed at the start.

**Fix.** A deleted shard gives its share back.

**Test.** That of bug 113.
