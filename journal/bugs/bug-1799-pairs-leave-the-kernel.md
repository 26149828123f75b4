# Bug 1799: on an idle machine, half of a light flow left the kernel's relay

**Found by** a Claude model's run of `./check` in a fresh clone of 0.5.0.

**How it showed.** In `full_packets_cross_whole_and_in_order…`, the two relays between unlike tunnels relayed 42 to 49% in the kernel, where the test wants half. It failed whenever it had idle cores, and passed three times of three on three cores beside other work.

**Cause.** The flow sends a full packet and a small one back to back. A forwarding thread that has to be woken on an idle core finds both, and sent them as one run. A kernel cannot change the lengths in a run, so a relay between unlike tunnels gave the pair to its daemon, with whatever followed it. So the share depended on how fast a core wakes, and a light flow paid for two daemons' wake-ups to save its sender one pass through the stack.

| option | against it |
|---|---|
| lower the test's limit | It would hide what a game's packets meet |
| take a run apart in the kernel | The program may call itself only 33 times, and a run has up to 64 datagrams |
| have the ingress know where the kind changes | It would be a new item on the wire |
| **a node that is not busy makes no run of two unlike packets for a kernel to relay** | Chosen. Bundles already go by the same measure of business |

**Tests.** The test's limits are unchanged. All three relays now take 99 to 100%, in twelve runs of twelve. `a_quiet_node_makes_no_run_of_two_unlike_packets…` in `neap-plane` shows the rule without a kernel.

**Cost.** A node that is not busy passes through the host's stack twice for such a pair. Runs of equal packets, and a busy node's pairs, still go through the daemon where the kind of tunnel changes.
