# A policy's guard locked out a branch that called from its own LAN

**Found by** the independent check `policy` of 0.4.0, by a model that had not written the code.

**How it showed.** The hub had the policy first, and the tunnel never came up. [The journal](../policy-leaks.md) had called this a price of bug 744's fix.

**Cause.** Tunnels passed only the guards around known addresses of peers, and the guard blocked the handshake that would have made this one known.

**Fix.** While a peer without an endpoint is down, the tunnels' datagrams look in the bypass table for every listed network that no node serves. For a peer that has never called, that includes lost nodes' networks, also without a policy. All other traffic stays refused.

**A wrong guess.** At first the branch's LAN was routed into the overlay for up to a second after it joined, as its address became certain only at the next review. That review now comes at once.

**Test.** `a_peer_that_calls_from_inside_a_listed_network_joins`.

**Cost.** Such a hub has two more rules, and a route for each such network. A first call in the 4 s after the hub's start waits until they are over.

**Since then** the branch's network is routed too, by [the fix of bug 1043](bug-1043-reached-peer-lifts-guard.md).
