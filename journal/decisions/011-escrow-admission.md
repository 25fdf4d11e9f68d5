# Escrow admission from aggregated claims

## Problem

Transactions share a hot item only if each of them succeeds whichever others commit, in any order. Trying every subset
is exponential, and even one pass over the holders for each newcomer is quadratic with hundreds of them.

## Decision

An action claims paths: read, write, create (key attributes of a missing item) or numeric (a delta and bounds). Each
path keeps counters, the sums of its decrements and increments, and sorted multisets of bounds, in `i128` units of
10^-12. A holder's bound is shifted by its own delta, because its condition is evaluated before that delta applies.
Admission checks only the newcomer's paths, then evaluates it once on the committed item to find type and size errors.

| Admit and release one conditional withdrawal on a 2 KB item, ns | Best | Median (worst run) |
| --- | --- | --- |
| 1 holder | 670 | 1,103 (1,141) |
| 500 holders | 693 | 1,093 (1,159) |

The method is that of `010-item-encoding.md`. No other design was built.

These cases wait although they might commute: numbers with over 12 fractional digits or from 10^25 up, different
elements of one list, additions to one set, two assignments of the same value, and an item within 42 bytes per pending
addition of the size limit.

## Verification

Random histories check every subset and order of up to six holders after each admission. For additions under numeric
bounds, a second test requires the converse too: a refusal only where brute force finds a failure.

Disabling four checks, one at a time, showed a gap. The random histories detected the missing create and ancestor
conflicts, but passed without the precision limit and without the size margin for growing numbers: the first needs
twelve large holders, and the second an item exactly at the limit. Both now have a directed test.
