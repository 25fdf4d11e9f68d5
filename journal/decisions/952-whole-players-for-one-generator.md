# Whole players for one generator

## Problem

The generator dealt every player's 75 slots round-robin to its shards. With many shards, each slot that a shard verified was in another disk block, and with 1,000 of them a batch of 100 keys would still go to several leaders.
One-core machines verified 3,500 items/s each ([entry 671](671-a-tenth-of-the-data.md)), and 6 TB needs 7,000.

## Decision

Only the 100,000 most popular players are dealt by slot. Each other player belongs to one shard, which writes it in three batches and verifies it with one Query.
A shard still samples by the popularity of all players, and takes its own player of the same round. Among 1,000 shards, the popularity within one round differs by under 1%. A population of up to 15 GB is dealt as before.

An additive digest, which any process could sum from a Scan, was not built. It would not serve the shards that were interrupted with open writes.

## Results

Three one-thread nodes with direct I/O verified 600 MB for eight shards. These are CPU-seconds in three alternating runs, on a busy machine.

| Dealt | Verification: nodes | Generator | Fill: nodes | Generator |
| --- | --- | --- | --- | --- |
| By slot | 7.0, 9.7, 7.6 | 1.3, 1.4, 1.4 | 17.9, 28.6, 23.4 | 2.0, 2.4, 2.2 |
| Whole | 3.4, 3.2, 3.1 | 1.2, 1.2, 1.2 | 22.0, 23.6, 20.4 | 2.2, 2.1, 2.1 |

The fill's profile is flat: copying memory has 12%, and no other function has over 5%. Its speed on many machines depends on the slowest of them ([entry 950](950-density-on-the-native-store.md)).
