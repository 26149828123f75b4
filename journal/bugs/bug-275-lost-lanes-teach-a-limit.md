# Bug 275: a surge of small packets taught a relay's senders half of its limit (partly fixed)

**Found** by a Claude model, while timing what the fixes cost with `scripts/bench-forwarding`. It is a regression from the fix of [bug 4](bug-4-overloaded-relay.md).

**How it showed.** Eight edges began to send a million packets a second of mixed sizes through a relay. In two runs of three, under half arrived in the four measured seconds, while the relay used 1.3 of its 8 cores. With 0d14617 all arrived.

**Cause.** The relay keeps up only once the tunnels have lanes, and so bundles. It sheds until then. Now and then all eight of an edge's offers were lost in that moment, and none was repeated for 2 s.
The relay went on shedding, which was long enough for every sender to learn a limit, and that holds for some seconds. Where the offers are lost was not found.

**Wrong guess.** That lanes were offered only once a second. It is every 150 ms.

**Fix.** A busy tunnel that has no lane offers one more at each poll.

Thousands of packets a second that arrived, in ten runs each, in turn on an idle machine of 32 cores:

| build | runs |
|---|---|
| before | 999 six times; 516, 490, 474, 385 |
| after | 999 nine times; 807 |

**What is left.** The run of 807 was not traced. A limit that a real overload has taught still takes some seconds to lift, as `the_pace_follows_the_host_down_and_up` shows.

**Test.** `a_busy_link_whose_offers_are_lost_has_bundles_at_the_next_poll`, which failed before.

**Cost.** Up to seven more handshakes a second while a busy tunnel has no lane. At the same million packets, the relay's cores are as at 0d14617: 1.09 to 1.16 against 1.07 to 1.18 for 100 bytes, and 2.2 to 2.6 against 2.2 to 2.7 for mixed sizes.
