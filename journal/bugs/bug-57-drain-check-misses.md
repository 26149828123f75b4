# 57. A drain's check missed some traffic, and blamed other traffic

Fixed; the last part by [a rehearsal](#a-rehearsal). Found by the review of 0d14617, by a model that had not written the code, and in [a safe drain](../safe-drain.md). Unless another file is named, the tests are in `operate/drain_checks.rs`. Each failed before its fix.

**Tunnels that are down.** A neighbour's name matched only tunnels that were up, so one that came back was undrained. It now matches each tunnel's last neighbour, which the state keeps, and the other tunnels to the same key (`a_neighbours_name_stands_for_its_tunnels_that_are_down_too`, in `operate/draining.rs`).

**A peer with its neighbour's name** hid the other tunnels to that node, as a tester found, a Claude model. A warning came first, which was no fix. The name now stands for all of them, and `--only` picks the one. The manual of 0d14617 lets either column of `neap peers` name a tunnel, and this way traffic leaves under both readings; a refusal would have broken both. The control socket still takes the peer first.

**Anycast addresses and shared networks.** Only relayed traffic was counted. Each node that has traffic with the drained one is now asked which node would serve those prefixes next, and both directions are placed on the way there (`node/heirs.rs`, `map/shared.rs`). Running connections count too, as they move at the reboot.

**Another drain at the same time.** Two relays that each counted on the other both passed, and were both left drained with traffic passing. Drains now take turns, which the reachable node with the lowest id keeps for 5 s at a time (`map/turn.rs`). Reserving just the tunnels that a drain needs would let more run at once, but can deadlock, and asks hundreds of nodes. My first two tests passed on the old code, since one check happened to finish first.

**An old measurement.** A line that had once been wide enough was trusted. The 32 tunnels that would gain the most are now measured again.

**Overload elsewhere.** Any tunnel whose load and loss rose during the watch undid the drain. The first fix wanted both ends of a sender to match, and a tester, a Claude model, showed that it missed traffic that moved to another gateway. The second wanted either end, and another tester showed that any overload of the same ingress counted. Now one end must match, and the other must match or share a prefix with the one that it had.

**Cost.** Drains that are started together run one after another, some 8 s each if they move traffic. A check takes longer by its measurements. The drain of a node with shared prefixes takes a census, and may be refused where it passed. Three errands are new, which 0d14617 refuses: its traffic is then named as not counted, and it keeps no turns.

**Open for a long time: a shaper with a large bucket.** A measurement lasts milliseconds, and a bucket of 1 MB lets it through. `--check` then says that the traffic fits, and the drain itself finds the loss and undoes itself. `a_shaper_with_a_large_bucket_fails_the_check` checks the second, and is expected to fail for the first.
No test of bounded length can do it for every bucket: until the bucket is empty, such a line behaves exactly like a fast one. And one that empties it overloads the line as the drain would, for the traffic that is on it already.

The bucket need not be large. With 10.8 Mbit/s of anycast traffic and a standby behind a shaper of 4 Mbit/s, the check refused at 4 kB, and passed at 8, 16 and 32 kB (one run each). Longer trains were tried by measuring further than the check needs, on that shaper with buckets of 8, 16, 32, 64 and 256 kB (one run each). Up to 13 Mbit/s found none of the five, and the shaper dropped nothing. Up to 50 found that of 8 kB, and up to 200 only that of 32 kB.
Those two passes made the shapers drop some 1,700 packets, which on a used line would include its traffic's. A check that overloads lines and still misses most buckets is worse, so it stays as it is.

## A rehearsal

Longer trains failed because they are still bursts: they overfill queues, and carry few bytes. What empties a bucket is the drain's own load, for long enough. So `--check` now sends that: filler that brings each taker up to its new load, for 3 s. Where the traffic fits, nothing is overloaded at all. Where it does not, the test ends two or three windows of 200 ms after the link falls behind.

| option | against |
|---|---|
| always answer "unknown" unless traffic has shown the rate | true, but it is the answer for every idle standby, which is the usual case |
| a ramp | it rises gently from a limit that is already known, and here there is none |
| rehearse before a real drain too | 3 s more for each drain, which watches its real traffic anyway |
| **rehearse in a check, and say what is left unknown** | test traffic is bounded, so only up to some 30 Mbit/s can be tried for the full time |

A rehearsal leaves half of the node's allowance to routing. What it could not try is named, and the answer then begins "it is not known". The exit status stays 0, since the manual promises 1 only for traffic that would not fit, and every large drain would otherwise fail its check.
A bucket that outlasts 3 s of the load passes still, and the answer says so.

In virtual time, policers of 4 and 9 Mbit/s with buckets of 20 ms to 2 s were found within a tenth under a load of 11, on five seeds each, and a line of 12 passed. On real daemons the shaper with 1 MB is refused by the check.
The query that made a node of 723cb1e measure is gone.
