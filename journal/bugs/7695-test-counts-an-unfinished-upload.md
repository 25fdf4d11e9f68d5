# A test counted an unfinished upload as an object

**Found by** CI. The independent test of streams traced it.

**Symptom.** `test_copy_deletes_no_object_of_the_stream_archive_until_it_is_confirmed` failed once, after 13.9 s. The kept part of its output ends with the copy's warning that it deletes nothing, which directly precedes `assert_eq!(count_objects(), 1)`. The assertion's own message was not kept.

**Cause.** `count_objects` also counted `NAME#1`, the temporary file of an upload. The test then killed the original during that upload, the copy uploaded `NAME` again, and the count was 2. Replays that polled without a pause showed it in 5 of 11 runs. The product deleted nothing.

**Fix.** The test counts no name with `#`. It still requires exactly one object before the confirmation, and none afterwards.
