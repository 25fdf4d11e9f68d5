# Bug 251: transactional updates that grow items escaped both limits on updates

**Found by** the independent test of clients, as a gap in the fix of [bug 210](7210-prepared-updates-exceed-memory.md).

**Symptom.** Transactions whose updates copy an attribute, as in `SET a = b, c = b`, took a node with `--memory 512MB` to 2.5 GB. One of them could write 40 MB.

**Cause.** The limit of 4 MB and `pending_update_bytes` counted each item's size before its update, but a commit logs the new item. The write throttle of a migration had the same mistake.

**Fix.** All three count the larger of the old and the new size, which the evaluation of the prepare yields anyway. Only the leader evaluates, and a no vote or a refusal logs nothing, so replicas and existing logs are not affected.

**Cost.** A transaction that grows its items in one group beyond 4 MB is canceled, with the reason `ValidationError`. A growing update of a small item is evaluated before it is refused, since the mean item size of its leaf does not show it.

**Tests.** `test_growing_updates_count_with_their_new_size_towards_the_transaction_limit` and `test_growing_update_of_a_small_item_is_counted_and_refused`.
