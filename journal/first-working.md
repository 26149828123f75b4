# The first working version

Commit `f282650`, tagged `first-working`, is the first in which `neap-lab run` starts real daemons that find the lowest-delay path,
carry traffic and route round a cut. Later versions are measured against it.

It does not start 900 daemons on one machine; `nine-hundred-daemons.md` tells how that came to work.

The current comparison is in `figures-of-1788d2f.md`. One row of it is a loss: at peak with a dead site, the first version loses 32 Gbit in 55 s and the
present one 52. Nearly all of that goes in the first six seconds, while a network that starts overloaded learns its capacities. The first version's loss falls from 8% to 2% after
two seconds and then lingers for ten. The present one's stays near 10% for four, and is gone after six. `real-herd.md` has what we ruled out.
