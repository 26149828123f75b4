# Making and removing a thousand hosts

**Problem.** A run must leave nothing behind even after SIGKILL, and thousands of interfaces are slow to make and
remove. Figures are single runs on a shared 32-core VM.

## No clean-up code
The run is process 1 of a PID namespace, and dies with its parent. Network namespaces are held by open files alone, and
scratch files lie in a private tmpfs. That is mounted inside the sandbox's own `/proc`, since covering `/run` or `/tmp`
could hide the user's report or programs.

## Persistent TUN devices
Closing an ordinary TUN device removes it there and then, one at a time. A persistent one goes later, in a batch with
its namespace. From the report to the lab's exit, with 4,200 devices:

| devices | time |
|---|---|
| ordinary | 41.7 s |
| **persistent** | 5.6 s |

With 14,000 devices, set-up took from 5 to 12 s and removal about 12 s. Most of the set-up's CPU time is spent waiting
for the kernel's one routing lock, so more threads would not help.

## One address family unless asked
At first every node had an IPv4 and an IPv6 address. With 900 daemons on a saturated machine, the first then had kernel
routes to only 5 to 16 of 899 nodes for 90 s. With IPv6 alone, and staggered starts, it had about 890. At 300 nodes,
convergence took 3.3 s with both and 2.3 s with one. Separate machines would not share that lock, so nodes now get IPv4
only in a run with a user's command.

## A valid run can still be starved
A 30-node run beside a 900-node one passed the shaper's check, because the shaper has real-time priority, and yet had a
p99 excess of 1 s. A later build, on a quieter machine, had 3 ms. Starvation can also be a daemon's own doing, so it does not make a run invalid;
the report gives it as `starved_percent`.
