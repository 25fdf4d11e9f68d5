# Bug 18: an election of the controller made all nodes dial its new leader

**Found by** a run of 1,000 overloaded nodes, in which an intent lived 30.3 s.

**Cause and fix** are in [entry 633](633-noisy-machines-and-dials.md): a node pulled the map from the sender of a frame that had come through the grid. It now pulls from the relay.
On 600 simulated nodes, the dials of the new leader fell from 36 to 0. That fix has had no independent test at such a size.
