//! Validates a [`ScenarioFile`] and turns it into a [`Scenario`].

mod fields;
mod hosts;
mod rules;
mod tunnels;

use std::collections::HashMap;
use std::ops::{Range, RangeInclusive};

use self::fields::{Checked, FLOW_MBIT, TIME_S, check_name, entry, lifetime, packet_size, within};
use self::rules::Rules;
use self::tunnels::Tunnels;
use crate::file::{self, EventEntry, FlowEntry, HostEntry, NodeEntry, ScenarioFile, TunnelEntry, Verb};
use crate::*;

const PERIOD_MS: RangeInclusive<f64> = 0.1..=60_000.0;
/// The simulator follows bursts in steps of 10 ms, and a flow that pauses for 10 s counts as a new one.
const PULSE_MS: RangeInclusive<f64> = 10.0..=9_000.0;
/// A century either way.
const CLOCK_OFFSET_S: RangeInclusive<f64> = -3.2e9..=3.2e9;

impl ScenarioFile {
    pub fn resolve(&self) -> Checked<Scenario> {
        self.check_size()?;
        let duration = from_seconds(within("duration_s", self.duration_s, 0.001..=file::MAX_DURATION_S)?);
        let mut resolver = Resolver::default();
        for (index, host) in self.hosts.iter().enumerate() {
            entry("hosts", index, resolver.add_host(host))?;
        }
        for (index, node) in self.nodes.iter().enumerate() {
            entry("nodes", index, resolver.add_node(node))?;
        }
        for (index, bursts) in self.shared_bursts.iter().enumerate() {
            entry("shared_bursts", index, resolver.underlay.add_shared_bursts(bursts, self.seed))?;
        }
        for (index, tunnel) in self.tunnels.iter().enumerate() {
            entry("tunnels", index, resolver.add_tunnel(tunnel, false))?;
            entry("tunnels", index, resolver.underlay.check_uplinks(index, 0))?;
        }
        for (node, spec) in resolver.nodes.iter_mut().zip(&self.nodes) {
            let has_metered = node.links.iter().any(|&(_, dir)| resolver.tunnels[dir / 2].is_metered);
            node.discover = spec.discover.unwrap_or(!has_metered);
        }
        for (index, tunnel) in self.possible.iter().enumerate() {
            entry("possible", index, resolver.add_possible(tunnel))?;
        }
        let discover = self.discover()?;
        let flows = self.flows.iter().enumerate().map(|(i, flow)| entry("flows", i, resolver.flow(flow)));
        let flows = flows.collect::<Checked<_>>()?;

        let mut in_order: Vec<_> = self.events.iter().enumerate().collect();
        in_order.sort_by(|x, y| x.1.at_s.total_cmp(&y.1.at_s));
        let mut events = Vec::new();
        for moment in in_order.chunk_by(|x, y| x.1.at_s == y.1.at_s) {
            for &(index, event) in moment {
                events.extend(entry("events", index, resolver.event(event))?);
            }
            // An uplink's rate changes by one event for each of its directions, so they may differ in between.
            for &(index, event) in moment.iter().filter(|(_, event)| event.verb == Verb::Set) {
                let dir = resolver.dir(event)?;
                entry("events", index, resolver.underlay.check_uplinks(dir / 2, dir % 2))?;
            }
        }

        let Resolver { hosts, mut nodes, tunnels, underlay, rules, .. } = resolver;
        let uplinks = underlay.into_uplinks();
        nodes.iter_mut().for_each(|node| node.links.sort_unstable());
        let (name, seed) = (self.name.clone(), self.seed);
        Ok(Scenario {
            name,
            seed,
            duration,
            scale: 1.0,
            hosts,
            nodes,
            tunnels,
            discover,
            uplinks,
            flows,
            rules: rules.into_list(),
            events,
        }
        .with_duration(duration))
    }

