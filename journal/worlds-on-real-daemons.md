# Sites of leaves on real daemons

**Problem.** [Leaves](leaves.md) were measured only in the simulator, whose hosts are never short of processor time. `world-1000` and `world-2500` had never run on real daemons.

## The question for several machines

Do 2,500 real daemons keep every promise while a gateway dies, a twentieth of the servers restart, and the largest site dies and returns?

One machine cannot tell. `world-1000` already takes 15 of 32 cores on average, and at the site's return its p99 excess is 1.7 s or more. With 2,500 daemons each event reaches 2.5 times as many, and each has more to do.
Sixteen machines of 8 cores put 20 daemons on a core, against 31 here, which should leave a core about as much work for an event. With fewer, the run would measure the machines.

That guess was wrong: on sixteen, every shaper was 14 ms late or more at p99, and four machines lost 214 to 408 s to their hosts' other tenants. The next run drops those four, and has 24 machines with seated shapers.

Seated shapers were worse, and that run was stopped while it was being judged. The question stands. Next: play 15 s on 28 machines, keep the 24 that keep time best, and play the whole on those, unseated.
