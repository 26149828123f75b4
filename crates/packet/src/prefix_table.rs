//! What the forwarding threads know of addresses: which node serves each, and which nodes may send from it.
//!
//! A source is accepted from the nodes to which an answer could go. So no user of one node can pass for another node, or
//! have the host answer by its default route.

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex};

use ipnet::IpNet;
use neap_core::{NodeId, Time};
use smallvec::SmallVec;

use crate::anycast::Anycast;
use crate::filter::{Filter, longest_default};
use crate::prefix_map::PrefixMap;
use crate::stranded::Stranded;

/// See [`PrefixTable::take_returning`].
type Returning = BTreeSet<(IpNet, Option<IpAddr>)>;
/// The kernel is asked where each one is.
const MAX_SENDERS: usize = 1024;

/// Where a prefix's packets go.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Service {
    By(NodeId),
    /// Nowhere, as it is a lost node's own address, this node has only just withdrawn it, or this node has only just
    /// started and awaits its node.
    Held,
    /// None of its nodes is reachable, so they go to a prefix around it if there is one. A default route
    /// does not count, as it leads out of the overlay.
    Lost,
}

/// Whether a prefix that no node serves is past repair.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Lapse {
    None,
    /// It lies in a range and so has no guard route, and its senders are to get errors.
    Refused,
    /// No node claims it any more. It only keeps its traffic from the exits.
    Withdrawn,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Slot {
    pub service: Service,
    /// The other nodes that may send from it, in order. They need not be reachable from here.
    pub speakers: SmallVec<[NodeId; 4]>,
    /// The node for the traffic that is [`Stranded`] on its way to the one that serves it.
    pub standby: Option<NodeId>,
    pub lapse: Lapse,
}

/// The longest-prefix table of the overlay, this node's own prefixes among them.
#[derive(Clone, Debug, Default)]
pub struct PrefixTable {
    me: Option<NodeId>,
    slots: PrefixMap<Slot>,
    /// The declared ranges.
    ranges: PrefixMap<()>,
    /// Those and the networks of this node's addresses. All that is in them is the overlay's, so no exit stands in for them.
    own_networks: PrefixMap<()>,
    /// See [`Self::take_returning`]. Every copy of the table adds to the same set.
    returning: Arc<Mutex<Returning>>,
    /// The networks that the host reaches outside the overlay, though a wider prefix may cover them.
    outside: PrefixMap<()>,
    broadcasts: BTreeSet<IpAddr>,
    /// See [`Filter::in_tenants`].
    pub(crate) in_tenants: BTreeSet<IpAddr>,
    /// Sources that any node may use.
    unchecked: PrefixMap<()>,
    anycast: BTreeMap<IpAddr, Anycast>,
    stranded: Arc<Stranded>,
    version: u64,
}

/// Whether the address's prefix of this length is a default route.
fn is_default(address: IpAddr, length: u8) -> bool {
    length <= longest_default(address.is_ipv4())
}

impl PrefixTable {
    pub(crate) fn new(me: NodeId) -> Self {
        Self { me: Some(me), ..Self::default() }
    }

    fn is_ours(&self, slot: &Slot) -> bool {
        self.me.map(Service::By) == Some(slot.service)
    }

    /// Whether the prefix of this length leads to another node's exit, which has no business with the address.
    fn is_kept_from_exit(&self, address: IpAddr, (length, slot): (u8, &Slot)) -> bool {
        !self.is_ours(slot) && self.is_no_exits(address, length)
    }

    /// Whether the prefix of this length is a default route, and the address is one of the overlay's own.
    pub(crate) fn is_no_exits(&self, address: IpAddr, length: u8) -> bool {
        is_default(address, length) && self.own_networks.longest(address).is_some()
    }

    /// The node that packets for the address go to.
    pub fn lookup(&self, address: IpAddr) -> Option<NodeId> {
        self.lookup_with_standby(address).map(|(node, _)| node)
    }

    pub(crate) fn lookup_with_standby(&self, address: IpAddr) -> Option<(NodeId, Option<NodeId>)> {
        let (_, slot) = self.serving(address)?;
        if let Service::By(node) = slot.service { Some((node, slot.standby)) } else { None }
    }

