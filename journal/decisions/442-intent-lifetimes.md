# Measuring how long intents live

## Problem

`coppice_oldest_intent_milliseconds` subtracted an attempt's stamp from the hybrid clock. That clock jumps to any later one that it
observes, so after restarts the gauge read 30-300 s for new intents. It also had to be sampled, so it could miss the longest lifetime.
`status` had the opposite fault: its ages began again at each election and migration.

The simulator read the gauge only in its scale scenario, where no clock is skewed.

## Options

| Option | Why not |
| --- | --- |
| The age on the current leader | An intent that outlives several leaders is the case that matters |
| Wall clock stamps | Wrong by the skew |
| The group's elapsed time, by which retry records expire | It omits the time without a leader. Adding that would shorten the records' life after an outage. |
| Followers keep the age of each intent | They apply effects without interpreting them |
| **A monotonic clock for each group, which a new leader continues** | Chosen |

Each intent logs that clock's reading, in about 4 bytes. While an intent is older than 300 ms, the leader also logs the reading every 100 ms.
A new leader adds the time since its own replica logged the last entry. Every step of a migration carries the source's reading, and the
destination uses the step that was delayed least, so a slow handoff counts too.

An age is never too high. It omits up to 400 ms for each election, and any time after the last entry during which the new leader's
process did not run. An intent whose resolution is lost in an election is counted twice.

Each resolution adds to `coppice_intent_lifetime_seconds` and `coppice_max_intent_lifetime_milliseconds`. Like all metrics, they end with their process.
