# Bug 85: trouble at shared uplinks outlasts its cause

**Found** by the work on [small ports](../small-ports.md), by Claude models. One kind is fixed.

**Filler that nobody saw.** A test with filler overfilled an uplink's buffer of 2 ms. It should end as soon as any link loses packets, but it also kept out all the hellos that would have shown that.
So it ran for 7 s, another link lost 60% of its traffic and passed for failed, and a flow swung back. A Claude model found it in draw 300292 of `resume-behind-a-small-queue`.
Filler now also stops when a busy link's samples are 0.6 s overdue. The test is in `link/capacity/uplink.rs`. The cost is that a node runs no such test while one of its busy tunnels loses nearly everything.

**A collapsed uplink is still open.** In seed 8811190 an uplink falls from 1,000 to 6.7 Mbit/s behind a deep buffer. Its links lose 99% of their hellos with their load, so they have next to no samples, pass for failed, and are never paced.
`an_uplink_that_collapses_is_paced` in `sim/tests/sim/false_failures.rs` plays that, and is expected to fail. Before these attempts, Repair broke in 5 of 12 draws, and routes flapped in all.

| attempt | draws that break Repair, and that flap |
|---|---|
| A trial for any loss on a link that has failed, or on one that is held to a limit, or on any link | 5 and 12 each time. The trial was not forbidden: there were too few samples to show a sign. |
| Halving the pace every 0.2 s once no hello has been echoed for a second | 6 and 12. It would also cut traffic that fits whenever the way back is dark. |
