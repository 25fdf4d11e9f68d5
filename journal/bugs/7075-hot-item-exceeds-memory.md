# Bug 75: A restore held a hot item's whole log in memory

**Found by** the independent test of backups. One item with 800 MB of puts took 1,845 MiB. [661](../decisions/661-backup-gaps-and-long-logs.md) dropped superseded puts, but not updates or later puts.

**Cause.** No key range divides one key, and a task read all of its blocks at once.

**Fix.** Each sorted block has its lowest sequence. A task reads its blocks in that order, up to 16 MB at a time, and applies what no unread block can precede. Blocks of one key skip the further passes of the sort.

**Cost.** None.

**Test.** `test_updates_of_one_item_are_replayed_in_order_and_in_bounded_steps` and `test_changes_of_a_hot_key_enlarge_no_task` in `crates/backup`, and `test_restore_reads_the_changes_of_a_hot_item_in_steps` in `crates/sim/src/backup/tests/`. The first alone did not cover the callers.
