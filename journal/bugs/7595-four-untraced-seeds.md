# Bugs 595 to 598: four seeds that were not traced (open)

**Found by** the campaign of [entry 1080](../decisions/1080-the-last-campaign.md). Each failure repeats, and has an expected-failure test in `sim/tests/seeds.rs`.
Only their messages were read, so each can be a bug of the nodes or of the check.

| Bug | Seed | Failure |
| --- | --- | --- |
| 595 | 205345 | The planner chose a target in one zone for a group of two members that had been in two |
| 596 | 208865 | A contended transaction got no answer before its deadline, while no fault was active |
| 597 | 209257 | A message had 40,563 bytes, against that seed's bound of 35,262 |
| 598 | 210043 | A group with a leader still had two healthy replicas a minute after the last fault |
