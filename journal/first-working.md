# The first working version

Commit `f282650`, tagged `first-working`, is the first in which `neap-lab run` starts real daemons that find the lowest-delay path,
carry traffic and route round a cut. Later versions are measured against it.

It does not start 900 daemons on one machine; `nine-hundred-daemons.md` tells how that came to work.
