# Bug 142: a tunnel on a spare port did not follow a change of address

**Found by** a tester of earlier fixes, a Claude model that had not written the code. The latest fixes of who holds a tunnel caused it.

**How it showed.** After the host got a new address, traffic flowed but no handshake was accepted. Three minutes later the keys expired, and the tunnel failed on a sound path.

**Cause.** Whatever came to a spare port by another path was taken for a straggler from before a return to `listen_port`. So the path kept its old ends, and the real peer's handshakes looked like a stranger's.

**Fix.** That holds only for a spare port that the tunnel is not on.

**Test.** `a_tunnel_on_the_spare_port_follows_its_peer_to_a_new_address`, in virtual time. The tester's script moves the other end.

**Cost.** None.
