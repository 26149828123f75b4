# Bug 1781: an uplink forgot a tunnel's policer

**Found by** a Claude model's check of the core of 0.5.0, on real daemons.

**How it showed.** Two tunnels left by one uplink of 20 Mbit/s, and one met a policer of 5 further on. After each hold all flows moved back into it and lost 41%. The other tunnel lost too, and a true `bandwidth` was thrown away.

**Cause.** All links of an uplink had one bottleneck. Grouping them wiped each link's limit. When the narrow tunnel then overflowed, its loss was scaled up to the load of all, and became the limit of all.

**Fix.** A link can now know two bottlenecks, its uplink's and its own. Its load counts on both, and it measures the narrower. Grouping keeps a link's limit unless that was a share of a common jam, and always keeps a `bandwidth`. An uplink that only gains or loses a member keeps its limit too. A limit that a trial has just found goes to the one link, unless another link met the same queue or loss.

Three first guesses were wrong. The link's share was taken from its present load, which had already fallen. A limit counted as the link's own only under the line's rate, but a train through an empty shaper can take that shaper for the line. And any new limit was examined, so the limit of a freshly joined uplink went to its leader, on the evidence of a train's own queue. Leaving such a tunnel out of its uplink was dropped on paper, as a fleet with a `bandwidth` on every tunnel would then have no uplinks.

**Test.** The four tests of `capacity::nested`. The first form of `a_tunnel_keeps_its_limit_when_its_uplink_is_found` failed on the old code, with both tunnels at 7.4 Mbit/s.

**Cost.** If every link of an uplink has met a limit of its own, none measures the uplink. Grants still fit its line's rate, but it has no common pace. If the uplink's other tunnels are too idle to show loss, a policer of the uplink passes for one tunnel's until they carry traffic. A limit that was wrongly given to the uplink stays there until a trial finds another.

**What is left.** Of 160 draws of those tests, one still gave the limit to the uplink. On overloaded cores the cases of this bug and of bug 1782 both failed; [bug 1915](bug-1915-dropped-load-fills-an-uplink.md) is one cause.
