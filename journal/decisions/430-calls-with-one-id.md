# Calls with one invocation id

## The faults

All were reproduced on real processes at commit 9f9835b, except the two marked as read from the code.

| Fault | Cause | Why the simulator missed it |
| --- | --- | --- |
| Two requests with one id, `attempt=1` and `ADD n 1` got 200, and n was 1 | The id was taken to be unique. The Java SDK draws it from `java.util.Random`, which has 48 bits of state, and the generators for Kotlin and Rust are copied by a fork or a snapshot. | Its clients drew 128 random bits. |
| A retry without a number was told "not applied" (read) | A missing number counted as 1. Ruby's default mode sends none. | Its clients numbered every try. |
| A call outlived its record (read) | botocore 1.40 makes 10 attempts with a timeout of 60 s, and a hit did not renew the record. | Its clients stopped at the lifetime, because the promise did. |
| The retry of an applied CreateTable was refused without a quorum | A catalog request had no try number. | It repeated catalog calls without looking at their errors. |
| A DeleteTable applied after a pause of its gateway | Its deadline started at the submission, not at the arrival. | The API is outside the simulator. |
| `UPDATED_NEW` stored the whole item in each record | The gateway projected the item. | No check measures bytes. |

Looking for more of the kind found UpdateTimeToLive, which read the table first and could refuse a retry from that read.
The controller now makes that check, behind the call's record.

## Telling a call from a retry

An SDK sends each attempt number once. The gateway draws a nonce for each HTTP request, which the router's own retries keep.

| Record | Consequence |
| --- | --- |
| The tries of the latest call | A1, B1, A2, B2 executes three times: B2 finds its number taken by A2. |
| A list of all calls with their tries | Right, but a client with a constant id makes each write cost as much as all earlier ones. |
| A count of requests for each number, and the latest nonce (chosen) | A request is a new call only if its number already has the highest count. A replaced nonce moves to a record of its own, so a try costs two reads and two writes at most. |

The record of a first try grew by 7 bytes. Plain writes, the items of a batch, catalog changes and transactions without a token share
the code. For such a transaction, the result is the id of a ledger key, and the vote `OtherCallId` sends the coordinator there.
Replacing the token under the same key would have made the earlier call's recovery conclude that it had aborted.
The simulator then found a lost call: a ledger intent can stay pending for longer than the record of its tries, and the next
call with that id waited for it and took its result. A first try now treats such an intent like a token.

What no server can tell apart: if the first try of B never arrives, its retry looks like a retry of A. And A's retry gets B's
result once B has run.

## Tries without a number

A numbered retry fences the lower numbers before it reports a canceled transaction. An unnumbered one cannot, and fencing all
other tries at the prepare would also stop the retry after a timeout. So only a cancellation pays: one more round to the ledger
fences the whole call. If that response is lost, the remaining retries get 500.

Reading the SDKs showed that the new rule would have applied two kinds of retry twice that the old one handled:

- Some Ruby releases count attempts from 0, and the parser raised 0 to 1.
- libcurl repeats a POST whose reused connection closes without a response, headers and all.

The ids of Ruby and PHP do not repeat after a fork, so their numbers are now ignored. C++ keeps its numbers, since its ids were not shown to be unique,
and a duplicate after a crash, which DynamoDB also has, is less harmful than a lost write.

## Returned values

The leader projects the item before it logs the result. After 20,000 increments with `UPDATED_NEW` on 100 items of 40 KB, one node's
store had 44 MB, against 1,453 MB before. A projection is not idempotent for list indexes, so records of version 3 keep a variant
of their own and are projected when read. `ALL_OLD` and `ALL_NEW` still store what they return.
