# A hot item collapses above 4,096 waiting transactions

**Found by** the independent test of limits.

**Symptom.** With 9,000 connections, an item with non-commuting updates committed 6% to 15% of what it does with 256.

**Cause.** Flow control saw only the lateness of timers, which a wait for an item does not change. Every transaction therefore started, locked its other items and joined the queue.
The 4,097th was refused and sent six more times while its other intents stayed. A prepare that waited for over 2.5 s lost its try and needed a fence, and the waiters held all credits of their group.

**Fix.** A gateway keeps a window for each item whose prepares wait for over 500 ms, and the excess waits there. A leader refuses at once a prepare that its item cannot serve within 2 s, and the gateway does not send that prepare again.
[Entry 1230](../decisions/1230-windows-for-hot-items.md) has the design and the measurements.

**Tests.** `test_overloaded_item_keeps_its_rate_and_delays_no_other_item` runs 12,000 clients on whole nodes. Without the fix it had 430,943 retries for 10,602 commits, and now it has none.
Its turns take no time, so its rate did not collapse. `test_prepare_is_refused_at_once_if_its_item_cannot_serve_it_before_its_deadline` covers the leader, and two more tests check that nothing is refused which could be served.

**Cost.** A transaction that would have waited for 3.5 to 5 s for its item is now refused. Each prepare that has waited for an item updates a small record of that item.
