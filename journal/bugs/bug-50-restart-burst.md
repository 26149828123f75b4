# 50. What waited for a restart left in one burst

Fixed. Found by the check of a record of clients' packets under faults at 0d14617, by a model that had not written the code.

**How it showed.** A tunnel that was 60% full lost 35 to 147 packets each way at every restart.

**Cause.** `forward/waiting.rs` released everything in one batch.

**Fix** (`forward/line.rs`). Packets wait in a line for each pair of hosts, with TCP apart. A line leaves with the gaps that its packets came with, less 5%, and later packets join it until it has caught up.
The device keeps no times, so what gathered there is taken to have come evenly.

| option | verdict |
|---|---|
| A pace on the link | Its queue drops what stands for so long, and the narrow place may be further on. Not built. |
| Use the known capacity | Few tunnels are measured, and a sender knows only its first. Not built. |
| Gaps cut by 8% | A tunnel that was 94% full lost up to 18 packets in five restarts of six. |
| Gaps cut by 5% | At 94%, one restart of three still lost packets (88). At 90%, none of thirty did. Chosen. |

**Cost.** The longest wait is as before, but the delay now fades over twenty times the wait, even on an empty tunnel. Meanwhile each source is read by one thread at a time.
A longer wait is made up faster where the path has room. At first it was made up in 5 s whatever the room, which was [bug 177](bug-177-catch-up-evicts-bystanders.md).

**Tests.** `what_has_waited_for_a_restart_overflows_no_tunnel`, which failed before, and those beside the code. `a_tunnel_with_a_tenth_to_spare_carries_what_has_waited_for_seconds` failed until bug 177 was fixed.