    fn discover(&self) -> Checked<Option<Discover>> {
        if self.possible.is_empty() {
            let useless = |_| {
                Err(Error::new("discover", "goes with `possible`; list some tunnels there, or remove it"))
            };
            return self.discover.map_or(Ok(None), useless);
        }
        let file::DiscoverEntry { least_gain_ms, most } = self.discover.unwrap_or_default();
        let gain_ms =
            least_gain_ms.map(|ms| within("discover.least_gain_ms", ms, 0.5..=1000.0)).transpose()?;
        most.map(|most| within("discover.most", most.into(), 0.0..=1024.0)).transpose()?;
        Ok(Some(Discover {
            least_gain: gain_ms.map(|ms| from_seconds(ms / 1e3)),
            most: most.map(usize::from),
        }))
    }

    fn check_size(&self) -> Checked<()> {
        if let Some(format) = self.format.filter(|format| !(1..=file::FORMAT).contains(format)) {
            let problem = format!("version {format} is unknown; use {}, or a later neap-lab", file::FORMAT);
            return Err(Error::new("format", problem));
        }
        if self.nodes.is_empty() {
            return Err(Error::new("nodes", "is empty; list at least one node"));
        }
        for (field, count, limit) in [
            ("hosts", self.hosts.len(), file::MAX_NODES),
            ("nodes", self.nodes.len(), file::MAX_NODES),
            ("shared_bursts", self.shared_bursts.len(), file::MAX_TUNNELS),
            ("tunnels", self.tunnels.len(), file::MAX_TUNNELS),
            ("possible", self.possible.len(), file::MAX_TUNNELS),
            ("flows", self.flows.len(), file::MAX_FLOWS),
            ("events", self.events.len(), file::MAX_EVENTS),
        ] {
            if count > limit {
                return Err(Error::new(field, format!("has {count} entries; use at most {limit}")));
            }
        }
        Ok(())
    }
}

#[derive(Default)]
struct Resolver<'a> {
    hosts: Vec<Host>,
    hosts_by_name: HashMap<&'a str, HostIx>,
    nodes: Vec<Node>,
    tunnels: Vec<Tunnel>,
    by_name: HashMap<&'a str, NodeIx>,
    by_ends: HashMap<(NodeIx, NodeIx, Option<&'a str>), DirIx>,
    /// How many tunnels join each pair of nodes, the lower first.
    parallel: HashMap<(NodeIx, NodeIx), u8>,
    underlay: Tunnels,
    states: Vec<NodeState>,
    rules: Rules,
}

impl<'a> Resolver<'a> {
    fn add_host(&mut self, host: &'a HostEntry) -> Checked<()> {
        if let Some(first) = self.hosts_by_name.insert(&host.name, self.hosts.len()) {
            return Err(Error::new("name", format!("{:?} also names hosts[{first}]; rename one", host.name)));
        }
        self.hosts.push(hosts::resolve(host)?);
        Ok(())
    }

    fn host(&self, name: &str) -> Checked<HostIx> {
        let unknown = || Error::new("host", format!("no host is named {name:?}; use a name from `hosts`"));
        self.hosts_by_name.get(name).copied().ok_or_else(unknown)
    }

    fn add_node(&mut self, node: &'a NodeEntry) -> Checked<()> {
        let name = &node.name;
        check_name("name", name)?;
        if let Some(first) = self.by_name.insert(name, self.nodes.len()) {
            return Err(Error::new("name", format!("{name:?} also names nodes[{first}]; rename one")));
        }
        let clock_drift_ppm = within("clock_drift_ppm", node.clock_drift_ppm.unwrap_or(0.0), -1e4..=1e4)?;
        node.tags.iter().try_for_each(|tag| check_name("tags", tag))?;
        let (transit, drained) = (node.transit.unwrap_or(true), node.drained.unwrap_or(false));
        self.nodes.push(Node {
            name: name.clone(),
            site: node.site.clone(),
            clock_drift_ppm,
            transit,
            drained,
            discover: true,
            tags: node.tags.clone(),
            links: vec![],
            host: node.host.as_deref().map(|name| self.host(name)).transpose()?,
        });
        self.states.push(NodeState::Running);
        Ok(())
    }

