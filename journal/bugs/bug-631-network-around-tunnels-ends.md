# An announced network ended the `interface` tunnels whose far ends it held

**Found by** the tester of [the signed policy](../signed-policy.md), a model.

**How it showed.** One network around the underlay's private addresses ended all such tunnels, and no policy could spread to undo it.

**Cause.** The overlay's route or guard took the outer packets. Only `neap apply` looked for that.

**Fix.** When an overlay prefix hides the host's way to a far end, a table gets a copy of that way. Rules for the tunnel's protocol and port look there, and the seal passes what the tunnel itself has wrapped. This needs no policy. Over VXLAN, 300 of 300 pings crossed the announcement.

**A wrong guess.** The seal first passed packets without an incoming interface, and dropped all 600. The kernel shows a wrapped packet as coming from its tunnel.

**What is left.** Only VXLAN was tried, as the test kernel has no other kind. Linux's `ipip` carries no IPv6, so it cannot be an `interface` tunnel at all. Tunnels in user space are not covered, as the kernel does not know their far ends. Nor is an IPv6 reverse-path filter in a firewall.

**Test.** `a_tunnels_outer_packets_pass_an_announced_network`. It used to ask for the far end's route without a port, which only a leak would have satisfied. It now checks that the tunnel lives, also after a boot, and that other packets for that address do not leave. `a_tunnel_whose_far_end_is_unknown_outlasts_an_announced_network` is expected to fail.

**Cost.** Up to three rules while a far end is covered. WireGuard's endpoints are now read every 5 s without a policy too.

**VXLAN without a `remote`** now has the static entries of its `bridge fdb` read too. `a_tunnel_whose_far_end_is_only_in_its_table_outlasts_an_announced_network` failed before. A host with such a peer dumps its bridges' tables at each reading, so no other host does.

**VXLAN with a `remote`** has them read too, and the same test covers it. Up to 16 tunnels are asked one by one, which spares such a host its bridges' tables. With more, it dumps those every 5 s. The expected failure now uses a learned entry. Those stay out, as any sender could add one and so open the seal.
