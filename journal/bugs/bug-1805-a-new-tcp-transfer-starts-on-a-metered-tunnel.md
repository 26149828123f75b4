# Bug 1805: a new TCP transfer starts on a metered detour, and fills it for up to a minute

**Found by** a Claude model's check of the core of 0.5.0, on real daemons. **It is not mended.** What follows is the finder's report.

**Rank 2.** It takes only plain use. Promise RU2, and guide/rules.md: under `overflow`, "bulk flows and copies do not count as such traffic".

**How it showed.** Six UDP flows of 2 Mbit/s meet a free line of 10 Mbit/s, so some rightly overflow onto a metered standby of 20 Mbit/s. No class is configured. One TCP transfer then begins between the same nodes. All of it takes the metered tunnel, at 12 Mbit/s, until the route's hold ends: 73 MB. Neap then moves it to the free line, where it stays and gets 1.4 Mbit/s.

**How often.** Two runs of two. With four UDP flows, so that there is no metered detour (the control), the transfer runs on the free line at 1.5 Mbit/s and no byte is paid for.

**Cause.** New flows are placed by rule and priority, and not by whether they are elastic. For `overflow`, `open_paths` offers every metered detour (`core/src/ingress/route/birth.rs:155`), and that ranks first if a flow of the route's typical rate would overflow the free line. `leave_metered` (`plan/metered.rs`) corrects it only when the hold allows. From reading, each later transfer starts there again while the overflow lasts.

**Test.** There is none yet. One try in the simulator did not show it.
