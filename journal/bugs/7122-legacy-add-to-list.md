# Bug 122: `AttributeUpdates` could not `ADD` to a list

**Found by** the independent test of clients.

**Symptom.** `ValidationException`, where DynamoDB appends the elements or creates the list.

**Cause.** Every `ADD` was translated to the expression's `ADD`, which takes only numbers and sets.

**Fix.** The addition of a list is translated to `list_append` and `if_not_exists`.

**Cost.** Such an action takes about 45 of the translated expression's 4,096 bytes.

**Test.** `test_legacy_add_appends_to_a_list_or_creates_it`.
