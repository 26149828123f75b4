# Leaks at a gateway, a device that persists, and whose a prefix is

All of these were found by running the daemon as an operator would. Figures are from namespaces on a shared 32-core VM with a load average of 50 to 130.

## What comes out of the overlay must not take the default route

A gateway handed every packet for its `announce`d prefix to the kernel. With the LAN down, or for an unused part, the kernel sent it up the default route in the clear.

| option | verdict |
|---|---|
| Deliver only where a mirror of the host's routes has a way | It leaks from the failure until the notice is read, and breaks prefixes that exist only through DNAT. Not built. |
| An `unreachable` route for the prefix in the main table | No race, but it also binds the host's own traffic. A cloud host that announces its VPC, which it reaches by the default route, would lose DNS and SSH on upgrading. Not built. |
| `iif neap0`: the main table without defaults, then `unreachable` | No race, but replies to a port forward from the Internet come out of the overlay too, and must take the default route. Not built. |
| The same, but then a table that has only the announced prefixes | No race, only the overlay's packets, only those prefixes, and two or three rules however many there are. Chosen. |

The rules stand last before the main table's, so that an operator's own policy still comes first. A node that announces nothing has none.

Withdrawing a lost network made a new leak, at the *sender*: a withdrawn prefix lost its guard. Keeping guards after every withdrawal would leave a corrected slip
in force on all nodes for an hour. So a record has one bit, "something is suspended", and what vanishes from such a record stays guarded. A list would not fit the parts that older nodes check.

"Lost" needs a memory. A prefix that never had a route may be translated, and is announced as before. The first plan was to remember the longest route ever seen, but then
one container's passing /32 would withdraw its LAN for good. Two ranks are enough: a wider route to the default gateway, and any other.

A sender and two gateways, 300,000 to 400,000 datagrams to a used and an unused address, through 12 LAN failures, three SIGKILLs, three reloads and a deleted rule; one run each:

| build | overlay packets on the three uplinks |
|---|---|
| 1788d2f, whose standby never took over | 50,002 |
| this | 0 |
| this, with a relay of 1788d2f | 0 |

A first version read the tables at most once a second, and a failure just after a read waited: 0.85 s in one trace. An interface's failure is now acted on at once.

The sender then always moved within 1.2 s, yet under heavy load some pings stayed unanswered for seconds. The first guess, a slow bridge in the test's LAN, was wrong. A capture showed the standby forwarding without
its NAT. When it had failed earlier, it had installed its own route to the other gateway while a late forwarding thread still delivered. Those packets went straight back into the device: 5 to 650 for each gateway in a run of 12 failures, counting harmless ones.
That taught connection tracking the wrong way, and worse, gave such a packet a new trail, so that it could meet a relay twice. Now a prefix that a node withdraws is vacant there for 2 s: the host refuses it, and the ingress drops it, also
under another node's wider prefix. `suppress_ifgroup` on our rule would do the same in the kernel, but not behind an operator's rule for `table`, and it would break hairpin NAT for good.

After that none went back in 36 failures. A release build's standby answered within 0.04 s in each of 28. With four such networks and a debug build on eight crowded cores, it took up to 5.4 s.

The test with a flood found one more leak. An address that a reload added became the source at once, and the far host answered it by its default route, as it had not heard of it yet. So a new address is the last choice for 3 s.

## A deleted rule

Putting the operator's rule back leaves a gap, and deleting it is the documented way back to babeld. A warning alone still leaks. So once such a rule has been seen,
two of ours stand behind it: the main table without its default routes, then ours. babeld's routes win, and the default route does not.
Rules of our own that are deleted come back at once, but a second time only after 200 ms, or `while ip rule del ...` would never end.

## The device

nftables stores `iif "neap0"` as an index, so the device must persist. Its routes must still die with the process, even on SIGKILL.

- Nexthop objects vanish when the carrier does, and need no sysctl. But `ip route flush proto 78` fails on IPv4 routes that use one (EINVAL), and they need Linux 5.3. Dropped.
- `ignore_routes_with_linkdown` on the device, which BIRD 2 honours too. Chosen. It costs the unit `ProcSubset=pid`.

The kernel handles a lost carrier up to a second late. Until then packets are dropped in silence, where they used to be refused at once.
A persistent device without an owner may be attached to by any user. `tun-rs` 2.8.16 passes `TUNSETOWNER` a pointer instead of the value, so that call is ours.

## Dumps

The guess was that checking `NLM_F_DUMP_INTR` would do. It does for interfaces, but an IPv6 route dump starts again from the root when the tree changes, skips as many entries as it had sent, and sets no flag.
Dumping twice does not help, as the same entry at a datagram's edge is skipped again. With 1,000 routes and one being added and deleted, 1788d2f withdrew some within seconds.
Now a second socket listens during the dump, and after a disturbed one only notices remove a route.

## Whose a prefix is

Other nodes could not tell an address from an announced /32. Marking addresses inside the list, by order or by repeating them, would pass through older relays,
but breaks at 1,024 prefixes. The mark is therefore an item after the list, which an older relay drops. A record without it neither excludes nor is excluded: taking its hosts for
addresses would black-hole anycast in a mixed fleet. A node that sees its address claimed issues its record anew, so that stripped copies from the time of the upgrade are replaced.

`may_announce` could list every node's addresses, but then each new node would change all 900 files. `by_id` keeps that to nodes with networks.

A dead node's guard under a live prefix used to be deleted, late. It now stays, behind a route into the device, so it is there again when the wider prefix goes.

## Libraries looked at

| library | finding |
|---|---|
| prometheus-client 0.26 | It writes only OpenMetrics. `promtool check metrics` then finds no help for any counter, and `neap metrics` would change format under its readers. It would replace 25 lines with three more crates. Not taken. |
| cargo-about 0.9 | Offline it prints `Copyright (c) <year> <owner>` for boringtun, the very notice that was missing. It takes 32 s a run and over 2 minutes to install. Our script takes the holder from the sources, and fails on a gap. |
| cargo-deb 3.8 | It builds a package, and would replace about 25 lines of `build-deb`. The man pages, completions and notices would still need the script, and every builder one more tool. Not taken. |
| cargo-deny 0.19 | Licences and sources work offline, but it is not in Debian 12, and its advisories need a Git host. `scripts/audit` makes those two checks in 4 s. Nothing in CI checks advisories. |
