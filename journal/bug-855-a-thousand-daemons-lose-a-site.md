# Bug 855: a thousand daemons break Locality when a site dies (open)

**Found by** an independent run of the lab on 0.4.0, by a model that had not written the code.

**Not reached.** The cause is not traced. We only ran `CASES=site scripts/bench-fleet` to see whether other fixes had made it worse, in turn on machines of 32 cores.

| build | length, s | flaps | lost, % | outage p99, s | broken | seconds that the machine's cores waited for their host |
|---|---|---|---|---|---|---|
| 0.4.0 | 100 | 1 | 0.04 | 3.9 | flapping, Locality | 39 |
| f69c4cda | 100 | 45 | 0.09 | 4.3 | flapping, Locality | 111 |
| 0.4.0, invalid | 80 | 5 | 0.08 | 6.0 | flapping, Locality | 63 |
| 401a0865 | 80 | 2 | 0.10 | 3.9 | flapping, Locality | 60 |
| aa719e52, invalid | 80 | 403 | 0.11 | 10.1 | flapping, Repair, Locality | 153 |
| 0.4.0 | 80 | 0 | 0.06 | 2.6 | Locality, for 1 flow | 2 |
| aa719e52 | 80 | 0 | 0.08 | 4.6 | Locality, for 18 | 3 |
| 0.4.0 | 80 | 0 | 0.04 | 2.2 | Locality, for 17 | 20 |
| aa719e52, invalid | 80 | 448 | 0.14 | 4.9 | flapping, Repair, Locality | 233 |

In its one valid run aa719e52 took 19 s to converge, against 15 and 16, and each daemon used 1.84% of a core, against 1.73 and 1.81. The slow flows had all been slow from the first seconds, before the site died.

One more run of 0.4.0 was cut off at 170 s. Two more of it and of the earlier builds were cut off at 185 s, while the cores waited for 700 to 1,600 s. So a regression is not ruled out.

**Test.** Only a stand-in, which is expected to fail: `a_sites_death_darkens_no_flow_for_seconds_on_a_host_that_is_short_of_time`.
