# Bug 640: leaks when another program flushes what Neap wrote

The known issue said that any two of rules, routes and firewall table leak when flushed together. That was two faults.

## Rules and routes, with the firewall intact: mended

The kernel empties its cache of routes [only after it has unlinked a rule](sealing-exits.md#both-defences-at-once). With the exit's routes gone, the gate's deletion opened the way to the default route, which was still cached with the realm that the seal takes as proof.

A second copy of all the rules had been thought necessary. One refusal at the end of our IPv4 rules does the same, with a jump past it for each of the exit's holes. With the gate no lookup reaches them. A flush deletes the gate first, so the cache is empty of realms before the refusal goes.

| one socket sends as fast as it can | flushes | packets in the clear |
|---|---|---|
| routes, then rules, before | 100 | 127 |
| the same, now | 375, in 15 runs | 0 |
| the refusal and the exit's lookups are deleted first, and the gate after them | 25 | 43 |

The random test of leaks then held on 41 seeds, once each, among them the four that had leaked. The new test also passed on Debian's Linux 6.1.

The last row is **755**, and stays. It needs no flush of routes. Whichever rule is the last to keep lookups from the main table must also give the proof, as it cannot know that the others are gone. No rule helps, and at postrouting the seal cannot ask IPv4's rules.

## The firewall table with either: left

This hits every host, not only an exit's client: a test now shows it on the wire for a plain prefix. With both down, nothing of Neap's is in the packet's way, and the daemon hears of a flush only afterwards. So only a third defence could help. The first two below were tried in a bare namespace, on Linux 7.3 with nft 1.0.6.

| third defence | why not |
|---|---|
| A second table with the `owner` flag | It survives `nft flush ruleset`, but a saved ruleset then fails to load. A name that ends in a space mends that, as the saved text names another table. But with either name `nft -j list ruleset` breaks off at the flag, which would break every program that reads JSON. It also goes with the daemon, which is when the gap is long. |
| IPsec policies that block each prefix but by the TUN device | IPv4 was right. IPv6 was refused by the device too, as its lookup does not name the interface. They would also compete with the operator's IPsec. |
| A filter on each interface's egress | Not tried. A new interface has none, and the seal would have to be written a second time, without its sets and route lookups. |
| A pinned BPF netfilter link | Not tried. It needs Linux 6.4, `CAP_BPF` and the same second seal. |

The last two are possible, and large. Neither ends the kind: who may flush a firewall may delete those too.

## The refusals that stay

Each was looked at again, and each now has a test that is expected to fail. Every fix that was found trades the refusal for a leak or a black hole.

| issue | why |
|---|---|
| A dead branch's lap | Only a packet shows what the router does with it. |
| An announced address without nftables | No routing rule tells an answer from a call from the same port. |
| Calls from an uplink's address, with the operator's `table` | There is no gate, so they look like those of a socket that connected in a gap. |
| A withdrawn prefix without `state_dir` | A dead standby may own it too. |
| One after 256 more withdrawals | A record is bounded. A higher bound would only move the limit. |
