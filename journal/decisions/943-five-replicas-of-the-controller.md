# Five replicas of the controller

## Problem

With three replicas, two failed machines of any number stop all repairs and table operations, just when repairs are needed.

## Decision

The controller has five replicas from nine machines on. With three or more zones, at most three machines of each count, and no zone gets more than two, so the loss of a zone still leaves a majority.
Nine machines leave a spare one in each zone. A drain that leaves eight returns the controller to three.

Data groups keep three replicas. Five would cost two thirds more disk and traffic, whereas the controller's state is under a megabyte.

## What the tests found

The rule for an avoidable conflict assumed three members. After a zone had been removed and added again, the controller kept three replicas in one zone and two in another, and counted as under-replicated for ever.
The rule now compares the domains that the members use with those that are up, and also moves one of three members in one zone.

The seeds from 4,000,000,000 on run nine or ten machines under all faults. Every third destroys three of the five while a fourth lags or has an old disk, and recovers the group. They found nothing in replication or recovery.

## Costs

- With a zone down, the controller replaces one of that zone's two replicas, which is one small copy.
- On a cluster of 15 machines, every data group shares a node with the controller. Before, a few did not.
