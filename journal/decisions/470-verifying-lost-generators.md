# Verifying the items of a generator that was lost

## Problem

Only a generator knows what its slots should hold (entry 020). It cleared its digest before a run and stored it afterwards. On 1,000
machines, 696 generators did not get that far, so a loss of their items could not be judged. Any run that destroys machines with
generators on them was unverifiable by design.

Reading the code showed three more gaps. A run that read its slots adopted them without looking at the previous digest, so a loss between
two phases passed. A viral guild bank was forgotten by the next run. A violation that a generator found was lost with its machine.

## Options

Only the last was built; the others were rejected by reasoning.

| Option | Why not |
| --- | --- |
| No generator on the machines that are to be destroyed | Among 1,000 machines, others fail too. |
| Send each write to a second machine first | One more packet for each write, and packets are what these machines lack. |
| Store the outcomes once a second, afterwards | An empty slot could be a lost item or a delete of the last second. Any slot could. |
| Make the plans a function of a seed | The verifier would replay every run, with each change of the popularity. |
| Store the next second's plans, and lock their slots until they are sent | The hottest slots take 6.7 writes/s and would get under one. |
| **Plan against the state after all earlier plans, and store the plans first** | Chosen. A plan that fails is queued again, since later ones depend on it. |

The verifier computes the least set of applied writes that explains the stored slots, undoes them, and compares the digest. A test checks
that against all subsets of the writes, for 2,000 random cases.

## What it cannot see

An item whose recorded next write is a delete may be absent. An acknowledgment that reached the generator after its last checkpoint, up to 5 s
earlier at 250 item writes/s, has no witness. No verifier can tell these from a generator that stopped at another moment. Duplicates, half
transactions and currency have no such gap.

## Details that the first design missed

- A failed plan goes to the end of its queue. At the front, the plans for one unavailable group would take every later request.
- A slot takes one write at a time. Above 150 ms of latency, the plans for the hottest slots would fill the queue, so a slot with eight
  overdue plans is left out of the next batch.
- The counts of account updates were added to one shared item at the end of a run, so a lost generator removed their upper bound. They
  are now in the checkpoints.
- Currency can be summed only while nothing writes. A suspended generator could resume at any time, so it now starts no try after a
  deadline, which the verifier waits for.
