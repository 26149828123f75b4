# Bug 1761: under a strict rule, a relay's restart reset anycast connections

**Found by** a Claude model's check of 0.5.0 against the clients' record.

**How it showed.** The only relay that a rule allowed was restarted in order, and all five connections moved to a farther server. A cut or a crash of one second did the same.

**Cause.** A node keeps its connections for 5 s after it has lost its route. Here it kept a route, by a way that the rule forbade. That counted as the rule's refusal of the node, which moves connections at once.

**Fix.** A node that the rule admits keeps its connections for the same 5 s after the rule has lost its last path there. The time is published together with the table that has lost the path.

**Test.** `an_anycast_connection_waits_for_its_allowed_path_as_it_would_for_a_route`.

**Cost.** If the allowed path stays away, running connections are dark for 5 s before they move, as they are without a rule.
