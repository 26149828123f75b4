# Bug 911: a second provider's new address was lost at the far end's restart

**Found by** the check of clients and connectors at 0c5338a0, by a Claude model that had not written the code.

**How it showed.** A host with two providers got a new public address from the second, and the far end followed it. After the far end's next restart that tunnel stayed down. When the first provider then failed, the host was unreachable.

**Cause.** A call from an address that no table lists was given to no tunnel, unless only one admitted it or all were up. And a restart ignored the saved path of a peer that has an `endpoint`. The same happened without a restart if the address changed while the tunnel was down. The tunnel's tests had their own copy of the choice.

**Fix.** One function, `callee`, now chooses for the node and for the tests. A call from an unlisted address gets the tunnel that was last at that address or with that caller, or else one that has been down for 3 s. A restart resumes a path that differs from the `endpoint`, unless the configuration has given the peer other ends.

Giving such a call any tunnel that is down would have been too simple, in three ways:

- A third tunnel that only the peer lists would race the listed ones at the start. Hence the 3 s.
- A clone would get a failed provider's tunnel. While another tunnel is up, the caller must have that one's tag. The clone is now named, too, which it was not.
- With both down, the moved provider may get the other's tunnel. A tunnel that is up elsewhere therefore leaves its own address to its siblings.

My first version of the last left both tunnels down once the misplaced one failed: the sibling went on sending to the borrowed address, and the peer could not tell the two apart. It now forgets that path.

**Tests.** `tunnel/src/tests/other_addresses.rs`, whose first three failed before. The fourth, of a clone with the same tag, failed until the second fix. `a_second_tunnel_whose_endpoint_is_outdated_comes_up_and_outlasts_a_restart` runs real daemons.

**Cost.** Two tunnels that have changed places have each other's names until the misplaced one fails, and the other then needs a new handshake.

**A second fix.** The tag has five bits, so one clone in 32 got a tunnel that was down, which 0.4.0 never allowed. Handshakes now carry 64 more random bits in WireGuard's `mac2`, which is otherwise zero and unchecked. Asking over the tunnel that is up would have needed a new message and a round trip.
Only the five bits count if both the peer and its clone run 0.4.0, or if a flood makes either answer a cookie.
