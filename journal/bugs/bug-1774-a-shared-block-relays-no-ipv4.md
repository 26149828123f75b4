# Bug 1774: a shared block relays no IPv4

Found by a Claude model's outside review of 0.5.0, on real daemons.

**How it showed.** With the uplinks in the shared block, the kernel relayed nothing on built-in tunnels over IPv4, and `neap status` gave no reason.

**Cause.** The block's one filter was for IPv6.

**Fix.** It gets a second filter, for IPv4. One for all protocols could not replace that of 0.5.0, as a priority keeps its protocol.

**Cost.** IPv4 packets on the block's devices now meet the program.

**Test.** `a_shared_block_serves_built_in_tunnels_of_both_ip_versions`.
