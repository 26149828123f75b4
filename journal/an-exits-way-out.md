# How an exit knows that its clients have a way out

A lookup knows nothing of the firewall's marks or translations. Counting the clients' marks ([861](bugs/bug-861-exit-with-tproxy-never-withdraws.md)) had one flaw: an exit that has withdrawn gets no packets, so every wrong verdict lasted. Four bugs followed from it, and each fix added a threshold, a decay or a timed trial.

| option | outcome |
|---|---|
| Return on trial at each change of the firewall | Built before. It lost 97% of the pings beside a busy firewall. With rests it lost 94 of 600, and a real mend waited up to ten minutes. |
| Let old counts fade | Built before. After a quiet minute, a route for 3% of the packets withdrew the exit. |
| Never withdraw a sole exit | Dropped on paper. Two doubtful exits would have to agree on which stays. |
| Show the firewall a packet | Chosen. |

The exit writes a call from each client into its TUN device. Its own chain, the last before routing, notes the mark and the destination, and drops the packet. That needs no client, no trial and no notice of a change, and covers maps, the legacy iptables and proxies.

The rule is now that an exit stays while a mark that has served its clients has a way, or one of those clients' probes has. The counts only say who the clients are, and add ways. The trials, their rests and the fading are gone.

**Cost.** Up to 384 probes every 5 s, and each second while a change of marks could bring the exit back, which counters in `prerouting` see. An exit no longer withdraws for the loss of a way that web traffic does not take, or that only some of its clients take.

A tester, a Claude model, broke the first version twice. Where no probe has a way, clients that had moved to another mark were outweighed by the old one's history, so shares now count only beside a mark that probes get. And a new exit with a dead way for only the web withdrew, so a third probe stands for other ports until a packet has passed. The first of those mends bred two bugs, and gave way to [one rule](bugs/bug-1099-a-trickle-keeps-a-dead-exit.md).

One guess is left. An exit that refuses web traffic, and has passed no packet yet, looks like one whose VPN is down from the start. It withdraws for a while: `and_before_that_too` in `usage.rs` is expected to fail.
