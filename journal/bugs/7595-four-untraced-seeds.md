# Bugs 595 to 598: four seeds of one campaign

**Found by** the campaign of [entry 1080](../decisions/1080-the-last-campaign.md). At first only their messages were read, and each had a test that replayed its seed.
Any change of the nodes gives a seed another schedule, so those tests were replaced with directed ones.

| Bug | Seed | Failure | Wrong |
| --- | --- | --- | --- |
| 595 | 205345 | The planner chose a target in one zone for a group of two members that had been in two | See bug 645 |
| [596](7596-burst-meets-a-suspension.md) | 208865 | A contended transaction got no answer before its deadline, while no fault was active | The check |
| [597](7696-size-check-of-lists.md) | 209257 | A message had 40,563 bytes, against that seed's bound of 35,262 | The check |
| [598](7598-refused-copy-waits-for-outdated-free-space.md) | 210043 | A group with a leader still had two healthy replicas a minute after the last fault | The node |
