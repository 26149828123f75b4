# Bugs 515 to 518: a connection that backs off, and wrong figures from the far end

All were found on seven real daemons, with a short path and a long one between two of them.

## 515: TCP never left a dark path

A relay's firewall dropped the data for one destination. Three UDP packets a second left that path in 5 s. One TCP connection was still on it after 50 s.

TCP tries at about 0.2, 0.4, 0.8, 1.6, 3.3, 6.6 and 13 s. A verdict on a flow needed four losses, counted from the first poll that found it silent, and by then most tries were over.
Polls also stopped while nothing new was sent, so the traces never covered enough time.

| change | result |
|---|---|
| Each flow keeps a bit for every eighth of a second in which it has sent, so earlier tries count. Polls go on while a flow is newly silent. | Still not left in 10 s. The flow's first losses had raised the path's usual loss, which then explained the rest. |
| The counted tries are taken out of the usual loss. | Light connections leave in 5 or 6 s. One that loses a window of packets took 14 s, and resumed after 27 s. |
| The interval in which the flow fell silent is left out whole. | That one leaves in time too. |

Earlier tries brought a false verdict of their own. An egress that has restarted has seen nothing of a slow flow, so one lost packet counted as four.
So no try counts from before a restart, a missed poll, a late node or the last escape. A flow must also have tried since the first poll, or it may only be waiting after an outage.

In virtual time, 120 runs of 40 s with random loss of 2%, 10% or 25% on every way, with one thin flow or 61, found no path dark.

Not tried: repeating a silent flow's last packet as a test, which would need no tries from the sender at all, but a copy of each flow's headers.

## 516: packets that had only lost their label were reported lost

After a relay had run 0.3.0 for 16 s, `neap why` said "800 of 1048 packets lost". Those packets had arrived without a label, and so were missing between two stamps.
The figure is now withheld if any such packet arrived in the interval, or if a poll went unanswered.

## 517: a packet that waited for its source was counted at every try

The egress judges such a packet again with each new snapshot, and counted it and its stamp each time. `neap why` showed delays of up to 985 ms on a path of 0.1 ms.
A later try now only judges the packet.

## 518: a range of ports without quotes was an "invalid date"

It now gets the same advice as other bare words.
