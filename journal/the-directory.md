# The policy as the fleet's directory

## The problem

One new server needed a new file on each of its 15 neighbours, and a new key took four steps on as many hosts. Keys from end to end, found tunnels and pools all need every node to know the fleet. Release 0.4.1 refuses a policy with an unknown key, so all of that needed a second format.

The hard part is a circle. The policy travels through tunnels, and now says which tunnels there are. A node with an old disk or an empty one may have no tunnel in common with anyone.

## How the policy crosses where there is no tunnel

| option | why not, or why |
|---|---|
| Seeds are ordinary links that the router never admits | It reuses the most. But the restart gate waits for silent links, every table shows them, and a stranger's address would become an endpoint that the host leads past the overlay. Only weighed, not built. |
| TCP beside the UDP port | Firewalls open only the UDP port. |
| A stateless exchange, encrypted to the caller's key | It would survive the rotation of every seed's key, but is cryptography of our own. |
| **Visits:** WireGuard sessions with a marked byte, outside the router | Chosen. They share the fetching and the rates with links, and touch neither dialers nor the core. |

I first meant to tell visits from tunnels by the session index. A hub with 4,096 peers uses every value of that, so the mark is in WireGuard's reserved byte.

Who calls was the other question. "While any tunnel is down" makes a dead site's neighbours all call. "While no tunnel is up" misses two outdated nodes that still have each other. Of any two parts of a fleet, one has at most half of its nodes, so that is the rule. It first took one look, and in one seed of 40 a neighbour's restart made two nodes of four call. It now takes two.

A node also calls back whoever dials it without a tunnel. That brings a new fleet up as a wave, and recovers a node that knows no current key. What remains is a node that nobody can call, with an empty disk, all of whose seeds have new keys. It needs its new file.

## Size and time

All figures are from the optimised development profile, on a machine with a load of 100 or more on 32 cores. [The manual](figures-before-0.5.0.md#the-directory) has the final ones.

| reading a directory, ms | 900 nodes | 5,000 | sent, kB |
|---|---|---|---|
| format 1, which has none | 7 | 46 | 10; 63 |
| first try | 42 | 178 | 72; 429 |
| keys not checked again, as they are signed | 35 | 148 | 72; 429 |
| and DEFLATE level 2 | 15 | 94 | 77; 455 |
| level 1 instead | 14 | 92 | 82; 466 |

I had guessed that the check of the keys was the cost. It was the compression of random Base64.

Two costs showed only on real daemons: 30 of them, in a directory of 900 nodes, with three edits each.

| | an edit is on all 30, s | a daemon's memory, MB |
|---|---|---|
| format 1 | 0.1 to 0.2 | 5.0 |
| the whole file at each edit, parsed at once (f908d007) | 1.0 to 1.3 | 12.9 |
| only the changed lines, parsed line by line | 0.3 to 0.4 | 8.2 |

A revocation had become six times slower, so a node now sends only the lines that differ from its last policy. The result is checked by its signature, so the change itself needs no trust. DEFLATE's dictionary would not do, as it has only 32 kB. Much of the memory was the parser's tree, which the allocator kept.

## What went wrong

- **Files without any peers** broke scripts that wait for a new fleet's nodes to meet, and only then apply. A fleet's very first files have their peers again. A node that is added later meets the others only through `neap apply`, which is the point of the design. So a script that reloads the neighbours and waits before it applies must swap those two steps. `a_stolen_key` in the tests of the runbooks has that order.
- **Keeping a file's peers unless the directory knew their keys** would have left a removed node's key valid in old files. The directory now replaces all encrypted peers.
- **A new `endpoint` restarted the tunnel,** and lost 150 packets, even when the peer was there already.
- **The first apply took 8 to 18 s** on a node without a tunnel. Each census that had nobody to ask still put the next one off by a second.

## Identity

Revoked keys were worked out anew from the inventory at each run, so an edit could free one. They now accumulate, in the ids file and in the policy, and only the id that had a key gets it back. A node's keys follow it to a new id.

A leftover policy could outrank a later one, as versions began again at 1. A signed date of birth would order two lineages, but offers are compared by version alone, also by 0.4.1. So a policy that is taken up again starts at the Unix time, and a node without `policy_keys` sets every policy file aside.

Whether a node has left is read from the policy in force, and not from the difference between two. So it also holds on a node that was away. The price is that a node outside the inventory raises no alert when it dies.
