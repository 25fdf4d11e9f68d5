# Bug 161: After a suspension of the coordinator, a restore gave a later second's state

**Found by** the independent test of the backup's fixes. After a pause of 6 s with stopped clocks, the next second had writes from the end of the pause.

**Cause.** The node resumed with its old second, learned the current hybrid time, and took a sample before it next adjusted its clock.

**Fix.** Each adjustment notes the hybrid time. If a sample's timestamp has gained on the monotonic clock since then, the machines' clocks are queried again, and the sample is dropped unless they confirm its second. This needs three machines.

**Cost.** One request after each jump of the hybrid clock.

**Test.** `test_second_after_a_suspension_with_stopped_clocks_has_no_later_write` in `crates/sim/src/backup/tests/`.
`test_second_after_a_suspension_has_no_later_write_without_other_clocks` is expected to fail.
