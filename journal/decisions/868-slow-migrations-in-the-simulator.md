# Slow migrations in the simulator

One seed failed because two migrations had not ended 120 s after the last check began. Its profile had a migration rate of 3.4 KB/s, and one group had grown to 519 KB, so the copy needed 150 s at its rate limit.
With more time, the same run ended 143 s after that check began, and passed. Nothing was stuck.

The timeout of that phase now also includes the time that the largest migrating group needs at the slowed rate. It is unchanged if nothing is migrating when the phase begins, and a migration that never ends still fails the run.
