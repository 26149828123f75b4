//! Answers `neap flows`, and finds the flows that `neap why` is asked about.

use std::collections::BTreeSet;
use std::net::{IpAddr, SocketAddr};

use neap_api::control::Answer;
use neap_api::control::flows::{Flow, Flows, Heaviest, PROTOCOLS, Query, Relayed, Sender};
use neap_api::text::Plain;
use neap_api::units::MBIT;
use neap_core::{LinkId, NodeId, PathId, Rate, Time};
use neap_packet::{ClassId, FiveTuple, FlowHeaders};

use super::tenants::{tenant_called, tenant_of};
use super::view::View;

const UDP: u8 = 17;

/// What is not given matches anything.
#[derive(Clone, Copy, Default, PartialEq)]
pub struct Pattern {
    protocol: Option<u8>,
    /// The source's, and the destination's.
    addresses: [Option<IpAddr>; 2],
    ports: [Option<u16>; 2],
}

/// A flow that this node remembers, with the path that its next packet will take.
pub struct Placed {
    pub headers: FlowHeaders,
    pub class: ClassId,
    pub dest: NodeId,
    pub rate: Rate,
    pub path: PathId,
    /// Without one it has no route, or its rule allows none.
    pub link: Option<LinkId>,
}

fn address_and_port(text: &str) -> Option<(IpAddr, Option<u16>)> {
    let with_port = || text.parse().ok().map(|it: SocketAddr| (it.ip(), Some(it.port())));
    text.trim_matches(['[', ']']).parse().ok().map(|address| (address, None)).or_else(with_port)
}

impl Pattern {
    /// Also gives the destination without its port.
    pub fn parse(destination: &str, sender: &Sender) -> Result<(Self, String), String> {
        let source = |text: &String| {
            address_and_port(text.trim()).ok_or_else(|| {
                let forms = "10.0.0.1, 10.0.0.1:40000 or [fd00::1]:40000";
                format!("`{}` is no source; write one like {forms}", Plain(text))
            })
        };
        let protocol = |text: &String| {
            let named = PROTOCOLS.iter().find(|it| it.0.eq_ignore_ascii_case(text.trim())).map(|it| it.1);
            let unknown =
                || format!("`{}` is no IP protocol; give tcp, udp, or a number up to 255", Plain(text));
            named.or(text.trim().parse().ok()).ok_or_else(unknown)
        };
        let ends = [sender.from.as_ref().map(source).transpose()?, address_and_port(destination.trim())];
        let pattern = Self {
            protocol: sender.protocol.as_ref().map(protocol).transpose()?,
            addresses: ends.map(|end| Some(end?.0)),
            ports: ends.map(|end| end?.1),
        };
        Ok((pattern, pattern.addresses[1].map_or_else(|| destination.trim().into(), |it| it.to_string())))
    }

    pub fn source(&self) -> Option<IpAddr> {
        self.addresses[0]
    }

    /// The headers of a flow that it matches. It is of UDP, unless the pattern says otherwise.
    pub fn example(&self, addresses: [IpAddr; 2]) -> FlowHeaders {
        let (protocol, ports) = (self.protocol.unwrap_or(UDP), self.ports.map(Option::unwrap_or_default));
        FlowHeaders { tuple: FiveTuple { protocol, addresses, ports }, wrapper: None }
    }

    /// Whether it says more than where traffic goes.
    pub fn picks_flows(&self) -> bool {
        Self { addresses: [self.addresses[0], None], ..*self } != Self::default()
    }

    /// A flow inside VXLAN or Geneve is found by its own headers, and by those of its wrapper.
    fn matches(&self, FlowHeaders { tuple, wrapper }: &FlowHeaders) -> bool {
        let outer =
            wrapper.map(|it| FiveTuple { protocol: UDP, addresses: it.addresses, ports: [0, it.port] });
        outer.iter().chain([tuple]).any(|tuple| self.matches_tuple(tuple))
    }

    fn matches_tuple(&self, tuple: &FiveTuple) -> bool {
        let end = |end: usize| {
            self.addresses[end].is_none_or(|it| it == tuple.addresses[end])
                && self.ports[end].is_none_or(|it| it == tuple.ports[end])
        };
        self.protocol.is_none_or(|it| it == tuple.protocol) && end(0) && end(1)
    }
}

fn heaviest<T, U>(
    mut all: Vec<T>,
    limit: Option<usize>,
    rate: impl Fn(&T) -> Rate,
    describe: impl Fn(&T) -> U,
) -> Heaviest<U> {
    let (count, rate_mbit) = (all.len(), all.iter().fold(0.0, |sum, it| sum + rate(it)) / MBIT);
    let heavier = |a: &T, b: &T| rate(b).total_cmp(&rate(a));
    if let Some(limit) = limit.filter(|&limit| limit < count) {
        all.select_nth_unstable_by(limit, heavier);
        all.truncate(limit);
    }
    all.sort_unstable_by(heavier);
    Heaviest { listed: all.iter().map(describe).collect(), count, rate_mbit }
}

