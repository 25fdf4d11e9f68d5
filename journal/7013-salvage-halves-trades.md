# Bug 13: Salvage halved trades that it did not list, and dropped tokens

**Found** in [412](412-transactions-in-a-salvage.md), and shown by the independent test of operations: from a node that was catching up, 200 of 200 trades were half applied, and none was printed.
A trade that was repeated with its token after a salvage applied again.

**Cause.** A finished transaction's list of keys is deleted. A group that lags behind another group's checkpoint lacks prepares of which no trace is left.

**Fix.** Those keys cannot be listed, so the salvage names what it cannot vouch for. A group's high-water mark at its checkpoint bounds the commits whose events are gone, and its last vote bounds what it has
received. If a group without a majority is behind another's checkpoint, the salvage stops and names its tables and that time, unless `--allow-partial-transactions` is given.
An intent in such a group whose token may have expired is now listed too.

Tokens are loaded after the items, as in a [restore](7013-restore-drops-tokens.md), with those of the ledger intents that the salvage commits. A token is left out unless its trade is known to be whole: by
its stored events, or because it committed before the time up to which every table is complete. The salvage warns if it leaves one out.

**Cost.** An idle group looks the same, so most salvages from a minority need the flag. The process test of a salvage from one node passes it.

**Tests.** `test_salvage_names_a_table_whose_partial_trades_it_cannot_list` in `crates/node/tests/cluster/salvage_reports.rs`. The two tests of trades in `salvage.rs` compare the tokens with the trades at 400 moments,
and the last process test of salvage repeats a trade.
