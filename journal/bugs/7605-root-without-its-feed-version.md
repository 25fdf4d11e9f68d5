# Bug 605: a warm table's root was created without its feed version

**Found by** the independent test of suspected causes. After a failover in the first second of a table with `WarmThroughput`, five acknowledged writes had no index entry and no stream record.

**Cause.** A leader refuses requests while its map is older than the feed version in its log. Five callers created roots, and only the two that serve requests logged that version first.
The spread of a warm table did not, so a successor whose map lacked the table owned its root, accepted its writes, and found no feed to capture them for.

**Fix.** `Group::create_root` is now the only function that creates a root, and it logs the feed version in the same entry. It also has the check for an outdated map that names a purged table, which only the inspection had.
Two related places changed:

- A recovered group logs the feed version when its settlement ends, because it can win ranges whose handoff its survivor has missed.
- A leader refuses a write or a prepare for a table that is newer than its map. That covers a root that a leader of release 0.2.0 has created during an upgrade.

**Cost.** One comparison for each written key.

**Tests.** `test_successor_without_a_warm_table_in_its_map_serves_no_write` and `test_leader_accepts_no_write_for_a_table_that_its_map_lacks`, with the planted bugs `root-omits-the-feed-version` and `write-to-an-unknown-table`.
