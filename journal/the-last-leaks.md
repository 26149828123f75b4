# The last leaks: swap, a stale seal, and a dead branch's lap

## Keys in swap

Only the packaged unit kept keys out of swap, by `MemorySwapMax=0`.

| option | why not |
|---|---|
| lock only the pages that hold keys | The libraries make keys on the stack and move them, so nobody knows all those pages. |
| `mlockall`, whatever the limit | It succeeds while the process is small, and a later allocation then fails. |
| **`mlockall` on fault, only where no limit applies** | chosen |

Asking with a limit of 0 lets the kernel say whether `CAP_IPC_LOCK` counts, which it does not in a user namespace. A daemon without a key locks nothing. What is left is the kernel's refusal, of which the daemon warns.

## A stale seal

Two leaks needed a host that changes while no daemon runs.

**A bound socket and proxy ARP.** When a guard fails the lookup of an IPv4 socket that names an interface, the kernel sends the packet on-link, just as for a new LAN. The seal guessed which it was from a route realm, from the source address and from whether it knew the port. With a `table` of the operator's, or without Neap's rules, a new address beat all three.
Now the host's own IPv4 packets pass only to a LAN that is listed, and the holder keeps a list while no daemon runs. The realm, its rule and the other guesses are gone, so a plain node with a range has no policy rule at all. The cost is that a new LAN inside a sealed prefix is refused for some milliseconds, or for as long as a daemon is frozen.

| option | why not |
|---|---|
| the holder runs `neap guard` on each change | Without `state_dir` that learns the prefixes from the kernel's routes, and after a flush would write an empty seal. |
| the holder follows all the time | Every listener slows each change of a route on the whole machine, and two writers would share one socket. |
| it follows addresses only | A container with a route to its single address would be cut off while the daemon is down. |

The holder knows that a daemon or `neap guard` runs because each keeps its call at the door open.

**A new default gateway** beside a lost network's router is a limit. An ICMP redirect changes a next hop with no notice, so a seal that passed only known routers would black out an ordinary LAN with two of them. A holder that listed new default gateways would only shorten the gap. It would also refuse a network whose own route has moved to that gateway, as with a new lease, just when the daemon is down and the operator needs to log in.

## A dead branch's lap

[Bug 20](bugs/bug-20-dead-branch-circles-at-hub.md) shows that the hub cannot tell a router that has the branch from one that sends it back. Refusing the branch would end the lap, and would leave a reachable network dark behind a dead standby, against Repair. It is in the threat model now.

## Listening sockets

Without nftables, an exit's client with a `table` of its own had a rule for each listening port, which it learned every 5 s from `tcp_diag`. One rule for each range of ports that no call gets unasked now does that, as it already did for callers inside a range. A new server answers at once, and there is no limit of 256. The seal still refuses a call from such a port.

That was wrong, and is undone. Those rules matter only where there is no seal, and there any program that bound an outside address and a port like 5000 called past the exit. Having no such rules would end the leak too, and would lock SSH out of a host whose kernel lacks nftables. So the rules are for listening ports again. Only a program that shares a listener's port, or takes it within 5 s of its closing, can call from one.
