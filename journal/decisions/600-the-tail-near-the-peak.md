# The tail of `purlane` near its peak

## Problem

`purlane` was in limit at only half of its closed-loop peak ([entry 463](463-cpu-for-each-request.md)).

## The prefault thread zeroed the same memory again and again

That thread allocates a block of up to 96 MiB, frees it, and populates its pages ([entry 062](062-page-faults.md)). mimalloc returns a freed block of 32 MiB or more to the kernel at once, whatever
its purge delay. So after any page fault, the thread discarded the memory that it had prepared and zeroed it again, up to ten times a second, on the CPU of the API and log threads.
While the process grew, on a busy machine, it had 6.3% of all samples. With that threshold raised it had 2.4% in another such run, and none once the growth had ended.
On an idle machine the old thread had only 0.7% of the CPU. The effect on the p99 was not measured alone.
Earlier profiles had left this thread out as a cost of the start.

## Result

With this change and those of entries 601, 610 and 611, `purlane` is in limit at 33,000 item writes/s, which is 61% of that machine's peak. The writes' p99 was 7.1, 5.2 and 8.0 ms, against 13.6 and 8.2 for 9f9835b.
[Entry 602](602-the-misses-on-one-machine.md) explains the rest of the miss.

## Tried

An idle VM ran `purlane` with 10,000 players at 90% of its peak, in a build without LTO. Every second had a random combination of the options, for 97 s. A compaction ran throughout.
A figure is the geometric mean of the seconds' p99 over all requests. Differences under about 5% are noise.

| Option | p99 without, with, ms | Kept |
| --- | --- | --- |
| [Writes in two hops](601-writes-in-two-hops.md) | 12.3, 11.5 | Yes |
| Compaction at 0.75 times the log's rate, not twice | 12.3, 11.6 | No |
| Checkpoints at 0.55 times the log's rate, not once | 12.3, 11.6 | No |
| Time slices of 300 us for background threads, 200 for the API thread and 100 for the log | 11.5, 12.4 | No |
| The log's write and flush as one `io_submit` | 12.4, 11.5 | No |

- The slower rates only moved work into the other seconds. Near the peak, a compaction gets its quarter of a CPU, and at that pace it has to run for about 70% of the time.
- `io_submit` also raised the peak by 3.3%. But a kernel thread then issues the flush on the CPU of the disk's interrupt, outside the measured cores, so an unknown part of that gain is not real.
- On a busy machine, at 75% of the peak, `SCHED_IDLE` on both CPUs gave 9.5 ms against 9.7, and background threads with short slices on both CPUs gave 13.1.
- Yielding after each step of a table file raised the peak by 3.6%, by starving the compaction.
- Turns are not the tail: at the peak, 0.5% of them took over 2.5 ms, and one of 27,700 over 5.
- **TLS and the peer sockets on the second thread** were built for the third time (entries 131 and 222), now moving at run time. On a busy machine, saturated puts lost 27% and transactions 30%, and a hot item
  gained 0.8% (errors 2.6). Every frame then waits behind HTTP, the log and compaction, twice for each hop. The switch changed too fast for the connection balancer to adapt.
