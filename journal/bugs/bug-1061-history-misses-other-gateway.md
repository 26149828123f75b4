# Bug 1061: `neap history` cleared a way that the replies did not take

**Found by** the tester of the operator's tools, a Claude model that had not written the code, on real daemons. 0.4.0 has it too.

**How it showed.** A LAN had two gateways. Requests went by one, and replies by the other, losing 20%. The history gave the all-clear.

**Cause.** It followed the way back only from the node that this one sends to.

**Fix.** Before an all-clear it also follows the ways by the other gateways of the destination's network, and of this node's networks. If one had trouble or cannot tell, the answer is incomplete and names that gateway. Listing those troubles as the traffic's would blame a standby that carried nothing.

**Test.** `loss_by_another_gateway_of_either_network_is_no_all_clear`, on real daemons.

**Cost.** Up to eight more walks. There is no all-clear beside a dead standby, or with more gateways than that.
