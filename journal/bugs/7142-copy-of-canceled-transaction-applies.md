# Bug 142: the copy of a canceled transaction applied afterwards

**Found by** the independent test of the fix of [bug 1](7001-resent-request-applies-twice.md).

**Symptom.** A transaction with a token and the headers of the SDK for C++ waited in a paused gateway. Its resent copy was canceled through another gateway. The condition became true, and the original applied.

**Cause.** A numbered try fences only lower numbers, and the two requests had the same one. Without a token their nonces differ in the record of their tries, but a token has no such record.

**Fix.** Such a transaction counts as unnumbered, so it fences its whole call before it reports a cancellation.

**Cost.** One more round for a canceled transaction of that SDK. A proxy that resends the requests of another SDK still has this fault, because closing it would add that round to every cancellation.

**Test.** `test_copy_of_a_canceled_transaction_never_applies`.
