# Replica identity and rejoin

## Problem

Raft assumes that a disk never forgets. An emptied disk, or one restored from a backup, has forgotten votes and
acknowledged entries, and a restored one cannot tell. With rejoin switched off, the random fault test loses acknowledged
writes.

## Decision

The receiving node chooses a replica's id after installing its snapshot, so nothing can resurrect an identity. A restart
that cannot prove its disk current waits for a report from every other member; `docs/internals/replication.md` has the rules.
Waiting for a quorum is not enough: the one member that shares the forgotten write can be the one that is down.

The cost is that a machine which reboots while a peer is down waits for that peer or the operator. `rejoin_timeout`
removes the wait and the guarantee together, so it is off.

## Where the first rules were wrong

Found by reasoning, before the first run:

- **A learner's log as a vote floor** can block every election, because the leader sends before it syncs and a learner can
  be the only holder of an entry. Learners now contribute only their commit position. That is safe because nothing is
  proposed while a configuration entry is unapplied: whoever holds an entry knows which voters commit it.
- **An unsynced position in a report** has the same effect after one more crash. Reports wait for the sync.
- **A replica that was never added destroys itself**, while an uncommitted entry still names it and every rejoin waits for
  it. It leaves a tombstone that answers.

Found by random faults:

- **Excusing removed nodes was unsafe** (1 of 3,000 seeds). A backup so old that both other members had since been removed
  waited for nobody, and voted a second time in a term: two leaders. If a replica and the excused voters are a quorum, it
  now waits for the nodes of the placement too. This relies on the cluster map, which remains a documented limit.
- **A floor can outlive its log.** After a power loss, the reporter was restored before the election, and no log reached the
  floor. A leaderless replica now asks again, and lowers a floor to what its reporter still has.
- **An old configuration can name only replicas that no longer exist.** A node now answers with any replica that it has,
  which shows the newer configuration without excusing anyone.

## Do the tests notice?

Each rule was removed in turn. The random faults alone missed two of these, so each has a directed scenario.

| Removed | Failing seeds of 100 | Failing scenarios |
| --- | --- | --- |
| Rejoin | 2 | 7 |
| Vote floors | 12 | 1 |
| No vote in the adopted term | 0 | 1 |
| Progress reset for a new incarnation | 44 | 2 |
| Sync before acknowledgment | 0 | 2 |
| Learners give no log floor | 1 | 1 |
| Tombstones | 1 | 1 |
