# The package under systemd

**Problem.** The tests stand in for systemd and dpkg, and nothing had run a pool's member under the unit. The order of units at a boot and at a shutdown cannot be stood in for.

**Method.** `scripts/check-package` boots Debian in qemu, in software emulation, behind a router in a private namespace. From early in each boot the guest sends to the overlay, up to 20 rounds a second, by plain sockets and by sockets that name the uplink. The router counts what arrives in the clear. It also keeps one TCP session to the guest, and makes five new calls a second. Steps in which the host is meant to be unsealed must show leaks, and did. A witness inside the guest would have been simpler, but sees neither end of a boot.

The guests were Debian 12 (Linux 6.1, systemd 252, nftables 1.0.6) and Debian 13 (Linux 6.12, systemd 257, nftables 1.1.3). The old package was made by d18e2f61's own script, round a release build of that commit.

## Results

Both parts ran to their ends on both guests. These are the last runs.

| steps | Debian 12 | Debian 13 |
|---|---|---|
| boot 0.4.1 as an exit's client | [leaked once](#what-was-found) in two runs | clean |
| upgrade with the old seal in the saved firewall, go back, and upgrade while no daemon runs | clean | clean |
| reload, restart and flush nftables, also while no daemon runs; restart the network | clean | clean |
| start, reload and stop firewalld | no leak; 1 call missed, and 1 without Neap | no leak; 1 call missed, and 0 without Neap |
| enable, reload and disable ufw | no leak; 2 waits of 5 s, and 2 without Neap | no leak; 4 waits, and 2 without Neap |
| kill the daemon, the guard, and both; freeze the daemon for the watchdog | clean | clean |
| reboot, cut the power, and boot with a mistake in the configuration | clean | clean |
| relay between two interfaces | the daemon relays | the kernel relays |
| remove the package | still sealed | still sealed |
| purge it, and boot | routes, rules, devices, tables and settings are as before the install | the same |
| be a pool's gateway, and boot | clean | clean |
| join, reload, kill, boot, boot with no gateway, lose the id, leave, and join again | they work; [the guest's own address leaked](bugs/bug-1681-own-address-by-the-uplink.md) | clean, with that address no longer counted |

*Clean* means that no packet arrived in the clear, and that no call went unanswered for 5 s while the guest was up. The last two changes to the guard's unit, its drop-in and its timeout, came after these runs. They were tried by one install and one reboot on each guest, with the state on a mount of its own.

The cases for the kernel's WireGuard and for a VRF held on Debian 12's kernel.

## What was found

- **[The seal ended at a shutdown](bugs/bug-1680-seal-ended-at-shutdown.md).** That is mended.
- **The guard had 20 s to start.** On a starved emulator the guard of 0.4.1 ran out of that time, the network came up without it, and 350 packets leaked. The new unit had the same limit, and now has systemd's usual 90 s. A guard that takes longer still lets the network start, because the alternative is a host that nobody can reach.
- **[A packet for the host's own address](bugs/bug-1681-own-address-by-the-uplink.md)** can leave by a socket that names the uplink. That stays.
- **A member that hears no gateway holds up `multi-user.target` for 90 s.** Its start then times out, and the unit tries again until a gateway answers. Telling systemd earlier that it is ready would start the services that wait for the overlay before there is one, so this stays.
- **A purge kept a member's key and said nothing.** It now names that file.
- **dpkg asks about `neap.toml` in an upgrade,** as the packaged file has changed. The changelog therefore gives `--force-confold`.

The script's first version allowed no missed call while firewalld or ufw loaded. Both miss calls without Neap too, so those two steps now allow that, and print the counts beside those of a run without it.

## The other ways to install

`./demo` passed in a fresh clone. `cargo install --locked --git` from a local URL gave a program that ran the quick start between two namespaces, and carried 100 Mbit/s of TCP. That program has 125 MB with its line tables.

The stripped program has 15.95 MB, and the package 5.8 MB, so the aim of 15 MB is missed. [The remaining ways](program-size.md) to meet it are to drop the 1.3 MB of tables for unwinding, which backtraces and profilers need, or to rewrite the code that brings 1.6 MB of sorts and other slice routines. Neither is a safe last change before a release.

## 0.4.1 prints 0.4.0

Nothing decides by that number: nodes go by their capabilities, and the package's scripts by whether `neap lift` exists. But `neap map` called every node that tells no version 0.4.1, which was false of a node of 0.4.0 behind a relay of 0.4.1. It now says `up to 0.4.1`. The changelog tells the two programs apart by `neap reload --socket-of`.
