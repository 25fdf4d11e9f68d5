# `--split-size 64` made 400,000 leaves

**Found by** the independent test of permissions. This bug is partly open.

**Symptom.** The forgotten unit gave each of 200,000 items two leaves, which took the nodes beyond `--memory`. They did not merge after the defaults were restored.

**Fix.** The commands refuse a split size below 1KB (`test_split_size_without_a_unit_is_refused`).

**What remains.** Nothing bounds a group's leaves, so a small limit with a unit, or one that is sent over HTTP, does the same to a large table. Why the leaves did not merge was not traced.
`test_split_size_that_gives_each_item_a_leaf_is_refused` is expected to fail.
