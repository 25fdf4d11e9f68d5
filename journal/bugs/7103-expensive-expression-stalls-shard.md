# Bug 103: a legal condition stalled a shard

**Found by** the independent test of guards and limits.

**Symptom.** One transaction of 12 conditions, each of 4 KB on a list of 200,000 numbers, stalled a shard for 17 s. If its coordinator failed, each new leader stalled in
the commit and was replaced. Scans with such a filter delayed other clients for seconds.

**Cause.** Evaluation had no bound and ran in one turn, at the prepare and again at the commit. `contains` also encoded a `size` again for each element.

**Fix.** `model/src/expression/cost.rs` bounds the bytes that an expression can visit before it runs. An action beyond 128 MB is rejected with an error that names the
limit. A leader runs at most that much expensive work in a turn for requests, and as much for commits, and defers the rest while cheap requests pass. A prepare keeps its results between turns, so no result depends on which items share a group. An expensive action shares no item, since admission
evaluates it several times. A filter ends its page at the limit. A commit evaluates no condition, and `contains` encodes a count once.

**Cost.** A new limit: 200 to 300 paths into an attribute of 400 KB. Each write with an expression counts its paths.

**Tests.** `partition/tests/partition/evaluation_limits.rs`, `test_filter_ends_its_page_at_the_limit_of_evaluation`.
