# Bug 793: the test of lost table files met a merge in each of its setups

**Found by** CI, which refused a submission for it. The same commit had passed a full run on a clean clone.

**Symptom.** `test_three_nodes_that_each_lose_a_different_table_file_are_salvaged_and_recover_whole` failed with "each setup has met a merge, or has lost one key on all nodes".

**Cause.** The test was wrong. It killed the nodes at an arbitrary time just after its load, and began again, up to eight times, if a table was then being written. A trace showed that this was the usual case: six of eight setups had an unfinished table on some node.
At that rate, one run in ten fails. The repetitions had hidden it, because a passing run does not show how many of them it used.

**Fix.** The test waits until no table is being written, pauses all nodes, checks that again, and only then kills them. It damages the same files and asserts the same as before.
On a busy machine, 36 of 36 runs passed with their first setup.

**The same mistake elsewhere.** Four tests of `damage.rs` also repeat a setup. In six runs of each, 23 of 24 needed one attempt, and the other needed two of its twenty.
