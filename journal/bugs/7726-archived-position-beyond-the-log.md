# Bug 726: an archived position beyond the end of a change log made its size negative

**Found by** simulator seed 125, after an unrelated change had given it another schedule: `attempt to subtract with overflow` in `ChangeLog::is_backlogged`.

**The trace shows** that the panic came in the first turn of a node that had been paused for 3 s, and whose groups had other leaders by then. It does not show the request's fields.

**Cause.** A mark frees the log up to the position that the backup has archived, and took that for at most the log's end. A deposed leader can get a position of its successor.
By reading, the check whether a log continues after a rollback of all disks sends such a position on purpose. A release build wraps the size around, so the log then counted as oversized and got a gap at its next check. No data was at risk.

**Fix.** Such a position drops the log and records the gap at once. A deposed leader commits none of that.
Saturating the subtraction was rejected: the mark deletes records that the backup has never read, and only the wrapped size had reported that.

**Test.** `test_archived_position_beyond_the_end_of_the_log_is_a_gap`.
