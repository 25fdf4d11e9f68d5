# `--split-size 64` made 400,000 leaves

**Found by** the independent test of permissions.

**Symptom.** The forgotten unit gave each of 200,000 items two leaves, which took the nodes beyond `--memory`. They did not merge after the defaults were restored.

**Cause.** Nothing bounded a group's leaves. The children of a split that promotes a hash key have estimated sizes, and merge only after a scan. Each scan began with a search of all leaves, so 200,000 leaves needed 20 billion steps. That cause is from reading.

**Fix.**

- The commands refuse a split size below 1KB.
- A group with one leaf for each 64 KB of its shard's memory, or with 16,384, splits only at the built-in limits. That covers a small size with a unit, one that is sent over HTTP, and a low limit of writes or reads.
- A scan doubles the size of its children after every 512 segments, so one split of a large leaf cannot pass that number by much.
- One search schedules a 64th of its candidates, and the leaves are charged to the item cache.

Refusing the limit, as the first test expected, cannot work: the table can be empty when the limit is set. That test was replaced.

**Tests.** `test_split_size_without_a_unit_is_refused`, `test_size_limit_below_an_item_gives_a_bounded_number_of_leaves_which_merge_again` and `test_group_without_room_for_leaves_splits_by_heat_only_at_the_default_limit`. The time of the search has no test.

**Cost.** One table with a very low limit can fill its groups, whose other tables then also split only at the built-in limits.
