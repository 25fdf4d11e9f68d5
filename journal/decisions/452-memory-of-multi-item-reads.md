# Memory of multi-item reads

## Problem

A read reserved its largest possible result before it started: 16 MB for a BatchGetItem of 100 tiny items. Query shares that queue, so one slow node made every Query wait for up to 2 s.

## Options

| Option | Result |
| --- | --- |
| Shrink a slow read's reservation to the mean size of recent results | This was the old remedy. It only applied after a read had already been slow. |
| Reserve nothing, and charge items as they arrive | Not enough by itself: any number of large pages could be on their way before the first is charged. |
| **Reserve while there is spare memory. Otherwise read a sample, and wait only if it is large. Charge items as they arrive.** | Chosen |

## Result

Fifty BatchGetItem calls of 100 keys and fifty small Scans start at once, on the API's test backend in virtual time, with memory for two pages. A cell is the slowest call in ms, and the refused calls.

| Latency of the backend | BatchGetItem before f8c67f2 | After | Scan before | After |
| --- | --- | --- | --- | --- |
| 2 ms | 200; 0 | 4; 0 | 198; 0 | 2; 0 |
| 40 ms | 2,030; 10 | 80; 0 | 2,000; 10 | 40; 0 |
| 400 ms | 2,030; 46 | 800; 0 | 2,400; 44 | 400; 0 |

While memory is scarce, the sample costs a batch, or a page of over 256 KB, one more round trip. A batch whose first item is small and whose others are large is not queued, and returns what does not fit as unprocessed.
