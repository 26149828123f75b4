# A UDP server on the wildcard address answered by the exit

**Found by** the independent check `host` at 0c5338a0, by a model that had not written the code.

**How it showed.** Callers from outside got their answers from the exit's address.

**Cause.** Routing gave the answer the overlay's source, so it belonged to no connection.

**Fix.** nftables notes the address that each caller called, and makes it the answer's source before tracking. DNAT to the overlay's address was dropped on paper, as the operator's firewall and the server would see another destination.

Wrong guesses: with the address first in the key, `nft` 1.0.6 aborts on a saved copy. Flows from a fixed port were not noted as the exit's, so a stray datagram drew one into the clear, as a tester showed. A caller kept its first address. IPv6 confirms a connection one priority before IPv4. [943](bug-943-flush-cuts-off-udp-caller.md) stays open.

**Test.** `answering.rs`.

**Cost.** On an exit's client each datagram of such a socket updates a set, which was not timed.
