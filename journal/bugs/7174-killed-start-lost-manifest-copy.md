# Bug 174: a start that was killed while it tried a truncated MANIFEST lost the intact copy

**Found by** the independent test of the fix of [bug 24](7024-damaged-index-discards-store.md).

**Cause.** RocksDB opens a manifest that lacks its last record, and replaces both files before the start can refuse it. The start keeps second names to undo that, but the next start deleted those.

**Fix.** The next start restores them if the set is complete, which `saved-CURRENT` shows. That name is durably created last and removed first.

**Why it is safe.** A start fails unless it has durably removed that name, and only afterwards deletes a table or writes a checkpoint. So a restored manifest is never outdated.

**Left.** If the disk is too full for a hard link, the start goes on without the second names, and a truncated MANIFEST then costs the store.

**Cost.** Four more directory syncs at each start.

**Test.** `test_start_that_is_killed_while_it_tries_a_truncated_manifest_keeps_the_copy` opens the directory as it was at each sync.
