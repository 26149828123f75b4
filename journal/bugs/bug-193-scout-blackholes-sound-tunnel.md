# Bug 193: a scout took a sound tunnel's traffic to a dead address

**Found by** a tester of earlier fixes, a Claude model that had not written them. The fix of bug 128 caused it.

**How it showed.** A tunnel shared its source, and the host had a free address that worked only outwards, by a slower path. The peer sent 25 to 100 ms of traffic there every 8 s: 196 of 20,000 datagrams were lost.

**Cause.** The peer followed a scout as it follows any roaming. The probe that was to call it back overtook the scout.

**Fix.** The peer answers a scout by the path that it came by, and stays where it is (`Verdict::AnswerThere`). It moves when the tunnel has. A scout from an address in the overlay gets no answer and no line in the log.

**Test.** `the_peer_does_not_follow_a_slow_scout_whose_answer_cannot_get_back`, in `secure/tests/providers.rs`. The tester's script now loses nothing.

**A peer of 0d14617** follows scouts, so the loss remained with it. A flag in each frame now says that its sender does not, and a peer without the flag is scouted only from the address that the tunnel last had to itself. The test above has such a peer in half of its seeds, and `a_tunnel_to_a_peer_that_follows_scouts_goes_back_to_an_address_that_it_has_had` keeps bug 128 fixed for it.

**Cost.** Until such a peer is upgraded, a tunnel that has never had an address of its own goes on sharing one.

**What is left.** If the tunnel's own address comes back and works only outwards, that peer still loses traffic. Only a scout can show that, and without any the tunnel would never go back. `a_peer_that_follows_scouts_loses_nothing_to_an_address_that_is_back_only_outwards` is expected to fail.
