# AES-256-GCM for data

**Problem.** A relay opens and reseals every packet. With `boringtun` that is ChaCha20-Poly1305, two copies and a lock that one
thread holds for a whole tunnel. A prototype had shown a third of the time with AES-GCM. [The manual](../docs/wire/encryption.md#aes)
specifies what was built, with test vectors. This page has the reasons and the figures.

## Choices

None of the losing options was built. They lost on paper.

| question | chosen | rejected |
|---|---|---|
| Where do keys come from? | X25519 inside the main tunnel | WireGuard's own session keys: the library does not give them out. A random key sent through the tunnel: it would pass through buffers and queues, a stolen WireGuard session key would reveal it, and a repeated packet could install it twice |
| How do keys change? | The counter's high bits pick a key, derived straight from the secret | A phase bit and a ratchet, as in QUIC: it needs an acknowledgement, and the loss of a whole phase parts the ends. A ratchet by the counter: a forged counter would cost any number of steps |
| Which packets? | Data only | Control too: following a peer, refusing clones and the library's timers all go by the main tunnel's keys |
| When? | Over 100 packets a second | Always: a hub would hold keys and send confirmations for thousands of idle peers |
| How is a peer's ability known? | It answers | A bit in the greeting: the sender must wait for an answer anyway. A peer without AES gets one datagram of 81 bytes in 4 s, while there is traffic |
| When is a secret given up? | When the link's epoch ends, or confirmations stop | At each WireGuard handshake: a link of 10 Gbit/s would fall back to one thread of ChaCha20 for a round trip each minute |
| How wide is the replay window? | An eighth of the counter, from 8,192 to 262,144 bits | WireGuard's 1,024: threads take counters without a lock, and at a million packets a second one that loses its core for 1 ms falls out. Always 262,144: 128 MiB for 4,000 peers |

A phase's key is not forward secret against theft of its secret. Forward secrecy comes from the secret's replacement, as often as
WireGuard's. Like the library, we do not wipe keys that are dropped.

## What a reviewer should check

1. **Nonces.** `SealingKey::new` has one caller, which consumes the `EphemeralPrivateKey` of the offer. The type cannot be cloned. Its
   one counter is only ever advanced by `fetch_add`. 2^64 messages take 58,000 years at ten million a second.
2. **Windows.** `OpeningKey::new` has one caller, with a new ephemeral key. So no secret has two windows, and a message is bound to one
   secret by its tag. The header is authenticated, and the index is also in the salt.
3. **Directions.** The offerer only seals and the answerer only opens, so a reflected message finds no key.
4. **Who agreed.** Offers and answers count only from a main tunnel, and the secret is filed under that tunnel's peer key. Filing it under
   the key in use would repeat [bug 61](bugs/bug-61-rotation-kills-lanes.md) during a rotation. Lanes now go by the same rule.
5. **Limits.** RFC 9001, 6.6 allows 2^23 packets of up to 64 KiB for a key, and 2^52 forgeries for all keys of a connection. By
   draft-irtf-cfrg-aead-limits, q messages of l blocks give an advantage of at most (q l + q + 1)^2 / 2^129. For our 2^22 that is
   2^-71 with 1,500 bytes, and 2^-61 with 64 KiB. v forgeries succeed with at most 2 v (l + 1) / 2^128, or 2^-83 for 2^32 of 64 KiB.
   The nonce is not randomised, which the draft's bound for many keys does not need.
6. **Downgrade.** Whoever can drop offers keeps a tunnel on ChaCha20, which costs only speed.

## Costs

One thread, on a loaded AMD EPYC with VAES, in the tests' build. Each figure is the best of 100 rounds of 1,000 messages, in ns.

| | 100 bytes | 1,350 |
|---|---|---|
| seal and open in a lane, with a lock taken for each | 894 | 1,946 |
| seal and open with AES | 244 | 499 |
| refuse a forged tag | 121 | 247 |
| refuse a forged counter of another phase | 496 | 599 |

By the types' sizes, an idle peer costs under 400 bytes more. One with traffic both ways costs 2.7 KiB, and 1.9 more for the 20 s after
each replacement. That is 11 to 18 MiB for 4,000. Windows grow only past 65,536 messages, by a bit for every eight. The main
tunnel alone takes 11 KiB, and so did each of a busy peer's up to 136 lanes.

## The gain by itself

It is far less than the table above suggests, since the kernel has 60% of a relay's time. `scripts/bench-forwarding` ran this commit and
its parent in turn, for a second each, on a VM with 32 cores. The first run before was disturbed by the VM's host.

| | before | with AES |
|---|---|---|
| relay, 64 neighbours, one core, thousands a second | 83, 136, 142 | 107, 124, 121 |
| 300 neighbours, one core, IPv6 | 59, 60 | 78 |
| 300 neighbours, four cores | 141, 216 | 304 |
| one relayed CUBIC flow, Gbit/s | 5.5, 10.1, 10.9 | 8.8, 7.9, 10.7 |
| the same for each busy core | 0.49, 0.75, 0.89 | 1.09, 1.09, 1.13 |
| one relayed BBR flow, Gbit/s | 4.6, 7.0, 6.9 | 6.7, 6.7, 7.7 |
| the same for each busy core | 0.58, 0.73, 0.74 | 0.99, 0.88, 0.98 |

So TCP takes a quarter to a third less processor time, and is no faster. With 64 neighbours no gain shows, and two of three pairs are worse.
In three profiles each of that relay, the tunnel's code and ciphers fell from 14.1 to 14.7% of the daemon's time to 8.8 to 11.1%.

**A false alarm.** Idle round trips seemed 40 µs longer with AES. In 14 short alternating rounds of one build, both ciphers had a median of 200 µs.

## Tests

On two real daemons, none of 683,000 checked packets was lost through changes of keys, a restart, a downgrade to 6485eab and an upgrade.

The vectors were made with Python's `cryptography`, which calls OpenSSL, and a unit test reads them from the manual.
With the closing of keys at an epoch's end taken out, `a_restart_loses_nothing_whenever_it_comes_and_aes_returns` lost 9,389 packets.
With offers allowed on a link that is down, it still passed, so that rule rests on reasoning alone.

The first version kept the receiver's secrets in two lists, one for each kind of thread. A test that takes them away showed that the
two could differ, and there is now one.

## Review by a model that did not write it

It read `aes/`, `data_keys.rs` and their callers, and found no flaw in points 1 to 6. That is a reading, with no proof, and the RFC's
limits were checked from memory. The modules log and store nothing, and no type that holds a secret can be printed.

On five real daemons, 2.8 million checked packets crossed `rekey_seconds = 1`, 20 reloads and two rotations. None was lost, doubled,
damaged or late. A withdrawn key's traffic ended after 10.1 s, both ways. Three things are weaker than they may sound:

- Forgeries are counted for each secret, where the RFC counts for a connection. Each secret comes from a new exchange, so that is sound.
- A receiver can keep a secret for 20 s after its last use, however short `rekey_seconds` is.
- The daemon neither wipes keys nor forbids core dumps, so a dump or swap can hold them. The same is true of the private key.

**Bug 505,** found by the same runs, is older than AES. A hub that was killed under 100,000 packets a second came back and stopped
forwarding for good, in 3 of 3 tries, and 6485eab in 1 of 2. To save a lock for each message, a thread kept a WireGuard tunnel locked
while it routed, and routing takes the lock of the waiting packets. Another held that, and waited to seal. Now no lock outlasts
`Session::open`. A lane's lease lasts until the send, but is only ever tried, so no forwarding thread waits for one.
