# Bug 199: a peer's further tunnel is named as a clone

**Found by** a tester of this round's fixes, a Claude model that had not written them. The fix of bug 144 caused it.

**How it showed.** A peer with two tunnels got a third, from a new address, before this node's file had it. The log advised giving that machine a key of its own.

**Cause.** A clone and such a tunnel make the same calls: the peer's key from an unknown address, while the listed tunnels are up.

**Fix.** Only the advice is mended: the log names both causes and both remedies. The call is still shown as a duplicate. Undoing the fix of bug 144 would hide real clones, which is worse.

**Test.** `a_third_tunnel_that_only_the_peer_lists_is_no_duplicate` is expected to fail. The wording has no test.

**Cost.** None.
