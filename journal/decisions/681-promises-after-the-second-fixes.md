# The promises before and after the second group of fixes

Independent tests recorded clients' requests under one to three concurrent faults, and checked the records with a checker that shares no code with the product.
The faults were kills, pauses, partitions, reboots, drains, changed `--threads`, clock steps, flipped bits, and full, stalled, empty and old disks. The loss of the page cache was not injected.

| Commit | Runs | Attempts | Faults drawn | Verdict |
| --- | --- | --- | --- | --- |
| 213604a | 23, on 1-11 nodes | 4,695,613 | 1,603 | P1-P12 held, but for one write that applied after its retry was refused (bug 4). 5,350 histories were strictly serializable, and 2 inconclusive. One intent lived 33.6 s while its group had no quorum, which P6 excludes. |
| 8e475ca | 12, without an exemption for bug 4 | 1,540,198 | 938 | No violation in 2,177 histories, of which 1 was inconclusive. Four restores were refused for reported gaps of 4-23 s, whose cause was not examined. |
| ca8f972, after the last fix | 17, on 1-7 nodes, without any exemption | 2,101,129 | 736 | P1-P12 held: 2,351 of 2,351 histories were strictly serializable, and 16 restores agreed with the trades. One more time was refused as a reported gap. One intent lived 36 s while two of five nodes were down. Two requests took over 5 s (bug 225). |

The last record does not judge security, formats, resource limits, most of the operator's tools, the times of availability, or known issues 1 and 223. In it, one BatchWriteItem got "the deadline passed" after 0.19 s, during a DeleteTable. That outcome is allowed, and the message is unexplained.

Directed tests of the same builds, most of them chosen by reading the code, found nearly all of bugs 171-225.
