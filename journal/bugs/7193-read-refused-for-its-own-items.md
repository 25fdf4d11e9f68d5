# Bug 193: a valid TransactGetItems was refused for the memory of its own items

**Found by** the independent test of clients.

**Symptom.** At `--memory 256MB`, an idle node always answered `ThrottlingException` to a read of 33 items with 4 MB. So it did to one far above 4 MB, which is invalid.

**Cause.** Over 32 keys take several requests, and the first result filled the gateway's memory for the second.

**Fix.** A read's own results do not count against it up to the encoded size of a valid transaction. A read that is refused after it has received over 4 MB gets `ValidationException`.

**Cost.** One read can exceed the gateway's limit by 8 MB more.

**Test.** `test_read_transaction_is_not_refused_for_its_own_items`.

**Replaced test.** `test_items_of_an_unfinished_read_lock_memory_until_it_ends` required that a read is refused for its own item, which is this bug. It now requires that the item refuses another read, with the same other assertions.
