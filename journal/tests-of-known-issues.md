# A test for each known issue

Many entries of [the known issues](../docs/known-issues.md) had no test, so nothing would have shown that a fix works. Each new test asserts the right behaviour, and is expected
to fail with that one assertion's message. It first runs a control without the trigger, whose failure fails the test. Leaks, policies and protected flows are not covered here.

## Data unread at the exit (bug 805)

A stop waited for the neighbours' answers to its pause, and took it that their data had been read by then. But data that is in another receive queue can be behind the answer.
The stop now also waits until all that arrived before the answers has been read, within the 100 ms that it already gave the paced queues.

| data is read late by, ms | 20 | 90 | 300 |
|---|---|---|---|
| packets lost before, at 500 a second in virtual time | 7 | 42 | 147 |
| after | 0 | 0 | 97 |

A wait of a whole second was not built, as the stop's other stages can already take 7.5 of its 8 s. Whether this was the rare loss on overloaded real hosts has not been measured.

## Other findings

- **Bug 806, open.** A control failed. A tunnel that drops three quarters of one flow is found lossy and left. Padding then passes, the route returns 7 s later, and the flow loses again. It is sound 20 s after the fault began.
- A bucket of 10 s already draws back a load of twice the policer's rate. The page said 12 s.
- What was left of bugs 302 and 401 still shows, and was missing from the page.
- The group that closed every 150 s had been mended, and its entry is gone. `a_group_along_a_chain_of_gateways_stays_open_until_its_far_member_is_near_again_or_gone` covers it.
- A leaf's loss in a gateway's restart came in 6 of 96 restarts that followed one of the other gateway, and in none of 96 without. Our first test showed it in only 2 of 21 seeds.
- A tunnel that is cut every other second drew no traffic back after its first 10 s. One that drops only its data does.
- The ring with a queue of 1.8 s was in time in all of 200 draws, with 9.6 s at worst. Its test has a deeper buffer.

## The tests

The entries are those of the page at that time, which has since been [grouped by cause](known-issues-by-cause.md). Each test is given by its message, which follows `known issue:` in the code. Those with a star are older.

| entry | test, or why there is none |
|---|---|
| Repair over 10 s | a collapsed uplink passes for failed tunnels\*; a sudden flood passes for a failure\*; a repair's requests wait in a deep queue |
| loss of 50 to 55% | a loss of just over half is left late; repair in heavy-loss-in-long-bursts\* |
| a damaged or partly lost flow | one flow's trouble is lost in its stream; padding clears a tunnel that drops only one flow |
| full protected packets | a full packet and its copy both go in pieces |
| out every other second | a sound second passes for a recovery |
| a cut after two outages | a cut passes for another burst |
| one provider's failure | tunnels without bind cross providers\* |
| a lossy tunnel between gateways | a group hides the loss between its gateways |
| a card that drops some frames | each retry is as patient as the first |
| harsh networks | a promise is broken\*; routes flap\*; flows swing back\*; flows stay in a full queue\* |
| a worse path for a minute | the hold keeps flows in an overflow\*; a first measurement misses other people's traffic\*; small packets wait a minute to return to a hole\*; room cannot be proved in time\* |
| a detour's failure | flows overflow the vector until they have a new detour |
| a millisecond slow | the cost leaves out a packet's time on the line\*; the cost leaves out a short queue\*; room is believed to be taken\* |
| very busy hosts | a stall passes for a failure; a slightly busy spell leaves a price\*; a short stall moves traffic for a minute\* |
| trouble at a shared uplink | a collapsed uplink passes for failed tunnels\* |
| a sound tunnel is avoided | a spell of loss passes for a policer; a new policer bars its tunnel |
| priced as lossy | a tunnel's price outlasts its heavy loss; a pause passes for loss |
| slow TCP | TCP loses too little to show a policer; a spell's end passes for the cuts' success |
| a return to a policer | a refilled bucket passes for room; a first long burst passes for a failure\* |
| traffic that would fit | a claim's train overrates a shaper\*; only traffic finds a limit on larger packets; a varying line is paced under a load that fits\*; a host's limit outlasts the surge; a line that has grown stays unused\* |
| priorities | an uplink is divided without regard to priority; a line that under 400 kbit/s overflow is not paced\* |
| a tenant's flood | an uplink is divided without regard to tenants |
| measuring | a train overfills a shallow queue\*; a fast spell of a line passes for room\* |
| an overloaded relay | a host sheds blindly until its senders are paced; each test of a host's limit makes it shed\* |
| a flooded host | a flooded host suspends sound tunnels. That is the simulator's host, and the cause on real ones is not known |
| its counters | none: [the kernel keeps no sizes](bugs/bug-506-drops-count-datagrams.md) of what it drops |
| a restart with 4,000 peers | packets wait for every neighbour's key exchange |
| with 100,000 prefixes | the directory is built before the first packet. It measures real time, so only `scripts/soak timed` runs it |
| either after a crash | none: it is the time of key exchanges and the kernel's audit, which virtual time lacks, and no aim has been set for it |
| a sole relay's restart | nothing holds the packets for a node beyond |
| beside a dead neighbour | safe restart needs that wait, so a plain test pins it: `an_orderly_restart_waits_one_round_trip_for_a_dead_peer_and_a_crash_three_seconds` |
| a file system that hangs | a renaming that hangs holds up the exit\* |
| detoured flows in a restart | a detour outlives its tunnel\* |
| a restart on an overloaded host | a daemon exits with data unread |
| its stale drops, and the one loss of bug 675 | none: they have no recipe and no known cause |
| a far sender | a stale route passes for the way back\* |
| catching up | catching up overfills a nearly full tunnel; lines count on the same room\* |
| anycast connections | running connections wait with the new ones\* |
| a leaf in a gateway's restart | a gateway's restart strands a leaf's packets |
| an undone drain | the hold outlasts a relay's drain\* |
| leaves' cold start | the first detour to a leaf waits for its list |
| 5,000 nodes | flows stay in a full queue at peak; a site's death is repaired slowly. These show like symptoms on 60 and 120 nodes, and a common cause is not proved |
| a thousand daemons | a crowded host repairs slowly, on 50 simulated nodes |
| flaps, slow flows, the slow start and the broken Repair at those sizes | none of their own: a run takes a whole machine for minutes. `scripts/bench-fleet` measures the daemons |