    fn node(&self, field: &str, name: Option<&String>) -> Checked<NodeIx> {
        let name = name.ok_or_else(|| Error::new(field, "is missing; give a node's name"))?;
        let unknown = || Error::new(field, format!("no node is named {name:?}; use a name from `nodes`"));
        self.by_name.get(name.as_str()).copied().ok_or_else(unknown)
    }

    fn pair(&self, fields: [&str; 2], names: [Option<&String>; 2]) -> Checked<(NodeIx, NodeIx)> {
        let pair = (self.node(fields[0], names[0])?, self.node(fields[1], names[1])?);
        if pair.0 == pair.1 {
            return Err(Error::new(fields[1], format!("is the same as `{}`; name another node", fields[0])));
        }
        Ok(pair)
    }

    /// Leaves out a path between two nodes that have a tunnel, so that `possible` may list the whole mesh.
    fn add_possible(&mut self, tunnel: &'a TunnelEntry) -> Checked<()> {
        let (a, b) = self.pair(["a", "b"], [Some(&tunnel.a), Some(&tunnel.b)])?;
        if tunnel.name.is_some() {
            return Err(Error::new("name", "is for parallel tunnels, and none is ever found; remove it"));
        }
        if self.by_ends.get(&(a, b, None)).is_some_and(|dir| self.tunnels[dir / 2].is_possible) {
            return Err(Error::new("b", "an earlier entry joins these nodes; list each pair once"));
        }
        if self.parallel.contains_key(&(a.min(b), a.max(b))) {
            return Ok(());
        }
        if tunnel.metered.is_some() {
            let problem = "cannot be said of a found tunnel, which is metered if all other tunnels of one end are; remove it";
            return Err(Error::new("metered", problem));
        }
        let pays_for_all = |node: NodeIx| {
            let listed = self.nodes[node].links.iter().map(|link| &self.tunnels[link.1 / 2]);
            listed.filter(|it| !it.is_possible).map(|it| it.is_metered).min() == Some(true)
        };
        let is_metered = pays_for_all(a) || pays_for_all(b);
        self.add_tunnel(tunnel, true)?;
        self.tunnels.last_mut().into_iter().for_each(|tunnel| tunnel.is_metered = is_metered);
        self.underlay.check_uplinks(self.tunnels.len() - 1, 0)
    }

    fn add_tunnel(&mut self, tunnel: &'a TunnelEntry, is_possible: bool) -> Checked<()> {
        let (a, b) = self.pair(["a", "b"], [Some(&tunnel.a), Some(&tunnel.b)])?;
        let (dir, name) = (2 * self.tunnels.len(), tunnel.name.as_deref());
        name.map(|name| check_name("name", name)).transpose()?;
        for (from, to, dir) in [(a, b, dir), (b, a, dir + 1)] {
            if let Some(first) = self.by_ends.insert((from, to, name), dir) {
                let problem =
                    format!("tunnels[{}] already joins these nodes; give this one another `name`", first / 2);
                return Err(Error::new(if name.is_some() { "name" } else { "b" }, problem));
            }
            self.nodes[from].links.push((to, dir));
        }
        let earlier = self.parallel.entry((a.min(b), a.max(b))).or_default();
        let nth = std::mem::replace(earlier, *earlier + 1);
        if usize::from(nth) == file::MAX_PARALLEL {
            return Err(Error::new("b", format!("{nth} tunnels already join these nodes; use no more")));
        }
        self.tunnels.push(Tunnel {
            a,
            b,
            name: tunnel.name.clone(),
            nth,
            is_metered: tunnel.metered.unwrap_or(false),
            is_possible,
            params: self.underlay.add(tunnel)?,
        });
        Ok(())
    }

