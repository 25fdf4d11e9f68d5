# Bug 13: A restore dropped the transaction tokens

**Found by** a reading of the code. A trade that was repeated with its token after a restore applied again.

**Cause.** Tokens are retained records, and a backup had only items. The first fix loaded them after the tables were published, logged no renewal, and knew no age of a token from before a backup's first point.

**Fix.** A committed token is a change record with its transaction's commit timestamp, and so is each renewal. A base scan copies the older ones. The ledger key commits after the data keys, so the cut waits for ledger intents too. A round marks all groups twice: a transaction that has committed everywhere before the first marks has its ledger intent before the second. A manifest keeps the seconds of the scan before its first point, which give the tokens' ages.

A restore without a suffix reserves all table names in one step, stores that it is committed, loads the tokens, and then publishes the tables.

- *No token without its trade.* No token is loaded before the commitment is stored. From then on no client can take a name, the job never gives up, and the publication needs only the controller. Until then a repeat fails on the table's name, before its token is read.
- *No trade without its token.* Every coordinator, a deposed one included, publishes only after its own load has succeeded, or has failed for a whole token lifetime. The missing tokens have then expired, and the restore exits with 1.
- *Delayed requests.* The controller never renames a published table. A reservation that arrives after its job has failed is deleted with the job's tables.

An archive of 40d8802 has no tokens, and its restore says so. The independent test of this fix found that its base stayed in use after the upgrade. The upgrade now starts a scan. That can take hours, so the first complete round also adds all groups' tokens to its manifest, before it publishes a second.
A second from before that round lacks only the tokens whose ten minutes had passed by then, and its restore warns.

**Why the rest has no fix.** 40d8802 archived nothing of a token. A trade with token *a* and the same trade with token *b* leave the same archive. After the restore, a request with *a* is a repeat in the first history and a new trade in the second, so either answer is wrong in one.
To refuse all unknown tokens for ten minutes would refuse every transaction, since the SDKs add a token to each, and the repeat would apply afterwards.

**Cost.** About 110 bytes in the change log for each transaction and each repeat, and up to ten minutes of tokens in each base. The tables appear later by the time of the load. Manifests have format version 2, which 40d8802 refuses.

**Test.** `tokens.rs` and `test_upgrade_archives_the_earlier_tokens_before_its_first_second` in `crates/sim/src/backup/tests/`, `test_trade_that_is_repeated_after_a_restore_applies_once`, and `test_mark_stays_below_a_transaction_whose_token_is_pending`.
The missing tokens of 40d8802 are a limit, whose warning `test_restore_of_manifest_version_1_warns_that_it_has_no_tokens` checks.
