# A gateway whose cable was pulled could not reach its routed network by the standby

**Found by** a tester of the host, a Claude model, on 0d14617.

**How it showed.** Other nodes moved to the standby, and the gateway's own host got no answer.

**Cause.** The kernel goes on using a route without a carrier, and it beats ours.

**Fix.** That of [bug 18](bug-18-gateway-shuns-its-standby.md): the halves of every dead route into a withdrawn network lead into the device while another node serves it.

**Test.** `a_gateway_whose_port_fails_reaches_its_lan_by_the_standby_until_the_port_is_back` pulls the cable too, for an attached network. The tester's script passes for a routed one.

**Cost.** None.
