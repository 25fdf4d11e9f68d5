# What a hot range leaves behind

The changes for bursts and routes are in 1b6df22.

## Bursts

With a limit of 100 writes/s, a 2 s bulk fill of 300 players left 421 leaves. A player's 75 writes in one window looked like a hot
hash key, and each promotion makes up to three leaves. A hash key is now promoted only if the middle half of its samples spans a
fifth of the window, and a leaf splits only if its moving average is over the limit too. In `test_bulk_fill_promotes_no_hash_key`,
there are 172 promotions without the first rule, and none with it.

I rejected two other rules without building them. Waiting for a second window would delay every real promotion by 0.5 s.
Leaving bursts out of the rate would stop a bulk fill from splitting at all. A fast fill therefore still makes hash leaves in
proportion to its rate, and they merge after 60 s.

## Routes

Leaves merged, but the boundaries of their migrations stayed in every route cache and in the departures of every group that they
had visited. A merge now publishes its route, and a group replaces several departures by one newer cached route.

| Test | Before | After |
| --- | --- | --- |
| Five nodes, 60 viral hash keys, then idle: routes in the largest cache, the ledger's included | 21 | The ledger's and at most one |
| Two groups, 30 viral hash keys: stored records after each has cooled | 9 to 27 | At most 2 more than after the first |

I expected growth without bound, and was wrong for these tests: a merged leaf that migrates also covers the old boundaries. That
needs a small, idle leaf, so it would not help a table that stays busy. While the 60 keys came and went, there were 54 to 84
leaves and 41 to 66 routes from the sixth on, where each key makes about 13 leaves.

## Bouncing and new nodes

No leaf bounced. After 8 s of `purlane` and 20 s of `viral` on five nodes, the ancestry of most leaves had one migration, and none
had more than three. On saturated cores, where reports arrive late, two of 53 leaves had four and five.

A fourth node that joined three under 8,000 requests/s led two groups within 3 s. After 9 s it held 163 MB against 148-186 MB on the
others, and led 1,204 writes/s against 866-1,301. Nothing moved after that, and no request failed (one run).

## A sliver

A forced tree of ten levels had 70 leaves where it should have had 64. Rounding left a third child of a few items in about one
split of ten, and one of those finally had a single item and could not be split. A remainder below half a child now stays with the
last child.
