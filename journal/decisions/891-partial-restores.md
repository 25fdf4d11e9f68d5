# A restore of one table or hash key reads through the log's index

**Problem.** Getting one player's inventory back took a restore of all tables, or an export of the whole table, during which no other job could run. A deleted table could not be restored under its name, because the other tables existed.

| Option | Result |
| --- | --- |
| Filter the items of a full restore | It still sorts the whole log and reads the whole base. |
| Keep old versions in the cluster, and query at a past time | It answers at once, but costs disk and compaction for every write, and a short history. |
| **Give the restore key ranges** | Chosen. Base files have key ranges, and each manifest has an index of its segments by hash key. The job, its lease, its bounds and its warnings are those of any restore. |

An export of one table uses the same ranges, so it no longer sorts the other tables' changes.

The coordinator reads every manifest since the base, so the time is not constant. By calculation, 250,000 writes/s leave 18 GB of index between two bases of 6 TB, which one node reads in minutes.
Spreading those reads over the nodes, or a second level of index for each hour, would fix that. Neither is built, and that size was not run.

**Exports** have a state of their own. A general queue of jobs was rejected, because the cleanup of a failed job deletes the hidden tables of all lower job ids, which assumes one such job at a time.
For the same reason an export, whose ids now count apart, must skip that cleanup and the publication of tables.

`--hash-key` requires a suffix: a table with the original name and one player would pass for the whole table.
