# A thousand sealed daemons

**The problem.** A sealed fleet of 1,000 collapsed. Flows were dark for 70 s, 6% was lost from 30 s on, and routes flapped 127,463 times. On built-in tunnels, 125 starved daemons lost 29% sealed and 0.5% unsealed. Unsealed fleets also took 19 to 28 s to start on one machine, and 34 to 58 s on another.

Its 40,000 flows join 35,515 pairs of nodes, and all of those need a session in the first seconds. The daemons then take 17 of the 23 cores that the shapers leave, even at rest.

## The causes

The shares are from profiles of 1,000 starved daemons. No change was timed by itself at that size.

| cause | its cost | change |
|---|---|---|
| A late answer brought repeats by up to eight paths, and each path took a search of the map | 9% of the control thread at first, and 28% after 40 s | A late host adds its grace to each wait, and to the gap between searches. They no longer show in a profile |
| Sessions that began together were renewed within 15 s | a second storm, from 60 s on | They are spread over 45 s |
| Each end worked out the static keys' secret twice, and its own public key once more | a quarter of the key exchanges, by count | The pairing keeps both |
| A handshake caused 11 turns and woke 3 workers, by count | a turn costs as much as a piece of key work | The control thread does up to four pieces itself, and lowers flags in turns that come anyway |
| The plane dropped all data 2 s after the last turn | nearly all the lasting loss on built-in tunnels | It goes on for the grace too, as the epochs do |
| The history of idle routes, at a site's return | 1.5 cores | A late host notes as few as one that is starting |
| A move that had to wait read its link's senders first | 3 to 6% of the control thread | A late host reads them only when the move is due |

The fifth was a cliff. Real-time forwarding left each control thread one slice a second, and sealing added just enough to make a turn take three. Among 34 of 100 daemons, 5,561 packets were stale against 19 unsealed. Their neighbours took that for loss in the tunnels, which brought tests and requests.

**Wrong guesses.** We first blamed the key exchanges themselves, which take 2 cores for a few seconds. We then blamed the lab's handling of hop keys for the loss, until the count of stale drops turned out to match it.

## The verifier

The slower machine ran Linux 6.18, and the other 7.3. There the verifier took about 0.6 s for [the kernel's relay](relaying-in-the-kernel.md), against 25 ms, and so a third of the machine for over a minute. Counts of instructions on 6.12, under emulation, showed why: the loop over a run's 64 datagrams was followed once for each value of two flags.

| the stage `neap_relay` | instructions followed |
|---|---|
| before | 385,720 |
| lengths compared without branches | 323,994 |
| that, and the flags hidden from the verifier | 98,675, but too much stack for 6.6 |
| the flags hidden, and only the loop's own length without a branch (kept) | 99,144 |

The stages for built-in tunnels still take 550,000 together. `bpf_loop` or global functions would cut all that far more, but need type information that the loader does not make.

## Every run of 1,000

Each is a site's death and return, for 90 s or less. The machines have 32 cores.

| build | machine | sealed | converged, s | outcome |
|---|---|---|---|---|
| before | 7.3 | yes | 23 | the collapse above; invalid |
| before | 6.18 | yes | 66 | collapsed; no report |
| with the first four changes | 6.18 | no | 76 | collapsed; no report |
| and the verifier's | 6.18, a third of whose time was stolen | no; yes | never; 105 | no report |
| the same | 7.3, where other programs took 9 cores | yes | 38 | lost 34% at first and then 4 to 6%; no report |
| all | 7.3 | yes | 20 | valid; see [the figures](figures-before-0.5.0.md#a-thousand-daemons-on-one-machine) |

Two more ended as they started. The last run's namespaces had left 15,000 kernel workers, and the usual `kernel.pid_max` of 32,768 then allowed no more threads. That would also stop 2,000 daemons, which have 18 threads each. The output of one more job was lost.

The last run still lost 18% of its first 11 s, as packets wait only 4 s for a key. At least one of its two flaps is of a route to a returning node that last settled 10 s after that node's start, and took a better next hop 24 s later.

## What is left

- A daemon takes 8.5 ms a second for control and 5.5 for forwarding. No part of either has over a fifth.
- A third of the forwarder's wake-ups are for the one control packet a second that each link sends through the firewall.
- Each send searches the link-local routes of all interfaces, which is 6% of forwarding.
- The directory of a fleet with keys and `interface` tunnels names both interfaces of every tunnel. Its 620 kB take 7% of the control thread's start.
- On built-in tunnels the checks of the kernel's ways take 0.8 ms a second, even where it cannot relay.

## Memory

Three of twelve sealed daemons had every allocation traced for 18 minutes, with a fault every 15 s. Their live heaps grew by 102 to 158 KiB between the third minute and the ninth, and by 18 KiB at most between the twelfth and the eighteenth. No place that allocates grew by over 11 KiB after the sixth minute. The largest are the history's drafts, the links' samples and the tallies of blocks. That looks like buffers reaching their largest size, but a slow leak is not ruled out.
