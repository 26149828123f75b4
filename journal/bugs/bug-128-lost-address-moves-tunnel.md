# Bug 128: a provider that lost its address cost its tunnel that provider

**Found by** a tester of earlier fixes, a Claude model that had not written them. The fix of bug 67 caused it.

**How it showed.** A host has two tunnels without `bind` to a peer that lists no endpoints. Its second address went for 15 s. The second tunnel came up from the first address, and stayed there when its own was back.

**Cause.** `Locator::attempt` lets a tunnel share a source if the host has no other at that moment, and nothing moved it back. Two tunnels that start together could pick the same source too.

**Fix.** While two tunnels are up from one address, the one that a free address suits best sends a size probe of no size from there (`secure/parallel.rs`). The peer answers by that path, and the tunnel follows the answer. A peer of 0d14617 follows the probe, so a second by the present path calls it back. The first version of this caused bugs 193 and 194.

**Set aside.** Refusing to share once a tunnel has had another source brings bug 67 back, and misses an address that is late at boot. Moving without a probe costs a working tunnel if the address leads nowhere. Asking the kernel which addresses have a way out of their own takes its routing lock on the control thread.

**Tests.** `a_tunnel_that_had_to_share_an_address_goes_back_to_its_own_and_loses_nothing`, on real daemons, failed before. `secure/tests/providers.rs` has the case in virtual time, with an address that is back before its provider.

**Cost.** Two tiny datagrams in 8 s for a tunnel that shares its source while the host has a free address. If that address works only outwards, and by a slower path, a peer of 0d14617 can send into the void until the next hello, once in 8 s.
