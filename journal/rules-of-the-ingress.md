# Which rules of the ingress and the owner earn their place

**Method.** Each rule got a switch. A rule went if the judge's verdicts held without it in the tests, in the search and in the reference scenarios. With 28 rules off at once, 26 of 600 seeds of `faults` failed, against 25.
That family flatters, so `peak` and the tests of crowds decided most cases.

**Deleted.**

- *Negotiation:* a stage of its own for queries, queries on the side, repeated queries, second offers, and the special waits for an owner that is unknown, has not answered, or was claimed in haste.
- *Offers:* the figure for hidden load, which is now sent as 0, and loose offers.
- *The owner:* the bet on unmeasured room, settling early for a part, and the special cases for slight senders and for a stuck queue.
- *Refusals:* a table of their own for flows that swell.

**Kept.**

| rule | without it |
|---|---|
| the joint growth of many routes lifts their holds | a crowd breaks No herding |
| a grant lingers, and can be renewed; an owner relieves itself first | No herding breaks |
| waiting for a shunned tunnel, and the urgent query | Locality breaks |
| preemption, and the toll for harm to others | on `small-peak` the mean excess rises from 0.09 to 0.16 ms, and p99 from 2.2 to 3.4 |
| an account ignores a stall, and drops a release that is carried out; new routes are watched; growth has baselines and a limit | more routes flap. Of 600 seeds of `peak`, 57 flapped with all five, 75 with only the baselines, and 92 without the baselines, the limit and the release |
| waiting for a deferred path, giving room back, surveying again, and nine smaller ones | the test of an earlier bug fails |

**One cure in the general mechanism.** On starved hosts a sound detour was dropped because its probes came late, and its flows fell back on a full tunnel. Now the map vouches for an overdue detour while its ingress runs late, as it does [for a probe that is turned back](bugs/bug-847-detours-lapse-on-a-full-stream.md).
Letting it vouch always was tried. A detour whose tunnel loses only probes is then never dropped, so nothing would show a failure that the map lacks.
