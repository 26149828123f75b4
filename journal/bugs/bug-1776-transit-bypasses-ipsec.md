# Bug 1776: transit on an interface tunnel bypasses the link's IPsec policy

Found by a Claude model's outside review of 0.5.0, from reading.

**How it showed.** It was then shown under Linux 6.12 in a virtual machine. Three daemons ran on veth, with transport-mode ESP for UDP between the link-local addresses of the second tunnel. With 0.5.0, all 100 relayed pings left in the clear. With the fix, all left in ESP.

**Cause.** IPsec is applied in the IP layer, and the program sends straight to the device. It also took packets that an inbound policy would have refused. Only built-in tunnels were checked, by a sample of the host's own frames.

**Fix.** A thread follows the kernel's policies over netlink. An `interface` tunnel is closed to the program, in both directions, if a policy with a template or a block may select its datagrams. The policies are read before the program relays anything, and if they cannot be read all such tunnels are closed. `neap status` gives the reason. See [the design](../tests-take-the-way-of-the-data.md).

**Cost.** The daemon relays on such tunnels. Marks and bypass policies are left out of account, so a wide policy of a VTI closes tunnels needlessly. A new policy takes effect for the program after one turn of the control thread. Opening the socket makes the kernel load `xfrm_user`.

**Test.** `an_interface_that_an_ipsec_policy_covers_is_left_to_the_daemon`.
