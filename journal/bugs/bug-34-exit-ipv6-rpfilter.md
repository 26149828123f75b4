# Accepting an exit locked out a host with an IPv6 reverse-path filter

**Found by** the check of situations from public reports at 0d14617, by a model that had not written the code.

**How it showed.** The tunnel went down, and TCP to the host's outside address failed.

**Cause.** The rule for the host's own IPv6 addresses matched only TCP with a port, and a reverse lookup has none.

**Fix.** Unmarked packets with a port or an ICMP type take the exit first. What is left from one of the host's addresses looks in the main table, and that is the filter's lookup. The case passes with ip6tables and with nftables.

**Test.** `each_kind_of_traffic_goes_as_listed_with_the_exit_up_or_lost_and_with_the_daemon_dead`, on real daemons. It fails on 0d14617.

**Cost.** One more rule for each IPv6 address. The filter passes only packets without a mark.

**A first version leaked.** It passed all by that had a mark, no port or port 65535. A tester of the fix, a Claude model, showed that a client without an IPv6 address in the overlay sent those in the clear.
The second version named TCP, UDP and ICMPv6, so the filter of ip6tables dropped all other protocols, and TCP to port 65535 still left. The decoy of [bug 23](bug-23-ipv6-second-lookup.md) keeps such a client from picking the uplink's address at all, so the rule is now for any protocol without ports or a mark.
`a_client_without_an_ipv6_address_lets_no_mark_port_or_protocol_out_from_its_uplinks_address` and `a_client_without_an_ipv6_address_refuses_a_socket_that_binds_first` check that.

**An announced address on `lo`** counted as outside, so that SSH to it would work, and its own calls took the uplink. Its pings and its traffic from the ports that Linux gives to clients now take the exit: `an_announced_address_on_lo_makes_its_calls_by_the_exit_and_answers_calls_from_outside`, which failed before.
A rule sees no more than ports. So a server there on a port from 32768 to 60999 no longer answers callers outside, and a client that binds a lower port still takes the uplink. Connection tracking could tell them apart, but would be turned on for the whole host.
