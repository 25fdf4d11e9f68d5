# Bug 60: a retry in the last seconds of its period applied twice

**Found by** the independent review of barriers and bounds.

**Symptom.** A retry reached a gateway after 299 s, or a token after 599 s. The gateway was paused for 4 s, and the write applied again.

**Cause.** The lifetimes equalled the promised periods, but a leader looks the record up as much as 6 s after the request's arrival.

**Fix.** `protocol/src/call.rs` derives the lifetimes of retry records, tokens, catalog responses and deleted names from the period plus 20 s: a deadline on each side, and the drift of clocks.

**Cost.** 7% more retry records and 3% more tokens are stored.

**Test.** `test_records_outlive_their_promised_periods_by_a_deadline_on_each_side`.
