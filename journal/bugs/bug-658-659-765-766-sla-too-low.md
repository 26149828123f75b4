# Bugs 658, 659, 765 and 766: four wrong answers of `neap sla`

Three real daemons carried a game of 50 packets a second for 35 s. Each cell is one run, and has the game's own record first.

| case | loss before | now | gap before | now |
|---|---|---|---|---|
| only full-size packets are lost | 5.9%, unknown | 5.43%, 5.43% | 41 ms, 4 | 41, 41 |
| a network is withdrawn for 15 s | 45.9%, 0.1% | 45.8%, unknown | 16,078, 16 | 16,060, unknown |
| a cut of 16 s | 46.3%, 40.4% | 45.9%, unknown | 16,220, 16,212 | 16,100, 16,100 |
| the egress is killed and restarted | 0.11%, 0.07% | 0.11%, unknown | 40, 40 | 61, unknown |
| a one-way cut of 5 s | not run | 14.56%, 14.56% | not run | 5,119, 5,119 |

With a relay or an egress of 6485eab nothing was lost, and all packets were unknown, as before. Options without figures were weighed on paper.

## 659: full-size packets had no stamp

Every packet now has one. **The cost:** on a tunnel of 1,420 bytes, a packet of 1,350 stays whole for 3 hops where it did for 6, and then goes in pieces. That includes TCP inside VXLAN. Its speed was not measured.
Plain TCP had room already with the default `mtu`, and is now clamped 8 bytes under one that is set.

On a chain of seven daemons with such tunnels, 5 Mbit/s of full-size UDP lost nothing over 1 to 6 hops. Where the hosts dropped fragments, its first 2 s lost 243 of 945 packets over 4 hops, and then 549 of 946 over 6, against none before (836).
That is the half second in which each tunnel notices its MTU. Giving every tunnel its limit when it comes up should end that loss, and has not been tried.

| option | why not |
|---|---|
| a lower default MTU | 1,350 is the least that carries IPv6 inside VXLAN |
| a relay removes a stamp that does not fit | long paths would stay unmeasured, and it adds a special case to forwarding |
| count them by the streams' totals | those have no class, block or time |

## 658: loss was too low while the host refused packets

A route refuses those packets, and routes have no counters. Handing them to the daemon would change what senders are told, and how the host is guarded. So they stay uncounted, the minute is marked `refused`, and the loss is unknown.
It is also unknown if unreported packets are over a tenth of the lost ones and over 0.01% of all. Without the second bound, any upgrade would blank a month. A note gives the least loss and gap.

**The cost:** the mark is the site's, since a class may begin during the outage. So in the check of all promises, a gateway that was dead for 12 s made the loss unknown for a flow to its neighbour.
The host also begins to refuse somewhat later than the 9.5 s that are assumed: that check's cut of 12 s was counted in full, and is unknown all the same.

## 765: a long gap was up to 0.5 s short

The last blocks before a cut of over a minute are never reported, so the gap began only when the route went. The same happened whenever the egress died.

| option | outcome |
|---|---|
| keep the blocks until the cut ends | their numbers wrap after 268 s, so an old one could answer for a new one |
| take unreported packets for lost | overstates by up to 4 s |
| the egress keeps the time of its last delivery, and its silence is the gap | **chosen.** It also ends the rounding to ticks of 8 ms, so both loosened tests are strict again |

An egress that died has no such time. So each row also stores the longest gap that there may have been, and the gap is unknown unless a measured one is as long. One restart of the far end, even an orderly one, thus makes a span's gap unknown.
The new figure follows the record in its frame, so earlier files open.

## 766: a p50 of 16.8 ms read as 18.2

The first guess was a median between two paths' delays, but the client's record had one sharp mode. The row said that 4,937 packets, or 99 s, rested on an asymmetry of 1.35 ms, on tunnels that have none.
That is about as long as the flow used a gateway after its restart under load. A relay that starts sets its clock by a few samples. Its neighbours took the error for slip, while it took its own first skews for real, so the two no longer cancelled.
This is inferred: the logs hold no skews, and a second run that traced them did not show the fault. In virtual time, a relay that starts beside a queue of 4 ms made delays 1.5 ms out in 9 of 10 seeds.

| rule | that test |
|---|---|
| a new link's skew of up to 5 ms is slip, also after a queue drains in its first 10 s | worse: 2.0 ms out in 12 of 12 seeds. The neighbour saw the queue come with no change of skew, and go with one |
| also, an asymmetry differs from the link's first by no more than its round trip explains | right in 30 of 30 |

Seed 3 of the check then had all six p50s within 0.45 ms, and all gaps within 1 ms. That is one run, and the fault was not in every run before. Its check of games' queues failed, as in the traced run without these changes.
Routing never reads the slip. A real standing skew under 5 ms now reads as none, and a clock that is over 5 ms out at a relay's start still passes for an asymmetry, with the note that says so.

**No fix exists for a tunnel that has always been longer one way.** Adding some time to one direction, taking it from the other, and setting the far clock back by as much leaves every timestamp the same. Only a clock that both ends share could tell the two apart.
