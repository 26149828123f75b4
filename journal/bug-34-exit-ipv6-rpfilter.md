# Accepting an exit locked out a host with an IPv6 reverse-path filter

**Found by** the check of situations from public reports at 0d14617, by a model that had not written the code.

**How it showed.** The tunnel went down, and TCP to the host's outside address failed.

**Cause.** The rule for the host's own IPv6 addresses matched only TCP with a port, and a reverse lookup has none.

**Fix.** Unmarked packets with a port or an ICMP type take the exit first. What is left from one of the host's addresses looks in the main table, and that is the filter's lookup. The case passes with ip6tables and with nftables.

**Test.** `each_kind_of_traffic_goes_as_listed_with_the_exit_up_or_lost_and_with_the_daemon_dead`, on real daemons. It fails on 0d14617.

**Cost.** Three more rules for each IPv6 address. The filter passes only TCP, UDP and ICMPv6 to such an address, and only without a mark.

**A first version leaked.** It passed all by that had a mark, no port or port 65535. A tester of the fix, a Claude model, showed that a client without an IPv6 address in the overlay sent those in the clear.
The rule now names the three protocols and no mark, and a source port counts as outbound too: `a_client_without_an_ipv6_address_lets_no_mark_port_or_protocol_out_from_its_uplinks_address`.
On such a client, TCP to port 65535 cannot be told from the filter's lookup, and by the rules still leaves. That belongs to what is open of [bug 23](bug-23-ipv6-second-lookup.md).
