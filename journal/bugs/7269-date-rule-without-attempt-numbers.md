# Bug 269: the date rule of a canceled token did not hold for .NET, C++, Ruby and PHP

**Found by** the independent test of clients, with the headers of those SDKs. A first attempt was delayed for 2 s, a repeat with its token was canceled, and the first attempt then committed despite its earlier `X-Amz-Date`.

**Cause.** The ledger compared dates only for try number 1. A transaction with a token from these SDKs has an unknown try number, because they resend requests, count from 0 or send no number.

**Fix.** A try with an unknown number can be the first, so its date is compared too. That covers any client that sends an invocation id without a number. No format changes.

**Cost.** The retries of these clients cannot pass the rule by their number. If a client repeats a token that was canceled for a client with a later clock, it gets 500 until its date reaches that of the canceled call,
or until the fence expires after 320 s.

**Test.** `test_unnumbered_try_with_an_earlier_date_does_not_commit_until_it_is_dated_again`.
