# One client's transaction

## Problem

A transaction has one replicated round, like a put, yet one client's median was 1.17-1.39 ms against 0.8 for a put and 1.07-1.17 for
PostgreSQL. Entry 121 guessed at two syncs in sequence.

## Where the time goes

On tmpfs, where a sync is free, a transaction still took 0.62-0.78 ms against a put's 0.45-0.49. It has four times the bytes, 10.4 frames
against 3.6, and 14.5 turns against 6.7. A trace of system calls showed 110 us in the gateway before its first frame, 40-120 us in
each leader, and 110-125 us between the last vote and the answer, half of it for sending commits (entry 211).

The rest is the second sync. With a hop of *h* and a sync of *s*, the gateway starts to sync its own entry at 0 and the other
leaders at *h*. Their entries reach a follower at 2*h*, while it is syncing. If that follower is the gateway, the answer takes 2*s* + 2*h*;
otherwise 2*s* + 3*h*. With one sync on each node it would take *s* + 4*h*.

## Method

The machine was shared, and one setting's median varied between 1.2 and 4 ms from second to second. So a file selected the setting inside
one running cluster (commit e4a8908). A client with real-time priority ran 70 transactions under each setting, in random order, for 20-41
rounds. A figure is the median ratio within a round. A *simulated* sync is a sleep of 200 us on tmpfs; the real disk takes about as long.

## Options

| Option | Simulated sync | Real disk | Cost |
| --- | --- | --- | --- |
| The first follower is the next node in a ring | 0.99 | 0.91 | None |
| Entries go to both followers at once | 0.91 | 0.87 | 3.4 more frames and 1.2 more syncs |
| **An idle group's prepare goes first to the gateway's replica** (96ba5b8) | 0.89, 0.88 | 1.01, 0.99, 0.89, 0.90 | None seen |
| The ring, and a leader delays its own sync by up to 200 us, or 400 on the gateway | 0.80 | 0.82 | A timer of under 1 ms |
| The gateway's replica first, and the gateway delays its sync by 300 us | 1.01 | | |
| On top of the chosen option: entries are applied one turn later | 0.95 | 0.98, 0.97, 1.00, 0.99 | 2% more CPU at 2,000 requests/s of `purlane`, 0.3% at 25,000 |

Several figures in a cell are separate clusters. The first two rows' and the fourth row's disk figures are quotients of two such ratios.
Two clusters gained nothing from the chosen option. Their default followers may have been the gateway already; that was not checked.

The delay is the fastest. It was not kept: its two constants fit only this machine's hop and disk, and the experiment spun a core to keep
the time. Applying later was never committed, since its gain on the disk is about its cost.

With the chosen option, a transaction took 1.11 ms on the disk and a put 0.70, in a build without LTO or profile guidance. Two runs beside
PostgreSQL, with simulated syncs on a busy machine, contradicted each other: 1.51-1.62 ms against 1.26-1.32, and 0.99-1.14 against 1.12-1.42.