    /// The prefix that packets for the address go by, if several nodes may announce it.
    pub fn shared_prefix(&self, address: IpAddr) -> Option<IpNet> {
        let (length, _) = self.serving(address).filter(|(_, slot)| slot.speakers.len() > 1)?;
        Some(IpNet::new_assert(address, length).trunc())
    }

    fn serving(&self, address: IpAddr) -> Option<(u8, &Slot)> {
        let longest @ (length, slot) =
            self.slots.longest(address).filter(|&it| !self.is_kept_from_exit(address, it))?;
        let stands_in = |&(wider, slot): &(u8, &Slot)| {
            slot.service != Service::Lost && is_default(address, wider) == is_default(address, length)
        };
        if slot.service == Service::Lost { self.slots.cover(address).rfind(stands_in) } else { Some(longest) }
    }

    fn longest_claimed(&self, address: IpAddr) -> Option<(u8, &Slot)> {
        self.slots.cover(address).rfind(|(_, slot)| slot.lapse != Lapse::Withdrawn)
    }

    /// The longest prefix around the address that is not withdrawn, whether or not a node serves it.
    pub fn prefix_of(&self, address: IpAddr) -> Option<IpNet> {
        self.longest_claimed(address).map(|(length, _)| IpNet::new_assert(address, length).trunc())
    }

    /// Whether that prefix has lost its nodes, so that only a wider one may serve it.
    pub fn has_lost(&self, address: IpAddr) -> bool {
        self.longest_claimed(address).is_some_and(|(_, slot)| slot.service == Service::Lost)
    }

    /// Whether the prefix lies in a declared range.
    pub fn is_in_range(&self, prefix: IpNet) -> bool {
        self.ranges.cover(prefix.addr()).next().is_some_and(|(length, ())| length <= prefix.prefix_len())
    }

    /// Whether the address is in a prefix that a repair may bring back.
    pub fn awaits(&self, address: IpAddr) -> bool {
        self.services(address).any(|it| it == Service::Lost)
            || self.services(address).last() == Some(Service::Held)
    }

    /// Takes the addresses of a packet from the host.
    pub(crate) fn note_entering(&self, source: IpAddr, destination: IpAddr) {
        let around = |length| IpNet::new_assert(destination, length).trunc();
        let mut cover = self.slots.cover(destination);
        let Some((length, _)) = cover.next_back().filter(|it| !self.is_ours(it.1)) else { return };
        let is_served = |(length, slot)| self.is_ours(slot) && !is_default(destination, length);
        let is_behind = |it: (u8, _)| is_served(it) && it.0 < IpNet::from(source).prefix_len();
        if cover.any(is_served) && self.slots.longest(source).is_some_and(is_behind) {
            let mut returning = self.returning.lock().unwrap();
            if returning.len() < MAX_SENDERS {
                returning.insert((around(length), Some(source)));
            }
        }
    }

    pub(crate) fn note_returning(&self, prefix: IpNet) {
        self.returning.lock().unwrap().insert((prefix, None));
    }

    /// The other nodes' prefixes that have lately seemed not to be in any network of this node's. Without an address, it
    /// is a lost node's own. With one, that machine in such a network has sent a packet for it here.
    pub fn take_returning(&self) -> Returning {
        std::mem::take(&mut self.returning.lock().unwrap())
    }

    /// Whether this host takes a packet for the address as a broadcast on one of its links.
    pub(crate) fn is_broadcast(&self, address: IpAddr) -> bool {
        self.broadcasts.contains(&address)
    }

    /// Of each prefix around the address that is not past repair, the widest first.
    fn services(&self, address: IpAddr) -> impl Iterator<Item = Service> {
        self.slots.cover(address).filter(|(_, slot)| slot.lapse == Lapse::None).map(|(_, slot)| slot.service)
    }

    /// Whether node `me` takes a packet with this source that entered the overlay at `ingress`.
    pub fn accepts(&self, me: NodeId, ingress: NodeId, source: IpAddr) -> bool {
        let entitlement = self.entitlement(ingress, source).filter(|&it| !self.is_kept_from_exit(source, it));
        let is_entitled = entitlement.is_some_and(|(length, slot)| {
            // Two gateways to one LAN both speak for its hosts.
            let is_ours_too = || slot.service == Service::By(me) && !is_default(source, length);
            // The filter has already refused any single address that lies outside.
            length == IpNet::from(source).prefix_len()
                || self.outside.longest(source).is_none()
                || is_ours_too()
        });
        is_entitled || self.unchecked.longest(source).is_some()
    }

