//! The fast path: AF_XDP rings beside the sockets, for the data of the tunnels on which they have been seen to work.
//!
//! Control packets always take the sockets, and so does any data about which there is doubt.
//!
//! | thread | modules |
//! |---|---|
//! | `xdp`, which decides | `supervisor`, with a `watch` for each tunnel, its `health`, and a `card` for each device |
//! | forwarding | `fast_path`, with each tunnel's `fit`, an `outlet` and an `inlet` for each queue, and the `frame`s in those |

mod card;
pub(super) mod fast_path;
mod fit;
pub(super) mod frame;
mod health;
pub(super) mod inlet;
pub(super) mod outlet;
pub(super) mod supervisor;
mod watch;
