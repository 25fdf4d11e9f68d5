# Bug 12: an old disk leads alone with old data

Known from journals 026 and 260. Partly fixed.

**`--rejoin-timeout`.** The manual advised it to a one-node cluster that had rebooted while its `--join` named nodes that never came. No procedure needs it now.
`init` no longer accepts a node whose join addresses are absent (bug 10), which was the usual way into that state. The ways out are an empty node at each address, or a
salvage of the directory, which is a majority of every group. `status` names both; its earlier advice to drop `--join` did not work. The flag remains, off by default.

**No fix is possible for the other two cases.** In each, everything that the node can observe equals a state in which it must serve.

- The backup of a node that had no join address, started without one and cut off from the later nodes, has the disk, flags and (absent) messages of that node after a reboot.
  Refusing would stop every one-node cluster at each reboot.
- A machine whose memory is rolled back with its disk equals one that was paused.

Both need an operator to restore a copy, and the manual says to use an empty disk instead.

**Test.** `test_isolated_backup_of_a_node_that_had_no_join_addresses_serves_no_old_value` in `crates/node/tests/cluster/reboots.rs` is expected to fail.
