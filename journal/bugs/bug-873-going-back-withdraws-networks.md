# Going back to a release without policies withdrew a node's networks

**Found by** the independent check `policy` of 0.4.0, by a model that had not written the code, and by the check `operator`.

**How it showed.** An exit went back as the changelog said. Its client sent 20 of 20 packets in the clear, its LAN was dark, and after the next upgrade it did not start.

**Cause.** The step was to remove the new keys. But with a policy the file has no `announce`.

**Fix.** The manual has a section on dropping the policy, which comes first: restart the node with the file that `neap fleet` writes without `[policy]`. With [bug 867's fix](bug-867-moved-exit-unseals-clients.md) the clients stay sealed even after the wrong step. Both scripts pass when they follow the new step.

**Test.** `a_client_stays_sealed_when_its_exit_returns_without_the_policy`. `tenants_stay_apart_when_the_policy_is_dropped` follows the new step.

**Cost.** Going back takes one more restart. After the wrong step the node's networks are still dark, as the older release cannot know of them.
