# The search for a flipped bit delayed a start beyond a test's timeout

**Symptom.** `test_two_nodes_with_flipped_bits_in_their_logs_catch_up_from_the_third` failed once in CI, on a machine with a load average of over 400. The two damaged nodes had logged nothing two minutes after their restart.

**Cause.** If the parity cannot correct a frame, recovery flips each bit of up to 128 KiB and hashes the whole frame again. For this test's frames that took 20 CPU-seconds on each node, as `ps` showed in a repetition.
No stack of the failed run exists, so that it was in this search is an inference.

**Fix.** The bytes before the flipped bit's block are hashed once. Development builds also compile the hash library without its debug checks. The test is unchanged.
These are CPU-seconds for a search of 100 KB without a result, extrapolated from a twentieth of it, in three alternating runs.

| Build | Whole frame for each bit | From the bit's block on |
| --- | --- | --- |
| Release | 6.3, 6.9, 7.0 | 3.4, 4.3, 3.5 |
| Development | 23.0, 22.7, 22.8 | 12.4, 12.4, 11.3 |
| Development, without those checks | 6.9, 8.3, 6.8 | 4.2, 4.2, 3.5 |

The search is still quadratic. A linear one would have to reimplement the inside of XXH3, to save seconds of a start after two destroyed blocks.
