# Bug 67: a second provider's tunnel was never called

**Found by.** The check of tunnels and forwarding at 0d14617, by a model that had not written the code.

**How it showed.** On a host with one address, a tunnel that had missed the start stayed down after its provider was back.

**Cause.** A source from which a parallel tunnel was up was never used for a new call, and that left none.

**Fix.** Such a source is now tried from the spare port. From `listen_port`, a far end of 0d14617 that lists one tunnel would take the call for the other's.

My first version let any lost tunnel do that. A tester, a Claude model, showed that a tunnel whose provider failed then moved to the other one for good, and took an idle tunnel of a peer at 0d14617. So a tunnel now shares a source only if it has none of its own, which `a_tunnel_whose_provider_fails_waits_for_it_and_takes_no_other_tunnels_source` shows. That version had no way back from a shared source, which is [bug 128](bug-128-lost-address-moves-tunnel.md). With a way back, a private address counts as a tunnel's own only once the tunnel has been up from it, so a host with only private addresses needs no `bind` either.

**Still open, and no fix is possible:** two tunnels without `bind` can each cross both providers until one fails. Take two hosts with two addresses each, where all four paths work and are equally long. Swapping which provider gave out the far host's addresses changes nothing that either host can observe, and swaps the right answer. So any choice is wrong for one of the two networks.
The first failure is the evidence. Both tunnels then go down, the one to the far address that still works is up again within Repair's 10 s, and they no longer cross.

**Tests.** `a_host_with_one_address_calls_a_second_provider_that_missed_the_start` in `secure/tests/holding.rs`, in virtual time. Its first version, which failed before the fix, also had a far end that could not admit the call, and was corrected; so only the case's script shows both the failure and the fix. `tunnels_without_bind_each_keep_to_one_provider` is expected to fail. `secure/tests/providers.rs` has the private host and the repair of a crossed pair.

**Cost.** A tunnel that only one end lists is called every 2 s.
