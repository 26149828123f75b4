# What the seal cannot tell apart

Each of these has a test that is expected to fail. The refusals' tests fail in the same way with the daemon of 0.4.0. The options here were weighed on paper, and none was built.

| fault | the two cases that look alike | what else was weighed |
|---|---|---|
| An announced address answers nobody without nftables | An answer from port 22, and a call from port 22, make the same lookup. | Only tracking differs, and that is nftables. |
| Calls from an uplink's address are refused with the operator's `table` | A socket that bound the address, and one that got it while the table's rule or routes were gone. | A gate would have to look in that table before the operator's rule, which `ip rule delete lookup` would then take. |
| An IPv6 filter drops a moved peer without nftables | The filter's lookup has no mark and no port, and nor has that of GRE or of a raw socket. | A rule for lookups without ports would send those in the clear. |
| A gateway that is renamed and renumbered keeps its old guards | It sends the same record as a copy of its disk that was given a new name and address. | A machine id differs only if the copy was prepared. |
| [A whole copy lifts guards](bugs/bug-945-clone-passes-for-owner.md) | It sends the same record as the original after an edit. | The firmware's id is readable only by root, and containers share it. |
| [A socket on a second port reaches proxy ARP](bugs/bug-858-bound-socket-reaches-proxy-arp.md) while the firewall is flushed | None. IPv4 sends after a failed lookup, so no route can refuse it. | A router with proxy ARP answers for a decoy's gateway too. A screen there would work, but takes the `ingress` qdisc's place on every port, as in [1050](bugs/bug-1050-boot-screen-takes-clsact.md). |
| [A new address reaches proxy ARP](bugs/bug-942-new-address-reaches-proxy-arp.md) with the operator's `table` | A packet for a new LAN, and one whose lookup has failed. | Demanding that both addresses lie in one prefix would pass the test, and still leak inside that prefix. |
