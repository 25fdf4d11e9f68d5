# Bug 259: the retry of a legacy deletion applied twice across the upgrade

**Found by** the independent test of the operator's tools. On 40d8802, an update whose `AttributeUpdates` only deleted lost its response, and another client added the value again. After the upgrade, boto3's retry deleted it once more.

**Cause.** A call's id hashes the translation of its legacy parameters. The fix of bug 46 changed that translation, so the retry missed its record.

**Fix.** The translation is that of 40d8802 again: it requires the item to exist, and a failure on a missing item counts as success. Hashing the earlier translation alone would not suffice, because a record can hold that failure.

**Cost.** If such an update fails its `Expected`, the item is sent to the gateway and kept in the retry record, as in 40d8802.

**Test.** `test_legacy_deletion_keeps_the_call_id_of_its_stored_retry_record` in `crates/api/tests/protocol/items.rs`. The test after it checks that the responses are unchanged.
