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
nothing, as padding needs a length anyway and IPv4 keeps one in bytes 2 and 3. Its timers do not matter once the
daemon starts handshakes itself. The small window did matter: see below.

## One flow on several cores

Both libraries let one thread at a time use a tunnel, for both directions.

- Take the session keys out and seal beside the library. Neither gives them up, and nonces and replay checks would
  become our code. Not built.
- Several tunnels to a peer, with flows hashed over them. One flow stays on one core, and the responder cannot tell
  which tunnel an initiation is for. Not built.
- Lanes: more tunnels whose handshakes travel inside the main one, with runs dealt over them and order restored
  by the forwarding threads. Chosen. They exist only under load, so an idle peer pays nothing.

Lanes first opened at 1 Gbit/s and took only long runs. A flood of 100-byte packets stayed under that, and one run
counted 64 good packets as replays; the likely cause is threads reordering the main tunnel past its window. They now open by the rate of
packets. In the few hundred milliseconds before they do, that can still happen.

With `rekey_seconds = 1`, one TCP flow ran for 11 s at 5.5 Gbit/s, and for 11 s through a relay at 3.3, with no
retransmission and no drop counted.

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
