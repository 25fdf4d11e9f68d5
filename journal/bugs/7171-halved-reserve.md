# Bug 171: free space did not restore the reserve that a start had halved

**Found by** the independent test of the core. After eight starts on a full volume, each followed by free space and no restart, the node did not start.

**Cause.** The log restored the `reserve` file only after it had released a part itself.

**Fix.** The log assumes that the start has released a part, and restores the file at its first write that finds ample space.

**Cost.** While the file is short, each write of the log reads the free space.

**Test.** `test_reserve_that_the_start_has_taken_is_restored_without_a_restart`.
