# `NeapTunnelFull` never fired for a shared uplink, or for TCP

**Found by** an earlier tester of the operator's tools, a Claude model, at 0d14617.

**How it showed.** An uplink that dropped 43% raised no alert. Nor did a tunnel that one TCP flow filled without a pause.

**Cause.** The alert divided each tunnel's own load by the whole uplink's capacity, and wanted over 95% at every scrape. TCP read 63 to 103%.

**Fix.** A new metric, `neap_peer_used_ratio`, is the fuller of the tunnel and its uplink. The alert wants its mean of five minutes over 80%. The dashboard shows the same metric.

**Test.** `a_full_uplink_shows_in_each_of_its_tunnels_metrics`, on real daemons, and the tester's script with Prometheus. The case of TCP was not run again.

**Cost.** One more series for each peer whose capacity is known. The new alert is silent for nodes of 0d14617.
