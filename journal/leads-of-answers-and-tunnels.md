# The last leads on answers and tunnels

The checks at 0d14617 left these leads. A Claude model followed them up.

| lead | outcome |
|---|---|
| Queue entries crowd overloads out of the history, with no gap | A gap is named, and a lasting step is taken again: [bug 87](bugs/bug-87-false-all-clear.md). |
| `overload_drops` can fall | By reading, it no longer can: since [bug 115](bugs/bug-115-damage-taken-for-overload.md) only rises of the sockets' counts are added. |
| `NeapTunnelFull` never fires for a shared uplink | [Bug 114](bugs/bug-114-full-alert.md). |
| A census with flows overflows its queue | It did with answers of 3 kB: [bug 170](bugs/bug-170-census-overflows.md). |
| `why` says that the host's routes apply to a refused address | By reading, it now looks at the guards first. |
| A step of the wall clock | It costs nothing: `steps_of_either_wall_clock_cost_a_tunnel_neither_data_nor_its_changes_of_keys`, in virtual time. No real clock was stepped. |
| A node dials before its new key's filter is published | By reading, `tend_dialers` now publishes first. |
| A parallel tunnel takes an idle sibling's path | A path is held while its link is up, since [bug 62](bugs/bug-62-clone-takes-idle-tunnel.md). |
| GRO merges data behind a handshake | Not reproduced. Each datagram of a merged message is read by itself, so only the order is at risk. Over veth with GRO and a flush timeout of 2 ms, 470,000 small datagrams crossed 98 handshakes with none lost or reordered. I did not check that any was merged behind one. |
| Shedding outlasts its cause | [Bug 171](bugs/bug-171-shedding-outlasts-its-cause.md). |
| A name's ninth address is never tried | Up to 32 are kept now. |

`under_load_on_several_threads_each_packet_in_pieces_fragments_or_bundles_is_delivered_or_counted` checks that packets sent equal those delivered and the drops counted. It keeps the load below an overload, in which the kernel counts merged datagrams as one.
