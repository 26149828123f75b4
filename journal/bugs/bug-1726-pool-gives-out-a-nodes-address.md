# Bug 1726: a pool gave a member a node's service address

**Found by** a Claude model's check of the pools and the policy of 0.5.0.

**How it showed.** Connections to the node were answered by the member.

**Cause.** Ids were set aside without a look at the nodes' further addresses.

**Fix.** Such ids are not set aside or given out, and a seat at a node's address is not honoured.

**Test.** `no_id_counts_for_a_pool_whose_address_a_node_has` and `no_member_has_the_address_of_a_node`.

**Cost.** A member that has such an address gets another id at the upgrade.
