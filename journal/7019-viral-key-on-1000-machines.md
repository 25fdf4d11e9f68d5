# Bug 19: a viral key did not spread on 1,000 machines

**Found by** the run on 1,000 machines, in which 23% of the requests failed.

**Partly fixed** in [entry 640](640-spreading-a-viral-range.md): a viral key spreads within 10 s on 250 machines. On 1,000 simulated nodes, one to six stay hot, and 5-11% of those writes still fail after 20 s.

**Tests.** `test_viral_key_and_new_table_spread_within_ten_seconds` in `sim/tests/scale.rs` covers the fixed part. The rest has no test that is expected to fail: it has shown only on 1,000 nodes, whose simulation takes too long for the suite.
