# Bug 260: a group without a quorum stopped time to live for other groups' items

**Found** by reading. With 50 of 450 expired items in such a group, 350 stayed.

**Cause.** The scan repeated a page that had failed, so it never passed that group's first key. Each repetition also held up the scans of all other tables for up to 5 s.

**Fix.** `api/src/expiry/outages.rs`. After a failure, and while any group is skipped, a page ends with the keys that the route cache sends to one group. A group that fails such a page is skipped in all tables,
until it answers a probe. Probes run beside the scan, one at a time, 30 s after the group's last failure.
Only the choice of the keys that are read changes. Every deletion keeps its condition and its checks.

**The first fix livelocked.** It skipped a group for 30 s and then let the scan try it again. The independent test of clients showed that eight tables on eight such groups, at 5 s a failure, each returned
to their page after the skip had ended: 280 of 400 expired items of a healthy group stayed.

**Cost.** A skipped range waits for a later pass, also if its group failed only twice under overload. Each group takes 5 s of the scan's time once in an outage.

**Tests.** `test_unavailable_group_delays_the_expiry_of_its_own_items_only` and `test_many_unavailable_groups_take_none_of_the_scans_time` in `api/tests/protocol/expiry.rs`.
