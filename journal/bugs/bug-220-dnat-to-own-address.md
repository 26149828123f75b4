# Bug 220: beside an exit, a port published to another of the host's addresses did not answer

**Found** by a tester of the host, a Claude model that had not written the code, on real daemons. It was a rest of bug 35.

**How it showed.** DNAT to 127.0.0.1 or to the overlay address got no answer to a caller on the Internet.

**Cause.** Those answers are made locally, and only forwarded ones were marked.

**Fix.** A second chain marks them on the way out, and the kernel routes them again. Behind a strict reverse-path filter, the callers' packets for the host itself get the mark too.

**Test.** `a_port_that_is_published_from_the_overlays_address_answers_and_a_saved_firewall_loads_without_the_device`, which failed before.

**Cost.** A few comparisons for each packet that such a host sends. The first lookup still needs a route, so the answers are refused while no exit is reachable. That lookup comes before any hook that could mark the packet, and looks just like that of the host's own call from the same address, so a route for it would be a leak. `a_port_that_is_published_from_the_overlays_address_answers_while_the_exit_is_lost` is expected to fail.

**Mended since** by [steering by marks](../steering-by-marks.md). Nothing above is expected to fail any more.
