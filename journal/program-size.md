# The program's size

**Problem.** The stripped program had 24.6 MB at d18e2f61 and had grown to 28.4, beside Nebula's 18. The aim is 15 with no loss of speed. Much of it is generic code, which each crate and each unit of code generation had its own copy of.

| build | MB | `neap fleet` for 3,000 nodes, s | 150 daemons converge, s |
|---|---|---|---|
| thin LTO, as before | 28.4 | 0.41, 0.44, 0.48 | 3.1, 4.7, 5.0 |
| fat LTO, one unit, no unwinding, small code in cold crates, and equal functions folded: chosen | 15.3 | 0.41, 0.43, 0.44 | 3.9, 4.0, 4.4 |
| that, with the smallest code for the daemon, its configuration and the host too | 14.6 | 0.51, 0.51, 0.59 | 4.1, 4.9, 5.2 |

These are alternating runs of one commit on a noisy VM. So the aim is missed by 0.3 MB, as the build that meets it is a fifth slower at reading a fleet. The settings were not measured one by one. Without the folding and a few crates' smallest code, the same settings took an earlier commit from 26.8 MB to 15.3.

Forwarding shows no loss beyond the noise. In thousands a second, thin against fat, a hub's ingress did 226 to 290 against 207 to 305, and its egress 113 to 125 against 105 to 120. One sealed CUBIC flow on four cores did 3.3, 5.5 and 6.9 Gbit/s against 3.7, 5.8 and 7.5.

**What it costs.** A release build takes over five minutes in place of two. The tests' builds are as they were.

**Nothing needs unwinding.** The daemon already aborted at any panic. A command that panics no longer gives back a drain's turn, just as one that is killed. The lab and the search caught panics, and now report them from a hook and exit, so a search ends at the first seed that panics.

**What is left.** Folding was meant to remove the copies of the stable sort that collecting into a `BTreeMap` or `BTreeSet` brings. 225 remain, with 1.1 MB, and B-trees have 1.4 MB more. The tables for unwinding take 1 MB, and stay because backtraces need them.
