# A customer's month, from the whole fleet

## The problem
One customer lost 10.4%, and `neap sla` for their address said 1.3%, as rows were by site and class alone. A month's figures also took a visit to every node, and percentiles from different nodes cannot be averaged. A server that an autoscaler removed took its records with it.

## Keeping tenants apart
The egress sums packets up in blocks, by a number in each packet's stamp. It only repeats that number, so the ingress can give one to each pair of class and tenant, and 0.4.1 serves as an egress unchanged.

| way to number the pairs | outcome |
|---|---|
| a hash of the pair picks one of 16,000 slots, without a lock | Built first, and never on main. Each number took two bytes in every packet. A full packet on tunnels of 1,420 has room for one, so a tenant's full packets would have crossed in pieces. No test showed that; the table of sizes in the wire's page did |
| the lowest free number, under a lock, with a cache in each thread | Kept. The first 192 pairs in use take one byte. A thread takes the lock once a minute for each pair |

A stored row's name is its class, a tab and its tenant, so the frames keep their version and 0.4.1 still opens them. A byte at the end says that a frame is by tenant. Without it, a month that began before the upgrade would have passed for a tenant's whole month.

The first build booked a packet that an edit of the tenants had cut off to the tenant that refused it. The row that had carried the flow then looked clean. Five older tests caught that, and such a packet now counts for whoever had it before the edit.

## Adding up
Nodes send their sums with the histograms, in the stored form, by errands. A reply holds 32 kB and a node answers 20 kB a second, so a sum is fetched in parts. The control socket serves 64 clients, and a first design that waited for each node's disk in turn would have taken 900 / 48 rounds of a read each. So all nodes are first told to begin, and are fetched afterwards.

A reply used to wait for 20 s if any datagram but its first was lost. It now fails with its last one, and the asker halves the size of its parts.

Passing the sums up a tree was not built. It would move fewer bytes to the asker, but a relay that dies would take a whole branch's answers with it.

The aim is 30 s for 900 nodes and 35 days, and it is missed. In `scripts/bench-sla` each node has 360 rows, and takes 0.3 s to sum them up. Among 40 daemons the command took 1 to 3.4 s. Among 900 on one machine of 32 cores, with a tenth of the script's flows, one tenant's month took 79 s and 63 nodes were unheard. That run broke no promise and lost no packet. I did not find the cause then; [bug 1660](bugs/bug-1660-month-summed-up-twice.md) has one. An earlier run with all the flows did not end within 330 s.

## Members that leave
These were argued, and only the last was built.

| design | why not |
|---|---|
| a member hands its records over when it leaves | An autoscaler mostly kills |
| it sends each minute to one gateway, which adds it to its own | A lost acknowledgement counts a minute twice or never, and nobody can tell which |
| each gateway keeps one sum of all its members | Two gateways that were down at different times have sums that cannot be joined |
| each gateway copies each member's files, and the asker takes each member once | Kept. The copy's own length says where to go on, so there is no further state. It costs the gateway as much disk as the member uses, and 12 kB or more for each member that has had traffic |

A member's id and name are used again, so its records are known by a random mark that lies beside them.

## What stays inexact
A restart of either end leaves a few seconds of packets without a report. They are counted as unknown, so over some minutes the loss is a range, and over a month it is not. Handing the open blocks to the next run was not tried.
