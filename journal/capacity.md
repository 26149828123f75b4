# Learning a capacity, and doubting it

## A false capacity

Three rising hellos were taken for our own overload. An independent check with real daemons sent a 10 ms ramp of someone else's
queue through a tunnel that was 3% full. The daemon learned 0.58 Mbit/s of 20, paced to it, and lost 4,419 packets when the load
rose. The simulator's scenarios had no such ramp. Demanding five rises would only have needed a longer one. A capacity without loss
or a long queue is now provisional and paces nothing (222 lost; and 0 once a second way into pacing was closed).

That is not the end of it. The same check, with TCP among the traffic and its delay lines 1 to 2 ms late, found 25 of 38 directions believed
under half their size, for 837 s in all. On a quiet machine it was 1, for 6 s. Unlearning a capacity whose queue goes within 1.2 s
made that 24 and 636 s, under somewhat less noise, so it may have done little. We suspect the trial in `link/trial.rs`, which takes a queue that goes
away by itself for proof, but have not shown it. On real daemons `elephant` also needs a second move in about half the runs, which it never
does in the simulator. A train of 1,200-byte packets at 1,250 a second is a rough measure, and may be why.
