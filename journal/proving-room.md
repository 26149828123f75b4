# Proving room before a move

**The problem.** A grant rests on a train, which passes a shaper on its tokens and sees nothing of other senders' grants. The hold then keeps a wrong move for a minute (bugs [1783](bugs/bug-1783-senders-return-to-one-downlink.md), [1784](bugs/bug-1784-an-excess-moves-into-a-second-shaper.md) and [1785](bugs/bug-1785-a-route-moves-whole-into-a-shaper.md)).

The commit "Prove granted room with filler before traffic moves" has the design below. "Take out the proof of room, and keep its cases as known issues" removes it. It gained much, but had the faults at the end of this page, and there was no time to mend them and test again. It is the place to start from.

## The design

- An owner plays a grant as filler when the claim passes outward, and holds the claim on its way home. So all hops are proved at once, and no message changes.
- The filler is 1.5 times the grant for 0.5 s, or on an idle link twice that for half as long. It stays under a known capacity, under 100 Mbit/s and within the node's allowance. Grants over 65 Mbit/s go unproved.
- No claim waits if it is hasty or pressing, if routes are settling, or if the link carries bulk.
- When the link falls behind, the filler stops until the queue has gone, and tries again a little under what got through. If that passes, the bottleneck is the link's own. Its rate becomes a hint like a stored one: ramps test it, and traffic that is being lost may pass it.
- If that fails too, other traffic shares the bottleneck, and may be the very flows that are to move. The failure is then void, unless real traffic has overflowed the link in the last ten minutes. This needs no word from the present path, whose hellos are too rare to see so short a queue.

## What it gained

These are drawn networks of one kind each, simulated once for 260 s. Each cell counts those that herd, break Locality and flap, of 12 at 4 to 40 Mbit/s.

| kind | 0.5.0 | with the proof | mean loss, % |
|---|---|---|---|
| a second shaper | 12, 0, 0 | 0, 0, 1 | 4.67 to 0.00 |
| a shaped downlink that senders share | 4, 1, 0 | 1, 0, 1 | 1.13 to 0.02 |
| a policed one | 3, 0, 6 | 2, 0, 6 | 1.33 to 0.29 |
| a line that grows | 0, 0, 0 | 0, 0, 0 | none |
| one downlink under both paths, on a return | 0, 0, 0 | 0, 2, 0 | none |
| the same, on a relief | 0, 0, 0 | 0, 0, 0 | none |

Of six of each kind at 100 to 1,000 Mbit/s, all with a second shaper still herded. Two with a shared downlink had herded, and none did now. The column with the proof also has the fixes of uplinks, bulk and the hold, which alone change none of these figures.

The search hardly meets this kind. These are the seeds, from 27300000 on, that tested and kept bounded flapping, Locality, no herding and Repair. The middle column is an early form of those fixes.

| family | 0.5.0 | the fixes alone | with the proof |
|---|---|---|---|
| `peak`, 150 | 141, 144, 109, 63 | 140, 144, 109, 63 | 141, 144, 109, 61 |
| `hosts`, 150 | 146, 146, 134, 43 | 147, 147, 135, 43 | 144, 147, 136, 43 |
| `faults`, 300 | 298, 273, 297, 176 | 299, 273, 296, 177 | 299, 274, 298, 177 |

On real daemons, in one run each, the case of 1784 lost nothing and the case of one downlink under both paths held. The case of 1783 failed in one network of three, and that of 1789 in all.

## What was wrong with it

- **A failed proof can end a slow tunnel's epoch.** Filler of four times a shaper's rate seems to keep out the hellos, and goes on since no sample comes. That was the new flap with a second shaper. Pausing the filler while samples are overdue is the next thing to try. The other new flap was not traced.
- **A slight double count passes for the link's own limit.** Where both paths share a downlink that is about half full, some flows returned a minute late.
- **Relief waits.** At 0.5 s for every link, four tests of relief lost too much. They passed once idle links were proved faster, and no claim waited for a proof that could not cover all grants.
- **Three tests still failed** one small change before the last: `crowds::a_shortcut_in_a_settling_window_leaves_the_route_free`, probably because a held grant was renewed and kept another claim out; `relief::idle_detours_make_space_for_the_one_that_an_overflow_needs`, which no longer failed as expected; and the new test of three senders, in which 0.6% was lost. The whole suite was never run with it.
- **A shared downlink still has no owner.** Three senders can shed too little between them, and their ramps overflow it in turn.
