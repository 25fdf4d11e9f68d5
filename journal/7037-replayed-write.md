# Bug 37: a captured write can be replayed over plain HTTP

**Found by** a reading of the limits in `docs/security.md`.

**Symptom.** Somebody who can read the traffic sends a signed write again, and it applies again.

**Cause.** A signature is valid for 15 minutes, and a second request with the same attempt number counted as a new call.

**Fix.** Since [bug 1](7001-resent-request-applies-twice.md), a replay with the same invocation id applies nothing while the call's record lasts.

**A failed attempt.** A write whose invocation id is signed was accepted for only 310 s, so that every replay met its record. Two versions were built, and both refused valid writes:

| The age was measured by | Result |
| --- | --- |
| The node's clock | A node whose clock was 12 minutes ahead refused writes in the test of stepped clocks. |
| That clock and the latest date of any verified request | One `coppice status` on such a node confirmed its error. The independent test of the fix then saw 1,000 of 1,000 writes of the SDK for Go fail, without a retry. |

A replay and a write from a slow clock are the same bytes at the same time, so the limit was removed.

**What remains.** boto3 signs `content-type`, `host`, `x-amz-date` and `x-amz-target`, and not its invocation id. A replay with another id is therefore byte for byte a second call in the
same second, such as the next step of a loop that increments a counter. Refusing it would break that loop. Keeping records for the signature's whole validity would refuse nothing, but take three to six times their space,
and would stop only the replays of signed ids; it was not built. TLS on the API port prevents the capture. It is also the only remedy for a console that is altered in transit, and for
a key id that is seen and used to fill the request buffers.

**Tests.** `test_resent_request_never_applies_twice` and `test_write_from_a_slow_clock_is_accepted_beside_other_clients`. `test_replay_with_another_unsigned_invocation_id_is_the_same_call` is expected to fail.
