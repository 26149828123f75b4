# Bug 62: a clone took an idle tunnel

**Found by.** The check of tunnels and forwarding at 0d14617, by a model that had not written the code.

**How it showed.** A copy of a peer's machine got the tunnel within seconds, and with it the real peer's packets. A copy whose clock was behind was never named.

**Cause.** A path was held only for 500 ms after a packet, and a resting link has a hello a second or fewer. A call that looked replayed was answered with a call of ours, whose answer moved the path too.

**Fix.** The rules are at the top of `secure/locator.rs`: a path is held while the link is up, and no handshake moves it then. A caller that looks replayed is challenged from a tunnel that serves nothing else, so a replay still cannot raise the alarm. A caller is named only if the holder is heard meanwhile. My first version counted replays and fresh calls in one run, and so named a peer that had merely moved.

**Tests.** `a_clone_is_named_and_gets_no_tunnel_that_is_up_even_at_rest_and_whatever_its_clock_says` in `secure/tests/holding.rs`, in virtual time, which failed before. `neither_replayed_calls_nor_a_peer_that_is_back_elsewhere_are_named_as_a_clone` guards the other side.

**Cost.** A peer that crashes and comes back at another address waits until its old link is found dead. On a resting link that is some seconds, where it was half of one.
