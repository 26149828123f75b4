# Bug 1062: `neap apply` took a LAN from its router without `--force`

**Found by** the tester of the operator's tools, a Claude model that had not written the code, on real daemons. 0.4.0 has it too.

**How it showed.** The other gateway kept the network, so nothing was asked. All that the LAN sent was then refused for its source.

**Cause.** The hazards looked only at traffic to a prefix.

**Fix.** A node that loses a prefix which others keep is asked whether it sends from that. If it does, or does not say, the policy needs `--force`.

**Test.** `a_network_is_taken_from_one_of_its_gateways_unforced_only_if_it_does_not_send_through_that`, which failed before.

**Cost.** One errand for each such node. An exit or anycast node with running connections needs `--force` too. A LAN that has sent nothing for 10 s is not known to use that router.

**A fix for a quiet LAN was built.** It needs `--force` unless another gateway is seen to send from that LAN. It passed in virtual time, but was finished too late to be checked, and is not in the product. `nor_is_a_quiet_one_taken_from_its_router` is expected to fail.
