//! All that a Neap node decides, around the protocol core: its peers, prefixes, restarts, drains and answers.
//!
//! Like the core, it opens nothing, reads no clock and starts no thread. [`Node`] has the contract with its caller.
//!
//! Each module uses only those in the rows below its own.
//!
//! | modules | what they own |
//! |---|---|
//! | `node` | the parts below, and the order of a turn |
//! | `answers`, `drain` | the clients' requests that are under way; the node's drain |
//! | `prefixes`, `records` | other nodes' prefixes, guards and conflicts; each route's last changes, and what goes to the history, `neap sla` and the change log |
//! | `rules` | the rules about paths that packets have needed, and the announcers that stand in where one allows no path |
//! | `pools` | the members of pools: their tunnels at a gateway, and a member's own seat |
//! | `finding` | the finder of tunnels, its visits, and the peers that it adds |
//! | `policy` | the spreading of the fleet's policy by tunnels and visits, and which neighbours it admits |
//! | `restart` | the stages of this node's start and stop, and of other nodes' restarts |
//! | `sealing` | the sessions with the other ends of the overlay, and which packets need one |
//! | `peers`, `host` | the tunnels, their handshakes, and the tests of their sizes and marks; what the host has last reported |
//! | `context` | the core, the configuration, the roll of members, the log and the queue of outputs, which every part is lent |
//! | `interface`, `transmit`, `key_work`, `saved`, `log` | what goes in and out |

mod answers;
mod context;
mod drain;
mod finding;
mod host;
mod interface;
mod key_work;
mod log;
mod node;
mod peers;
mod policy;
mod pools;
mod prefixes;
mod records;
mod restart;
mod rules;
pub mod saved;
mod sealing;
mod transmit;

pub use interface::{
    Asker, ClientId, HistoryQuery, HistoryQuestion, HostRequest, Input, Now, Output, SeatEnd, Start,
};
pub use key_work::{KeyWork, KeyWorkDone};
pub use node::Node;
pub use policy::Visits;
pub use pools::Joining;
pub use restart::{STOP_WITHIN, handed_over_prefixes};
pub use transmit::ControlPacket;
