# Bug 238: another program took the blocks that a start had freed

**Found by** the script of [bug 83](7083-refused-transactions-fill-log.md), in 2 of 4 runs on a loaded machine. Its other program refills the volume every 50 ms. A restarted node exited with "No space left on device" while it wrote its MANIFEST.

**Cause.** A start frees half of the `reserve` file once, and then opens RocksDB. If the other program comes first, the start failed although the other half was left. Only a supervisor's restart used it.

**Fix.** `open_with_reserve` frees that half in four parts, and repeats an attempt that finds no space after the next part. A program that wins every time still exhausts the reserve ([bug 21](7021-full-volumes.md)).

**The first fix exhausted the reserve.** Each of its five attempts halved the file, so two failed starts left too little for a third, as the independent test of that fix showed. A start now takes no more than before.

**Tests.** `test_start_that_never_finds_space_frees_only_half_of_the_reserve`, and `test_start_is_repeated_if_another_program_takes_the_blocks_that_it_has_freed` in `crates/rocksdb/tests/damage/durability.rs`.
