//! What flows have in common, so that the fate of some can steer the next.

use serde::{Deserialize, Serialize};

use crate::{FlowId, Priority};

/// A hash of a protocol and a port, with or without an address. It is the same at either end of a packet.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Service(pub u32);

/// Those of a flow's source and destination. Nothing says which of the two is the server.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Services {
    pub sockets: [Service; 2],
    /// The same ports on any address.
    pub ports: [Service; 2],
}

impl Services {
    pub fn all(self) -> impl Iterator<Item = Service> {
        self.sockets.into_iter().chain(self.ports)
    }

    /// A number that the flow shares with its answers.
    pub fn conversation(self) -> u32 {
        self.sockets[0].0.wrapping_add(self.sockets[1].0)
    }
}

/// Flows that a path may single out, the narrowest kind first. The last two include flows that have yet to begin.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum FlowKind {
    Single(FlowId),
    Service(Service),
    Priority(Priority),
}

impl FlowKind {
    /// The kinds that a flow shares with others, the narrowest first.
    pub fn all_of(priority: Priority, services: Option<Services>) -> impl Iterator<Item = Self> {
        services.into_iter().flat_map(Services::all).map(Self::Service).chain([Self::Priority(priority)])
    }

    pub(crate) fn is_service(&self) -> bool {
        matches!(self, Self::Service(_))
    }

    pub(crate) fn is_priority(&self) -> bool {
        matches!(self, Self::Priority(_))
    }
}
