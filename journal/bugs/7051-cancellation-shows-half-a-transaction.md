# Bug 51: the items of one cancellation showed half of another transaction

**Found by** the independent test of transactions.

**Symptom.** Two wallets always held 100 gold, and up to 1% of the cancellations that returned both showed 98 to 102.

**Cause.** A no vote holds nothing, and the coordinator merged no votes that groups had cast at different times.

**Fix.** A no vote carries a read version. If several groups have actions that can fail, the coordinator validates the no votes after the last vote, as a read transaction
does, and probes the intents of the yes votes. After a change it starts another attempt whose no votes take read locks, so a busy item cannot starve it. A prepare that votes
no passes read locks, so that many failing contenders share one.

**Cost.** Such a cancellation takes two rounds, or four beside a busy item, whose writers then wait for one round trip. With the fixes of bugs 49 and 50, in single runs of the independent
test on a loaded machine: transfers of which half are canceled lose 40% of their throughput at a round trip of 4 ms and 65% at 40 ms, and a hot bank with 10% of failing conditions loses 40%.

**Tests.** `test_changed_reason_is_evaluated_again_with_read_locks` and `test_locking_no_vote_delays_writers_and_no_other_no_vote`. The simulator's bank now checks the items of
a cancellation as one snapshot, although 100 seeds did not reach the bug.
