# Bug 197: a drain missed most anycast traffic in flows of one packet

**Found by** a tester of earlier fixes, a Claude model that had not written them.

**How it showed.** 10.7 Mbit/s were counted as 3.2. The drain went ahead, saw the loss and undid itself, but the sender stayed with the overloaded node.

**Cause.** The same sum as in bug 196. The sender stayed because the first node was under 0.5 ms nearer, which is no reason to change.

**Fix.** That of bug 196. The drain is now refused, and nothing moves. For the second part, a sender now notes the node that a drain took from it, and goes back if that is undrained within a minute and is about as near as any. After a restart or longer work it stays, as a move may break connections.

**Test.** That of bug 196, and `a_drain_that_is_soon_undone_brings_back_a_sender_for_whom_both_nodes_are_equally_near`.

**Cost.** A drain that is undone within a minute changes an equally near gateway twice, as it does a nearer one.
