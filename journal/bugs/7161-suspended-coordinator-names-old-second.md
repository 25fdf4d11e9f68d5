# Bug 161: After a suspension of the coordinator, a restore gave a later second's state

**Found by** the independent test of the backup's fixes. After a pause of 6 s with stopped clocks, the next second had writes from the end of the pause.

**Cause.** The node resumed with its old second, and took a sample before it next adjusted its clock. On two machines, the coordinator's clock won every disagreement without a report.

**Fix.** If the hybrid clock or the wall clock has gained on the monotonic clock since the last adjustment, the machines' clocks are queried again, and the sample is dropped unless they confirm its second. A suspension that advances `CLOCK_BOOTTIME` advances the wall clock too. That query comes at the start of a second, where a clock that is slightly behind shows the previous one, so it allows 500 ms; without that, a jump left a gap of one second.

A second on which no two machines agree is archived with the other clock's time. A restore with `--time` prints that time and exits with 1. It does the same for a second that the clocks showed twice.

**A limit.** The only machine's wall clock can stay wrong. A virtual machine that is frozen for 6 s with all its clocks, and one that runs on while its clients wait 6 s less, execute the same instructions. A gain of the hybrid clock is no evidence either: each election adds up to 1 s.

No outside clock gives the right second either. A directory on that machine has the same clock, and a request's date is whatever its client chose. A bucket's server has a second clock, but a machine that is 6 s behind it and a server that is 6 s ahead send the same messages, so following either is wrong in one case.
That disagreement can still be refused, as between two machines; see the end.

**Later.** Since [720](../decisions/720-proven-bounds-for-restore-points.md), a second on which no two machines agreed is refused. On one machine, each point records whether the kernel showed its clock as synchronized, and a restore warns if it did not.
The limit that remains is a wrong clock that is shown as synchronized or is trusted, as until the time service notices a freeze. The remedy is a second machine, or several time sources.

**Cost.** One request after each jump of a clock.

**Test.** `clocks.rs` in `crates/sim/src/backup/tests/`. `test_restore_reports_a_time_that_only_an_unsynchronized_clock_named` checks the warning, and `test_restore_refuses_a_second_on_which_two_machines_disagreed` the remedy.

`test_second_after_a_suspension_has_no_later_write_without_other_clocks` is expected to fail. A node could refuse that restore only by refusing every `--time` of a cluster with one machine, since the frozen and the running machine execute the same instructions.

## Clocks that are all ahead

A bucket's server is an outside clock. With all clocks 30 s ahead, a restore of a chosen time was accepted and lacked a write that preceded that time by 20 s.

**Fix.** A manifest is uploaded after its last second. A restore now reads its `Last-Modified`, and refuses a `--time` if that is over 10 s earlier. The error names the lead. Without `--time`, or with `--allow-uncertain`, it is a warning.
This needs no new format, and covers the archives of 0.2.0. It costs one HEAD request for each restore or export, and nothing while a backup runs. A server whose own clock is over 10 s behind makes a right restore need `--allow-uncertain`.

**What it cannot refuse.**

- Clocks that are all behind give a late `Last-Modified`. So does an outage of the destination, and every copy of an archive to another bucket. To see those, the coordinator would have to compare the `Date` of its responses, and store the result with each point. The next section does that.
- A directory has no clock of its own. There, a cluster whose clocks are all 30 s ahead executes the same instructions as one that runs 30 s later, so only a refusal of every `--time` would cover it.

**Tests.** `test_restore_refuses_a_second_that_all_clocks_showed_before_the_object_store` failed without the check.
Against SeaweedFS, a node whose clock was 60 s ahead was refused with a lead of 59 s, and one with the right clock was not.
The finders' S3 mocks answer with one fixed `Last-Modified`, which no server does, so their restores of a chosen time are now refused.

## Clocks that are all behind

**Fix.** The client of a bucket keeps the `Date` of its latest successful response, as an interval that covers the round trip. Each round of the backup compares it with the clock that names the seconds, right after it has read the previous manifest.
If they are over 10 s apart in either direction, the round's points are stored as disputed, with the lead. That status has been in the manifest since its version 4, so no format changes, release 0.2.0 refuses those times too, and a copy of the archive keeps the evidence.

| Choice | Reason |
| --- | --- |
| The agreed clock, and not the coordinator's own | One wrong machine must not make a right time uncertain. |
| No error response, and none with an `Age` | Those can come from a proxy or a cache. |
| Refuse, and do not correct | A server that is 30 s ahead sends the same responses. |

**Cost.** No further request. While the server's own clock is over 10 s off, a `--time` of that period needs `--allow-uncertain`. A restore without `--time` only warns.

**What remains.** An error of up to 10 s, a directory, and a server that has the same wrong time service. The last two give the input of a cluster with right clocks.
The seconds that wait during an outage of the destination are judged by the clocks at their upload, so an error that begins and ends within it goes unnoticed.

**Tests.** `test_restore_refuses_a_second_on_which_all_clocks_differed_from_the_object_store_also_from_a_copy`, and two in the crate `object-store`. The first fails without the comparison.
Against SeaweedFS, three nodes whose clocks were 60 s behind or ahead were refused, and those with the right time or 5 s ahead were not.
An earlier test required that a server whose clock is an hour ahead is accepted, which is the input of this bug. `test_restore_accepts_a_late_upload_a_small_difference_from_the_object_store_and_one_wrong_machine` replaces it.
It keeps the late `Last-Modified` and the other two cases, and adds a server that is 10 s ahead and a coordinator with a wrong clock.
