//! What goes into a node, and what comes out.

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;
use std::sync::Arc;

use ipnet::IpNet;
use jiff::Timestamp;
use neap_api::control::errand::Recall;
use neap_api::control::history::Entry;
use neap_api::control::{Answer, Request};
use neap_core::{ErrandId, Time};
use neap_history::{Draft, Present};
use neap_host::{Facts, Host, Shared};
use neap_packet::Change;
use neap_plane::{Envelope, Plane};
use neap_tunnel::{Handshake, VisitMessage};

use crate::key_work::{KeyWork, KeyWorkDone};
use crate::saved::{Saved, Update};
use crate::transmit::ControlPacket;

/// One reading of both clocks.
#[derive(Clone, Copy)]
pub struct Now {
    pub time: Time,
    /// It only dates what is written down. Routing never depends on it.
    pub wall: Timestamp,
}

/// All that a node starts from.
pub struct Start<'a> {
    /// The configuration, and the host as it is now.
    pub host: Host,
    /// As in [`Input::Facts`].
    pub facts: Facts,
    /// The node publishes its snapshots here, and reads the counters.
    pub plane: Arc<Plane>,
    /// The index of the TUN device.
    pub device: u32,
    /// For the core's random numbers. It must differ from run to run.
    pub seed: u64,
    pub saved: Saved,
    /// The prefixes that the last run left in the kernel, and whether each still leads into the device. If one does,
    /// this start is a restart.
    pub inherited: BTreeMap<IpNet, bool>,
    /// What the last run gave in [`Output::Exit`].
    pub handover: Option<&'a [u8]>,
    /// The last run's mirror of its connections to anycast addresses and by standby gateways.
    pub connections: Option<&'a [u8]>,
}

/// The caller's number for a request. Each request gets one [`Output::Answer`] or [`Output::QueryHistory`].
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct ClientId(pub u64);

pub enum Input<'a> {
    /// A control packet from a tunnel.
    Packet(Envelope, &'a [u8]),
    Handshake(&'a Handshake),
    Visit(&'a VisitMessage),
    KeyWorkDone(KeyWorkDone),
    /// The plane is behind, and may not have read what arrived since then. `None` says that it has caught up.
    UnreadSince(Option<Time>),
    /// The plane has a stand-in, which has run so late. See [`Router::hear_stand_in`](neap_core::Router::hear_stand_in).
    StandIn(neap_core::Span),
    /// It is answered at the end of the turn, or later if other nodes must be asked.
    Request(ClientId, Request),
    /// The configuration, the interfaces or the networks to announce have changed.
    Host(Box<Host>),
    /// What else the host has reported since the last time. This needs no turn, and its `host` is ignored.
    Facts(Box<Facts>),
    /// The [`Output::Save`] of this number has been tried, and so have all before it. Without `is_written`, a next run may lack it.
    Saved {
        number: u64,
        is_written: bool,
    },
    /// The result of an [`Output::QueryHistory`] that another node asked for.
    HistoryAnswer(ErrandId, Answer),
    /// The history had no room for this [`Output::History`]. This needs no turn.
    HistoryRefused(Vec<Draft>),
    /// The result of an [`Output::CheckPolicy`]. A policy that was accepted has come in an [`Input::Host`] before this.
    PolicyChecked(Result<(), String>),
    /// The policy with this digest is on the disk, or cannot be written.
    PolicyStored(u64, Result<(), String>),
    /// Begins an orderly stop, which ends in [`Output::Exit`].
    Stop,
}

/// Carry these out in the order in which they come.
pub enum Output {
    Transmit(ControlPacket),
    /// Work that is too slow for a turn. Each piece must come back as an [`Input::KeyWorkDone`].
    KeyWork(KeyWork),
    Host(HostRequest),
    Answer(ClientId, Answer),
    /// A change to what the next run is to start from. It need not be written before the next [`Self::Save`].
    Update(Update),
    /// Write the state, without holding the node up. The saves are numbered from 1.
    Save(u64),
    /// Packets now wait for the exit, so start no write that may take long.
    AvoidSlowWrites,
    /// A line for the change log, with its time.
    Change(Timestamp, String),
    /// Events for the history.
    History(Vec<Draft>),
    /// Readings for the history: the host's, and those of the tunnels that carry traffic.
    Readings(Entry, Vec<Entry>),
    /// Figures for `neap sla`.
    Sla(neap_history::sla::Update),
    /// Work that is too slow for a turn.
    QueryHistory(Box<HistoryQuery>),
    /// A neighbour's policy, still packed, for [`neap_config::Settings::with_policy`].
    CheckPolicy(Vec<u8>),
    /// A member's seat has ended, and it is about to stop.
    SeatEnded(SeatEnd),
    /// The last output. Its bytes are for the next run's [`Start::handover`].
    Exit(Vec<u8>),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum SeatEnd {
    /// Its id is another's, so it must start again and get a new one.
    Lost,
    /// By `neap leave`.
    Left,
}

/// What the node wants of its host. [`neap_host::Intent`] describes each.
pub enum HostRequest {
    Routes(Vec<(IpNet, Change)>),
    Shared(Shared),
    Withdrawn(bool),
    Bypassed(BTreeSet<IpNet>),
    Reached(Vec<(IpAddr, IpAddr)>),
}

/// A question that needs the disk.
pub struct HistoryQuery {
    /// There is none if the answer is only to be prepared.
    pub asker: Option<Asker>,
    pub about: HistoryQuestion,
}

pub enum HistoryQuestion {
    /// For [`neap_history::Archive::recall`].
    Recall(Recall, Box<Present>),
    /// For [`neap_history::sla::Shares::part`].
    Sla(neap_history::sla::Wanted),
    /// The copies of these members' records are to be brought up to date. If there is an asker, it is leaving.
    Copy(Vec<neap_history::sla::Neighbour>),
}

/// Who gets an errand's answer.
#[derive(Clone, Copy)]
pub enum Asker {
    Client(ClientId),
    Node(ErrandId),
}

impl Asker {
    /// The other node, if one asks.
    pub(crate) fn node(self) -> Option<neap_core::NodeId> {
        if let Self::Node(id) = self { Some(id.node) } else { None }
    }
}
