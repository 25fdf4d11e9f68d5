# Bug 594: the trusted disk of a former member removes a healthy voter (open)

**Found by** simulator seed 204013 ([entry 1080](../decisions/1080-the-last-campaign.md)), through the check that a change of members keeps a group's failure domains.

**The trace shows** that a node rebooted at 6.1 s, and that a group replaced it at 6.7 s. At 6.8 s the node trusted its disk, which was current, and named another member as absent. The group's leader, which had three healthy voters, then removed that member.

An absent member is meant to return only through a snapshot. It is inferred that the leader obeys such a statement even from a replica that is no longer a member. The run ends at this check, so its data was not verified. The test replays the seed.
