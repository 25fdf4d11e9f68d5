# A brief zone outage delays no repair

A node that was down during a zone outage kept the 30-minute timeout until it returned ([entry 760](760-repair-does-no-harm.md)). In an overloaded simulation of 24 nodes, one machine was destroyed, and 29 s later a slow machine
of its zone was marked down for 0.4 s. Two of eight machines are an outage, so three groups stayed without their third replica for the rest of the run.

The nodes of an outage still wait while it lasts. They keep the long timeout afterwards only if enough of them have been silent for the failure timeout together. The last machine of a zone that was down for less than that is
replaced like any other failed machine.

The first guess was the admission of copies, because one of the machine's groups was repaired at about the timeout. The controller's log of node states showed the cause.
