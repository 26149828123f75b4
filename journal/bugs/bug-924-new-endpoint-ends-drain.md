# Bug 924: a new `endpoint` ended a peer's drain

**Found by** the check of the operator's tools at 0c5338a0, by a Claude model that had not written the code.

**How it showed.** The manual says to drain a peer before changing its `endpoint`. If the peer had no `name`, that reload ended the drain.

**Cause.** A saved peer is matched by its key with its ends, or else by its name. The default name is made of the ends, so both changed.

**Fix.** A drain that neither rule places goes to the new peers that have the drained one's key. If several tunnels to one peer change at once, nothing says which is which, so all of those are drained. A new `bind` is covered too, and so is a change across a restart.

**Test.** `a_peer_without_a_name_stays_drained_at_its_new_endpoint`, which failed before.

**Cost.** Replacing a drained tunnel by another to the same peer, in one reload, now needs a `neap undrain`.
