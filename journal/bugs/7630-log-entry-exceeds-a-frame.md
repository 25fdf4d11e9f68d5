# A leader logged an entry that it could not send

**Found by** the independent test of permissions, and in a data group by the independent test of suspected faults.

**Symptom.** With one node down, an UpdateTable with an `IndexName` of 11 MB stopped every group, and restarts did not help. So did one PutItem on a table whose stream had been disabled and enabled 35 times while a group had no quorum.

**Cause.** Nothing kept an entry below the frame limit of 64 MB. The controller logged a refusal that quoted the name with six bytes for each of its own, and a data group logged the change once for each stream that was still ending. The transport answers an oversized frame by closing the connection, which all groups of two nodes share.

**Fix.** Each way to make an entry grow has its own bound.

- The gateway checks every `IndexName`. Independently, the controller truncates each refusal to 2 KB before it logs it.
- The controller gives a table no new stream while three are ending. Independently, a leader refuses a write or a prepare that more than four would capture, which a catalog of 0.2.0 can still ask for. With 25 indexes, a change then has under 30 MB.
- The search for the same mistake found a third case. A restore or an import put a whole chunk with all its index entries into one entry: 28 MB for 1 MB of items in the test, and more for smaller items. A load now ends when its entry is full.
- A frame holds 104 MB, which is more than the largest entry that 0.2.0 could log for those two causes. A stopped cluster recovers once its nodes run this release.

The first version had the controller refuse any operation over 1 MB. Two tests fill the catalog with larger ones, and the response was the only unbounded part, so that is what is bounded.

**Tests.** `test_invalid_index_name_reaches_no_catalog`, `test_response_to_an_oversized_change_is_small`, `test_table_gets_no_further_stream_while_three_are_still_ending`, `test_write_is_refused_while_too_many_streams_would_capture_it`, `test_load_into_a_table_with_many_indexes_is_spread_over_entries` and `test_frame_holds_the_largest_log_entry_of_earlier_releases`.

**Cost.** A write to a table with feeds walks that table's list of feeds once more. A load into an indexed table sends the rest of its chunk again after each entry.
