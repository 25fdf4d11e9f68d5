# The failed check of time to live

## The nine items of entry 340

One server's clock was 300 s behind until 3.7 s before the check, and 9 of 100 items that had expired a minute earlier still existed. Entry 340 guessed that the check raced with the
5 s between passes, and that the check needed replacing. **That guess blamed the wrong side.** The items had been expired for a minute by six clocks of seven, and should have been long gone.

Each node scans its own share of the hash space. It filtered a page by its own clock first, and asked other machines for the time only if something matched. So a clock that was behind
hid that node's whole share for as long as it stayed wrong. `test_clock_that_is_behind_the_other_machines_delays_no_deletion` fails on the old code. The old run recorded no keys, so
that its nine items were this share is an inference, from the timing and the size of a share.

The filter now uses only the agreed time, the second highest of three machines' readings, fetched at most once a second. The check stays as it was.

## Many tables

Tables took turns, one page each, and an empty page cost 20 ms of the rate budget. 2,000 empty tables therefore put 40 s between two pages of the one table with work.

| Option | Items deleted in 3 s of virtual time, beside 2,000 empty tables |
| --- | --- |
| Round robin (old) | 100 |
| A lower cost for empty pages | Not built: it only moves the threshold, and large tables without expired items starve the others in the same way. |
| **Two budgets: tables whose current or previous pass found an expired item, and all others** | 1,500, as without other tables |

A table in which items start to expire is found within one round of the second budget: 16 s for 2,000 empty tables.

The simulator missed both because expiry runs in the API layer, outside the simulated node. The API tests had one table, and only a clock that was ahead.
