# Bug 1700: a new node sent the ranges in the clear until it had its policy

**Found by** a Claude model's check of the edge of 0.5.0.

**How it showed.** A node that booted with its generated file sent every datagram for the declared ranges by its default route.

**Cause.** `neap fleet` looked for seeds in a form of the configuration that never has any. So it wrote `seed_ranges` only for a node without seeds, and kept old ones to spare the files a change.

**Fix.** Every file of a fleet with a directory has today's ranges, less the node's own networks. Without that exception a new gateway would have been locked out as in bug 1705, since only the policy tells it of its networks.

**Test.** `every_file_has_the_ranges_but_leaves_its_node_its_own_networks`.

**Cost.** A change of the ranges rewrites every file. A running node needs no step for it.
