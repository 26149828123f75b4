# 57. A drain's check missed some traffic, and blamed other traffic

Partly fixed. Found by the review of 0d14617, by a model that had not written the code, and in [a safe drain](safe-drain.md).

**Fixed: tunnels that are down.** A neighbour's name matched only tunnels that were up, so one that came back was undrained. It now matches each tunnel's last neighbour, which the state keeps, and the other tunnels to the same key. `a_neighbours_name_stands_for_its_tunnels_that_are_down_too` failed before.

**Changed, with no test of its own: overload elsewhere.** Any tunnel whose load and loss rose during the watch undid the drain. A tunnel now counts only if its sender lists traffic with an end in common with what the drain moves, or does not answer.

**Not reached.** The check still leaves out shapers with large buckets, anycast traffic, and another drain at the same time. It also trusts an old measurement that is wide enough.

**The fix under test.** A new tester, a Claude model that had not written the fix, found that the first version, which wanted both ends to match, passed a drain whose traffic moved to another gateway and was lost there. Only the tester's script shows that. It also found that a peer which has its neighbour's name hides the other tunnels to that node; the command now warns of them.
A second tester showed that an overload on another tunnel of the same ingress still undoes a harmless drain.