    /// The length of the prefix by which the node speaks for the source. A longer one of another node overrides it while that
    /// node is reachable, and one that is no default route overrides a default route even while it is not.
    fn entitlement(&self, node: NodeId, source: IpAddr) -> Option<(u8, &Slot)> {
        let speaks = |(_, slot): &(u8, &Slot)| slot.speakers.binary_search(&node).is_ok();
        self.slots.longest(source).filter(speaks).or_else(|| {
            self.slots.cover(source).fold(None, |wider, longer| {
                let still_holds = |(wider, _): &_| {
                    longer.1.service == Service::Lost
                        && is_default(source, *wider) == is_default(source, longer.0)
                };
                Some(longer).filter(speaks).or(wider.filter(still_holds))
            })
        })
    }

    /// Says whether that is a change.
    pub(crate) fn set(&mut self, prefix: IpNet, slot: Option<Slot>) -> bool {
        let is_change = self.slots.set(prefix, slot.clone()) != slot;
        if is_change {
            self.note_change();
        }
        is_change
    }

    pub(crate) fn stranded(&self) -> &Stranded {
        &self.stranded
    }

    /// Says whether that is a change.
    pub(crate) fn set_stranded(&mut self, stranded: Stranded) -> bool {
        let is_change = *self.stranded != stranded;
        if is_change {
            self.stranded = stranded.into();
            self.note_change();
        }
        is_change
    }

    pub(crate) fn me(&self) -> Option<NodeId> {
        self.me
    }

    pub(crate) fn anycast(&self, address: IpAddr) -> Option<&Anycast> {
        self.anycast.get(&address)
    }

    /// Each anycast address, and the node that was last chosen for its new connections.
    pub fn anycast_choices(&self) -> impl Iterator<Item = (IpAddr, NodeId)> {
        self.anycast.iter().map(|(&address, anycast)| (address, anycast.chosen))
    }

    /// Each anycast address with each node that keeps its running connections.
    pub fn anycast_keepers(&self, now: Time) -> impl Iterator<Item = (IpAddr, NodeId)> {
        self.anycast.iter().flat_map(move |(&address, it)| it.keepers(now).map(move |node| (address, node)))
    }

    /// Says whether that is a change.
    pub(crate) fn set_anycast(&mut self, address: IpAddr, anycast: Option<Anycast>) -> bool {
        if self.anycast(address) == anycast.as_ref() {
            return false;
        }
        match anycast {
            Some(anycast) => self.anycast.insert(address, anycast),
            None => self.anycast.remove(&address),
        };
        self.note_change();
        true
    }

    /// See [`Anycast::is_undecided`]. Says whether that is a change.
    pub(crate) fn set_undecided(&mut self, address: IpAddr, is_undecided: bool) -> bool {
        let mut anycast = self.anycast(address).cloned();
        anycast.iter_mut().for_each(|it| it.is_undecided = is_undecided);
        self.set_anycast(address, anycast)
    }

    pub(crate) fn set_filter(&mut self, filter: &Filter) {
        self.outside = filter.attached.iter().chain(&filter.protect).copied().collect();
        self.broadcasts = filter.broadcasts.iter().copied().collect();
        self.in_tenants = filter.in_tenants.iter().copied().collect();
        self.unchecked = filter.accept_sources.iter().copied().collect();
        self.note_change();
    }

    pub(crate) fn set_space(&mut self, addresses: &[IpNet], ranges: &BTreeSet<IpNet>) {
        self.ranges = ranges.iter().copied().collect();
        self.own_networks = addresses.iter().chain(ranges).copied().collect();
        self.note_change();
    }

    /// Two tables with the same version give the same answers.
    pub(crate) fn version(&self) -> u64 {
        self.version
    }

    fn note_change(&mut self) {
        static NEXT: AtomicU64 = AtomicU64::new(1);
        self.version = NEXT.fetch_add(1, Relaxed);
    }
}
