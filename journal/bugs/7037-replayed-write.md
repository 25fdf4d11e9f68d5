# Bug 37: a captured write can be replayed over plain HTTP

**Found by** a reading of the limits in `docs/guide/security.md`.

**Symptom.** Somebody who can read the traffic sends a signed write again, and it applies again.

**Cause.** A signature is valid for 15 minutes, and a second request with the same attempt number counted as a new call.

**Fix.** Since [bug 1](7001-resent-request-applies-twice.md), a replay with the same invocation id applies nothing while the call's record lasts. That left three ways:

| Replay | Now |
| --- | --- |
| After the retry record has expired, at 320 s, or the token, at 620 s | A *replay record* lasts for 920 s, plus the time by which the request is dated ahead of the gateway. A replay that meets it gets 500 and is not executed (`partition/src/retention/replay_records.rs`). |
| Of a table operation, likewise | The controller queues its record again until that time has passed. |
| At once, with an unsigned `aws-sdk-invocation-id` after the signed `amz-sdk-invocation-id`, which the later header replaced | A signed id takes precedence. |

A replay record has an id, a date and no result. It is in a log of its own, because a log expires in order: longer-lived records among the retry records would triple the space of [bug 30](7030-retry-records-keep-whole-items.md).
It was at first written only if the request was verified, was not encrypted, and had a signed id or a token; [bug 127](7127-retry-without-identity.md) has extended that.

- **A plain write's record** has the call's id and the latest date of its tries. A later-dated first attempt of an SDK that can repeat ids is still a new call. Any other late try is stopped too, which narrows [bug 127](7127-retry-without-identity.md).
- **A transaction's record** has the ledger key and the date, so an expired token can be used again, as in DynamoDB. It stops requests from 60 s after the first, when no attempt of that one can still arrive, and only if the token is unused or gone.

No clock is compared with a request's date, except to lengthen a record. So the fix refuses no write of a slow clock, as two earlier attempts did:

| The age of a signature was limited to 310 s by | Result |
| --- | --- |
| The node's clock | A node whose clock was 12 minutes ahead refused writes in the test of stepped clocks. |
| That clock and the latest date of any verified request | One `coppice status` on such a node confirmed its error. The independent test of the fix then saw 1,000 of 1,000 writes of the SDK for Go fail, without a retry. |

**Why it is safe.** A replay record is in the Raft entry of its write or prepare, and migrates like a retry record. Its only effect is "unknown outcome" in place of an execution, which is true whatever has happened. A lost one restores the earlier behaviour.
A migration's chunk keeps its stored form, so a seal of version 6 is read unchanged.

**Cost.** 47 bytes for each such write, with its index, beside the 56 of the smallest retry record (10,000 writes in `test_replay_records_are_small_and_expire_and_an_encrypted_request_has_none`).
They last three times as long, so the smallest records take 3.4 times their earlier space: 0.4 GB more on each replica for 10,000 writes/s, and up to 4 bytes for each record in a leader's filters. The effect on throughput was not measured.
Migrations carry the records, and each write does one more lookup in the filters. With TLS or without credentials there are none. Data directories and frames have version 7.

**What remains.**

- boto3 signs `content-type`, `host`, `x-amz-date` and `x-amz-target`, and not its invocation id. A replay of its plain write with another id is byte for byte a second call in the same second, such as the next step of a loop that increments a counter.
  Refusing it would break that loop. Refusing only late ones would stop nobody, since a capture can be replayed at once and any number of times. Its transactions have tokens, and are covered.
- A request that was refused before any leader saw it, or a transaction that was canceled less than 60 s ago, can be applied once. That is a delayed request ([bug 3](7003-timed-out-write-applies-after-a-read.md)).
- The records of a deleted table are consulted for 320 s only, so a later replay applies to a new table of that name.
- A node whose clock is over 20 s behind both the client's and that of the first gateway accepts the signature for longer than the record lasts.

TLS on the API port prevents the capture, and is now [the default beyond loopback](../decisions/712-tls-by-default.md), so these cases need `--allow-plain-http`. TLS is also the only remedy for a console that is altered in transit, and for a key id that is seen and used to fill the request buffers.

**Tests.** `partition/tests/partition/replays.rs`, `test_record_of_a_request_that_can_be_replayed_outlives_its_signature`, `test_unsigned_header_does_not_replace_a_signed_invocation_id`,
`test_replay_window_covers_the_validity_of_a_signed_id_without_tls`, `test_resent_request_never_applies_twice` and `test_write_from_a_slow_clock_is_accepted_beside_other_clients`.
`test_replayed_connection_applies_no_write` replays a captured TLS connection. `test_equal_signatures_with_different_unsigned_invocation_ids_are_two_calls` keeps the behaviour that boto3 needs.
