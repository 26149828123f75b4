# Two causes of the search's failures of Locality and Repair

On 20,000 seeds from 9600000, Locality had gone from 104 failures under 0.3.0 to 116, and Repair from 8 to 10. Those seeds have not been run again since these fixes.

## A hold spent beside a path that was only deferred (bug 730)

A node refuses claims on a tunnel that its route has just left, since the flows that followed it would flap. The ingress took that for a lack of room, and moved to the second best path.
Its own hold then outlasted the refusal. In seed 827 of `leaves`, the relay left at 9 s and came back at 69 s, but the flow had moved at 24 s and stayed until 84 s.
In seed 9502731 it moved in the one second by which the refusal outlasts the hold.

A refusal whose own report shows room must be of this kind, so nothing new goes on the wire. The ingress then takes no shortcut that is over 1.8 times as long as the refused path,
unless its present path is 1.8 times as long again, or another flow is moving anyway.

| draws of 30 that break Locality | 827 | 9502731 | 9501547 | 9501947 |
|---|---|---|---|---|
| 0.3.0, by its own judge | 0 | 0 | 0 | 2 |
| before | 9 | 2 | 7 | 7 |
| wait, unless the gain is large. Chosen | 0 | 0 | 7 | 7 |
| wait, unless the present path is a last resort | 0 | 0 | 7 | 6 |
| the first, and idle routes of the vector also wait for a shunned tunnel | 0 | 0 | 7 | 7 |

The second could keep a flow for a minute on a path that loses 20%. The price of the first is that a flow which leaves a far worse path can still be slow for over 70 s.

## A paced tunnel that loses just over half (bug 731)

Our load excuses a loss of over half for 4 s. On a paced tunnel, that time began again with any sample under half, which chance often gives at 52%. Passing hellos also diluted a loss of data alone.

| draws of 20 that break Repair | 9619223 | 9617108 | 9604833 | 9604224 |
|---|---|---|---|---|
| 0.3.0 | 4 | 1 | 0 | 2 |
| before | 2 | 2 | 3 | 3 |
| only a sample that is under half by more than chance begins it again | 0 | 1 | 6 | 3 |
| the same, and data is judged alone where it is most of the packets. Chosen | 0 | 1 | 5 | 0 |

These counts are small, and the third got worse. In their own draws, the longest wait of 9619223 fell from 82.8 to 5.3 s, and that of 9604224 from 12.3 to 6.1 s. The other two already passed theirs.

On 3,000 seeds from 9500000, this fix changed no count. With both, Locality went from 17 failures to 16. Flapping stayed at 10, herding at 73 and Repair at 0.

## Open

- Bug 732, seed 9501547: soon after its ends were paused, a tunnel with no fault of its own is found to lose 2%, and is priced so for 16 s. Its route spends a hold on the second best path meanwhile. Where that loss came from was not traced.
- Bug 733, seed 9501947: a tunnel whose loss falls from 87% to 0.7% stays lossy for 20 s, with the same result. Routes should wait for a recovering tunnel as they do for a shunned one, but the map does not show which those are.
- Seed 9604833 has a tunnel that others flood, among several lossy ones. Why its other draws fail is not known.
- Seven of the 17 networks that broke Locality fail at least 7 of 10 draws under both 0.3.0 and the build before these fixes. In five, the flow is under 2 ms too slow and crosses a line of 20 Mbit/s.
  The likely causes are that costs leave out a large packet's time on the wire, and our own share of a short queue.

## Later: two deletions that failed

An ablation on random networks found that the wait for a deferred path and the lingering of claims buy nothing. Both were deleted, and both had to come back.
Without lingering, `spill-onto-a-recovering-tunnel` and `crowd-in-a-triangle` break their verdicts. Without the wait, the flow of
`a_flow_saves_its_move_for_a_far_shorter_tunnel_that_its_relay_has_just_left` stays over five times as slow as it could be from 20 s to 97 s, which is longer than Locality allows.
