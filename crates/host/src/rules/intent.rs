//! What the node needs of its rules.

use std::collections::BTreeSet;
use std::net::{IpAddr, SocketAddr};

use ipnet::IpNet;

use crate::exit::Exit;
use crate::remotes::Outer;

#[derive(Default)]
pub struct Intent {
    pub exit: Exit,
    /// The interfaces that may have a default route, if an exit is in a table of the operator's.
    pub uplinks: BTreeSet<String>,
    /// The ranges of the ports that the kernel gives to no socket unasked.
    pub server_ports: Vec<(u16, u16)>,
    /// At a boot, the exit's routes for which the operator's rule will come before all of ours, as it has no fixed priority.
    /// No answer could pass them by in `table`. So that has a hole for them, and our own rules lead to the sink instead.
    pub ahead: Vec<IpNet>,
    /// The networks that may take any of the main table's routes but a default route.
    pub barriers: Vec<IpNet>,
    /// The sources that the kernel picks for what goes to the sink. An IP version that has no sink has none.
    pub sink_sources: Vec<IpAddr>,
    /// The listening TCP sockets whose answers must pass the exit by even without a mark.
    pub services: Vec<SocketAddr>,
    /// The interfaces whose packets first look in a table of [`crate::surroundings`], each with that table.
    pub to_routers: Vec<(String, u32)>,
    /// The host's routes that lie around prefixes of the overlay and lead to no peer, the longest first.
    pub wide: Vec<IpNet>,
    /// The fence's tables.
    pub fenced: BTreeSet<u32>,
    /// The networks in which encrypted peers are reached by the [bypass](crate::bypass).
    pub bypassed: BTreeSet<IpNet>,
    /// Those whose callers are answered that way over TCP, each with the host's address that they may call.
    pub callers: Vec<(IpNet, IpAddr)>,
    /// The kernel's tunnels that take it.
    pub outer: BTreeSet<Outer>,
    /// The networks that this node has lost its way to.
    pub lost: Vec<IpNet>,
    /// See [`super::sources::cover`].
    pub cover: Vec<IpNet>,
}
