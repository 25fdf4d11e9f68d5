# 882: The repair of five weakened tests

**Problem.** [782](782-review-of-changed-tests.md) found four tests that detected less than at 7d50ad21. A review of the role probe found a fifth.

| Test | What it checks now |
| --- | --- |
| `test_original_of_a_shed_copy_does_not_apply_after_its_lifetime` | The copy goes to the server of its original. The test asserts that the original is in flight by then, and that the copy reaches the same backend. |
| `test_pages_wait_for_capacity_and_slow_ones_release_it` | Of 15 pages, exactly four pass their deadline and four get no capacity, each with its error type and text. The clock is virtual, so the counts are exact. 7d50ad21 checked only the first refusal. |
| `check_step_in_partition` | It writes three items to the group that is cut off. After the refusal it restores the time anyway, and checks the warning, both bounds and the exact items, which differ with and without a clock lead. It subtracts the step from the upper bound, which would otherwise have 30 s of slack. |
| `read_restores` in `tests/promises/faults.py` | Each time is tried without `--allow-uncertain`. See below for the refusals that it accepts. |
| `find_role_errors` in `tests/promises/roles.py` | It sends every request with each of the four header formats, where 7d50ad21 drew one. |

## Refused restores

At 7d50ad21 no time could be refused, and the promise has changed since: a slow recovery must now give a refusal. The test accepts one only if all of this holds:

- its only reason is a group that did not answer, and the time is not the one after the last fault;
- both bounds are known, and one is over 10 s from the time;
- one fault and its recovery, as the test has timed them, cover at least 5 s of the distance to each such bound.

Two other rules were rejected. Faults are a second apart, so "near a fault" excuses every time. Requiring the whole distance to lie in one fault would fail a right product, because no exchange need complete in the second between two.
With a network partition of 15 s in place of the usual faults, two times were refused and accepted by this rule, and neither was accepted without the record of that fault.

## The role probe

An unnumbered write can be a retry, so its denial has status 500 since [bug 4](../bugs/7004-refused-retry-of-an-applied-call.md). The probe had stopped sending such attempts, which were a fifth of its calls.
It would thus have missed a server that lets an unnumbered write past the role check. It now requires the 500, with a message that names the key's role. Commands of the admin API must still get 403.
