# Bug 470: the test of lost table files could lose one key on every node

**Found by** CI. `test_three_nodes_that_each_lose_a_different_table_file_are_salvaged_and_recover_whole` failed once in 18 runs, because the salvage lacked "an intact replica of groups=[1, 3, 5]".

**Cause.** The test was wrong. It took two files without a common document for files without a common key. But every checkpoint also has the state record of each active group, which is rewritten about once a second.
If one node has just finished its second checkpoint of a shard and the others have not, the test removed that file from it, and the first checkpoint from the others.
Each node had then lost its newest checkpoint, and with it the state record of every group of that shard. That is the [stated limit](../../docs/reference/fault-model.md#destroyed-copies) in which every replica loses the same keys.

**How it was shown.** The test's own setup did not repeat it: 126 salvages of killed clusters on contended cores were complete. The first guesses, an obsolete copy after a migration and a log that does not reach the newest one, did not explain why exactly the three groups of one shard failed together.
A larger `--memory` on two nodes then delayed their second checkpoint. The salvage failed with the same message, and those groups did not serve after a restart. When a second node had that checkpoint too, the same three losses were salvaged and repaired whole.

**Fix.** The test chooses and damages the files as before. It then opens a copy of each node, and repeats its setup if all three report one same key as lost. Each loss must be a single key, so a store that reports whole ranges fails the test instead of excusing it.
`test_missing_tables_lose_only_the_keys_that_no_newer_table_decides` checks that no further key is reported.
On the directories of the forced case, that check found six common keys: the state record and a leaf record of each of three groups. On those of the control it found none.
The new test passed 42 of 42 runs on contended cores, none of which met the case.

The tests in `salvage.rs` do not have this weakness. They damage single blocks, on at most two nodes, and blocks of different documents.

**Not changed.** A key counts as lost unless a newer *file* has replaced it. In this case the logs of two nodes held the latest state records, so a store that also counted its log would have recovered.
That would not have made the test right, because a key that is written between two nodes' checkpoints can be in all three files, and in no log.
