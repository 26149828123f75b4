# Pools: what is confirmed stays true

## The problem

One check of 0.5.0 found 25 bugs in pools. A gateway answered before it had saved. It decided by a roll that could be five seconds or a whole outage old, and what it told others made the dead look alive. A member had code of its own for what a leaf already did.

## The design

- **A request waits at the gateway's desk** until the roll is fresh enough for its verdict, and until the disk has what the answer confirms.
- **Gateways admit by turns.** One claims, then reads the others, then decides. Of two that do so at once, one sees the other.
- **Facts only move one way.** An id's highest generation rises, and a seat that has ended stays so. An admission ends every other seat of its name.
- **Silence has a standing.** A node that was stopped or paused is unsure of its rows. They hold their places, but give way to a node that went on listening.

| option | why not |
|---|---|
| The lowest gateway decides all admissions | It needs a way to forward requests and to take over, and its successor still has to read the others |
| Save the wall-clock time at which a member was last heard | A clock that jumps ahead at a boot gives confirmed places away |
| The later server always keeps a name | It is simpler, but the manual promises the earlier one after a partition |
| Only a block's gateway readmits a member that was gone | It would close the gap below, but would renumber a whole site after an outage in which that gateway died |

## What failed

- **Reading every pool's whole roll before each admission.** It landed in "Admit a pool's members by turns, and confirm only what is stored". A node answers ten errands a second, so with six busy sites most joins failed, and the retries kept it so. That limit was known, and the guess was that falling back after 1.5 s would bound the harm. But other pools' questions starved the pool's own. "Ask other pools only about names" removed it.
- **Taking the shorter silence whenever two rows meet.** Silence is counted in steps, so gateways that read each other several times a second would have set each other back for ever. A row now takes only a silence that is over a second shorter.
- **Trusting routes after a pause.** They are those from before it, and even their withdrawal counted as a sign of life.

## The seeded test

`crates/pool/tests/seeded` plays the real roll, desk and applicant, with a model of routes and tunnels. It has crashes at random steps and just after answers, failed writes, pauses, 25% loss, wrong clocks and new policies. Half of the seeds also have partitions and old or empty disks, and there it checks only that every eviction has a cause and that all recover. It was not run against the logic of 0.5.0, whose interface differs.

It found nine faults in this design, all mended. The rarest, at a few seeds in 100,000, was a seat that one gateway confirmed while its issuer had failed to store it.

Its ledger excuses two things that it also found. A place is held from the admission, and not from a confirmation that comes seconds later. And if a gateway gives a gone member's id to a new server and dies before any other has heard of that, the former holder can get back in by another gateway. One of the two then gets a new id when the gateways meet.

Of the seeds 0 to 40,000, one still fails, and is kept as a test that is expected to. In it, a gateway whose writes have failed forgets a seat that has ended, and its clock is set back. So its next seat for that id has a lower generation, and another gateway's stale row displaces it.

## The cost

Beside a dead gateway, a member now starts 3 s later. A hundred joins at once took 9.2 s as a rule and 15.6 s at worst, in one run on four cores of a machine with a load of 240. That says little, and the figure is yet to be measured on an idle machine.

On an idle machine, a hundred joins at once beside a dead gateway took a median of 5.0 s and at worst 5.3 s, in a debug build. So the ignored test of that, which allows 5 s, fails.
