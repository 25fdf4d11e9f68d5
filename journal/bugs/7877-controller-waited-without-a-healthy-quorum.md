# Bug 877: a controller of five waited for a down member without a healthy quorum

**Found by** a review of the exemptions in the test of a [second impaired member](7729-tests-that-assumed-a-placement.md), which accepted any behaviour of the controller.

**Symptom.** With one of its five members down and two more lagging or full, the controller still waited for the repair timeout of the first. That is 10 minutes after a clean stop, and 30 in an outage of a zone.

**Cause.** A group of three stops waiting when fewer than two other members are healthy, which is its quorum. The controller kept that number when it got five replicas.

**Fix.** The number is now the group's quorum. Five replicas with two impaired ones still wait, as three do with one, so the outage of a zone moves no replica. The manual had promised a repair at the second impaired member, and now says this.

**Test.** `test_controller_of_five_waits_for_a_down_member_only_while_its_healthy_members_are_a_quorum` fails without the fix.

## The other two exemptions

Neither hid a bug, but both were wider than their reasons, and `test_only_groups_with_a_second_impaired_member_replace_a_stopped_node_at_once` is now stricter.

| Exemption | Now |
| --- | --- |
| The controller | It must keep the stopped node. |
| A group whose leader sends three copies | That only delays it. The disk stays full until the group has replaced one of the two, which must happen within 120 s. |
| A group whose full member is gone | It must have been seen at that limit before. Otherwise the planner replaces both members in one round. |
