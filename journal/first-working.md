# The first working version

Commit `f282650`, tagged `first-working`, is the first in which `neap-lab run` starts real daemons that find the lowest-delay path,
carry traffic and route round a cut. Later versions are measured against it.

It does not start 900 daemons on one machine; `nine-hundred-daemons.md` tells how that came to work.

The current comparison is in `docs/performance.md`. One row of it is a loss: at peak with a dead site, the first version lost 27 Gbit in 55 s and the
present one 51. Nearly all of the 51 goes in the first six seconds, while a network that starts overloaded learns its capacities. Since
then the price has been made gentler, to shed in a better order, and a pace drops at once what buffers used to hold. We have not
separated the two.
