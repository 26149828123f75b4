# The first working version

Commit `f282650`, tagged `first-working`, is the first in which `neap-lab run` starts real daemons that find the lowest-delay path,
carry traffic and route round a cut. Later versions are measured against it.

It does not start 900 daemons on one machine; `nine-hundred-daemons.md` tells how that came to work.

Three alternating simulations of the first 70 s of `herd` gave the same result each time: that version lost 10.9 Gbit and was calm after 16.5 s,
and `dd1ea3b` lost 1.1 Gbit and was calm after 2.0 s. They took 8.0 to 9.2 s and 6.7 to 10.4 s to run, which is no difference.
