# Bug 13: Salvage halved trades that it did not list

**Found** in [412](412-transactions-in-a-salvage.md), and shown by the independent test of operations: from a node that was catching up, 200 of 200 trades were half applied, and none was printed.

**Cause.** A finished transaction's list of keys is deleted. A group that lags behind another group's checkpoint lacks prepares of which no trace is left.

**Fix.** Those keys cannot be listed, so the salvage names what it cannot vouch for. A group's high-water mark at its checkpoint bounds the commits whose events are gone, and its last vote bounds what it has
received. If a group without a majority is behind another's checkpoint, the salvage stops and names its tables and that time, unless `--allow-partial-transactions` is given.
An intent in such a group whose token may have expired is now listed too.

**Cost.** An idle group looks the same, so most salvages from a minority need the flag. The process test of a salvage from one node passes it.

**Test.** `test_salvage_names_a_table_whose_partial_trades_it_cannot_list` in `crates/node/tests/cluster/salvage_reports.rs`.
