# Bug 934: after a crash, new anycast connections stayed at a far node for a minute

**Found by** the check of clients and connectors at 0c5338a0, by a Claude model that had not written the code.

**How it showed.** The nearest node's daemon was killed, and was back in 2.3 s. A sender with protected traffic to it sent new connections 40 ms farther for 59 s.

**Cause.** Such a node is awaited with a huge but finite metric. So it still counted as reachable: leaving it was a mere gain, which starts the hold, and its return was no news. Networks with several gateways had the same fault.

**Fix.** Beside an undrained node with a route, an awaited one counts as lost, unless its choice is being kept on purpose, as an exit's is.

**Test.** `new_connections_return_at_once_to_a_node_that_was_awaited_without_being_drained`, which failed before.

**Cost.** None known.
