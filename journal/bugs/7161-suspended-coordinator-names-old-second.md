# Bug 161: After a suspension of the coordinator, a restore gave a later second's state

**Found by** the independent test of the backup's fixes. After a pause of 6 s with stopped clocks, the next second had writes from the end of the pause.

**Cause.** The node resumed with its old second, and took a sample before it next adjusted its clock. On two machines, the coordinator's clock won every disagreement without a report.

**Fix.** If the hybrid clock or the wall clock has gained on the monotonic clock since the last adjustment, the machines' clocks are queried again, and the sample is dropped unless they confirm its second. A suspension that advances `CLOCK_BOOTTIME` advances the wall clock too. That query comes at the start of a second, where a clock that is slightly behind shows the previous one, so it allows 500 ms; without that, a jump left a gap of one second.

A second on which no two machines agree is archived with the other clock's time. A restore with `--time` prints that time and exits with 1. It does the same for a second that the clocks showed twice.

**A limit.** The only machine's wall clock can stay wrong. A virtual machine that is frozen for 6 s with all its clocks, and one that runs on while its clients wait 6 s less, execute the same instructions. A gain of the hybrid clock is no evidence either: each election adds up to 1 s.

No outside clock gives the right second either. A directory on that machine has the same clock, and a request's date is whatever its client chose. A bucket's server has a second clock, but a machine that is 6 s behind it and a server that is 6 s ahead send the same messages, so following either is wrong in one case.
That disagreement could be reported, as between two machines. Such a report would correct no second, and is not built.

**Later.** Since [720](../decisions/720-proven-bounds-for-restore-points.md), a second on which no two machines agreed is refused. On one machine, each point records whether the kernel showed its clock as synchronized, and a restore warns if it did not.
The limit that remains is a wrong clock that is shown as synchronized or is trusted, as until the time service notices a freeze. The remedy is a second machine, or several time sources.

**Cost.** One request after each jump of a clock.

**Test.** `clocks.rs` in `crates/sim/src/backup/tests/`. `test_restore_reports_a_time_that_only_an_unsynchronized_clock_named` checks the warning, and `test_restore_refuses_a_second_on_which_two_machines_disagreed` the remedy.

`test_second_after_a_suspension_has_no_later_write_without_other_clocks` is expected to fail. A node could refuse that restore only by refusing every `--time` of a cluster with one machine, since the frozen and the running machine execute the same instructions.
