# Bug 144: the clone of a peer with two tunnels was never named

**Found by** a tester of earlier fixes, a Claude model that had not written the code. 0d14617 has it too.

**How it showed.** The clone was turned away, but neither the log nor `neap peers` named it.

**Cause.** With parallel tunnels, any call that was turned away was taken for one of theirs. And a call from an address that none of several tunnels lists reached none of them.

**Fix.** Only a call from an address that the peer is known to have may be a parallel tunnel's. While all the tunnels that would admit a call are up, the first of them looks into it.

**Test.** `a_clone_of_a_peer_with_two_tunnels_is_named_and_the_peers_own_calls_are_not`, in virtual time.

**Cost.** A further tunnel that only the peer lists, from a new address, is named as a duplicate until this end lists it too. That was already so for a second tunnel.
