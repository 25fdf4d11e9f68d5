# Bug 276: frequent restarts kept time to live from some items

**Found by** the independent test of clients. A pass took 50 s, and one node restarted after each 20 s. Over half of the expired items of its share stayed. On five nodes, two shares of nodes that never restarted kept items too.

**Cause.** The cursor is only in memory, and each start began at the share's first key. A down node also shifts the shares of the others, and a cursor beyond its new share counted as a complete pass.

**Fix.** A share's first pass begins at a random hash and wraps around. A node also keeps the cursors of its last 16 shares, and so continues its pass when other nodes return.
A random start only for a cursor outside its share was tried first. A short change of the share then still moved the cursor to the same part each time.

The independent test of this fix found a regression and a gap. It kept two cursors, and two overlapping outages gave a node three shares in turn, which discarded its position within a large hash key. A new share that contains that key now continues it, and a second test showed that a key outside the new share needs the further cursors.
Each start also queued the tables in the order of their ids, so the last of 150 got no page within 15 s. That order is now random.

**Cost.** With restarts within each pass, an item's delay is random: about one pass on average, with no fixed bound, and longer for a share's first hashes if many tables take turns: 11 of 1,800 items in 150 tables were left after 407 s. A hash key that takes longer to scan than the node stays up is never scanned whole.
The first script passes on three nodes. On five, the restarted node still had 1 and 25 of 255 items at its limit of 200 s, and the counts were falling.

**Tests.** `test_restarts_within_a_pass_leave_no_expired_item` and the five after it in `crates/api/tests/protocol/expiry.rs`.
