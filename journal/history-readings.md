# Readings, and an all-clear that rests on them

Bugs 291, 250 and 292, and the cost of the history in a storm.

## The problem

The history noted steps: a loss of over 1%, a delay that lasted two seconds, an overload that was not bulk. No entry meant no trouble. A round trip that went from 200 to 500 ms for 1.5 s, a loss of 0.5%, and a tunnel that bulk kept 99% full all got an all-clear.
Each earlier hole of this kind had got a rule of its own: for a rise that was still undecided, for a step whose entry had rolled out, come too fast or been lost by the disk, and for steps that a clock had mingled. The cause was that silence stood for health.

## Options

Only the last was built.

| option | against |
|---|---|
| lower thresholds | the same holes further down, and more entries in a storm |
| a reading only when it differs from the last | silence stands for "as before" again, so a lost or rolled line misleads |
| every tunnel every 10 s | 4,000 idle tunnels would fill the files in two minutes |
| **the host always, and tunnels while they carry traffic; ten-minute periods at rest, and summaries as long** | a gateway with 300 busy tunnels keeps its periods for only about ten minutes, and its summaries for about ten hours (reckoned at 200 bytes a line) |

The host's readings follow each other without a break, so one rule finds every time that was not watched: a daemon that was down or ran 0.3.0, a crash that took the last period, files that rolled over or were hidden by a mount. All the rules above went.
A reading is an ordinary entry. A line for each period would be about half the size, but would need its own filter, its own renaming and its own clock shift.

The figures come from the core unsmoothed: every round trip, and every sample's lost data whatever its diagnosis. The smoothed values that the steps read are made to ignore just what is asked about.
The round trip leaves out both hosts, so the host's longest wait for a read is kept too. That was first the mean of one read, which showed a stall of 80 ms as 46. A host's drops at first left out the packets that it refused, so an egress that refused a source got an all-clear.

The steps stay. They date a change to the second, tell a queue from a longer path, are documented as JSON events, and are all that an asker of 0.3.0 can show. Such an asker gets a gap where the readings have a trouble.

A trouble began at 10 ms at first. On a shared machine the run without a spike then blamed a host for one wait of 10.03 ms, which was true and no use. It is 20 now, and the table has the figure either way.

## Results

| case | 0.3.0 | now |
|---|---|---|
| round trip from 200 to 500 ms for 1.5 s | all-clear | 420.45 ms on the tunnel, 300.23 more than the least; ping saw 502 for the whole path |
| five stalls of 0.1 s under 30,000 packets a second | no counter | 5,108 lost, and 5,108 counted |
| a relay of 0.3.0 on the way | | named as a gap, and an asker of 0.3.0 is told that it cannot show a trouble |
| a day at rest, in virtual time | | under 25 kB |

## Where a host loses packets

The device's own count is read from `/proc/net/dev`. Netlink would make the control thread wait for the routing lock, and `/sys` shows the namespace of whoever mounted it. It is read once a second while packets pass, and for `neap status`.
Reading the forwarding path found no other packet that the daemon drops uncounted. But a send succeeds even if the interface's queue or a firewall then drops the datagram, and the receiver's ring and backlog are no socket's either. `IP_RECVERR` would show only the first, and would fill the sockets' error queues. The far end's count sees them all, so that is now a counter, `lost_in_tunnels`.
Merged frames still count as one.

## Searches of the map

Each change of route had its nodes looked up on the map, with one search for each neighbour and map. When a site died among 1,000 daemons that took up to 13% of the machine.
Searching only when someone asks would need the old maps kept, and loses the paths at a restart. No searches at all loses them on small networks too, where they cost nothing.
So searches have a budget, counted in tunnels. On a map of 14,000 a minute of storm makes 23 searches and none for idle routes; the first two come at once. The look at metrics also takes idle routes 32 at a time.
The figure of 23 is from a unit test, and the time for each tunnel is an estimate. The share of the machine was not measured again here.
