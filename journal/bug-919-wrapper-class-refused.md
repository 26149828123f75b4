# A class for UDP port 4789 after one for all UDP was refused

**Found by** the check of clients and connectors, by a Claude model that had not written the code, after a lead of the check `policy`.

**How it showed.** It was said to match nothing, though it takes the TCP inside VXLAN.

**Cause.** The search for hidden classes left wrappers out. So did two of its tests.

**Fix.** An entry that names a wrapper's port has those packets too.

**Test.** `a_class_for_a_wrappers_port_is_not_hidden_by_one_for_all_udp`.

**Cost.** 0.4.0 refuses a policy with such classes.
