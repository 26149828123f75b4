# Bug 273: with thousands of encrypted peers a restart holds packets for a second

**Found** as a lead by the check of 0d14617, by a model that had not written the code, and reproduced on real daemons by a Claude model.

**How it shows.** With 4,000 encrypted peers that were down, a restart held the packets of a live tunnel for 1.0 s, or 1.5 s if those peers had endpoints. Without them it was 0.08 s. None was lost. The cores were busy.

**Cause.** By the log and the code, it is the arithmetic on keys, which grows with the peers: 0.35 s to check each key in the configuration, 0.65 s to make each tunnel, and 0.5 s for the first calls. All that comes before the first packet is forwarded.

**Not fixed, and no fix was built.** The check of a key could be a comparison with the few bad values, which saves a third. The rest needs tunnels that are made on first use, which changes all that handles a handshake, and would save nothing where the peers are up.

**Test.** `a_node_with_4000_encrypted_peers_is_back_within_300_ms`, which is expected to fail.

It has since been mended: see [a large hub](../a-large-hub.md).
