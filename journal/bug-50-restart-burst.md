# 50. What waited for a restart left in one burst

Fixed for waits of up to half a second. Found by the check of a record of clients' packets under faults at 0d14617, by a model that had not written the code.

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

**Cost.** The longest wait is as before, but the delay now fades over twenty times the wait, and 5 s at most, even on an empty tunnel. Meanwhile each source is read by one thread at a time.
A wait of over 0.25 s is made up faster, as a game should not lag for longer. The pace rises by a fifth for each second of the wait, which is the least that catches up in 5 s (it was more until bug 177).
That can overflow a tunnel that is over about 80% full after a wait of 1 s, or 70% after 2 s. A sender cannot know the room on the path, so it could only drop what has waited or lag for longer, on empty tunnels too: at 5%, a wait of 2 s would lag for 40 s.

**Tests.** `what_has_waited_for_a_restart_overflows_no_tunnel`, which failed before, and four beside the code. One of those shows the long wait, and is expected to fail.
