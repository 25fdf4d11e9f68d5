# A paused pass of trimming deletes an unexpired record

Found by the independent test of streams.

## Symptom

The node that ran the rounds was paused for 25 s. Meanwhile the retention was raised from 10 s to 24 h, and an item was written. Its record was deleted at an age of 30 s.

## Cause

A pass read the retention period, trimmed all shards, and only then read the latest age, from which it subtracted that period.

## Fix

The pass reads the age first. Whatever it expires was thus older than a period that applied at a later moment. The stream archive deletes by the same horizon, and needs no change.

## Test and cost

`test_paused_pass_applies_no_earlier_retention_to_later_records`. A record can stay for the duration of one pass longer.
