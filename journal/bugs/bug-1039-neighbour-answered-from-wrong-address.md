# A neighbour that turned to the overlay's address was answered from another

**Found by** the tester of clients and connectors, a Claude model that had not written the code.

**How it showed.** Every answer of a wildcard UDP server had the LAN's address.

**Cause.** The note of its first call went on rewriting them.

**Fix.** A datagram for the overlay's address deletes the note.

**Test.** `so_is_a_neighbour_that_turns_to_the_overlays_address`.
