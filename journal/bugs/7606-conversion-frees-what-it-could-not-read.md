# Bug 606: the conversion destroyed intact data after a passing read error

**Found by** the independent tests of earlier leads and of upgrades.

**How it showed.** Reads of the old tables failed for 2 s after the inspection had read them all. The conversion recorded their keys as lost, finished, and deleted the old store.
A `store` that was a relative symbolic link dangled after its move, and was converted as lost. So was a store whose `before-conversion` the operator had deleted to make room.

**Cause.** The inspection and the conversion each decided by themselves what was damaged, and the conversion freed a table whether or not it had read it.

**Fix.**

- The plan holds the parts of tables that the inspection could not read. The conversion's reader fails at any other damage, before the step is committed, and the next start reads those blocks again.
- A table with damage is never freed, not even its converted start. The inspection's estimate of the space follows that.
- The inspection refuses a `store` that is a link, and a relative link in it. An absolute link used to convert, but silently moved the data to another volume.
- Every error of a running conversion says that `before-conversion` must not be deleted.

A sector that fails for good between the two passes would stop the node for ever, so the operator can create `store/accept-loss`. The new damage is then added to the plan before the commit.
The damage follows the plan's released fields in the same file. Release 0.2.0 ignores it, and a plan of that release counts as having found no damage.

**Options that were dropped.** Comparing lost *keys* fails after a restart, because a reader that starts at a later key cuts the ranges differently; offsets in files do not change.
Freeing a damaged table up to its first bad block needs less space, but leaves a file that no tool opens as a whole.

**Tests.** In `converter/tests/conversion/damage.rs`: `test_damage_after_the_inspection_stops_the_conversion_and_loses_nothing_if_it_is_transient`, `test_conversion_does_not_continue_without_the_old_store`,
`test_table_with_a_damaged_block_is_not_freed` and `test_link_that_the_move_of_the_old_store_would_break_is_refused_and_nothing_changes`. All failed before the fix.
`test_damage_after_the_first_step_is_reported` required the bug. It now requires the refusal first, and the same report after `accept-loss`.

**Cost.** A conversion needs the space of each damaged table in addition. A read error that lasts through both passes still loses its keys in the new store, but their table remains.
