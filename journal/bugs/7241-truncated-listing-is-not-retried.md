# Bug 241: A truncated S3 listing failed its command

**Found by** the independent test of the operator's tools. When the connection ended within the body of a listing, the command failed at once.

**Cause.** The library repeats a listing only until it has the response's headers. Rounds and jobs repeat their steps, but the listings that start a command had no retry.

**Fix.** Each page of a listing has up to four tries, within 5 s of its first failure.

**Cost.** The error of an unreachable bucket can take twice as long.

**Test.** `test_truncated_listing_is_repeated_and_never_taken_for_complete` in `crates/object-store`.
