# Bug 1853: a standby drew a floating address while the master's daemon restarted

**Found by** a Claude model's check of the fixes after 0.5.0.

**How it showed.** New calls were lost for 0.1 s in each restart.

**Cause.** Only a node with a route counted as a holder.

**Fix.** So does one whose restart is awaited.

**Test.** Only the finder's script shows it.

**Cost.** None.
