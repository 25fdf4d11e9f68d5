# The smallest `--memory` is 256MB

## Problem

With `--memory 128MB`, a busy node peaked at 155-186 MiB ([entry 426](426-resident-memory.md)), and at 202 in a further run. This is one sample of its allocators at 20,000 write requests/s:

| Use | MiB |
| --- | --- |
| The program's pages | 24 |
| glibc's arenas, of which 3 are in use | 28 |
| Blocks of 10-16 KB, the size of connections' buffers | 25 |
| Other blocks in use or in a thread's cache | 50 |
| Free parts of mimalloc's pages, and free pages | 36 |

## Options

| Option | Verdict |
| --- | --- |
| Shrink the item cache and the write buffers further | They are too small a part of it. |
| Shrink a connection's input buffer after each request | Not built. Every request over 4 KB would need another system call. |
| **Refuse less than 256MB, and set aside up to 11/16 of the setting** | Chosen. 256MB gets the buffers that 128MB had. From 512MB on, one shard's share is unchanged. |

`retry_records.py --rate 20000 --duration 110 --memory-mib 256 --players 60` then peaked at 192 MiB, in one run.

## Left

The budget does not count connections, which take at least 30 KB each once they have carried a large request. Several thousand of them can still exceed a small setting.
