# Bug 634: the conversion filled the volume, and neither release started

**Found by** the independent test of upgrades.

**How it showed.** Three nodes on one volume each found room to keep their old store, filled the volume together, and failed at every later start.
Beside a reflink copy on XFS, one node expected to free its old tables, freed nothing, and failed in the same way. The manual's 130 MB for each shard were also too little for ordinary data.

**Cause.** The decision to keep the old store rested on one reading of the free space, and could never change. A file with one name was assumed to own its blocks.

**Fix.**

- After `ENOSPC`, a conversion gives up the kept store, and frees what it has converted. Each start also frees the committed steps before it writes, which repairs directories that 0.2.0 has left in this state.
- A conversion that still lacks space tries again for 10 s, because its neighbours free theirs at about the same time.
- The inspection subtracts the extents that `FIEMAP` reports as shared. ZFS does not report them, which the manual says.
- A copy of the log that does not fit is removed.
- The manual asks for 5% of the data in addition, and names the case of long keys. The margin itself is unchanged.

The first design rewrote the plan as `Release`. That needs a free block exactly when there is none. The old store now counts as kept for as long as `before-conversion/log` exists, and one rename ends that.

**Tests.** `test_conversion_frees_the_kept_store_once_another_program_has_filled_the_volume`, also with a loss of power after each step;
`test_conversion_waits_for_space_that_another_one_is_about_to_free`; and `test_blocks_that_a_reflink_copy_shares_are_not_expected_to_become_free`. All failed before the fix.

**Cost.** A node can end without the old store that it had announced to keep; it logs a warning then.