impl View<'_> {
    pub fn list_flows(&self, now: Time, query: &Query) -> Result<Answer, String> {
        let (pattern, text) =
            Pattern::parse(query.destination.as_deref().unwrap_or_default(), &query.sender)?;
        let text = self.wrapper_destination(now, pattern).unwrap_or(text);
        let dest = query.destination.as_ref().map(|_| self.find(&text)).transpose()?.map(|found| found.0);
        let links = query
            .tunnel
            .as_deref()
            .map(|name| self.peers.links_called(&self.cx.router, name.trim()))
            .transpose()?;
        let crosses = |link| links.as_ref().is_none_or(|links| links.iter().any(|&it| Some(it) == link));

        let classes = query.class.as_deref().map(|name| self.classes_called(name.trim())).transpose()?;
        let rules = self.cx.plane.traffic.tenants.rules();
        let tenant = query.tenant.as_deref().map(|name| tenant_called(&rules, name.trim())).transpose()?;
        let mut own = self.placed_flows(now, dest, pattern);
        own.retain(|flow| {
            flow.rate > 0.0
                && crosses(flow.link)
                && classes.as_ref().is_none_or(|it| it.contains(&flow.class))
                && (tenant.is_none() || tenant == tenant_of(&rules, &flow.headers))
        });
        let protected: BTreeSet<_> =
            own.iter().filter(|it| it.class.is_protected()).map(|it| (it.dest, it.class)).collect();
        let mut relayed = self.cx.plane.traffic.all_senders(now);
        relayed.retain(|(link, sender)| {
            let wanted = pattern == Pattern::default() && dest.is_none_or(|dest| dest == sender.dest);
            wanted
                && classes.is_none()
                && tenant.is_none()
                && sender.ingress != self.cx.config.id
                && crosses(Some(*link))
        });
        let describe = |(link, sender): &(LinkId, neap_core::Sender)| Relayed {
            ingress: self.cx.named(sender.ingress),
            node: self.cx.named(sender.dest),
            priority: sender.priority,
            copies: sender.repair,
            rate_mbit: sender.rate / MBIT,
            tunnel: self.peers.get(*link).name.clone(),
        };
        let relayed = heaviest(relayed, query.limit, |it| it.1.rate, describe);
        Ok(Answer::Flows(Flows {
            repairs: self.repairs(query.limit, |dest, class| protected.contains(&(dest, class))),
            own: self.heaviest_flows(now, own, query.limit),
            relayed,
        }))
    }

    /// A configured class may have the name of a built-in one.
    fn classes_called(&self, name: &str) -> Result<Vec<ClassId>, String> {
        let all = self.cx.plane.traffic.classes.totals();
        let is_exact = all.iter().any(|it| it.name == name);
        let called =
            all.iter().filter(|it| it.name == name || !is_exact && it.name.eq_ignore_ascii_case(name));
        let ids: Vec<_> = called.map(|it| it.id).collect();
        if ids.is_empty() {
            Err(format!("there is no class `{}`; `neap status --json` lists them", Plain(name)))
        } else {
            Ok(ids)
        }
    }

    /// Where the wrapper goes, if the pattern's destination is that of a flow inside VXLAN or Geneve.
    pub fn wrapper_destination(&self, now: Time, pattern: Pattern) -> Option<String> {
        let inner = pattern.addresses[1]?;
        let flows = self.placed_flows(now, None, pattern).into_iter();
        let [_, outer] = flows.max_by(|a, b| a.rate.total_cmp(&b.rate))?.headers.outer_addresses();
        (outer != inner).then(|| outer.to_string())
    }

    /// If the pattern has the destination's address, `dest` is ignored. It is only the node that new connections get,
    /// and one that is running stays with the node that it has.
    pub fn placed_flows(&self, now: Time, dest: Option<NodeId>, pattern: Pattern) -> Vec<Placed> {
        let dest = dest.filter(|_| pattern.addresses[1].is_none());
        let table = self.cx.router.table();
        let wanted = |to, headers: &_| dest.is_none_or(|dest| dest == to) && pattern.matches(headers);
        let place = |(flow, headers, class): (neap_core::Flow, _, _)| {
            let detour = self.detours_of(flow.dest, flow.rule).map(|it| it.path_of(flow.id, flow.path));
            let (path, links) = detour.unwrap_or((PathId::VECTOR, &[]));
            let is_bound = table.rule(flow.rule).is_some_and(|it| it.is_bound());
            let link = links.first().copied().or(table.next_hop(flow.dest).filter(|_| !is_bound));
            Placed { headers, class, dest: flow.dest, rate: flow.rate, path, link }
        };
        self.cx.plane.traffic.remembered_flows(now, wanted).into_iter().map(place).collect()
    }

    pub fn heaviest_flows(&self, now: Time, flows: Vec<Placed>, limit: Option<usize>) -> Heaviest<Flow> {
        let rules = self.cx.plane.traffic.tenants.rules();
        let describe = |flow: &Placed| {
            let FiveTuple { protocol, addresses: [source, destination], ports } = flow.headers.tuple;
            let [source_port, destination_port] = ports.map(|port| Some(port).filter(|_| ports != [0, 0]));
            let detour = self.cx.detour_views(now, flow.dest).into_iter().find(|it| it.id == flow.path);
            Flow {
                protocol,
                source,
                source_port,
                destination,
                destination_port,
                vni: flow.headers.wrapper.map(|it| it.vni),
                class: self.cx.plane.traffic.classes.name(flow.class),
                priority: flow.class.priority(),
                tenant: tenant_of(&rules, &flow.headers).map(|it| rules.tenants()[it].name.clone()),
                node: self.cx.named(flow.dest),
                rate_mbit: flow.rate / MBIT,
                tunnel: flow.link.map(|link| self.peers.get(link).name.clone()),
                detour: detour.map(|it| self.cx.names(&it.nodes)),
            }
        };
        heaviest(flows, limit, |flow| flow.rate, describe)
    }
}
