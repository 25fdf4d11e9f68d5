# Bare acknowledgments, and why the transport is still TCP

## The problem

On 100 one-core machines at 250 item writes/s each, a request costs 3.5 frames and 4.9 packets. So up to 30% of the packets carry no data, and
the kernel's counters attribute half of those to the delayed-acknowledgment timer. The network tunnel of these machines runs on the
same core, and the node itself takes only 20% of it. A packet therefore costs far more than on a physical network.

## QUIC

A throwaway program sent the peer messages of `purlane` with three hops, and no database, between 100 such machines: a connection for each pair, an MTU of 60,000,
three alternating runs of 7 s. Its TCP had no TLS. QUIC was quinn-proto 0.11.19 on one socket, with one stream in each direction, packets of
up to 16,000 bytes, and the acknowledgment frequency extension with a threshold of 10 packets.

| Transport | Packets a request | CPU at 250 writes/s | Read p50 / p99, ms | CPU at 48 writes/s, one run | Closed loop, writes/s |
| --- | --- | --- | --- | --- | --- |
| TCP | 6.4 | 68, 68, 68% | 6.5-6.8 / 56 | 23% | 847, 881, 886 |
| TCP, with `TCP_QUICKACK` cleared again after each timeout | 5.9 | 65, 63, 65% | 5.4-5.6 / 46-59 | 22% | 863, 884, 883 |
| QUIC, acknowledging within 25 ms | 5.6 | 71, 70, 71% | 7.2-7.9 / 62-68 | 29% | |
| Patched QUIC, within 200 ms | 4.5 | 56, 57, 58% | 4.2-4.4 / 36-40 | 26% | 861, 894, 891 |
| UDP without acknowledgments or encryption, a bound | 4.2 | 50, 50, 49% | 3.6 / 22-26 | 18% | |

- quinn-proto clamps the requested delay to the greater of the round trip and 25 ms. Most pairs exchange a message less often, so
  the released library keeps most bare acknowledgments, doubles the process's own CPU, and **loses to TCP**.
- Without that clamp it gains 11 points at this one load. It gains nothing at the peak and loses at light load. On loopback, twelve lightly loaded processes
  took 420-540 us for each request, against 280 with TCP, in one run.
- It panics in the handshake with an initial MTU of 59,000.

So QUIC was not built. It would need a fork of the library, and a TCP connection beside it to notice a killed process at once.

## TCP with fewer acknowledgments

Linux acknowledges when a read empties the receive queue, if two small segments are unacknowledged or the socket has left its interactive mode.
Two changes to the real transport were tried on eight nodes in a network namespace, at 400 requests/s.

| Read | Bare packets for each data packet, MTU 60,000 | MTU 1,500 |
| --- | --- | --- |
| As it is | 0.28-0.34 | 0.24-0.28 |
| Clear `TCP_QUICKACK` first | 0.25-0.28 | 0.23-0.24 |
| Also peek, and leave the last byte in the queue until more data arrives | 0.11-0.12 | 0.18 |

Neither changed the CPU of three nodes on loopback by more than the runs vary (277-298 us for each request).

The first gains almost nothing at an ordinary MTU. The second removes 12-17% of the packets at the large MTU and 5-8% at the ordinary one, but it is fragile. Retaining a byte of
every short read hung two tests of large frames. A limit of eight small reads still left one stall of 600 ms, which did not
recur once the tail of a bulk transfer was exempt. The likely cause is that the byte pins its whole kernel buffer and closes the receive window.
It could also starve a small congestion window after a loss, which was not tested. Neither change is in the product.
