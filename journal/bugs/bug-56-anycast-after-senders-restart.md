# Anycast connections changed node after the sender's restart

**Found by** the check of the host, gateways, exits and anycast at 0d14617, by a model that had not written the code, and the check of the operator's tools.

**How it showed.** Idle connections were reset if the address got a second node just after the restart. A silent UDP session moved after a stop of 5 s. After a reboot a new UDP flow went to a drained node.

**Cause.** Only addresses that were anycast already were saved. The last save left out the flows at the chosen node, so the next daemon took every flow of its first 5 s for an old one.

**Fix.** The node of each single address is recalled. The last save lists those flows, and with a whole list, or after a reboot, a flow that is not listed is new.

**Test.** `an_idle_connection_stays_if_its_address_gets_a_second_node_just_after_a_restart`, `a_silent_udp_flow_outlasts_a_long_stop_of_the_ingress_and_a_new_one_avoids_a_drained_node` and `after_a_power_cut_a_udp_flow_that_is_not_listed_is_new`.

**Cost.** The last save is larger, by the flows other than open TCP.
