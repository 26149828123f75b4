//! Drains: an operator's wish that traffic keep off this node or a tunnel. They last until they are undone.

use std::collections::{BTreeMap, BTreeSet};

use ipnet::IpNet;
use neap_api::control::Drained;
use neap_api::text::{self, Plain};
use neap_config::MAIN_TABLE;
use neap_core::{Record, Span, Time};
use neap_packet::{Directory, is_default};

use crate::context::Context;
use crate::interface::HostRequest;
use crate::peers::Peers;
use crate::records::Records;
use crate::saved::Update;

/// The requests that want each drain. It ends when all of them have been taken back. A drain that is not listed, as one
/// from an earlier run, can only be undrained. The key is a peer's serial, or `None` for the node.
type Tickets = BTreeMap<Option<u64>, BTreeSet<u64>>;

/// A drain that so many requests want is no longer listed.
const MOST_TICKETS: usize = 64;
/// By then every node has heard of a drain, and an exit's clients have left it.
const KNOWN_AFTER: Span = Span::secs(3);

/// What a request wants of a drain.
#[derive(Clone, Copy, PartialEq)]
pub enum Wish {
    Drain,
    Undrain,
    TakeBack { ticket: u64 },
}

/// This node's prefixes that stand for machines behind its host. A single address does so too, unless the host has it or
/// translates it.
pub fn networks_behind(cx: &Context, directory: &Directory) -> BTreeSet<IpNet> {
    let routeless = cx.router.record(cx.config.id).map_or(&[][..], Record::routeless);
    let of_host = directory.filter().attached.iter().chain(routeless).copied();
    let of_host = of_host.filter(|it| it.prefix_len() == it.max_prefix_len());
    let of_host = BTreeSet::from_iter(of_host.chain(cx.config.addresses.iter().map(|it| it.addr().into())));
    let announced = directory.prefixes(cx.config.id).iter().copied();
    announced.filter(|&prefix| !is_default(prefix) && !of_host.contains(&prefix)).collect()
}

pub struct Drains {
    /// The node is drained by `neap drain`. Each peer has its own flag.
    is_requested: bool,
    /// The node is drained, by that or by its configuration.
    is_in_force: bool,
    /// When that last changed.
    changed: Time,
    tickets: Tickets,
    last_ticket: u64,
    /// What the host was last told about showing its routes to the site's routers.
    is_withdrawn: Option<bool>,
}

impl Drains {
    pub fn new(was_drained: bool) -> Self {
        Self {
            is_requested: was_drained,
            is_in_force: false,
            changed: Time(0),
            tickets: Tickets::new(),
            last_ticket: 0,
            is_withdrawn: None,
        }
    }

    pub fn is_node_drained(&self) -> bool {
        self.is_in_force
    }

    /// Whether some nodes may have yet to act on the node's drain.
    pub fn is_news(&self, now: Time) -> bool {
        self.is_in_force && now - self.changed < KNOWN_AFTER
    }

    /// Reminds the operator of the drains that the last run has left.
    pub fn log_inherited(&self, cx: &mut Context, now: Time, peers: &Peers) {
        if self.is_requested {
            tracing::warn!("this node is still drained; `neap undrain` ends that");
        }
        for (_, peer) in peers.iter().filter(|(_, peer)| peer.drained) {
            cx.log.link(now, format_args!("{}: still drained", Plain(&peer.name)));
        }
    }

    /// Drains or undrains the node, as the requests and the configuration now want it.
    pub fn enforce(&mut self, cx: &mut Context, now: Time, peers: &Peers, records: &mut Records) {
        let drained = self.is_requested || cx.config.drained;
        if std::mem::replace(&mut self.is_in_force, drained) != drained {
            tracing::info!("this node is {}, at the operator's request", text::drained(drained));
            self.changed = now;
            cx.router.set_drained(now, drained);
            records.node_drained(cx, now, peers, drained);
        }
    }

    /// A drained gateway stops offering the overlay's routes to its site's routers, for as long as each of its networks
    /// has another gateway that is reachable and undrained. Otherwise it is their last resort.
    pub fn review_offer(&mut self, cx: &mut Context, directory: &Directory) {
        let is_withdrawn = self.is_in_force && {
            let networks = networks_behind(cx, directory);
            let others = cx.routed.iter().filter(|&&it| it != cx.config.id && !cx.is_known_drained(it));
            let served = others.flat_map(|&it| directory.prefixes(it)).filter(|it| networks.contains(it));
            !networks.is_empty() && BTreeSet::from_iter(served.copied()) == networks
        };
        if self.is_withdrawn.replace(is_withdrawn) != Some(is_withdrawn) {
            cx.out.ask_host(HostRequest::Withdrawn(is_withdrawn));
        }
    }

    /// Takes a request about the tunnels that `peer` names, or without one about the node. It is for the caller to
    /// say in the answer whether the state has been saved.
    pub fn request(
        &mut self,
        cx: &mut Context,
        now: Time,
        peers: &mut Peers,
        records: &mut Records,
        peer: Option<&str>,
        wish: Wish,
    ) -> Result<Drained, String> {
        // A ticket is about the time of its request, so one from an earlier run matches nothing.
        let ticket = now.0.max(self.last_ticket + 1);
        self.last_ticket = ticket;
        let mut packets = 0;
        if let Some(name) = peer {
            let links = peers.links_called(&cx.router, name.trim())?;
            let ours = links.iter().any(|&link| peers.get(link).drained);
            let theirs = !ours && links.iter().any(|&link| cx.router.link_view(now, link).drained);
            if theirs && wish == Wish::Undrain {
                return Err(format!("`{}` was drained at its far end; undrain it there", Plain(name)));
            }
            for link in links {
                let peer = peers.get(link);
                packets += peer.meter.sent.get().packets + peer.meter.received.get().packets;
                let drained = self.grant(Some(peer.serial), peer.drained, wish, ticket);
                if peers.set_drained(now, &mut cx.router, link, drained) {
                    let name = Plain(&peers.get(link).name);
                    tracing::info!("{name}: {}, at the operator's request", text::drained(drained));
                    records.tunnel_drained(cx, now, peers, link, drained);
                }
            }
        } else if cx.config.drained && wish == Wish::Undrain {
            return Err("the configuration has `drained = true`; remove that and reload first".into());
        } else {
            self.is_requested = self.grant(None, self.is_requested, wish, ticket);
            cx.out.update(Update::Drained(self.is_requested));
            self.enforce(cx, now, peers, records);
            packets = cx.plane.totals.read().relayed;
        }
        peers.remember(cx, now);
        let ticket = (wish == Wish::Drain).then_some(ticket);
        Ok(Drained {
            packets,
            ticket,
            unsaved: None,
            keeps_state: false,
            hides_routes: cx.config.table != MAIN_TABLE,
        })
    }

    /// Says whether the node, or the peer of this serial, is drained after the request.
    fn grant(&mut self, target: Option<u64>, was_drained: bool, wish: Wish, ticket: u64) -> bool {
        let mut tickets = self.tickets.remove(&target).or_else(|| (!was_drained).then(BTreeSet::new));
        match (wish, &mut tickets) {
            (Wish::Undrain, _) => return false,
            (_, None) => return true,
            (Wish::Drain, Some(tickets)) => tickets.insert(ticket),
            (Wish::TakeBack { ticket }, Some(tickets)) => tickets.remove(&ticket),
        };
        let tickets = tickets.filter(|it| !it.is_empty());
        let is_wanted = tickets.is_some();
        self.tickets.extend(tickets.filter(|it| it.len() < MOST_TICKETS).map(|it| (target, it)));
        is_wanted
    }
}
