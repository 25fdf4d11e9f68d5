# The example consumer silently yields nothing

Found by the independent tests of streams and of daily use.

## Symptom

`TransactionReader` of `examples/wallet_copy.py` yielded 0 of 20 transactions and raised nothing, from a disabled stream and from one whose first generation had expired.

## Cause

It took 0 for the resolved timestamp once no shard was open. It also started only with shards that have no `ParentShardId`.

## Fix

It starts with the shards whose parent is not listed, and yields everything after the last shard has ended. Reading it again showed three more silent cases, which are also fixed:
a stream that has no shard yet, children that have expired with their parent, and a failed DescribeStream, after which a repeated poll had forgotten the children.

## Test

`test_example_reader_starts_after_an_expired_parent_and_reads_a_disabled_stream_to_its_end`.
