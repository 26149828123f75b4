# Bug 197: a drain missed most anycast traffic in flows of one packet

**Found by** a tester of this round's fixes, a Claude model that had not written them.

**How it showed.** 10.7 Mbit/s were counted as 3.2. The drain went ahead, saw the loss and undid itself, but the sender stayed with the overloaded node.

**Cause.** The same sum as in bug 196. The sender stayed because the first node was under 0.5 ms nearer, which is no reason to change.

**Fix.** That of bug 196. The drain is now refused, and nothing moves. The second part is not fixed: undoing a drain does not bring back anycast senders for whom both nodes are about equally near.

**Test.** That of bug 196. The second part has none.

**Cost.** None.
