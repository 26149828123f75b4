# A range only adds protection (bugs 1700 to 1712)

## The problem
[A range was one more wanted prefix](declared-ranges.md), and whatever lay inside it was dropped as redundant: a boot's guards, the policy's list, and withdrawn networks. That is true only while no route of the host's lies between the range and the prefix. And as the host could not tell a range from another node's prefix, it guarded a gateway's own summary against it.

## The design
`Declared`, in the `packet` crate, says what a range leaves to the host: its routes that are at least as long, and its announced networks that it has never had one route to. Prefixes are guarded as if there were no ranges, and share a range's routes only where a running daemon sees that this comes to the same. A piece of a range is *bare* if no node has the same prefix, and only a bare one gives way.

| choice | other option | why |
|---|---|---|
| Leave out an announced network only if the host has never had a route to all of it | leave out every announced network | A gateway whose LAN goes down would send that LAN's traffic by its default route, which 0.5.0 did not. |
| At a boot, a guard for each known prefix | guards only under the routes that the last run saw | DHCP may bring a new route, and a host without nftables has nothing else. |
| In a table of the operator's, pieces around the host's routes | `throw` routes | A `throw` would also cut a hole into another node's prefix around it. Pieces were there already. |
| A withdrawn prefix keeps its guard only under a route of the host's | always keep it | Containers that come and go are what ranges are for. A route that the host gets after the withdrawal therefore takes that network, as it takes any unused part of a range. |
| A seed inside another seed is the node's own network | a new key; pieces in the file | A daemon of 0.5.0 refuses an unknown key. Pieces would hide a route of the host's that is longer than the range, as the daemon would not know the whole. |
| Every file has today's ranges | keep a file while its seeds stay | A rebuilt node would leak each network that came after its file. The plan shows such a change as needing nothing. |

## The test
`range_laws.rs` draws a host's routes, ranges and table, and plays each host twice, with its ranges and without. It sends real packets while the daemon runs, with only the seal left, and after a boot. What leaves must differ by exactly what a slow model of the rule stops.

On further seeds it found a lock-out that the first fix had left. A gateway had a LAN in its summary, and a wider route to its default gateway. That route counted as one to the whole summary, but the seal does not take it for a way there. Such a route now counts only while the host has had no direct way to any part.

Its model was wrong at first: with a table of the operator's, the seal lets a wider route in the main table pass, since deleting the rule is how such a host goes back to another daemon. That is so with or without ranges.

## What is left
At its very first boot, a host with a table of its own has seen neither its LANs nor its routes. A range around them hides them from when the operator's rule is added until the daemon starts.

The seal still covers such a table only once the daemon has read the operator's rule. Sealing it earlier would cut off a host that uses another daemon's routes until it adds that rule. The seal could follow the rule at once if it asked the kernel where a packet would go by its destination alone. That was tried with `fib daddr oifname`, which nftables refuses at both hooks that the host's own packets pass. `a_rule_for_the_table_seals_its_prefixes_at_once` is expected to fail.
