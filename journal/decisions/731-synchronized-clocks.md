# Time to live counts only synchronized clocks

## Problem

If every clock was a day ahead when its node started, time to live deleted live items ([bug 14](../bugs/7014-fast-clocks-expire-live-items.md)). Machines of one image or one hypervisor are wrong together, so their agreement proves little.

## Options

| Option | Result |
| --- | --- |
| Store the last time, and distrust a large jump at a start | A cluster that was stopped for a day looks the same, and a first start has no reference. |
| Ask an NTP server from the node | It needs configuration and network access, and repeats the machine's time service. |
| Require that `adjtimex` lacks `STA_UNSYNC` | This was the first plan. chrony clears that flag only with `rtcsync`, so correct machines would never expire anything. systemd dropped the same test in its pull request 13245. |
| **Require a `maxerror` below 16 s, and subtract it** | Chosen. It is the test of `timedatectl`, so operators can check it. |

The agreement of two machines and the guard against steps stay. An unsynchronized clock can still delay expiry through the bound of 10 minutes, and never advances it.
A failed call counts as unsynchronized, and the log has its error. The error is rounded up, so a synchronized clock expires items one second later than before.

A machine without a time service now expires nothing until it gets one or `--trust-clock`. That costs disk space, where the old default cost data. A loopback node without keys is a development set-up, and trusts its clock.

## The limit

In one execution a day passes while the cluster is stopped. In the other it restarts at once, and the time service of all machines is a day ahead. Every node reads the same clock, the same `maxerror` and the same disk.
It must expire the items in the first, so it does in the second. The remedy is several time sources: `test_machines_with_other_time_sources_outvote_a_wrong_time_service`.

## Tests

`controller/tests/cluster/clocks.rs` injects both states. `process/wall_clock.rs` follows the machine's real state, and has so far run only on a machine without a time service.
