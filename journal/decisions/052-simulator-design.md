# The simulator's structure and checks

## Problem

Faults matter in combination, and a failure is useful only if it replays.

## Choices

- **Nodes are state machines in one event queue; clients, faults and checks are async tasks.** A fault such as "isolate a
  replica, restore an old disk, wait for repair" is then ten straight lines. The executor is `futures::LocalPool`,
  which only the queue wakes. We did not build a version with hand-written state machines.
- **Each seed uses a random subset of the faults**, and durations and sizes are uniform in their logarithm.
- **Record lifetimes go down to 150 ms.** The attempt floor matters only when a fence expires before a prepare's
  deadline, which never happens with the real five minutes. Clients keep their retries within the lifetime instead.
- **Bank writes mark the item with their own name.** Timestamps alone cannot replay a write whose acknowledgment was
  lost. With the marks, every read shows its exact set of writes.
- **The operator removes a node only when the status names it as awaited** (or after destroying its machine), so the
  runs also show that the status is enough to act on.

## What was wrong at first

The first version ran 1,500 seeds without a failure, at 0.3 s of CPU each. That said more about the simulator than the
system: the planted bugs (entry 051) showed blind spots, and the stronger version found three more bugs (entry 050).
The final ownership check used `coppice tree`, whose answer is no snapshot and whose bounds are fractions. It now reads
the leaders' exact ranges at one instant.
