# A socket on a second port reached a router with proxy ARP

**Found by** the independent check `outside` at 0c5338a0, by a model that had not written the code.

**How it showed.** The router got 10 of 10 datagrams for another node.

**Cause.** IPv4 takes a refused address to be on the socket's link. The seal took that for a new LAN on all but uplinks.

**Fix.** A known source on any known port now passes only to the networks of that port's addresses, even those of a port that was down. [942](bug-942-new-address-reaches-proxy-arp.md) stays open.

**Test.** `a_socket_on_a_second_port_reaches_its_lan_and_no_router_that_answers_for_the_overlay`.

**Cost.** While no daemon runs, a new on-link route without a new address or interface leads to no sealed prefix.
