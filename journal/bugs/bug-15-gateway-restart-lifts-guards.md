# A gateway's restart lifted the guards of its lost LAN

**Found by** the check of the host, gateways and exits at 0d14617, by a model that had not written the code.

**How it showed.** The LAN in `announce_table` lost its carrier, and the gateway's daemon was restarted. All of a client's datagrams for the LAN then left by its default route.

**Cause.** Only the running daemon knew that the network was lost. The new one's record lacked the mark for that, so other nodes took the prefix as withdrawn.

**Fix.** The state file has what the table lists or has lost, and a new daemon counts all of that as lost until it finds it again. That covers a boot before the table is filled. A route without a carrier counts as lost for as long as it is there, also without a state file. When over 1,024 are lost, the oldest goes, where the newest used to be left out.

**Test.** `a_listed_network_stays_guarded_through_a_restart_of_its_gateway`, on real daemons. It fails on 0d14617.

**Cost.** A route that the operator deletes while the daemon is down stays guarded for a day. A restart begins that day again.
