# An exit's client cannot load a firewall that was saved as JSON

**Found by** the tester of the host, a Claude model that had not written the code. 0.4.0's loaded.

**How it showed.** `nft -j -f` refused the whole output of `nft -j list ruleset`. The text form loads.

**Cause.** nft 1.0.6 has no JSON for a rule that updates a map, and writes a string that it cannot read. [The fix of 863](bug-863-wildcard-udp-server-answers-by-exit.md) has such rules.

**Fix.** None was built. A set for each known address would do without maps, but would silence a wildcard server on any address that no daemon has seen, as from a boot. That bug is the worse one.

**Test.** `a_clients_firewall_can_be_saved_as_json` is expected to fail, and is run only on request.
