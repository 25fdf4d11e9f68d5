# An expired item that transactions keep checking is not deleted

**Found by** the independent test of clients. This bug is open.

**Symptom.** The trades of 96 clients each had a `ConditionCheck` of one item with a time to live. It still existed 40 s after its expiry, while an idle item was gone. With 32 clients it expired.

**Cause.** `try_expire_item` tries once in each pass and joins no queue. Checks share an item, so overlapping ones keep it locked.

**No fix was tried.** The expiry would have to wait in the item's queue like a plain delete, and check its permit again when its turn comes.

**Test.** `test_expired_item_is_deleted_although_checks_of_it_overlap` is expected to fail.
