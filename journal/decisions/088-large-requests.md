# Queues of deletes, and large requests beside small ones

Figures are single runs of `scripts/measure/width.py` at a load average of 60-140.

## The head of a queue

Every operation took time in proportion to its size, except one. A Query with `Limit=1` took 0.3 ms, but 46 ms behind 100,000
buffered deletes and 88 ms behind checkpointed ones, all of it on the core thread.

RocksDB can compact a file early if it has many deletes. That does nothing for the write buffer, and nothing until the
compaction has run, so it was not tried. A scan that has passed many deletes knows that the range before its first item is
empty, and now deletes that range in the local write buffer. No content changes, so it needs no log entry. The medians fell
to 0.6 and 2.5 ms; the first scan still pays once. Deletes between two live items are still passed one by one.

## Small requests waited for all large ones

Beside 32 connections that read 1 MB pages, a small read took 138 ms at the median, and some were refused because the group
looked congested. Beside 512 connections that wrote 10 MB batches it took 1.6 s, mostly while the bodies of refused requests
were discarded.

A low limit on concurrent large reads was rejected: the size is unknown beforehand, and the reads of a dead group would hold
it. Instead each thread interleaves. A leader reads 256 KB of one page in each turn, and an API thread handles one large
body or result in each pass. An inventory Query of 150 KB is below both thresholds.

The simulator found a bug in the first version (4 of 200 seeds). A step could end at the last key that the group owns. The
next step was then redirected, the gateway started the page again, and it never finished. A step now ends before a key that
it has seen.

## Memory of reads

A multi-item read reserves its largest possible result before it starts, and waits for that capacity. An estimate from
earlier results would admit a burst of large reads after many small ones. A reservation ends after 500 ms, so that a dead
group cannot hold all of it. GetItem reserves nothing: 512 connections that read a 400 KB item raised the peak RSS from
210 to 504 MiB.

## Deleted tables

Nothing freed a deleted table's space on an idle node with free space, because only further writes cause checkpoints and
compactions. A large deletion now causes both, and the compaction has a thread of its own, so that it does not delay
checkpoints.
