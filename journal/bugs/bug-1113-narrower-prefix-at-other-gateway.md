# Bug 1113: `neap apply` gave part of a LAN to its other gateway without `--force`

**Found by** a tester, a Claude model that had not written the code, on real daemons. 0.4.0 has it too.

**How it showed.** All that this part sent through its router was then refused for its source.

**Cause.** A narrower prefix was no hazard at any node that served the wider one.

**Fix.** It is one unless every live gateway of the wider prefix gets it too. A gateway's own address is exempt, as that sends through no other.

**Test.** `nor_is_a_part_of_one_given_to_only_one_of_its_gateways`, which failed before. The tester's script passes.

**Cost.** Steering a part of a LAN to one gateway needs `--force`, even if that is its router.
