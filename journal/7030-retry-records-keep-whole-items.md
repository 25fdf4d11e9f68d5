# Bug 30: retry records keep whole items

**Found by** reading, and shown by the independent test of guards and limits. **Open.**

**Symptom.** 2,500 updates of one 400 KB item with `ALL_NEW` left a store of 948 MiB, until their records expired after about five minutes.

**Cause.** A retry must get the result of its call, and that result is the item. The space is the rate of returned bytes times the lifetime of a record.

**Options.** None was built.

| Option | Problem |
| --- | --- |
| Record no item for a request without an invocation id | The router's own retry after a failover needs it. That call would get 500, and its client's retry would apply twice. |
| Record no item beyond a budget | Every retry of such a call gets 500, so a failover fails calls of a plain workload: 100 items of 20 KB a second fill 64 MB in 32 s. |
| Refuse such writes beyond a budget | Records would limit the write rate again. |
| Keep the items apart from the records, with a shorter lifetime without an id, or as differences | Keeps every promise, but needs a new stored form, which migrations must carry. |

**Test.** `test_retry_records_of_one_item_take_a_bounded_multiple_of_its_size`, an expected failure.
