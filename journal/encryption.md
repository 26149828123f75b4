# Encrypting on several cores with an unchanged library

## Which library

| | gotatun 0.10 | boringtun 0.7 |
|---|---|---|
| licence | MPL-2.0 | BSD-3-Clause |
| sealing a packet | allocates | into the caller's buffer |
| lines in `cargo tree`, without repeats | 110, with tokio | 71 |
| payload | any | must start like IP |
| timers | adjustable | fixed |
| replay window | 8,192 | 1,024 |

boringtun was chosen for the first three rows, from reading both; only it was built. Its check for IP costs
nothing, as padding needs a length anyway and IPv4 keeps one in bytes 2 and 3. We thought that its timers would not matter once the
daemon started handshakes itself. They did (see `rekeying.md`), and so did the small window: see below.

## One flow on several cores

Both libraries let one thread at a time use a tunnel, for both directions.

- Take the session keys out and seal beside the library. Neither gives them up, and nonces and replay checks would
  become our code. Not built.
- Several tunnels to a peer, with flows hashed over them. One flow stays on one core, and the responder cannot tell
  which tunnel an initiation is for. Not built.
- Lanes: more tunnels whose handshakes travel inside the main one, with runs dealt over them and order restored
  by the forwarding threads. Chosen. They exist only under load, so an idle peer pays nothing.

Lanes first opened at 1 Gbit/s and took only long runs. They now open by the rate of packets.

With `rekey_seconds = 1`, one TCP flow ran for 11 s at 5.5 Gbit/s, and for 11 s through a relay at 3.3, with no
retransmission and no drop counted.

## Good packets counted as replays

A flood of 100-byte packets now and then had a few hundred counted as replays. Opening lanes sooner was taken for the cure,
and was not. A sender that writes 64 datagrams at a time makes it plain. Through a relay, for 2 s, with about 3 million delivered:

| | false replays at the relay |
|---|---|
| as it was, three runs | 0, 17,408, 316,868 |
| a tunnel is held from sealing to sending, one run | 448 |
| and batches are opened together only within the window, five runs | 0 |

A thread that lost its core between sealing and sending fell over 1,024 behind the others. So a batch now leases a lane until it is
sent. Without a lane it is sealed in its turn, under a lock that hellos take too. That makes sealing serial for peers under
40,000 packets a second; a node with many such peers has not been measured.

The receiver does the same harm by opening a later batch first. Bounding the packets under way would not do, as an overloaded
socket drops thousands between two batches. So the bound is on how far the counters move. Sealing a late batch again
was considered, but leaves a race in the send itself.

## A clock set back

Having both ends dial is not enough behind a NAT, where the healthy end may not know where to dial. So an
initiation with an old time is refused, and answered with our own initiation to its source. It is no larger, and
goes there only while the peer is silent. Over veth, four runs each: 48 to 134 ms from starting both ends to an
answered ping, and 135 to 320 ms for one behind a NAT with its clock an hour back.

The test first took 4.7 s, beside 900 other daemons. 1.6 s of that was the core's: on a round trip under 10 ms, an
epoch's first segment overtook the hello that began it, and was dropped.

## Following packets in the lab

The first idea was to give the lab the keys. That reads nothing, since sessions are forward secret. Matching packets
by size and time fails at real rates, and asking the daemons is no evidence. So the shaper stands in the middle.

Its first long run had 110 false downs, against none without encryption, and its worst outages came 180 s after a
handshake. The shaper never advanced the library's clock, so a late packet made the old keys current again until they expired.
With that mended, the next run had none.
