# Spikes, jitter and slow hosts

## A spike of delay

For 200 ms a spike of 300 ms is a cut. No detector can tell them apart, so the choice is in what a verdict costs.
`delay-spikes` and `small-faults`, simulated:

| option | epochs ended | outage after a cut, p50 | lost in `small-faults` |
|---|---|---|---|
| end the epoch after 0.2 s, as before | 8 | 0.22 s | 1.5 Gbit |
| wait 0.6 s | 0 | 0.63 s | 3.6 Gbit |
| suspend after 0.2 s, end after 0.6 s | 0 | 0.23 s | 1.6 Gbit |

Suspending as a last resort instead of as an infinite cost was not built: a route leaves a last resort by a slower procedure than
repair. The price of suspension is that traffic still leaves for about 0.4 s, and a flow with no feasible detour loses a few packets.

The far end must be told, or a one-way cut would wait for the epoch's end. Its word arrives late in a spike, after the link is back,
and would suspend it a second time and earn a shun. So a link resumes only on the echo of a hello sent since.

## Equal jittery paths

`equal-jittery-paths` at 1788d2f moved its two flows 12 to 39 times an hour on 30 seeds. We expected to need a margin in the vector, drawn from the
cost's uncertainty. The trace showed three faults in the cost instead:

- The queue froze wherever its mean first left the dead band, so equal links stood at 0.6 or 1.6 ms for a true 1.25.
- The split of a round trip into directions wandered by 1 ms, because jitter teaches a false drift. Directions now count as equal unless they differ by more than the jitter.
- About once in a thousand windows, 15 samples lay close together by chance and were taken for a longer path.

Keeping distance and queue as two numbers failed twice more, since every fall of the minimum moved both. The cost now follows
one mean of the whole delay. Of the same 30 seeds, 22 have no move and 8 have one, and the vector has no new margin.

A bulk flow's own queue once entered the cost for the second before the link was known to be full, and opened a window. So a
queue that follows a rise in our load is ours for 3 s. Eleven scenarios of load, from `herd-sessions` to `cross-traffic`, then changed no cost in 120 s.

## A slow host

The measurement must go on when the traffic has left, or the relay looks quick and draws it back.

| option | why not |
|---|---|
| how late the control thread's timers run | they fall into step with the quota, and it is another thread |
| a timer at random moments in the forwarding thread | wakes 900 idle daemons for nothing |
| the kernel's count of the thread's wait for a core | misses a stop by signal, and is per wake-up, not per packet |
| each packet's age when it is read | includes the backlog, which our own load makes |
| its age when the thread first ran after the socket was empty | chosen; only this one was built |

Hellos exactly 200 ms apart are in step with a quota's 100 ms, and may always find the relay running. Traffic then came back to the throttled relay on 9 seeds
of 60. With hellos 175 to 225 ms apart it did on none.

On a host that was badly starved the delay swung between 2 and 400 ms, and was announced every second. The rest between changes now doubles to 8 s.
