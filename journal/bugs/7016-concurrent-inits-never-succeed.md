# Bug 16: concurrent `init`s that retry never succeed

Found by CI, where `test_concurrent_inits_bootstrap_one_cluster` timed out now and then.

**Cause.** Each initiator reserved itself first, was refused by the others, and kept its reservation for 10 s. Every retry
renewed it, so three machines that retried more often than that blocked each other for ever.

**Fix.** A failed `init` releases its reservations. Of two initiators that meet, the one with the lower address repeats its
discovery for up to 12 s, and the other fails. So one of any set of concurrent requests succeeds, without a retry.
Each repetition renews all reservations, and a node runs one discovery at a time.

**Cost.** None.

**Test.** `test_exactly_one_of_concurrent_inits_succeeds` in `crates/controller/tests/cluster/init.rs`.
