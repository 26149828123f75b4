# Accepting an exit locked out a host with an IPv6 reverse-path filter

**Found by** the check of situations from public reports at 0d14617, by a model that had not written the code.

**How it showed.** The tunnel went down, and TCP to the host's outside address failed.

**Cause.** The rule for the host's own IPv6 addresses matched only TCP with a port, and a reverse lookup has none.

**Fix.** Unmarked packets with a destination port or an ICMP type take the exit first. What is left from one of the host's addresses looks in the main table, and that is the filter's lookup. The case passes with ip6tables and with nftables.

**Test.** `each_kind_of_traffic_goes_as_listed_with_the_exit_up_or_lost_and_with_the_daemon_dead`, on real daemons. It fails on 0d14617.

**Cost.** One more rule for each IPv6 address. Packets from such an address with a mark of the operator's, without ports, or to port 65535 now follow the host's routes, as all do over IPv4.
