# Bug 571: five restores of one seed exceeded the timeout of their phase

**Open. Found by** simulator seed 3000000208, at the commits 7cf37bb3 and 53373e94 alike: `no progress: phase=restores exceeded 180s`. No restore was wrong, and none stalled.

**Symptom.** The seed draws both optional checks, and so five restores. Each restores all tables, the earlier copies included: 5, 5, 15, 30 and 30. They took 9, 5, 18 and 58 s, and the last had finished 80 of its 82 tasks after 66 s.

**Cause.** Leaders refuse about half of the archive tries as `Contended` (4,259 of 8,309 in a later run of this seed), and the gateway backs off.
`load_items` does that on purpose while the storage is saturated, a feed is throttled or the backup's change log is backlogged. This seed has no feed, a write buffer of 141 KB and a change log of 20 KB. Which of those two limits refuses was not measured.
The first guesses were wrong: there were only 29 refusals for overload, and the budget held no response.

**Test.** There is none. The failure depends on the seed's draws: with later commits it has fewer restores, and passes. The pacing was not changed, and neither was the timeout.

**Seen again** with seed 1651 at commit 55f5899a. Its five restores had the same numbers of tables, a change log of 20 KB and a write buffer of 76 KB. The last had finished 74 of its 83 tasks, and the four before it were verified.