    fn flow(&mut self, flow: &FlowEntry) -> Checked<Flow> {
        let (from, to) = self.pair(["from", "to"], [Some(&flow.from), Some(&flow.to)])?;
        let rate_bps = within("rate_mbit", flow.rate_mbit, FLOW_MBIT)? * 1e6;
        let Range { start, end: stop } = lifetime(flow.start_s, flow.stop_s)?;
        let kind = flow.kind.unwrap_or_default();
        let only_steady = [
            ("packet_bytes", flow.packet_bytes.is_some()),
            ("arrivals", flow.arrivals.is_some()),
            ("on_ms", flow.on_ms.is_some()),
        ];
        if let Some((field, _)) = only_steady.into_iter().find(|&(_, given)| given && kind == FlowKind::Bulk)
        {
            return Err(Error::new(field, "is for steady flows, and TCP chooses its own; remove it"));
        }
        let packet_bytes = flow.packet_bytes.map(|bytes| packet_size("packet_bytes", bytes)).transpose()?;
        let (arrivals, priority) = (flow.arrivals.unwrap_or_default(), flow.priority.unwrap_or_default());
        let (protect, port, pulse) = (flow.protect.unwrap_or(false), flow.port, pulse(flow)?);
        Ok(Flow {
            from,
            to,
            rate_bps,
            kind,
            start,
            stop,
            packet_bytes,
            arrivals,
            priority,
            protect,
            port,
            pulse,
            rule: self.rules.of(flow, &self.nodes)?,
        })
    }

    /// `None` for a signal that has no effect, such as a second `kill`.
    fn event(&mut self, event: &EventEntry) -> Checked<Option<Event>> {
        let at = from_seconds(within("at_s", event.at_s, TIME_S)?);
        refuse_foreign_fields(event)?;
        let action = match event.verb {
            Verb::Cut => Action::Cut { dir: self.dir(event)?, one_way: event.one_way.unwrap_or(false) },
            Verb::Mend => Action::Mend { tunnel: self.dir(event)? / 2 },
            Verb::Set => {
                let dir = self.dir(event)?;
                Action::Set { tunnel: dir / 2, params: self.underlay.update(dir, event)? }
            }
            Verb::Throttle => {
                Action::Throttle { node: self.node("node", event.node.as_ref())?, throttle: throttle(event)? }
            }
            _ => return Ok(self.signal(event)?.map(|action| Event { at, action })),
        };
        Ok(Some(Event { at, action }))
    }

    fn dir(&self, event: &EventEntry) -> Checked<DirIx> {
        let (a, b) = self.pair(["a", "b"], [event.a.as_ref(), event.b.as_ref()])?;
        let unknown = || match self.parallel.contains_key(&(a.min(b), a.max(b))) {
            true => {
                Error::new("tunnel", "must be the `name` of a tunnel between `a` and `b`, if that has one")
            }
            false => Error::new("b", "no tunnel joins `a` and `b`; name the ends of one from `tunnels`"),
        };
        self.by_ends.get(&(a, b, event.tunnel.as_deref())).copied().ok_or_else(unknown)
    }

    fn signal(&mut self, event: &EventEntry) -> Checked<Option<Action>> {
        use NodeState::{Dead, Paused, Running};
        let node = self.node("node", event.node.as_ref())?;
        let (action, state) = match (event.verb, self.states[node]) {
            (Verb::Kill, Running | Paused) => (Action::Kill { node }, Dead),
            (Verb::Stop, Running) => (Action::Stop { node }, Dead),
            (Verb::Pause, Running) => (Action::Pause { node }, Paused),
            (Verb::Resume, Paused) => (Action::Resume { node }, Running),
            (Verb::Start, Dead) => {
                let offset = within("clock_offset_s", event.clock_offset_s.unwrap_or(0.0), CLOCK_OFFSET_S)?;
                let disk = event.disk.unwrap_or_default();
                (Action::Start { node, disk, clock_offset_s: offset }, Running)
            }
            (Verb::Start, _) => {
                return Err(Error::new("do", "the node is still up at that time; `kill` or `stop` it first"));
            }
            (Verb::Stop, Paused) => {
                return Err(Error::new("do", "a paused node cannot stop; `resume` it first, or `kill` it"));
            }
            _ => return Ok(None),
        };
        self.states[node] = state;
        Ok(Some(action))
    }
}

