# What excuses a change within the hold

## A first policer (bug 1452)

**The problem.** Version 0.4.1 reported a new policer as a settling window of 2 s, and five places told it from a real window by that length. To end that, the policer was passed on as a shift. But a shift frees a route for any change. When a bucket ran dry, routes that had lost nothing went back for a small gain, and one steady ring flapped in 11 of 16 draws, against 1.

| option | result |
|---|---|
| the owner releases routes on hold from a new policer, as it does for new flows | No news is needed, and the ring flapped in 0 of 16. But an ingress never offers a flow that it has moved within the hold, and those are the very flows that find a policer. Thirty of them lost a third for 48 s, where 0.4.1 lost 0.01 Gbit |
| **the news travels like a shift, with a kind of its own** | Chosen. The hold reads the kind: flows may leave the overflow, once, and nothing may change for a gain |

The judge excuses just that: a route's first retreat from a policer that is dropping.
