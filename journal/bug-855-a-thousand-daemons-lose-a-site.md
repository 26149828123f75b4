# Bug 855: a thousand daemons break Locality when a site dies (open)

**Found by** an independent run of the lab on 0.4.0, by a model that had not written the code.

**Not reached.** The cause is not traced. We only ran `CASES=site scripts/bench-fleet` to see whether other fixes had made it worse, in turn on machines of 32 cores.

| build | length, s | flaps | lost, % | outage p99, s | broken | seconds that the machine's cores waited for their host |
|---|---|---|---|---|---|---|
| 0.4.0 | 100 | 1 | 0.04 | 3.9 | flapping, Locality | 39 |
| f69c4cda | 100 | 45 | 0.09 | 4.3 | flapping, Locality | 111 |
| 0.4.0, invalid | 80 | 5 | 0.08 | 6.0 | flapping, Locality | 63 |
| 401a0865 | 80 | 2 | 0.10 | 3.9 | flapping, Locality | 60 |

Two more runs of each build were cut off at 185 s, while the cores waited for 700 to 1,600 s. So a regression is not ruled out.

**Test.** Only a stand-in, which is expected to fail: `a_sites_death_darkens_no_flow_for_seconds_on_a_host_that_is_short_of_time`.
