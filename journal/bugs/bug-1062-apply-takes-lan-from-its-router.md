# Bug 1062: `neap apply` took a LAN from its router without `--force`

**Found by** the tester of the operator's tools, a Claude model that had not written the code, on real daemons. 0.4.0 has it too.

**How it showed.** The other gateway kept the network, so nothing was asked. All that the LAN sent was then refused for its source.

**Cause.** The hazards looked only at traffic to a prefix.

**Fix.** A node that loses a prefix which others keep is asked whether it sends from that. If it does, or does not say, the policy needs `--force`.

**Test.** `a_network_is_taken_from_one_of_its_gateways_unforced_only_if_it_does_not_send_through_that`, which failed before.

**Cost.** One errand for each such node. An exit or anycast node with running connections needs `--force` too.

**A quiet LAN** was still taken from its router, as silence passed for proof. The gateways that keep it are now asked too, and `--force` is needed unless one of them is seen to send from it. `a_quiet_network_may_send_through_any_of_its_gateways` failed before. So taking a quiet LAN from its standby needs `--force` as well.

**Left.** Some machines may use each router, and those of one be quiet. Only asking for `--force` always would cover that, also for every plain standby. `so_may_its_quiet_machines_while_others_send_through_another` is expected to fail.
