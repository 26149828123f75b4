# A tunnel that failed every 45 s raised no alert

**Found by** an earlier tester of the operator's tools, a Claude model, at 0d14617.

**How it showed.** It was down for 5 s in every 45, and `NeapPeerFlapping` never fired.

**Cause.** The alert wanted five minutes of shunning on end, and failures over 30 s apart are forgiven. No metric counted one peer's failures.

**Fix.** `neap_peer_downs_total` does, and the alert also fires for over three in 15 minutes.

**Test.** `each_peers_failures_are_counted`, on real daemons, and the tester's script with Prometheus.

**Cost.** One more series for each peer.
