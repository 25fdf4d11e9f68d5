# 1390: A review of checks that were relaxed after release 0.2.0

**Problem.** Several tests accept more than they did at commit 7cf37bb3. An independent review asked whether each is as strict as the behaviour allows.
Two limits from before that release are in [bug 698](../bugs/7698-limits-raised-after-failures.md).

## Restores with `--allow-unordered`

Release 0.2.0 restored an unordered second with a warning. The fix of [bug 129](../bugs/7129-restore-reorders-unrelated-writes.md) refuses it, and the flag selects the earlier behaviour.
The flag changes no restored item, so a test that passes it can miss only a needless refusal. To find where it is needed, a temporary change made each such restore of `points.rs` try the default flags first.

| Test | With default flags | Decision |
| --- | --- | --- |
| A table change 30 ms into a second, a deletion in each try, and a new table | All four restores were refused. | The flag stays. Each test delays the controller's answer on purpose. |
| A table change 200 ms into a second | Accepted. | **Tightened:** it uses the default flags again. |
| Seconds with writes while the controller has no quorum | 14 of 16 were refused. The other two follow the last write. | The flag stays, because those seconds are what the test restores. |
| Tables that are created during an outage of the controller | The five seconds within the outage were refused, and the seven later ones accepted. | **Tightened:** a later second uses the default flags, unless a group may still have lacked a leader. |

The other two uses were read, and not run.

- **`tests/promises/faults.py` stays.** It tries the default flags first. It accepts a refusal only if that names an accepted time within 20 s, not counting outages, and the second must then pass the same checks as before.
  It cannot require an ordered second, since it restores the seconds of faults, in which a group does not answer the probe.
- **`backup/upgrade.rs` stays.** The seconds of old manifests without bounds are still restored without the flag. Those that get it are archived by a real node during the test, or belong to the new test of format 9.
  A node that takes over 25 ms to answer leaves such a second unordered, so without the flag the result would depend on the machine's load. The simulator's `order.rs` checks deterministically that an idle table needs no flag.

## The bounds under a wrong clock

`test_wrong_clock_of_the_coordinator_does_not_change_a_restored_second` required an upper bound of at least the end of the second, because the right clocks gave only whole seconds. An upper bound that was 15 s late passed, and the lower bound was not checked.
The bounds now have milliseconds, and the test requires both within the first 100 ms of the second, between its two writes. That is a different check, and a narrower one. It did not compare the two bounds with each other, and **now does**.

## Further seeds with five voters

`test_five_voter_seeds_pass` runs up to 75 seeds while a required branch is missing ([bug 879](../bugs/7879-five-voter-seeds-missed-a-branch.md)). **It stays.**
It repeats no seed, the original 15 always run, and a failure of any seed fails the test, so it detects every fault of the product that it detected before.
Only the check of the simulator's own coverage is weaker: a branch can become five times rarer before the test notices. At the reported rate of one seed in ten, 15 seeds miss that branch with a probability of 21%, and 75 with 0.04%.
Always running all 75 would accept the same rarity at five times the cost. This verdict is from reading.
