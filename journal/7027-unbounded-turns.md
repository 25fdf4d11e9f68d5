# Bug 27: some work of one turn is unbounded

**Found** by reading, in entries 280 and 420.

**Cause.** A range deletion, the copy of a buffer after a checksum, a new leader's load and `find_locked_key` each grow with a buffer or a group.

**Open;** no fix was tried. A test in `partition/tests/partition/known_issues.rs` is expected to fail, and covers the load only.
