# Bug 254: a few packets lost on an idle tunnel undid a drain

**Found** as a lead by an earlier tester of the operator's tools, and reproduced by another Claude model. 

**How it showed.** A ping moved to an idle tunnel, which lost 30 packets once. Two of three drains undid themselves: "short by 0.0 Mbit/s: it was offered 0.0 Mbit/s, and lost up to 5%". With 2 or 9 lost packets none did, and nor did a steady 25% on a tunnel that took none of the traffic.

**Cause.** A tunnel's loss covers 8 to 16 s, and on an idle one a few packets are over 2% for all of the watch.

**Fix.** The loss must come to 10 kbit/s, unless the tunnel is lossy.

**Test.** `a_few_packets_that_an_idle_tunnel_has_lost_are_no_harm`. It calls the new rule, so only the script was seen to fail before.

**Cost.** A trickle that loses under 10 kbit/s undoes a drain only once its tunnel is called lossy.
