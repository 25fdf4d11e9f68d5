# Transactions in a salvage

## Problem

A salvage from three intact directories applied half of 6 of 721 acknowledged trades. It copied only the item column, and the commit of a trade
reaches its groups at different times. [171](171-salvage.md) had left intents out because a lagging replica would split transactions anyway, but that holds only for a
minority of the replicas. The simulator runs no salvage, and the salvage test waited until no intent was left.

## Decision

The rule of recovery runs offline: an attempt commits if it has a token, a verdict or an outcome marker, or if its ledger intent and all its keys are prepared. The
longest log among a majority holds every committed entry, so the result is then exact.

With one directory, a group can have finished a trade whose prepare another group's replica never received. No intent is left to show it. The salvage therefore
ignores the deletions from the intent log while it applies the entries since the checkpoint, and so sees every attempt since then with its list of keys.

| For a trade that is partial | Verdict |
| --- | --- |
| Apply a shorter prefix of each log, back to a consistent cut | Not built. It also drops acknowledged writes of groups that lost nothing, minutes of them if one replica was catching up. |
| **List it, with its applied and unapplied keys** | Chosen |

The group's high-water mark looked like a proof that a prepare had arrived, but it runs a second ahead. The highest stored vote is used instead.

The tests salvage each subset of three disks at 400 moments of 20 trades and a migration.
