# Bugs 696 and 597: the simulator's size check was wrong for two kinds of reply

**Found by** a campaign of the seeds 700000..712000, of which nine failed, and by seed 209257 of [entry 1080](../decisions/1080-the-last-campaign.md).
Four of the nine are bugs 636 (704730) and 637 (703292, 708203 and 710255). The others exceeded the bound on the size of a message.

**The trace** does not name a message's type, so a build of commit d2a96c36 logged every large message.

| Seed | Message | Size | Bound |
| --- | --- | --- | --- |
| 209257 | The inspection of a tree with 382 leaves and forwarders | 40,563 | 35,262 |
| 703990 | The same, with 590 | 44,388 | 43,810 |
| 707400 | The same, with 510 | 38,068 | 36,344 |
| 702241 | A page of a stream: up to 24 KB, and one more record with two images | 30,372 | 30,000 |

Seeds 701528 and 710515 no longer failed at that commit. Their earlier traces had a request for a tree just before the failure.

**Cause.** The check had one bound for all messages. An inspection lists a whole tree, up to the product's limit of 32 MiB, and a tree of the simulator has no fixed size.
The bound on pages assumed that the last item is a table's, whereas a stream's record holds an item twice.

**Fix.** The network counts the two kinds of list apart from other messages, whose bound is unchanged. An inspection may exceed that bound only by having 200 bytes or less for each partition.
A page without its last item must be within the largest limit that a client requests, plus 32 bytes for each item. That is stricter than before in most seeds, where the common bound is that of a large log entry.
Raising the common bound was rejected, because it would have loosened the check of every other message.
