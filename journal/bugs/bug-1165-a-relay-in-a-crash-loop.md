# Bugs 1165 and 1166: a relay in a crash loop, and a paused clock

**Found by** scripts on real daemons, written by a Claude model.

**1165.** A relay that crashed every 31 s was never avoided, beside a path 1 ms longer: a shun needs two failures in 30 s. A longer memory for shunning would send traffic across an ocean to save an outage of 0.3 s. So relapses cost half the link's length, which keeps any way round under twice as long. The test is in `crates/sim/tests/sim/relapses.rs`. A relay that stalls without failing (1164) is not covered, and nothing but the link's price names the relay.

**1166.** A virtual machine's clock stood still in a pause, one round trip seemed short, and the link's least delay fell at once. That drew flows, and their hold kept them. A fall is now believed only from a hello that left after its first sign, which costs a real fall one round trip. The test is beside `link/slew.rs`.
