# Bug 199: a peer's further tunnel is named as a clone

**Found by** a tester of earlier fixes, a Claude model that had not written them. The fix of bug 144 caused it.

**How it showed.** A peer with two tunnels got a third, from a new address, before this node's file had it. The log advised giving that machine a key of its own.

**Cause.** A clone and such a tunnel make the same calls: the peer's key from an unknown address, while the listed tunnels are up.

**Fix.** At first only the advice was mended, to name both causes. Now all of a daemon's tunnels share five random bits of their WireGuard indices, which already had the link's number. A call with the peer's bits and another link's number is its further tunnel. A clone that happens to have those bits is still named by its call from the same link.

**Tests.** `a_third_tunnel_that_only_the_peer_lists_is_no_duplicate`, which was expected to fail, and `a_clone_is_named_even_if_it_has_the_peers_tag_or_numbers_its_links_otherwise`.

**Cost.** One clone in 32 goes unnamed if none of its links has the number of the peer's. It is turned away all the same. A further tunnel of a peer of 0d14617 is still named, and no fix is possible for that: its calls are a clone's in every respect.
`a_third_tunnel_that_only_a_peer_of_the_last_release_lists_is_no_duplicate` is expected to fail.
