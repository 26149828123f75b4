# Owning the seal

## The problem

The seal was an ordinary nftables table, and Debian's stock `nftables.conf` begins with `flush ruleset`. Three things grew around that: the daemon put the table back on a notice, a unit ran the guard after every start of nftables, and a `tc` filter on each uplink, the screen, stood in meanwhile. The screen had to guess from a packet's ports whether it was a call or an answer. So these were left:

- A game server's fixed port left in the clear whenever the firewall and the routes were flushed together.
- DNAT to a lost LAN took the default route during each reload: 9% of the packets in 20 reloads.
- The screen never ran behind another egress filter that accepts packets (bug 1149), and its `clsact` qdisc stopped the usual ingress shaper (1156).
- A saved firewall held a copy of the seal, so a purge edited `/etc/nftables.conf` (1157).

## Options

| option | why not |
|---|---|
| a finer screen | It has no connection tracking, so it must always guess. |
| a netfilter BPF link | It survives a flush, but needs Linux 6.4, more privileges, and a second copy of the seal. Nothing loads in a user namespace. |
| an owned table with `persist` (Linux 6.9) | Once its owner has gone, anyone can flush it. Debian 12 has 6.1. |
| **an owned table, and a process that holds its socket** | chosen |

## The design, and its traps

- **The name ends in a space.** A saved ruleset names the table, and the kernel refuses the whole file if that is another process's. The text loses the space, so `nft` makes a second table with `flags owner`, which goes as it exits. The name also differs from the last release's. Otherwise a ruleset that was saved while both stood would name one table twice, once owned and once not, and would fail to load at the next boot.
- **JSON** keeps the space. `nft` 1.0.6 also frees a table's single flag before it prints it: we saw `"flags": "x"` and `"flags": "mine"`, the names of nearby tables. Saving only one's own tables works. A table of our very name that nobody owns, as such a file makes at a boot, is taken over.
- **Who may borrow the socket.** The first idea was the keeper's check of the user id. That fails in ordinary use: root tries `neap run` by hand, and the service, which runs as `neap`, then meets root's holder. The second was to have the caller send a netfilter socket as proof of its capability, but a user namespace gives anyone such a socket. Now the door's name and a password are in the table's user data. Reading that takes `CAP_NET_ADMIN` in the right namespace, and `nft` does not print it. The door is bound before the table is made and travels with its socket, so nobody can take the name first. A socket filter checks the password, since the holder itself could be stalled by a stranger's file that is slow to close.
- **Two writers share one socket,** the daemon and `neap guard`, so a notice no longer says who wrote. The kernel's count of transactions does.
- **`neap guard` still returns.** Units and scripts wait for it. The resident part is `neap guard --hold`, which reads no configuration, so no error there can end the seal.
- **A holder pins its network namespace,** as any process does. `ip netns delete` leaves it running, so run `neap lift` there first.
- **The barriers were meant to go too,** as rules that stand in for the seal. Those for LANs and for what comes out of the overlay did. Deleting the rest failed a test: with the daemon frozen and the routes flushed, a lost network took a new default gateway, which the seal cannot tell from a new router. They are back, in 25 lines for 130.
- **Linux 5.6 to 5.12 lose the seal.** An unowned fallback would have kept all the repair code for kernels that no supported Debian has.

## Results

A prototype's matrix makes 60 kinds of call from an exit's client and its guest, with the daemon killed, after each of seven flushes. None leaked, where up to 48 did before, and all eight kinds of caller were answered each time. DNAT to a lost LAN leaked none of 26,426 packets in 20 reloads. Each ran once; `calls.rs` and `translating.rs` now assert the same.

- **Debian 12's kernel (6.1) in qemu:** the matrix gave the same, and the cases for WireGuard and VRF held.
- **systemd 252 and dpkg in that machine,** under 200 packets a second that only the seal stopped: none leaked through an upgrade from 0.4.1, a restart and a stop of nftables, a restart, a kill and a stop of the guard, a bad configuration, going back, and a removal. That found two faults. systemd counts a stored descriptor before it sees that it is a duplicate, so a holder stores only what it has made or borrowed. And a removal had ended the seal.
- **An upgrade and going back without the package,** on an exit's client: no leak in 14 changes of release. Of 3,000 datagrams a second from outside, one went unanswered in 7 of 10 changes. For a wildcard server, the note of that caller goes with the old table; for a bound one the cause was not found.
- **A holder** has 0.8 MB of memory of its own, and never wakes by itself.
- **The crate `host`** lost 1,200 of its 14,804 lines to this and [the explicit bypass](explicit-bypass.md) together. With the exits' probes gone too it has 12,454, which is 16% fewer where a quarter was the aim. Ours is net of some 400 for the deed, `neap lift` and the advice of `neap check`.

## Tests that went

Those of the screen (`screening.rs`, and one in `exit_seal.rs`), of the reseal unit, of the purge's edits and of going back to 0.3.0. `holding.rs` and `calls.rs` judge the same packets after the same flushes. Tests that flushed the firewall to see what the routes do alone now delete the table by its socket. The random test of leaks no longer waits for one defence to be back before it breaks the other.

An outside case, `saved-firewall-restores-stale-table`, waits for the table by its old name and so cannot begin. With that line changed it holds. `a_saved_firewall_does_not_bring_an_old_table_back` is its test here.
