# A class for UDP port 4789 after one for all UDP was refused

**Found by** the check of clients and connectors, by a Claude model that had not written the code, after a lead of the check `policy`.

**How it showed.** It was said to match nothing, though it takes the TCP inside VXLAN.

**Cause.** The search for hidden classes left wrappers out. So did two of its tests.

**Fix.** An entry that names a wrapper's port has those packets too.

**Test.** `a_class_for_a_wrappers_port_is_not_hidden_by_one_for_all_udp`.

**Cost.** None in a node's own file.

**The check of this fix,** by a Claude model that had not written it, showed what it costs that 0.4.0 refuses a policy with such classes, which had seemed harmless. A node that went back lost the policy, and admitted a revoked node. So `neap fleet` still refuses them in a policy, and now says why. The test is `no_policy_has_classes_that_the_last_release_cannot_read`.
