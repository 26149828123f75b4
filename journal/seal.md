# The seal

**Problem.** The guards were routes and rules, and something could always get ahead of them: an operator's rule for a source (bug 269), a hole left for a tunnel (145), an address that went with its device (264). Each fix added a special case, and each new check found another leak. A saved firewall also brought back an old copy of the daemon's table, which stayed, since only a handle was checked (285).

**Design.** One chain at postrouting drops a packet for an overlay prefix unless it leaves by the TUN device, by one of the host's own routes to that network, or as the daemon's datagram. The guard routes stay. They give senders an error, and they are all that a host has without nftables, or after a flush with no daemon.

## The library

| crate | verdict |
|---|---|
| `rustables` 0.9 | GPL-3.0-or-later, which `scripts/audit` refuses |
| `nftnl` 0.9 | links libnftnl, and has no interval sets, `rt` or `fib` |
| `nftables` 0.6 | runs the `nft` program for each change |
| `nlink` 0.33 | needs tokio |
| `netlink-packet-netfilter` 0.4 | **chosen.** It was linked already, and has the messages, sets and common expressions. It lacks `ct`, `fib`, `rt` and `dynset`, which take a line each |

These were judged from their manifests and sources, and none but the last was built. `netlink-bindings` was seen and not examined.

## Choices

**Notices, and no reading back.** Comparing a dump with what was written needs a decoder for all that the kernel adds or rewrites, in every version. Instead any notice about the table from another netlink port has it written again. That is stricter, since a copy with equal content is replaced too. A large change of our own overflows the notice socket, and the kernel's count of transactions then says whether anybody else wrote. Chains are refilled in place, as a deleted and a new base chain could both be empty for one packet.

**No `owner` flag.** It survives a flush, but makes the reload of a saved ruleset fail, and the table goes with its process.

**A LAN that no daemon has seen.** A pure list of ways refused a LAN that came up inside another node's prefix while no daemon ran, which the guard routes allow. That can lock an operator out after a boot. The rule wanted is "the next hop is the destination", and nftables cannot compare two fields. Three ways were weighed:
- "The next hop is inside the overlay" passes a default gateway that happens to be.
- Comparing byte by byte takes 16 lookups and 4,000 elements for IPv6.
- Putting the next hop in a set for 100 ms, and looking the destination up there, is exact. **Chosen**, behind the listed ways. A bound IPv4 socket takes any address to be on the link, and some gateways answer for any, so on an uplink this holds only for a source that no daemon has seen.

**Exits are not sealed.** At postrouting a call that has wrongly taken the uplink looks like one that was bound there, and the manual lets an operator's rules exempt traffic from an exit. For the same reason a prefix that a peer is in is sealed only for forwarded traffic.

**A stale table.** 0.3.0 never touches a table that it did not write, so the package's downgrade deletes it. It has the name that 0.3.0's clean-up lines delete. But a copy in a saved firewall would return at every boot, for ever. So the last rule drops only until a date 30 days ahead, which the daemon and `neap guard` renew. A copy that is inert from the start was the other option, and would leave a host with no daemon unsealed after a reload.

**The boot's pieces (268).** The guard of another node's wider prefix could not leave a gateway's own network out, as that might then take the default route. The seal forbids just that, so the pieces are cut from the saved state, and only if the seal was written.

**Two routers on one interface (126).** Routing cannot tell a neighbour's packet from one that the router sent back.
- The router's MAC address can, but VRRP answers with one address and sends from another, and a stale one would let packets circle.
- Remembering each pair of addresses with its first hop limit needs a set whose key `nft` cannot declare by type. It was not tried.
- Sending every packet to that router with a hop limit of 32, and letting only those with more past the stop, came first. The two tests of `upheaval.rs` take a low hop limit for a sign of circling, and failed. They were right to object to a change in all that traffic.
- **Chosen:** the same, but only for packets whose source lies beside the router. It has no state, and fails towards dropping.

It came as a surprise that this kernel refuses rules that change a packet in a user namespace. At first that would have cost such a host the whole seal, so the table is now written in parts that fail alone.

**Deleted.** Table 632,899,998 and its five rules, which refused some of the traffic for a peer on a lost LAN, and the cap that lifted the oldest guards. The other guard routes were kept on purpose, for the two cases above in which they stand alone.

## What the random test found

`nothing_leaves_in_the_clear_through_random_host_changes_restarts_and_reloads` failed on its first seed (bug 306). A daemon took the networks that it shares only from the kernel's guards, and not from its state. If the routes were flushed while it was down, the new one unsealed such a network until it heard of the other gateway.

## What a tester found

The tester was a model that had not written the code. The first version matched each route's exact next hop, and that was too strict.

| bug | what | fix |
|---|---|---|
| 386 | A lost LAN's packets took a wider route to the default gateway, as in 0.3.0 | such a route leaves out every network that has led elsewhere. Leaving out only the present LANs came first, and leaked for good once one of two was lost |
| 387, 388 | After an ICMP redirect, or with a route by the host's own address, a network was dark | a routed network may take any next hop on its interface but a default gateway |
| 391 | A next hop that changed amid 900,000 BGP routes was dark for 10 to 14 s | the same, and single lookups while the mirror waits for its read |
| 392 | IPVS in direct-routing mode was dark | a packet for the host's own address may take any next hop but a default gateway |
| 393 | A new lease inside another node's prefix locked a host with no daemon out | the rule for new LANs holds on uplinks too |

The price of 387 is a leak that needs three things: the network's own route is lost, the guard routes are passed, and a default gateway that no daemon has seen is on the same interface.
Policy-based IPsec whose route names a dummy device is still dropped. `rt ipsec` would pass it, but a kernel without IPsec would then refuse the whole seal.

One of these fixes gave a set the name of one of the steering's. The kernel made one set of the two, and published ports beside an exit stopped answering (bug 307). Merging the parts now asserts that no name is shared.

## Cost

`docs/performance.md` has the figures for each packet. They are above the prototype's 0.9 µs for a packet that takes one of the host's own ways, as that makes three or four lookups in interval sets. A gateway's traffic for its LAN is of that kind. Comparing its few LANs directly, before any set, should save most of that, and has not been tried.

The first run of the benchmark gave 0.4 to 0.5 µs for those packets, and was wrong: its state file lacked a version, so nothing but the node's own addresses was sealed. It now checks that a packet is refused.

`neap guard` with 100,000 prefixes of which no two touch took 2.5, 2.8 and 2.6 s of processor time, against 1.2, 1.2 and 1.4 s for 6485eab, in alternation on a busy machine. So a restart with over 1,000 prefixes forwards first, under the last run's seal, and writes its own afterwards. That step's gain was not measured by itself.

## Evidence

With the last rule made to drop nothing, all 13 tests that expect a drop failed. The random test held on 25 seeds. Debian's kernel 6.1 ran the tester's scripts for IPVS, for a lost LAN and for a kernel without nftables' modules.

## A script that lists every counter

The seal counts its drops in a named counter, since that outlasts a rewriting of the rules. A script that takes the first entry of `nft list counters` for its own now reads the seal's. The script of bug 301 does so, and then reports all lost; with `table ip t` added it passes.

**Since then:** see [sealing an exit's traffic](sealing-exits.md).
