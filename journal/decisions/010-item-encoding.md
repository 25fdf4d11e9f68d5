# Encode an item once, and work on its bytes

## Problem

A 2 KB item is parsed on each put and printed on each read. Parsing its JSON into a `serde_json::Value` took 11 µs,
before any validation, base64 decoding or encoding for storage. A tree would also be rebuilt for each condition.

## Method

`cargo run --release -p coppicedb-model --example measure_items`: 256 distinct items of about 50 values (2,855 bytes of
JSON, 2,004 by DynamoDB's rule, 2,134 encoded), mimalloc, one thread of a shared AMD EPYC virtual machine with a load
average of 5 to 12. One binary varied by a factor of 1.7 between runs, so versions ran alternately, 5 to 15 times each.
"Best" is the fastest 2 ms round; "median" is the median of the runs' medians, with the worst run in parentheses.

## Decision

One tag-length-payload format for values and bound expressions (`docs/internals/formats-items.md`). A serde deserializer of our
own passes its cursor to the encoder, so request structs are still derived and the body is read once. Maps and sets are
sorted, which makes equality a byte comparison, an update a merge, and the result of commuting updates identical in
any order.

| Operation, ns | Best | Median |
| --- | --- | --- |
| Copy of the JSON text (the floor) | 54 | 88 (98) |
| JSON to `serde_json::Value`, for comparison | 7,699 | 11,435 (12,028) |
| JSON to item | 2,127 | 3,540 (3,774) |
| JSON to item, input already sorted | 1,697 | 2,769 (2,836) |
| Item to JSON | 705 | 1,282 (1,432) |
| Bind a condition and an update, template cached | 448 | 761 (806) |
| The same, not cached | 1,083 | 2,087 (2,367) |
| Deserialize that action (150 bytes) | 54 | 67 (67) |
| Condition of 2 terms | 105 | 149 (156) |
| Update of 3 paths | 380 | 595 (706) |

Sorting costs 0.4 to 0.8 µs on unsorted input. An unsorted format was not built.

## Tuning

Best / median in ns. Each "without" row disables one change in the final version.

| Version | JSON to item | Item to JSON |
| --- | --- | --- |
| First version: 16-byte SIMD scan, `memcpy`, digit loops | 2,482 / 4,293 | 1,093 / 1,868 |
| Final | 2,110 / 3,430 | 720 / 1,257 |
| Without fixed 32-byte scans and copies for short strings | 2,394 / 3,772 | 930 / 1,646 |
| Without word arithmetic for short numbers (and with no other integer shortcut) | 2,595 / 4,486 | 829 / 1,331 |
| Without the 4-byte match of `M` and `L` descriptors | 2,166 / 3,386 | - |
| With a masked 8-byte load for the sort prefix of a name | 2,111 / 3,483 | - |

The last two were wrong guesses: neither difference exceeds the noise. The descriptor match stayed because it replaced
two copies of one branch; the masked load was dropped.

Encoding remains about 40 times a plain copy. Base64, UTF-8 validation and `memcpy` are 14% of its profile. The rest is
spread over about 110 tokens, with the most samples where the scan of one string gives the position of the next. A
separate indexing pass, as in simdjson, might shorten that dependency chain; it was not tried.
