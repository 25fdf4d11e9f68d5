# Bug 13: Salvage halved trades that it did not list, and dropped tokens

**Found** in [412](../decisions/412-transactions-in-a-salvage.md), and shown by the independent test of operations: from a node that was catching up, 200 of 200 trades were half applied, and none was printed.
A trade that was repeated with its token after a salvage applied again.

**Cause.** A finished transaction's list of keys is deleted. A group that lags behind another group's checkpoint lacks prepares of which no trace is left.

**Fix.** Those keys cannot be listed, so the salvage names what it cannot vouch for. A group's high-water mark at its checkpoint bounds the commits whose events are gone, and its last vote bounds what it has
received. If a group without a majority is behind another's checkpoint, the salvage stops and names its tables and that time, unless `--allow-partial-transactions` is given.
An intent in such a group whose token may have expired is now listed too.

Tokens are copied too, with those of the ledger intents that the salvage commits. A token is left out unless its trade is known to be whole: by
its stored events, or because it committed before the time up to which every table is complete. The salvage warns if it leaves one out.

**Found later,** by a review of what the report calls whole. The first was reproduced with nine nodes, and the second with one group's store:

- The last entries of a minority can be a deposed leader's. Its vote can be above the timestamp of a trade that only its successor prepared, which then passed for applied, and kept its token.
- Such a leader can also release an intent that its successor has committed ([bug 44](7044-stale-read-from-deposed-leader.md)).
- `has_all_tokens` was true although the ledger's replica could lag, and a lost high-water mark counted as zero.

A group's time of completeness now comes only from entries that are known to be committed, and stays below each intent that a later entry releases. Only a majority of the ledger has all tokens.

**Tables before tokens.** The first fix wrote the items through the public API and then loaded the tokens. Until then a client could read half a table, and a repeated trade applied again.
The salvage is now a job. Its command fills hidden tables, stages the definitions and tokens in another, and marks the job as filled by compare-and-set. The coordinator then reserves the names, loads the tokens and publishes, with the code
and the argument of a [restore](7013-restore-drops-tokens.md).

- Before that mark no token is loaded, so a killed command leaves nothing. The next salvage replaces its job, or the job ends after 60 s without a renewal. Each job has its own hidden tables, so a delayed step cannot reach a successor's.
- After the mark the job needs only the cluster. The command prints its report then, since a repeat would be refused.
- A load refuses two items with one key, so a key that several damaged groups have and none owns is now read once.

The command reads the items once more, to spread each table by its size, and fails after 10 s on a full disk.

**Why the keys cannot be listed.** A trade writes `a` in group A and `b` in group B, and A checkpoints after its end. B's replica stopped before the prepare. In a second history the trade writes `a` and `c`.
Both leave the same directories, since a token has only a digest. A list would need the keys of every past trade on each participant, for as long as any replica of another group can lag, which has no bound.
So the table is named, and the salvage stops without the flag. That is a limit, whose report `test_salvage_names_a_table_whose_partial_trades_it_cannot_list` checks.

**Cost.** An idle group looks the same, so most salvages from a minority need the flag. The process test of a salvage from one node passes it.

**Tests.** `test_uncommitted_vote_of_a_deposed_leader_hides_no_half_trade`, `test_uncommitted_release_of_an_intent_leaves_its_group_unverified`, and `test_salvage_names_a_table_whose_partial_trades_it_cannot_list` in `crates/node/tests/cluster/salvage_reports.rs`. The two tests of trades in `salvage.rs` compare the tokens with the trades at 400 moments,
and the last process test of salvage reads and repeats a trade while the command runs. `salvage.rs` in `crates/sim/src/backup/tests/` abandons, repeats and restarts the job.
