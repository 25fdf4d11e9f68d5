# Taking work off the core thread of a large node

## Problem

One thread runs a node's turns and writes its peer sockets, so a node uses about four cores (entries 131 and 161). Three nodes with eight
threads each served 106,000-122,000 requests/s of `purlane` in a closed loop. Their core threads were 97-100% busy, and the 21 API threads used two cores a node.

The runs below are closed loops with 512 clients, on an idle machine over loopback, with the variants alternating as in entry 220.

## Writer threads

Entry 131 moved all peer I/O to an API thread. Commit ebfea24 moves only encryption and `sendto`, to one thread for every four, and only in
turns with frames for three or more peers. The core thread never waits for a writer, and writes for itself when one falls behind. Peers used TLS.

| | On the core thread | On writers |
| --- | --- | --- |
| Six nodes with four threads: thousand requests/s | 131, 131, 114 | 128, 125, 107 |
| Core thread's CPU us a request; the writer's | 44, 46, 51 | 46, 46, 51; 11-12 |
| Three nodes with eight threads, every turn: thousand requests/s | 122, 116, 106 | 116, 110, 102 |
| Core thread's CPU us a request; the writers' | 24, 26, 28 | 26, 27, 29; 7-8 |

The writers did a quarter of the core thread's former work, yet it spent no less. It ran 15-45% more turns for a request, and it had to wake
them; the rest is not explained. They were removed. **They were again not run between machines**, where a turn has many more writes.

## One wake-up for all API threads

A turn woke each API thread that had a response. Now it wakes one, which wakes the others.

| Three nodes, without LTO | Each | One |
| --- | --- | --- |
| Three API threads in use: thousand requests/s | 107, 114, 111 | 109, 117, 114 |
| Core thread's CPU us a request | 27.7, 26.1, 26.7 | 27.1, 25.5, 25.9 |
| Seven in use: thousand requests/s | 80, 86, 65 | 81, 102, 69 |

It gains about 3%, and was kept. The p99 was not measured. A thread whose relay is slow finds its responses with its next request.

## What remains

The limit of about four cores stands. In the profile of two-core nodes, the node's own turn has 30% of all samples, decoding frames 2%,
and the core thread's socket calls under 9%, so nothing that can leave the thread would lift it much. A larger machine should run several nodes.

Seven API threads cost 62-68 us a request where three cost 44, and the table suggests that they also slow the core thread. But the rows with three ran later in
each cluster's life, so that was not shown, and the balancer still uses every thread. The default stays at four threads at most.

Three one-core nodes have no API thread and no reserved CPU, so only entry 220 applies to them. On a busy machine they served 48,000, 43,000 and 43,000
requests/s after these changes and 49,000, 42,000 and 50,000 before, run alternately; such runs cannot show a gain of 5%.
