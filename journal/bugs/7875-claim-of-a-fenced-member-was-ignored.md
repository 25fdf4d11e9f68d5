# Bug 875: the claim of a fenced member fenced nobody

**Found by** reading the code for [bug 864](7864-fenced-leader-counts-a-diverged-member.md), and shown by a crate test. The code of release 0.2.0 has it too.

**Symptom.** Of three voters, A was trusted while C was down, and failed before the group had a leader. C returned with an old disk and was trusted too, which was wrong. B answered both, and then led.
When A returned with the forgotten entries, it stayed a voter on its own history and never caught up.

**Cause.** B had fenced C, and so ignored the absent members in the queries of C. It still answered them, and C took that answer as the confirmation of its fence of A.
The exception was from the time when a fence was permanent, and two claims would have left B without a peer.

**Fix.** A replica stores the fences of every query. B lifts that of C once both have an entry of its term, as in [bug 636](7636-fence-stops-two-intact-replicas.md).

**Cost.** After two opposite claims, the first write waits for that check, which takes a few ticks. A member of release 0.2.0 still ignores the second claim.

**Test.** `test_claim_of_a_fenced_member_fences_its_absent_member` times out without the fix.
