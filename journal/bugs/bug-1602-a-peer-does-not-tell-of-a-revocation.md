# Bug 1602: a node with an empty disk admits a revoked one, though a peer knows better

**How it showed.** `a_revocation_outlasts_a_bad_reload_a_restart_and_a_blank_disk` failed 3 of 56 times on busy cores. The revoked node had a tunnel for about 1.4 s.

**Cause.** A starting node waits 3 s for its peers to say which policy they hold. They say so in their greetings. But the up-to-date peer still had an epoch with the node's last run, so it sent none, and it withheld the node's greetings, which would have ended that epoch. Usually the silence ends it in time. A new epoch, or a host that has been late, is allowed up to 3 s more.

**Fix.** A node that withholds an opening greeting on a link that is up tells that neighbour its policy at once. The test then passed 56 of 56 times.

**What failed.** The first test in virtual time restarted the peer just before, as the real one does, and passed without the fix. `a_blank_node_hears_of_a_revocation_from_a_peer_that_has_yet_to_miss_its_last_run` earns the longer silence by stalls, and failed before.
