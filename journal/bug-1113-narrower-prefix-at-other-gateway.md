# Bug 1113: `neap apply` gives part of a LAN to its other gateway without `--force`

**Found by** a tester, a Claude model that had not written the code, on real daemons. 0.4.0 has it too. It is open, and no fix was tried.

**How it shows.** All that this part sends through its router is then refused for its source.

**Cause,** by reading. A narrower prefix is no hazard at any node that serves the wider one.

**Test.** `nor_is_a_part_of_one_given_to_its_other_gateway`, expected to fail.
