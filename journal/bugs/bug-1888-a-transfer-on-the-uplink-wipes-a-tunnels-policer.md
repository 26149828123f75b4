# Bug 1888: a short transfer on the uplink still wipes a tunnel's own limit, and everyone moves back

**Found by** a Claude model's check of the fixes to herding and the hold, on real daemons. **It is not mended.** What follows is the finder's report.

**Rank 1.** It is another shape of bug 1781, which 66fd9d04 does not close. **0.5.0 has it too** (1 run of 3).

## How it showed

Two tunnels share an uplink of 20 Mbit/s. The one to node 2 meets a policer of 3 Mbit/s and is offered 4.6. Neap learns 3.1 Mbit/s, and sends the excess round by node 3. Then one TCP transfer to node 3 runs for 5 s. Within a second, `neap peers` gives both tunnels the uplink's capacity:

    capacities at 29.5 s ['3.1 Mbit/s', '-']
    capacities at 30.5 s ['15.7 Mbit/s', '15.7 Mbit/s']
     70 s: to node 2  0.0% lost,  44% go round
     80 s: to node 2 17.2% lost,  19% go round     (83.5 s: detour, better, 3,2 -> 2)
     90 s: to node 2 37.5% lost,   0% go round
    100 s: to node 2 37.5% lost,   0% go round

When the hold ends, all flows move back into the policer. They lost 36 to 38% until the run ended 25 s later, beside a way with room.

## How often

The limit was lost in 3 of 19 runs, with the transfer starting between 24.5 and 31 s, and all three herded. The wire was at most 22, 44 and 54 ms late in them. The other 16 kept the limit. The 5 of those that ran to the end did not herd.
Without the transfer the limit stayed and nothing herded, in one run with the policer and three with a shaper. That is few runs for a fault this rare, but each of the three wipes came just as the transfer began.

## Promise

B7 (no herding) and R6. `docs/design/pacing.md`: "A tunnel that has a narrower limit or `bandwidth` of its own keeps that as well."

## Cause (from reading, not traced)

`crates/core/src/link/capacity/membership.rs:94` throws the tunnel's limit away if `was_a_share`. `uplink.rs:352` sets that for any link in `sharers` or `jams`, however old and narrow its limit is. A transfer that fills the uplink hurts both links at once, so the policed link may count as a sharer (`uplink.rs:303` during a ramp, or `compare_queues`). But its limit was learned while the uplink had room, and was no share.

A limit that is older than the jam should outlive the grouping.

## Script

`bug-1888-a-transfer-on-the-uplink-wipes-a-tunnels-policer.py`, with `lib/rig.py`. The runs above used the same set-up, before the switches were renamed and the verdict was narrowed to the herd.

## Eight later runs of 50 s, on noisy cores

These used the final script, and are not counted above. They ended before any hold did.

- One of four runs with the control also showed one capacity for both tunnels (11.6 Mbit/s). So the transfer is not the only way to that state, and the control is not certain to pass. A stall of the host may do the same.
- In two of four runs with the transfer, the first detour came 26 s after the overload began, or had not come after 30 s. The flows lost 30 to 36% meanwhile, beside a way with room. This is a lead: 0.5.0 was not run beside them.

**Test.** There is none yet.
