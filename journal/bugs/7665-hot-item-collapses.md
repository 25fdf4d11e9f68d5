# A hot item collapses above 4,096 waiting transactions

**Found by** the independent test of limits. This bug is open.

**Symptom.** With 9,000 connections, an item with non-commuting updates committed 6% to 15% of what it does with 256.

**Cause, from reading.** Every transaction starts, locks its other items and joins the queue. The 4,097th is refused and retried while its other intents stay, and the waiters hold all credits of their group.

**No fix was tried.** A prepare that cannot be served in time should be refused at once, without a retry.

**Test.** `test_prepare_is_refused_at_once_if_its_item_cannot_serve_it_before_its_deadline` is expected to fail.
