# Bug 37: a captured write can be replayed over plain HTTP

**Found by** a reading of the limits in `docs/security.md`.

**Symptom.** Somebody who can read the traffic sends a signed write again, and it applies again.

**Cause.** A signature is valid for 15 minutes, and a second request with the same attempt number counted as a new call.

**Fix.** Since [bug 1](7001-resent-request-applies-twice.md), a replay with the same invocation id applies nothing while the call's record lasts.

A write or a table operation whose invocation id is signed, as by the SDK for JavaScript, is also accepted only for 310 s after its date. The age must be confirmed by the latest date that any verified request has had on that node; a first version used only the node's clock, and the test of stepped clocks showed that it then refused valid writes. Its record lasts longer than that, so it applies once. Such a request
from a slower clock gets `InvalidSignatureException` with the server's date, and the SDK corrects its clock and retries. Other requests keep their 15 minutes, since the limit would gain them nothing, and boto3 corrects no clock.

**What remains.** boto3 signs `content-type`, `host`, `x-amz-date` and `x-amz-target`, and not its invocation id. A replay with another id is therefore byte for byte a second call in the
same second, such as the next step of a loop that increments a counter, and a later one is that call from a slow clock. Refusing it would break that loop. A client whose clock is ahead extends the 310 s by as much, beyond its record, and a node that has verified no newer request since its start accepts a replay.
TLS on the API port prevents the capture. It is also the only remedy for a console that is altered in transit, and for a key id that is seen and used to fill the request buffers.

**Cost.** A client that signs its id, corrects no clock and is 5 to 15 minutes behind the others can no longer write.

**Tests.** `test_resent_request_never_applies_twice`, `test_write_with_a_signed_invocation_id_expires_before_its_record`, and `test_write_from_a_slow_clock_succeeds` with the SDK for JavaScript.
`test_replay_with_another_unsigned_invocation_id_is_the_same_call` is expected to fail.
