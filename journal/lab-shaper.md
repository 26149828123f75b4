# Shaping tunnels in user space

**Problem.** The kernel may have no netem, and 900 daemons have 14,000 tunnel ends. Each packet must be read, held and
written on time, on cores that the daemons also want. All figures are single runs on a 32-core VM that other jobs
were using, so small differences mean nothing.

## Ticks, not wake-ups
Busy runs now do without ticks: see [the cost of a hop](cost-of-a-hop.md).

A shaper thread polls its TUN devices with one `epoll_wait`, reads and writes what is due, and sleeps to the next tick.
No packet wakes it. We did not build an io_uring version: in a profile at 300 nodes, `write` took 12.4% of the machine
and `read` 1.7%, and 10.0 of the 12.4 were the kernel waking the receiving daemon. Batching system calls would not touch
that, and containers often forbid io_uring.

300 Neap daemons, 2,100 tunnels, 54,000 probes a second, 14 s:

| tick | lab's cores | shaper's p99 lateness | p50 excess |
|---|---|---|---|
| **0.1 ms** | 7.2 | 0.34 ms | 1.4 ms |
| 0.4 ms | 6.1 | 0.93 ms | 2.9 ms |

The longer tick saves little and doubles the error, though its run also had more starved daemons (27% against 16%).
The price of ticks is about half a core when nearly idle. We could cancel their mean delay by delivering half a tick
early, and chose not to: the lab should never flatter a daemon.

The most seen: 526,000 packets a second among 900 daemons on a machine with no idle time, with a p99 lateness of
0.51 ms and 7.3 cores for the whole lab. A packet is cheaper on a full machine, where no idle core has to be woken.

## Senders
Wrong guess: that a thread could send 40,000 probes a second. Each send wakes a daemon, and two threads were 73% busy
at 27,000 each, and ran up to 285 ms late. At 900 nodes, three threads at nice -15 were up to 357 ms late. With one
thread for each 12,000 and real-time priority, the worst at 300 nodes was 8 ms. We changed both at once, and have not
repeated the run at 900.

## Packet size
Small packets keep queues smooth, but Neap's 60 or so bytes of headers add 30% to a 200-byte packet, so demand that fits
the scenario would not fit the lab. The default is the largest size, up to 1,000 bytes, that leaves the slowest tunnel
5,000 packets a second.

## Following packets
The marker carries one number that names the whole path so far, and its complement, so that rewriting it keeps every
checksum valid. A list of nodes would need 128 bytes for the longest path. A table in the lab would have to remember
every lost packet, in case a paused daemon sent it on later.

A bulk flow's TCP segments have no marker, but their payload is zeros, which sum to the same as a number and its complement.
So the shaper writes the path's number over their last eight bytes, and reports only a segment that comes back to a node.

## Check against a known daemon
Default babeld has 12 of 12 flows over 2x on a network built to mislead hop counts. Tuned babeld on 30 nodes is dark for
a median of 1.4 to 2.1 s after a cut or crash, and 3.4 s at worst.
