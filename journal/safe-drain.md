# A safe drain

## The problem

10 Mbit/s crossed a relay whose only way round carried 4. `neap drain` said "drained", and 63% was lost from then on. The sweep had predicted 0%, since the way round had never been measured.

## How to know beforehand

Only the last was built.

| option | against |
|---|---|
| drain, watch, and undo | customers pay for the question, and it cannot just ask |
| have each ingress claim room for its way round | the truest answer, but a new negotiation in every ingress, which nodes of 723cb1e lack. Its grants would keep out real detours |
| run the simulator | it would have to be part of the daemon's package, and start the whole network for each question |
| **place the relay's senders on a census, and measure what that needs** | it is a model: paths before and after the relay are inferred |

An unmeasured tunnel is first hoped to have room. Those that the placement uses are measured, and it is made again. Placing 2,000 senders on 14,400 directions took 0.9 s on a busy machine.
In the case above the drain is refused, and nothing is lost. With the relay alone upgraded that took 2.9 s, and a drain that fitted took 8.0 s in all.

Nodes of 723cb1e take no errands, and an upgrade is just when nodes are drained. They do measure for a detour's query, so that is sent instead, and the next census has the result. It is only the second choice, as it measures every tunnel on the way too.

## A measurement is not enough

A shaper of 4 Mbit/s with a bucket of 4 kB measured 6.0. A policer of 7.2 Mbit/s measured over 150. So the drain also watches afterwards, and undoes itself.

At first one clean look, 2 s after the move, ended the watch, and the policer passed. The tunnel's loss then read 3.7, 12.5, 5.9, 4.5 and 21% in looks a second apart, and in one look the traffic had gone back to the drained node.
Now harm in three of six looks counts. Counting packets at both ends would be exact, but nodes of 723cb1e cannot be asked for that.

## Guesses in a sweep

A direction that was taken to be like the other was not marked as a guess, though uplinks are often lopsided. Marking every unmeasured direction would leave fast tunnels guesses for ever, as they only get a lower bound.
So the scenario carries that bound, and a row rests on a guess only where it puts more on a tunnel. In the case above the sweep says `unknown`. After `neap measure --sweep`, which took 1.2 s, it says 48%. That is still under the real loss, by the shaper's bucket.

## Traffic that is moving as it is counted

With five real daemons on one or two crowded cores, two of 48 runs of the tests got a wrong figure. Their two ways differ by less than the noise, and the route had just moved to the narrow one.
Once the answer was "short by 4.4: offered 12.4, and carries 3.9", as what was there already did not count. Once it was "offered 16.7" of 11.2, as traffic that had just moved counted on both paths.
A shortage now includes what is there, and stands only once two looks a second apart agree. Neither fault came again in 100 runs.

In four of those the test of the policer failed for the same noise: all traffic had left the relay before it was drained, so the drain rightly succeeded.
