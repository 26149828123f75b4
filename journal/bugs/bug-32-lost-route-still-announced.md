# A network stayed announced after its route or address had gone

**Found by** the check of the host, gateways and exits at 0d14617, by a model that had not written the code. The expiry was found by the check of public reports.

**How it showed.** A route went with its next-hop object, or ran out, or an announced address was taken off a host whose LAN lay around it. The standby was not used.

**Cause.** The kernel sends no notice of the first two, and the mirror was never read without one. The LAN's route ranked like the address itself.

**Fix.** The tables are read every 5 s, when a next-hop object goes, and when a route's lifetime ends. The state file remembers which networks have been the host's own addresses, and no wider route makes up for those.

**Test.** `a_route_that_goes_without_notice_is_withdrawn`, and `a_route_that_runs_out_is_withdrawn`, and `the_lan_around_an_address_does_not_make_up_for_it`, on real daemons. They fail on 0d14617.

**Cost.** The regular read waits 300 times as long as the last one took, so it is a three-hundredth of the thread's time at most.
