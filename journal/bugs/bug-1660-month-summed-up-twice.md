# Bug 1660: `neap sla --fleet` gave up on nodes that were slow to read

**How it showed.** Among 900 daemons on one machine, a tenant's month took 79 s, and 63 nodes were unheard. Among 40 it took a few seconds.

**Cause,** from reading the code and from a test of its first half. All 900 read their months at once, which is 270 s of processor time on 32 busy cores. So the first requests timed out. An answer that fitted one reply was forgotten as that left, though its asker had gone. The next request then had the month read again, after a rest of three times the first reading's *wall* time. That outlasted the asker's 30 s.

**Fix** (eb62e308). Such an answer stays until its place is needed, and the rest goes by processor time.

**Test.** `an_answer_is_summed_up_once_however_often_it_is_asked_for_and_whatever_gateways_ask_meanwhile`, which failed before. The rest has no test.

**Figures.** A try with as many daemons to a core proved nothing. It had 84 on three cores, twice, while the machine's load was about 200. The old build gave no answer within either run of 150 s. A development build with the fix gave one in 46 s, with no node unheard, and none in its second run. The lab called both of its runs invalid.

**Left.** A reading that takes over 30 s still leaves its node unheard. A request that timed out while its node was reading also halves the size of that node's parts, for nothing.
