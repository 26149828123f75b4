# A newcomer follows the manual

Several pages of the guide had been reworded for 0.5.0, and nobody had followed them since. A model that had read neither the source nor this journal followed them with only the README and the manual. It then put three questions to the code.

## The setting

Four hosts, four containers and a router were network and mount namespaces, each with its own `/etc`, `/var/lib` and `/run`. The program was a debug build from shortly before dfc88d5d. Nothing used the package or systemd: `neap run` stood in for the service, as the manual says. The kernel had no `netem`, so a small TUN program added 5 ms between the sites.

## What was tried

| page | result |
|---|---|
| the quick start | Works. The first ping left by the default route (see below). |
| add a site, two customers, a lag ticket, retire a node | Work, with small differences in the output. |
| a stolen key, and bringing the node back | Works, but one promise was false. |
| sealing off and on | Turning it on was refused beside a pool's member. With `--force`, 484 of 484 pings passed. |
| format 2 to 1 and back | Works once the member has left. 142 of 142 pings passed. |
| found tunnels | In two tries, one opened about 18 and 22 s after the apply. It outlasted a restart, and closed 35 s after an opt-out. |
| rules about paths | `never` and `within` are explained as the page says, and a drain and a mistyped tag are refused. With the mistyped tag forced, the tenant's pings were dropped. |

Not tried: the package, `cargo install`, a node of 0.4.1, nodes without keys, `interface` tunnels, NAT, and traffic over a metered tunnel.

## Where it stumbled

| stumble | what was mended |
|---|---|
| The runbook for a stolen key said that after the reload "even a node with an empty disk refuses the key". The files only `changed seeds`, which raised the doubt. A node with the new file and an empty disk, which heard only from the revoked node, took that node's old policy and answered its pings. It refused the key when `fleet.policy` was in its `state_dir`, and when an up-to-date seed answered (one try each). | The policy's page already told of this limit. The runbook now has a step for it, in place of the promise. |
| `neap apply` would not turn sealing on: "these are not in the directory, and so could not seal; add them to the inventory: web-01". The quick start's own fleet has such a member. | This was a fault of the product, mended in dfc88d5d. The trial was not repeated on that build. |
| After sealing was turned off, the member still sealed, because `neap join` had written `sealed = true` into its file. Its traffic passed. The page also did not say where `sealed = false` goes. | The page has a step for members. |
| Without the package, `neap run` was put in the background, and the first ping went out by the default route before the daemon had set its routes. The page did not say how to stop the daemon either. | A table gives what stands in for each `systemctl`, and says to wait for `neap status`. |
| Going back to format 1, `neap fleet` names one key at a time, and advises `add format = 2`. It named `tags`, `metered` and the pool in turn. `neap apply` then refused because of the member, and advised reloading it with a new file, which it does not have. | The page lists the keys, and has the members leave first. The messages are unchanged. |
| The roll-out explained neither `nothing` nor `stop` under `NEEDS`, and its example lacked the old node's file. | It has a table, and the real output. |
| A retired node stayed in `neap map` for 5 s, and an idle found tunnel stayed for 35 s. A node with a metered tunnel showed `of at most 0`. | The pages say so. |
| The example of rules repeats tables that an inventory already has, and tags only one site. | The page says to add the keys, and to tag every site. |

`neap why` also goes on to describe the path of traffic that it has just said the tenants refuse. That was left.

## Three questions to the code

The limit was `developing.md` and three source files for each. All paths are in `crates/core/src`.

| question | files | answer, and where the reader got lost |
|---|---|---|
| Why may this route change now? | `vector/hold.rs` | Its next hop is gone, its minute of hold is over, or one of six `Excuse`s applies. One file was enough. |
| How much room has this tunnel? | `link/capacity/mod.rs`, `bottleneck.rs`, `owner/room.rs` | The capacity times a ceiling of 87 to 96%, less the load and the grants. **The three files were not enough.** `Bottleneck::room` takes no load off and `Hop::room` does, and none of them shows how one leads to the other. A search led through `link/mod.rs`, `usage.rs` and `owner/relay.rs` to `describe` in `owner/account.rs`. The table now names that file in place of `bottleneck.rs`, and tells the two meanings apart. |
| Why is this path avoided? | `ingress/faults.rs`, `route/dark.rs`, `monitor/watch.rs` | Receipts showed loss that its tunnels do not explain. It stays avoided for those kinds of flow until a test passes and a hold is over, or they have been idle for a minute. The files were enough, but the first uses "dark" and "receipt" without defining them. The table now lists the files in the order of events, and links the design page. |
