# Bug 855: a thousand daemons break Locality when a site dies (open)

**Found by** an independent run of the lab on 0.4.0, by a model that had not written the code.

**Cause.** The slow flows are on the right path, and wait for a core. The judge now names a slow flow's own path. In 24 examples from three runs, that was 0 to 0.16 ms longer than the best, and the packets took 1 to 2.5 ms more than it. The median packet of all flows spent 2 to 3.4 ms in hosts.

Our guess had been that the start left wrong costs. But in three runs no tunnel under 2 ms had a price, and all read 0.06 to 0.28 ms too long, which is the lab's shaper. We also guessed that a restarted daemon waits for the kernel's routing lock. Its main thread was mostly ready to run instead, and that lock was not among its waits.

**No fix is built.** Only cheaper daemons would help, and the fixes since 0.4.0 have made them dearer. In two runs of 200 daemons, half of each build, 182d0b20 took 10% more than 0.4.0: 13% in the control thread, and 5% in forwarding. The firewall's rules take twice as long, which is under a tenth of the rise. The rest is not traced. The simulator shows the same control traffic for 26e0aca9 as for 0.4.0. [Bug 1072](bug-1072-seal-rebuilt-in-a-storm.md) was one cost in a storm.

These runs of 80 s were all valid, and all broke Locality. Each three shared a machine, and the first on each was the slowest.

| build | converged, s | CPU, % | flaps | slow flows | longest wait after the death; the return, s |
|---|---|---|---|---|---|
| 26e0aca9 | 29 | 1.90 | 1,615 | 33 | 4.9; 12.7 |
| 0.4.0 | 20 | 1.77 | 27 | 11 | 4.4; 6.5 |
| 26e0aca9 | 23 | 1.83 | 820 | 8 | 1.9; 10.7 |
| with the fix of 1072 | 29 | 1.94 | 656 | 50 | 3.3; 11.4 |
| 0.4.0 | 21 | 1.76 | 0 | 6 | 1.7; 7.3 |
| with the fix of 1072 | 24 | 1.86 | 0 | 21 | 2.0; 8.6 |

Of two runs of 7d5e91f6, the valid one converged in 16 s, and broke only Locality. The invalid one broke Repair too, with 1,489 flaps.

**Earlier runs.** We ran `CASES=site scripts/bench-fleet` to see whether other fixes had made it worse, in turn on machines of 32 cores.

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

One more run of 0.4.0 was cut off at 170 s. Two more of it and of the earlier builds were cut off at 185 s, while the cores waited for 700 to 1,600 s.

**Test.** Only a stand-in, which is expected to fail: `a_sites_death_darkens_no_flow_for_seconds_on_a_host_that_is_short_of_time`.
