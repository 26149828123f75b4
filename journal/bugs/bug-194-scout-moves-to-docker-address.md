# Bug 194: a tunnel stayed down on Docker's bridge address

**Found by** a tester of earlier fixes, a Claude model that had not written them. The fix of bug 128 caused it.

**How it showed.** A scout from `docker0`'s address was masqueraded and answered, so a tunnel that shared the only uplink moved there. After `nft flush ruleset` it stayed down.

**Cause.** One success made the address the tunnel's own, and a tunnel with an address of its own does not share.

**Fix.** A private address is not waited for once the tunnel has scouted for a new address, or if its path was taken over from an earlier run. The tunnel shares again, and scouts bring it back. Refusing to scout from private addresses was set aside, as it brings bug 128 back for a second provider behind a NAT.

**Test.** `a_tunnel_shares_again_when_the_private_address_that_a_scout_found_stops_working`, in `secure/tests/providers.rs`. The tester's script passes.

**The rest.** The tunnel still moved to such an address, and was down for some seconds when the host's NAT went. Now the peer does not answer a scout that it sees come from the tunnel's present address, as that has found no other provider (`a_tunnel_does_not_move_to_an_address_that_is_masqueraded_as_its_present_one`).

**Cost.** Two private addresses behind one NAT count as one.
