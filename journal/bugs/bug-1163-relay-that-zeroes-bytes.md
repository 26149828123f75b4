# A relay that zeroed bytes drew flows back

**Found by** a tester, a Claude model, on real daemons. Games lost 35%, in gaps of 11 to 13 s.

**Cause.** A path's test packets had a payload of zeros. Overwriting that with zeros or ones leaves the checksum right, so the tests
cleared a path that damaged every real packet.

**Fix.** The payload is noise, different in each test. Copying the flow's own payload would share its fate even better, but a test that
strayed to a host would then be a duplicate with real content.

**A second cause** showed once the simulator could damage packets. Only a dark path's tunnels were suspects, so flows went on to try the same
relay's other tunnels, for 5 s each. A relay now counts as a suspect while the tunnels on both sides of it do. That needs no state: a test that
clears either tunnel has passed through the relay. It mends the case of the test below, but in 1,000 seeds of `peak` it made no difference beyond chance
(54 against 56 broke Repair). Most of those move a flow onto a dark path that its route has never tried, or return to a tunnel that passes its padding.

**Tests.** `flows_never_return_to_a_relay_that_overwrites_their_payload_with_one_value` and `flows_try_no_other_tunnel_of_a_relay_that_has_damaged_their_packets`.
