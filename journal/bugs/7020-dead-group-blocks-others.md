# Bug 20: a group without a quorum blocks others

**Found** by reading, and shown by the independent check of histories: 13 of 32 items of a healthy group were locked, and 10 of 20 transactions failed.

**Cause of the locks.** Only the ledger key's owner could abort an attempt with a lost vote. Each prepare that went to a dead member of that group therefore
locked the transaction's items until the quorum returned, and gateways kept sending such prepares throughout the outage.

**Fix.**

- A coordinator that has lost a vote *revokes* the data intents if the ledger has not voted or gives no verdict. A group drops an intent unless it has logged a probe of it.
- Once a group has had no leader for 2 s, a gateway prepares no data key of a transaction that needs it until it has answered a read. It still asks the ledger about the token, once.
  The first version did not, and the independent test of this fix found that the repeat of a committed token was then refused (`test_used_token_is_answered_while_an_item_lacks_a_quorum`).
  That attempt cannot commit: it [logs no intent](7261-token-check-locks-the-token.md).

**Why a revocation is safe.** An attempt commits in two ways: its coordinator has every yes vote, or a recoverer has probed every data key. A coordinator revokes only
after it has stopped collecting votes, and then commits only on a verdict. The probe and the revocation of one key are ordered by that group's log:

- If the probe is first, its `Probed` event is committed before its answer leaves, so every later leader refuses the revocation. The event is repeated when the intent is saved again, and by the destination of a migration.
- If the revocation is first, every probe finds no intent and proposes an abort. A prepare that it has overtaken is fenced.
- If a deposed leader revokes, the entry never commits, and no read passes it, because a read's barrier includes the entry that unlocked its item.

An intent of an earlier release has no `Probed` event, but its coordinator ended at the upgrade.

**What no fix can remove.**

| Remains | Two histories that the reachable groups cannot tell apart |
| --- | --- |
| A transaction fails while its token's group has no quorum. The SDKs send a token by default, and an invocation id serves as one. | The token is new. Or it committed a minute ago, with these actions or with others on other keys, and only its group knows. A token stored beside its items could not detect the other actions. |
| An item stays locked if its coordinator failed together with a participant. | The lost group voted yes, and the client has its acknowledgment. Or the prepare never arrived there. |
| An item stays locked if every reachable intent of its attempt was probed before the ledger's group failed. | That group logged the commit, and other keys have applied it. Or it logged an abort. |

A request with neither a token nor an invocation id could choose another group; that is not built.
A write to a recreated table and the reuse of a deleted name still need every group, since any can hold the old table's retry records or leaves.

**Cost.** The first probe of an intent logs a few bytes, as a new kind of event in the intent log. After an outage, a gateway's first transactions take one more round trip.

**Tests.** `node/tests/cluster/lost_ledger.rs`, `partition/tests/partition/revocations.rs`, `test_no_key_is_prepared_while_a_participant_lacks_a_quorum` and
`test_intents_are_revoked_if_the_ledger_has_not_voted_or_gives_no_verdict`. `test_transaction_does_not_need_a_group_that_has_none_of_its_items` is expected to fail, for the first row above.

**Migrated and partly probed intents.** The first fix left two locks that nothing needed.

- A handoff did not tell which intents were probed, so all counted as probed. From format version 10 on, the seal stores the indexes of the others after its record, and a new step carries them to the destination.
  No group answers a probe between the seal and the activation, so that list stays true. A seal that the recovery of a lost group reverts still counts every intent as probed, because the lost destination may have answered one.
- An intent stayed locked if a probe had seen it, although the revocation of another one had already excluded the commit. A group now answers a revocation with `Probed(None)` if it has dropped an unprobed intent or fenced a missing key.
  It then drops all the attempt's intents, and the coordinator releases those that other groups have kept. A key also lacks an intent after the whole attempt has committed, but then only markers are left to release.
  A full disk logs no fence, so a missing key proves nothing there. A coordinator of 0.2.0 ignores the answer, and a leader of 0.2.0 never gives it.

The cost is one more fence for a repeated revocation, and a few bytes for each migrated intent. `test_migrated_intent_is_revoked_unless_it_was_probed`, `test_probed_intent_is_released_with_a_missing_key_of_its_attempt` and
`test_probed_intents_are_released_only_after_the_revocation_of_another` failed without these fixes. The planted bugs are `migration-forgets-a-probe` and `probed-intents-are-released-without-a-revoked-one`.

**Delegated commits.** A transaction that has [delegated its commit](../decisions/1131-delegated-commits.md) to the group of a hot item cannot be revoked, so its other items stay locked while that group has no quorum.
`test_delegated_transactions_unlock_their_other_items_after_a_quorum_loss` is expected to fail: 4 of its 40 crash times leave 28 of 40 items locked. Without delegation, none does.

No fix was found that keeps the hot item's rate. These were tried or judged:

| Attempt | Result |
| --- | --- |
| Revoke after a delegation, as without one | Built, and it tears transactions. When the hot item's leader and one follower were cut off and then crashed, no item stayed locked. After their restart the hot item had 40 increments, and only 4 of the other items were written. |
| Ask the reachable groups what the lost one did | With the present code, 36 items stayed locked after such a crash at 3.95 ms and at 4.0 ms. The first run ended with 4 commits and the second with 40. The surviving follower cannot rule out either, since the other two commit without it. |
| Delegate only a few attempts at once | Not built. The item serves one attempt for each delegation in a round, so its rate falls with the number of locks. |
| Let the leader apply a queue tentatively, and undo it after a revocation | Not built. A vote must not leave before the outcome of the transaction that it builds on, so the item would serve one transaction for each round trip. |
| Let a gateway prepare its queue as one chain, which it can revoke as a whole | Not built. It could keep the rate, but the recovery of an attempt would depend on all earlier ones in its chain, which is a new commit protocol. |

A leader that survives the loss of its followers refuses the prepares that it has not executed, so those lock nothing. The test now also checks that every transaction is atomic once the quorum is back.
`test_name_of_a_deleted_table_is_reused_while_another_group_has_no_quorum` is the expected failure for the names of tables.
