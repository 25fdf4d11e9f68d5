# The promises before and after the second group of fixes

Independent tests recorded clients' requests under one to three concurrent faults, and checked the records with a checker that shares no code with the product.
The faults were kills, pauses, partitions, reboots, drains, changed `--threads`, clock steps, flipped bits, and full, stalled, empty and old disks. The loss of the page cache was not injected.

| Commit | Runs | Attempts | Faults drawn | Verdict |
| --- | --- | --- | --- | --- |
| 213604a | 23, on 1-11 nodes | 4,695,613 | 1,603 | P1-P12 held, but for one write that applied after its retry was refused (bug 4). 5,350 histories were strictly serializable, and 2 inconclusive. One intent lived 33.6 s while its group had no quorum, which P6 excludes. |
| 8e475ca | 12, without an exemption for bug 4 | 1,540,198 | 938 | No violation in 2,177 histories, of which 1 was inconclusive. Four restores were refused for reported gaps of 4-23 s, whose cause was not examined. |

Directed tests of the same builds, most of them chosen by reading the code, found nearly all of bugs 171-224.
