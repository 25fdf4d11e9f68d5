# An expired item that transactions keep checking is not deleted

**Found by** the independent test of clients.

**Symptom.** The trades of 96 clients each had a `ConditionCheck` of one item with a time to live. It still existed 40 s after its expiry, while an idle item was gone. With 32 clients it expired.

**Cause.** `try_expire_item` tries once in each pass and joins no queue. Checks share an item, so overlapping ones keep it locked.

**Fix.** The deletion ranks first in the item's queue for up to 1.5 s, so no new transaction joins the holders. Once they have left, the leader reads the item again under its present permit. A group has at most 32 such items.

**Cost.** While a transaction in doubt holds an expired item, the checks that could share it wait for 1.5 s in each pass.

**Test.** `test_expired_item_is_deleted_although_checks_of_it_overlap`.
