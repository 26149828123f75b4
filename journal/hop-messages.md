# Hop messages

**The problem.** On built-in tunnels a relay decrypted and encrypted every packet, which only the daemon can do: 143,000 to 199,000 a second on a core, where the kernel forwards 600,000 unencrypted. A payload that is sealed from end to end needs no second encryption. [The format](../docs/wire/hop.md) and [the design](../docs/design/kernel-relay.md#built-in-tunnels) say what was built. **Its speed has not been measured yet,** so the choices below rest on a prototype's figures and on counting instructions. `scripts/bench-forwarding 3 kernel neap+sealed neap+sealed+daemon old=d18e2f61` is the run to make.

| question | chosen | rejected |
|---|---|---|
| what protects the header | SipHash-2-4 for mask and tag: 44 rounds each way for 40 bytes | A ChaCha20 block takes about 2,500 BPF instructions, where those rounds take 1,400. The kernel's AES needs type information that this build cannot make. Encrypting whole packets in BPF gave the prototype 195,000 to 473,000 a second |
| who is blamed for damage | Fletcher-64 of the payload under the tag. Its first sum also gives the next UDP checksum | With nothing, only the egress notices, and the tunnel is not blamed. A full tag on one packet in 64 resists crafted damage, but takes tens of seconds to find 5% damage in a thin flow. UDP's own sum misses swapped words |
| one window for daemon and kernel | a window in shared memory for transit, and a wider one for packets that end here | With one window, a stalled daemon's own packets fall out of it while the kernel relays later ones |
| runs that the host has merged | the sender keeps ways apart by hop limits, and the kernel takes a run whole | Splitting a run in BPF needs a copy of 64 KB for each core, and loses the batches |
| bundles | kept wherever no kernel would relay the packet | Without them the two ends, and relays without BPF, would lose the 2.5 to 3.8 packets in each datagram |

## What went wrong

- **Linux 7.3 loads what 6.12 refuses.** The first version took 544 bytes of stack, which only the older verifier counts. That would have turned the relay off for `interface` tunnels too. A test now adds the frames up. On 6.12 the five programs take 68,000 to 215,000 of the million steps, and one took 654,000 until a loop over runs was left out of it. Only loading was tried there, in an emulator.
- **Runs over IPv4 were never relayed,** though a million test packets agreed. The program read 48 bytes of headers, of which 20 lie in another buffer in a real run. Real daemons showed it, as pairs of packets out of order.
- **A wrong guess.** That reordering was first put down to a datagram that has passed the program and is not yet in the socket when the daemon finds that empty. The daemon now looks again before it says that it has caught up. The race is real by reading, but no run has shown it.
- **Bug 1302** was another: a run was compared only with its first datagram's flow. Its script had 9 of 5,800 packets late before the fix, and none after, in one run each.

## Why the kernel's share was low

A test's floor for the kernel's share had been lowered from 90% to 50%, and in one short benchmark the kernel relayed nothing. Logging each link's state ten times a second showed three causes.

1. **A key that was agreed while the program was still being loaded** was marked as one for the daemon. Only its next confirmation changed that, 4 s later. Daemons that start together and carry traffic at once lose that race, and the benchmark measured for 2 s. Now a node whose program is loading answers as if it had it. I found this in the test, and did not see the benchmark's run again.
2. **A surge of load paces a tunnel for about 0.6 s,** and a paced tunnel is closed to the kernel. That was a tenth of the test's flow. It is by design, so the test counts from its end.
3. **Runs** go to the daemon where they would change their kind of tunnel. That is a fifth of the test's flow at two relays. Without runs all three kernels relay 100%.

The test of a dead daemon had failed once by chance. It counted all that the dead node's host sent, and that answers each hello with an ICMP error: 20 in 4 s. It now counts only UDP.
