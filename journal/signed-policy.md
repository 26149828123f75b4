# One signed policy

A stolen node stayed in the network because one of its peers missed a reload, and nothing showed that. One new network rewrote every configuration, since each ended in the same `may_announce` table.

Only the chosen design was built. The other options below were dropped by reasoning, not by measurement.

## Where it travels

| option | verdict |
|---|---|
| In the reliable stream, or as errands | Both need an epoch. A node would have to admit a neighbour in order to learn whether it may. |
| Each node's version in its record, for confirmations | Every change would make every node fetch every record. |
| **Frames beneath the routing protocol, and a summary on each opening greeting** | Chosen. The summary costs no round trip in a restart, cannot be stale, and its absence shows a node that follows no policy. 0.3.0 skips the frame. |

Refusing a neighbour is only withholding its greeting, so the core has no new state. Revoked keys and interfaces are taken out of the configuration, as by a reload.
Confirmations come by census. 0.3.0 drops the new fields as a relay, so the nodes that are left are asked by errand, which also gives the reasons.

## What a starting node can know

A dead peer and a peer that is cut off look the same, so a node that only the stolen one answers must either hang or admit it. It admits it after 3 s (bug 629, open; [narrowed since](policy-leaks.md)).
A quorum would hang a node with two peers and one dead. Policies that expire would stop a fleet whose administrator is away.

The protection is therefore on the other side: a node that has a revocation begins no epoch with one that lacks it. Without that rule, the tunnel to the stale node came back before a policy of 200 kB had crossed it.

The price is 3 s more for a start after a crash, if any peer is dead. A node with a wrong key also stays out once anything is revoked.

## What the tester found

| bug | wrong guess | now |
|---|---|---|
| 625 | The tunnels to a revoked node could be derived from the inventory each time. Tidying the inventory reopened them, and the node came back under another id. | They are carried from policy to policy, and reopening one needs `--reinstate`. |
| 626 | Only taking a prefix away cuts it off. A longer prefix at another node does too. | It needs `--force`. |
| 627 | Guards need only be kept. A blank node never had them, and sent the revoked network's traffic by its default route. | The policy lists those prefixes. |
| 628 | After an orderly restart 0.1 s is enough. With a gap of 3 s, 43 to 48 of the stolen node's packets arrived. | After a gap of over 1 s, the peers that were up get the whole wait. |
| 630 | Of two files with one version neither is behind, so both may be admitted. | One that lacks a revocation is refused. A later version still crosses the tunnel. |
| 631 | A later policy undoes any earlier one. A network around the endpoints of `interface` tunnels ended them, and stayed guarded as its owner was unreachable. | Taking a network from an unreachable node lifts its guard. For the outage itself, see below. |
| 632 | A node with no policy yet can work like one that follows none. It carried traffic between tenants. | It announces only its addresses. |
| 633 | The fix of 630 only closes a tunnel. It also hid the other side from the census, so a later policy lifted the revocation with no option and the words "changes only the version". | `neap apply` asks the nodes at the edge for conflicting peers. For a real partition, see below. |
| 634 | The fix of 631 can set the owner's record aside, as `neap forget` does. A node then forgot itself, and `neap apply` called it unreachable. The old record also came back with the route, and 3 of 8 fleets were still broken 8 s after the undo. | The taken networks are remembered instead, and 16 of 16 recovered. |
| 635 | The prefixes of 627 can come from the inventory. They leaked again once the node had moved to `revoked_ids`. | They are carried from policy to policy. |
| 685 | Before a first policy there are no tenants. A fleet that had them in its files needed `--force`. | Their digest is compared with the policy's. |
| 686 | The fix of 632 can leave a node's own addresses in use. Those may be tenants' too, and 3 of 3 pings crossed. | Until a policy comes they are in a tenant of their own, which reaches nothing. Keeping the tenants in the files was dropped, as those go stale. |
| 740 | "Restart without `policy_keys`" says how to drop a policy. With only that line deleted, a ping crossed between tenants and the networks were gone. | The guide says to write the files anew, which kept both. [The mistake is now refused](policy-leaks.md). |
| 741 | A higher `version` makes up for a lost `--out`. The prefixes of 635 were lost with the words "changes only the version", and a blank host sent their traffic by its default route. A node that had slept through a lifting stayed cut off. | The advice is to restore the file from a node, and forgetting such prefixes needs `--force`. |
| 742 | After 720, `--reinstate` still overrides a conflicting policy. Its holder refused the file, and stayed cut off. | That is a cut-off, so it needs `--force`, and the message gives the remedy. |
| 743 | "None yet" explains a node that only relays. One that took up `policy_keys` by a reload says the same and carries traffic, and the warning blamed the other nodes' tenants. | `neap status` and the log say it. |
| 744 | A network in the policy is guarded. One whose owner has never had a policy is never announced, and 41 of 41 pings took the default route. | [Fixed later](policy-leaks.md). If it had been announced before the owner lost its disk, none did. |

