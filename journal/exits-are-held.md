# An exit is chosen as a route is (bugs 1717 to 1721)

## The problem
[The checks](measured-exits.md) called eight misses a failure if another exit had answered once, and a failure moved the client at once. That moved clients for a lossy target, and chased a client's own load from exit to exit. Yet it missed a dead exit whose standby lacked one target, and forgot a failure at each withdrawal.

## The design

| choice | other option | why |
|---|---|---|
| A silence counts when Fisher's exact test says that the other exit's answers meanwhile are no chance | ask for eight answers in a row through the other exit | At 50% loss that takes some 500 probes, so a client would stay with a dead exit for minutes. |
| The bound is 1 in 10,000, and 1 in 10 million for a way that has lately stuttered | one bound | The strict one takes over 4 s. The lax one is met about once an hour by a target that loses half, as each silence is a new trial. |
| An exit that has failed one target, and answers for none, is charged with all | count a failure only while the target still answers elsewhere | A target that then went down for everyone would clear the failed exit, and move its clients back. |
| For a minute after a move, only a dead exit is left: silent for 8 s, or 20 s if it was lossy | remember each failure for a minute | A client would stay for that minute with an exit that has really died. |

These figures are worked out, not measured. At 83% loss, which is six times an exit's rate, 32 misses in a row are not rare over a minute, and 80 are.

## What is left
Probes cannot tell an exit that loses 99% to the client's own load from a dead one. A client that overloads both its exits so far still changes between them.
