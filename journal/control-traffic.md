# Control traffic, and the budget of the stream

## A table that took 5.4 s

On one network of four, `tidewell-churn` broke Safe restart: a restarted node gave up waiting for one neighbour's table, which took 5.4 s where the others took under 0.7.
The first response was to wait 6 s instead of 3. Printing the senders' state showed the cause. The neighbour's budget had been cut from 200 kB/s to its floor of 1.5, half a second *before* the restart.

A trial of the budget began with any segment, and on a long link under churn some segment is always unacknowledged. So the trial held a second or two of light news, all delivered.
Then the far node died, and the storm of news that its death caused went into the void. Under 40% had arrived, the silence was less than half of the trial, and the
rate "delivered" was merely that of the light news. The guess that the cut outlasts the epoch was right, but that is wanted: a slow tunnel would otherwise end its epochs for ever.

| rule for a trial | a dead neighbour | an outage of 0.5 s | the same, after one lost segment |
|---|---|---|---|
| from any segment until now, unless half of it was silent | cut | | |
| from a repeat until the last arrival, unless half of it was silent | right | right | cut |
| **the same without the rule about silence, but two must fail in a row** | right | right | right |

A queue of 100 ms still cuts after one trial. The tests of slow tunnels, from 2 kB/s up, pass unchanged. The gate still waits 6 s, which a tunnel that really is slow needs.