fn pulse(flow: &FlowEntry) -> Checked<Option<Pulse>> {
    let span = |field, ms| within(field, ms, PULSE_MS).map(|ms| from_seconds(ms / 1e3));
    match (flow.on_ms, flow.off_ms) {
        (None, None) => Ok(None),
        (Some(_), Some(_)) if flow.arrivals == Some(Arrivals::Random) => {
            Err(Error::new("arrivals", "does not go with bursts; remove it, or `on_ms` and `off_ms`"))
        }
        (Some(on), Some(off)) => Ok(Some(Pulse { on: span("on_ms", on)?, off: span("off_ms", off)? })),
        _ => Err(Error::new("on_ms", "goes with `off_ms`; give both, or neither")),
    }
}

fn throttle(event: &EventEntry) -> Checked<Option<Throttle>> {
    let span = |field, ms: Option<f64>, range| {
        let ms = ms.ok_or_else(|| Error::new(field, "is missing; give a time in milliseconds"))?;
        within(field, ms, range)
    };
    let period_ms = span("period_ms", event.period_ms, PERIOD_MS)?;
    let run_ms = span("run_ms", event.run_ms, *PERIOD_MS.start()..=period_ms)?;
    let [run, period] = [run_ms, period_ms].map(|ms| from_seconds(ms / 1e3));
    Ok((run < period).then_some(Throttle { run, period }))
}

fn refuse_foreign_fields(event: &EventEntry) -> Checked<()> {
    let on_tunnel = matches!(event.verb, Verb::Cut | Verb::Mend | Verb::Set);
    let (set, start) = (event.verb == Verb::Set, event.verb == Verb::Start);
    let fields = [
        ("a", event.a.is_some(), on_tunnel),
        ("b", event.b.is_some(), on_tunnel),
        ("tunnel", event.tunnel.is_some(), on_tunnel),
        ("one_way", event.one_way.is_some(), event.verb == Verb::Cut),
        ("delay_ms", event.delay_ms.is_some(), set),
        ("delay_back_ms", event.delay_back_ms.is_some(), set),
        ("rate_mbit", event.rate_mbit.is_some(), set),
        ("rate_back_mbit", event.rate_back_mbit.is_some(), set),
        ("buffer_ms", event.buffer_ms.is_some(), set),
        ("bucket_ms", event.bucket_ms.is_some(), set),
        ("jitter_ms", event.jitter_ms.is_some(), set),
        ("loss", event.loss.is_some(), set),
        ("data_loss", event.data_loss.is_some(), set),
        ("max_bytes", event.max_bytes.is_some(), set),
        ("blocked_port", event.blocked_port.is_some(), set),
        ("damages", event.damages.is_some(), set),
        ("cross_mbit", event.cross_mbit.is_some(), set),
        ("policed", event.policed.is_some(), set),
        ("uplink", event.uplink.is_some(), set),
        ("uplink_back", event.uplink_back.is_some(), set),
        ("max_pps", event.max_pps.is_some(), set),
        ("rate_swing", event.rate_swing.is_some(), set),
        ("swing_ms", event.swing_ms.is_some(), set),
        ("loss_burst_ms", event.loss_burst_ms.is_some(), set),
        ("cross_flows", event.cross_flows.is_some(), set),
        ("run_ms", event.run_ms.is_some(), event.verb == Verb::Throttle),
        ("period_ms", event.period_ms.is_some(), event.verb == Verb::Throttle),
        ("node", event.node.is_some(), !on_tunnel),
        ("disk", event.disk.is_some(), start),
        ("clock_offset_s", event.clock_offset_s.is_some(), start),
    ];
    match fields.into_iter().find(|&(_, given, allowed)| given && !allowed) {
        Some((field, ..)) => Err(Error::new(field, "does not go with this event's `do`; remove it")),
        None => Ok(()),
    }
}
