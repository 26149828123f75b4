# Just after a start, `neap apply` cut a live network off

**Found by** the independent check `policy` of 0.4.0, by a model that had not written the code.

**How it showed.** A policy that had needed `--force` went in without it, 1 s after a restart beside a dead peer.

**Cause.** A node without a route counted as dead. That was also wrong on a node that is cut off, and while the other node restarts.

**Fix.** The policy is judged a second time, as if every silent node ran. If that shows more harm, the command waits up to 10 s for them, which is the bound of Repair. If the daemon then hears nobody at all, it asks for `--force`.

**Partitions** of over 10 s at first still passed for deaths. Now two or more silent nodes also need `--force`, unless they all leave the fleet with this policy. One alone has no traffic to lose. So retiring a node needs `--force` while another is down. The test is `a_network_that_is_live_beyond_a_partition_is_not_cut_off`.

**Test.** `a_node_that_has_not_heard_the_fleet_cuts_nothing_off`, `a_node_that_is_alone_takes_a_harmless_policy`.

**Cost.** Retiring or revoking a dead node takes 10 s longer without `--force`.

**The check of this fix,** by a Claude model that had not written it, found that networks under `may_announce` were left out. All that a silent node may announce now counts. The test is `a_node_that_has_just_started_cuts_off_nothing_that_another_may_announce`.
