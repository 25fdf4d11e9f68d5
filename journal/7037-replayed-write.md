# Bug 37: a captured write can be replayed over plain HTTP

**Found by** a reading of the limits in `docs/security.md`.

**Symptom.** Somebody who can read the traffic sends a signed write again, and it applies again.

**Cause.** A signature is valid for 15 minutes, and a second request with the same attempt number counted as a new call.

**Fix.** Since [bug 1](7001-resent-request-applies-twice.md), a replay with the same invocation id applies nothing while the call's record lasts.

**What remains.** boto3 signs `content-type`, `host`, `x-amz-date` and `x-amz-target`, and not its invocation id. A replay with another id is therefore byte for byte a second call in the
same second, such as the next step of a loop that increments a counter. Refusing it would break that loop. Keeping records for the signature's whole validity would take six times their space,
and would stop only the replays whose sender does not change the id. TLS on the API port prevents the capture. It is also the only remedy for a console that is altered in transit, and for
a key id that is seen and used to fill the request buffers.

**Tests.** `test_resent_request_never_applies_twice`. `test_replay_with_another_unsigned_invocation_id_is_the_same_call` is expected to fail.
