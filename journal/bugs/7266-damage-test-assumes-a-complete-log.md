# Bug 266: a damage test assumed that the intact log had every entry

**Found by** one run of the process tests at a load average of 80. `test_two_nodes_with_flipped_bits_in_their_logs_catch_up_from_the_third` timed out in a request. The logs were not kept, and 53 repetitions passed.

**Probable cause.** By reading, the test has a race. It kills three nodes and truncates two logs, while splits and migrations can still append entries. If one of those has not reached the third log, its group
must stay unavailable, since the entry can have been acknowledged. That this caused the failure is not proven.

**Fix.** The test reads the end of each log from a copy, and repeats only its setup if the third node lacks an entry. The damage and the assertions are unchanged.
