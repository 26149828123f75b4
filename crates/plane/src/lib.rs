//! The forwarding plane: all that happens to a packet between reading it and sending it, free of I/O and of the clock.
//!
//! The control thread publishes [`Snapshot`]s in the [`Plane`] and reads its counters. A back end has the sockets, the
//! threads and the clock, and passes batches of packets through a [`Forwarder`]. [`backend`] states its duties.

pub mod backend;

mod awaited;
mod backlog;
mod batch;
mod control;
mod device_times;
mod dscp_allowance;
mod forwarder;
mod hops;
mod kernel_relay;
mod line;
mod mailbox;
mod marks;
mod meter;
mod outbox;
mod pacer;
mod plane;
pub mod reorder;
mod repeats;
mod run_test;
mod snapshot;
mod stand_in;
mod totals;
mod tunnel;
mod wait_tail;
mod waiting;

pub use neap_bpf::OUTER_HEADERS;

pub use self::awaited::{Awaited, RESTART_WAIT};
pub use self::backend::{Backend, Control, Dropped, Received, Transmit};
pub use self::batch::Batch;
pub use self::device_times::DeviceTimes;
pub use self::dscp_allowance::{Carriage, DscpAllowance};
pub use self::forwarder::{Forwarder, Unsent};
pub use self::kernel_relay::Hindrance;
pub use self::line::{MOST_BYTES as MOST_WAITING_BYTES, Room};
pub use self::mailbox::{Envelope, Mailbox};
pub use self::marks::MarkTests;
pub use self::meter::{LinkMeter, Meters};
pub use self::plane::{Plane, UnderWay};
pub use self::run_test::RunTest;
pub use self::snapshot::Snapshot;
pub use self::stand_in::StandIn;
pub use self::totals::{Totals, bump};
pub use self::tunnel::{Fragmenter, Tunnel, Tunnels, overhead};
