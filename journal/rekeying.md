# Renewing session keys

## The problem

In a fault test on 16 machines, a healthy encrypted tunnel went down 180 s after it started. With default settings and a round trip of 260 ms,
2 of 4 pairs of daemons did the same. Our only test of renewal used `rekey_seconds = 1` on a link with no delay, and so never met the library's timers.

Whoever had started the last handshake renewed at 120 s, and after crossed first handshakes that was both ends. The library's own timer fires at
120 s too, so each sent two initiations. These displaced the other end's pending ones, and every response was refused. Having answered counted as
having new keys, so nobody tried again before the keys expired.

## What the library does

| behaviour | consequence | remedy |
|---|---|---|
| It forgets an initiation after making or answering two more. | Tries that cross, or are closer than a round trip, all fail. | The lower key leads. An end that has answered waits. Tries are 4 s apart while the old keys work, and otherwise over a round trip, which even a refused response measures. |
| It starts handshakes itself, at 120 s and 5 s after an unanswered one. | Two schedules meet. | Ours is always earlier. |
| It does not show which keys are in use. | An answer passed for a renewal. | Keys count once a response is accepted, or a message is opened with them. |
| Keys go round eight places. | The eighth fruitless handshake overwrites the keys in use. | Indices that would land on them are used up on initiations that are never sent. |
| It dates keys by its last timer call. | Keys agreed just after a pause would be born old. | The timers run before each handshake message. |
| It drops all keys after 90 s of unanswered initiations, unless the peer sends one. | See below. | Both ends renew in under 90 s. |

## Options

- Only move the time below 120 s. That leaves a lost response counting as a renewal, and the overwritten keys. Not built.
- A fresh tunnel for each handshake, as lanes have. Any number could be pending, and the library's timers would never run. But cookies and the check for
  replayed initiations live in the tunnel, and each fresh one stamps its initiation by the wall clock, so a step back at both ends would lock them out. Not built.
- One tunnel, with the dialer following its state. Chosen. The messages are unchanged, and a peer with 0.1.0 never reaches its own time to renew.

## How it is tested

Two ends with real keys exchange hellos in virtual time, which the library shares. Round trips are up to 2 s, with or without a NAT. Handshakes are lost, repeated
and delayed, and there are cuts, one-way cuts, pauses, restarts and clocks set back, of up to 600 s. The suite plays 150 seeds of each case; `NEAP_SEEDS` asks for more, and 2,000 pass.
With the former rules at both ends and no fault at all, 35 of 150 pairs lose hellos within ten minutes.

On real daemons, the same four pairs ran for 380 s: six renewals each, one initiation for each, and no link down or packet refused.

## A wrong guess

The first version renewed at 80 s and took over at 100 s. With one end's responses all lost, 1 seed in 150 failed. That end's initiation renewed the keys, while the other's
crossed it and stayed unanswered. The library repeated that one for 90 s and then dropped the new keys, 10 s before the takeover would have reset it. Hence 60 and 75 s.

## Left

The same rule can strike when a cut heals just under 90 s after the dialling began, and hellos resume before a handshake is through. The link then drops once more and is dialled
again. Nothing outside the library can reset that timer.
