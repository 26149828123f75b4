# Evidence has ranks (bugs 1158 and 1162)

## Everyone moved back into a shaper

Sixteen flows offered 144% of a line behind the kernel's tbf. Neap shed the excess, moved it all back after the hold, and lost 38% for a minute. A true `bandwidth` was thrown away too.

**Cause.** The rule was: an earlier train agreed with the limit, so there is no policer, so a faster train can be believed. But the earlier train had been sent into the overload, when the bucket was empty. The next one found it full.

The table has the seconds' worth of the line that were lost in 400 s of the simulator. It has 63 runs for each column: 5, 50 and 500 Mbit/s, seven buckets from none to 1 s, and three seeds. A cell is the number of runs that broke a promise, and the worst loss.

| design | one tunnel, 144% | one tunnel, 110% | two tunnels behind one shaper |
|---|---|---|---|
| 0.4.1 | 8; 31 s | 7; 10 s | 21; 33 s |
| a train refutes only what a bucket cannot explain | 0; 0.4 s | 0; 0.2 s | 22; 39 s |
| and tunnels that jammed together are joined once one loses its limit | | | 3; 4 s |
| or once it passes its share; samples from before the join are dropped | | | 0; 0.8 s |

**Why trains may still refute.** Never believing a train is simpler, and was dropped on paper. Filler stops at 100 Mbit/s and 16 MB, so a gigabit line that had once been slow could never be shown to have recovered.
But a train that passes no faster than the limit after a rest shows that there is no bucket, and the next train then outlasts it. So the bucket's depth is the one number that decides, for trains and ramps alike. That replaced the rules for loads of several priorities, for surveys, and for jams (`shields`, `keeps_limit`, `unjam`).

**Wrong guesses.**
- At first a train counted as rested if the load was low when its report came. The load had been shed in between, and a true hint was lost in one seed of two. It now takes a calm second.
- A train from before the limit was allowed to count. The surge that leads to a limit has emptied the bucket by then.
- The trains that ask for a bucket went on for as long as they kept meeting the limit. Their own queue passed for jitter, so they grew longer and never became exact: 22 ms of queue on a line that was 80% full. They now end 5 s after the limit was found.
- Links that jammed together were joined although their sum exceeded what their lines pass. Separate tunnels were then joined and parted for seconds.

**The end of a limit.** Forgetting it after ten minutes is the same herd, only rarer. It now creeps up by 4% a minute while it keeps flows out, so real traffic meets it with a small excess. The price is that a fast shaper which has been raised is believed for twenty minutes, and not ten.

**Ramps give way.** A ramp with filler runs 25% over the limit until the bucket is dry. Taking the excess back at the first queue, and not at the first sure sign, lowered the longest queue from 34 to 21 ms at 20 Mbit/s with a deep bucket. It cannot be zero, since the only sign of an empty bucket is a queue that is already there.

## A trial queued games

Spells of 5% random loss on a gigabit line started trials, which cut 2 Mbit/s of games by a quarter: p99 went from 12 to 55 ms.

Sparing `high` traffic was dropped on paper: it leaves games without a class, and learns nothing where all traffic is `high`. Sending more hurts as well, behind a real policer. A train costs neither. A policer that is dropping has no tokens for it, and a random loss treats it like any packet. On real daemons p99 is now 10.5 ms at 3, 5 and 15% of loss, and Neap drops nothing.

**What failed.**
- On a full line with a shallow buffer the cars displace data and pass. Of 600 seeds of `hosts`, 34 had a severely stuck flow against 26. The train is now used only under a quarter of the line's rate.
- An overloaded far host drops data and reads the cars, so its limit was never found. A train that loses nothing now settles nothing, and the next loss gets the usual trial.
- A hello that left in the same microsecond as another, before and after the cars, had the same stamp. The cars then seemed lost.

## Stalls taught a shallow bucket (bug 1319)

On a busy host flows still went back into a shaper, once in five runs, even with a true `bandwidth`. Reading the code gave two ways, and neither was caught in a trace of that run. Every trial told the bucket that it had run dry, and a bucket that runs dry with little drawn is shallow. So a trial that a stall had begun lowered the depth to 40 ms, and the next ramp or train outlasted that. And a stall could set a lower limit in place of the true one, whose refutation then left none.

Now only ramps measure the bucket: two must spend about as much, each while the model still has far more saved. A ramp with filler must outlast the whole depth. And a limit that a lower one replaced stands again when that is refuted.

**A wrong guess.** At first each ramp assumed a full bucket. Two ramps soon after the overload found it nearly empty, agreed, and made a bucket of 5 s seem shallow.

Ramps now measure it at any sign, and not only at a loss, so a raised shaper of 60 Mbit/s is found within a minute. Starting the creep sooner was dropped on paper: each time that it meets a limit which still holds, the flows lose about 3% for their hold.

## A trial sends more first (bug 1318)

The train needed a line that was three quarters idle, so games on half of 3 Mbit/s were still cut, at a p99 of 70 ms. The trial now adds up to a quarter of the load as filler, within what the line has to spare, and compares the shares that are lost. That makes no queue, sees data that the filler displaces, and needs no train of its own. On real daemons p99 was 9.2 and 10.7 ms in two runs.

With few packets the step is a weak test. At 100 packets a second and a loss of 60%, both steps sometimes passed by chance and set a shared limit. A loss without a queue now needs the strongest evidence even where there was a limit.

## Small packets' limits (bug 1179)

A limit notes the size of the packets that met it, and paces no packets that are half as large again. That replaced a rule which tested a limit sooner after the load had fallen.