## A network around the tunnels' endpoints (bug 631)

Only the last option was built.

| option | verdict |
|---|---|
| Read the endpoints from netlink, and refuse the prefix as for encrypted peers | It alone would cover NAT and `announce_table`. But each kind of tunnel needs its own reader, WireGuard's endpoints move without notice, and tunnels in user space have none. The test machine's kernel has neither WireGuard nor GRE. A refused prefix also has no guard, so the customer's traffic would take the default route while `neap apply` reports success. |
| A node drops a new network when all its tunnels die with it | An uplink that fails at that moment would lift a guard without its owner's word. |
| A node refuses any prefix around its own gateway | A hub's 192.168.0.0/16 lies around many a branch's gateway, works today, and would leak. |
| **`neap apply` asks the nodes for their hosts' addresses, and needs `--force` for a new network around one** | Chosen. It knows no kind of tunnel and changes no route, so it cannot leak. |

An address does not count if the neighbours are on its LAN or protect it, or if it is routed already. Every gateway has one in its own new LAN, so that counts only on an interface with a default route. The policy marks the nodes that have `interface` tunnels, and no others are asked.

On four real daemons, over VXLAN and over wireguard-go, a /16 around all endpoints and a /24 around one were refused, and an ordinary new LAN was not.

It misses an endpoint that is a NAT's private address, a host that is down or runs 0.3.0, a host's addresses beyond 200, and the owner's own endpoint on an interface with no default route. A branch with one interface needs `--force` for its own LAN. Sixteen nodes are asked at a time, which would take 30 s for 5,000 at 100 ms; that was not measured. [The tunnels' own endpoints are now checked too](policy-leaks.md).

## A revocation across a partition (bug 720)

One side revokes a node in version 2, and the other applies version 3 from an older inventory. When the partition healed, the stolen node was back everywhere, in virtual time and on real daemons.

| option | verdict |
|---|---|
| Take the new policy, and keep the old revocations beside it | The fleet would be whole at once. But what is in force would no longer be one signed file: the other side needs proof of the revocation, so two files would have to travel and be stored. |
| Each policy names the digests of its forebears | It would also refuse harmless forks, and any policy after `--out` was lost. |
| **A policy names what it lifts, and a node refuses one that drops a revocation without naming it** | Chosen. `neap fleet` writes the list, and carries it on for nodes that are away. Each entry has its version, or an old lifting would undo a second revocation. |

Refusing the file was not enough. A neighbour with a higher version had been admitted unseen, and an epoch can outlast a short partition. Both tunnels now stay down. So the price is that the two sides stay apart, each without the other's revocations, until a policy has all of them. `neap status` on the refusing side says so, while `neap apply` on the other only calls those nodes unreachable.

## Figures

`scripts/bench-policy 300` and `scripts/bench-policy 300 5000`, three runs each on 32 cores of an AMD EPYC with ext4, before the fixes above. Tunnels have no delay. On real ones each hop adds one and a half round trips, and one more for each further 32 kB.
Times are in seconds from the start of `neap apply`.

| inventory | change | `neap fleet` | files | stored on all 300 | the command ends |
|---|---|---|---|---|---|
| 300 nodes, 27 kB | first policy | 0.07 to 0.10 | 301 | 1.67, 1.62, 2.21 | 3.95, 2.87, 3.57 |
| | a new network | 0.03 to 0.05 | 1 | 0.61, 0.30, 0.26 | 1.46, 1.12, 1.12 |
| | a revocation | 0.04 to 0.05 | 8 | 0.38, 0.34, 0.25 | 1.19, 1.50, 1.12 |
| 5,000 nodes, 482 kB | first policy | 2.30 to 3.68 | 5,001 | 6.13, 4.42, 4.72 | 7.25, 5.19, 5.23 |
| | a new network | 0.67 to 1.12 | 1 | 3.56, 3.16, 3.11 | 4.24, 4.24, 4.21 |
| | a revocation | 0.64 to 1.24 | 8 | 3.42, 3.23, 3.02 | 4.28, 4.23, 3.24 |

The first policy makes 300 daemons add 300 routes each in one kernel, which is the likely reason why it is slower. The command cannot end in under a second, as that is the gap between two censuses.
A large policy is sent whole for every change, and each hop checks it before passing it on. Sending differences is the next step if that matters.

The kernel thread checks and parses a policy, and another thread stores it. The control thread still compiles classes and tenants. In one run each, its longest silence to a client was 22 ms for 10,000 tenants in 3.7 MB and 31 ms for 10,000 classes, against 7 ms at rest.
