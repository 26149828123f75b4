//! Validates a [`ScenarioFile`] and turns it into a [`Scenario`].

use std::collections::HashMap;
use std::ops::RangeInclusive;

use crate::file::{self, EventEntry, FlowEntry, NodeEntry, ScenarioFile, TunnelEntry, Verb};
use crate::*;

const DEFAULT_BUFFER: Nanos = 100 * MILLISECOND;
const DELAY_MS: RangeInclusive<f64> = 0.0..=60_000.0;
const TUNNEL_MBIT: RangeInclusive<f64> = 0.001..=1e7;
const FLOW_MBIT: RangeInclusive<f64> = 0.0..=1e7;
const TIME_S: RangeInclusive<f64> = 0.0..=1e9;
/// A century either way.
const CLOCK_OFFSET_S: RangeInclusive<f64> = -3.2e9..=3.2e9;

type Checked<T> = Result<T, Error>;

fn within(field: &str, value: f64, range: RangeInclusive<f64>) -> Checked<f64> {
    if range.contains(&value) {
        return Ok(value);
    }
    let (least, most) = range.into_inner();
    Err(Error::new(field, format!("{value:?} is out of range; use {least} to {most}")))
}

/// Puts an entry's place in front of the field that its error names.
fn entry<T>(list: &str, index: usize, result: Checked<T>) -> Checked<T> {
    result.map_err(|error| Error { field: format!("{list}[{index}].{}", error.field), ..error })
}

impl ScenarioFile {
    pub fn resolve(&self) -> Checked<Scenario> {
        self.check_size()?;
        let duration = from_seconds(within("duration_s", self.duration_s, 0.001..=file::MAX_DURATION_S)?);
        let mut resolver = Resolver::default();
        for (index, node) in self.nodes.iter().enumerate() {
            entry("nodes", index, resolver.add_node(node))?;
        }
        for (index, tunnel) in self.tunnels.iter().enumerate() {
            entry("tunnels", index, resolver.add_tunnel(tunnel))?;
        }
        let flows = self.flows.iter().enumerate().map(|(i, flow)| entry("flows", i, resolver.flow(flow)));
        let flows = flows.collect::<Checked<_>>()?;

        let mut in_order: Vec<_> = self.events.iter().enumerate().collect();
        in_order.sort_by(|x, y| x.1.at_s.total_cmp(&y.1.at_s));
        let events = in_order.into_iter().map(|(i, event)| entry("events", i, resolver.event(event)));
        let events = events.collect::<Checked<Vec<_>>>()?.into_iter().flatten().collect();

        let Resolver { mut nodes, tunnels, .. } = resolver;
        nodes.iter_mut().for_each(|node| node.links.sort_unstable());
        let (name, seed) = (self.name.clone(), self.seed);
        Ok(Scenario { name, seed, duration, scale: 1.0, nodes, tunnels, flows, events }
            .with_duration(duration))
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
            ("nodes", self.nodes.len(), file::MAX_NODES),
            ("tunnels", self.tunnels.len(), file::MAX_TUNNELS),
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

/// A tunnel as the entries so far have left it.
#[derive(Clone, Copy)]
struct Underlay {
    params: [Params; 2],
    /// Whether `delay_back_ms` was ever given. Until then `delay_ms` sets both directions.
    asymmetric: bool,
}

impl Underlay {
    /// Takes the tunnel fields that `change` gives. Its `a` sends on direction `side`.
    fn update(&mut self, side: usize, change: &EventEntry) -> Checked<()> {
        let checked = |field, value: Option<f64>, range| value.map(|v| within(field, v, range)).transpose();
        let time = |field, ms| Ok(checked(field, ms, DELAY_MS)?.map(|ms| from_seconds(ms / 1e3)));
        let delay = time("delay_ms", change.delay_ms)?;
        let delay_back = time("delay_back_ms", change.delay_back_ms)?;
        let buffer = time("buffer_ms", change.buffer_ms)?;
        let jitter = time("jitter_ms", change.jitter_ms)?;
        let rate_mbit = checked("rate_mbit", change.rate_mbit, TUNNEL_MBIT)?;
        let loss = checked("loss", change.loss, 0.0..=1.0)?;
        self.asymmetric |= delay_back.is_some();
        for (index, params) in self.params.iter_mut().enumerate() {
            let delay = if index != side && self.asymmetric { delay_back } else { delay };
            *params = Params {
                delay: delay.unwrap_or(params.delay),
                rate_bps: rate_mbit.map_or(params.rate_bps, |mbit| mbit * 1e6),
                buffer: buffer.unwrap_or(params.buffer),
                jitter: jitter.unwrap_or(params.jitter),
                loss: loss.unwrap_or(params.loss),
            };
        }
        Ok(())
    }
}

#[derive(Default)]
struct Resolver<'a> {
    nodes: Vec<Node>,
    tunnels: Vec<Tunnel>,
    by_name: HashMap<&'a str, NodeIx>,
    by_ends: HashMap<(NodeIx, NodeIx), DirIx>,
    underlays: Vec<Underlay>,
    states: Vec<NodeState>,
}

impl<'a> Resolver<'a> {
    fn add_node(&mut self, node: &'a NodeEntry) -> Checked<()> {
        let name = &node.name;
        if name.is_empty() || name.len() > 255 || name.contains(char::is_control) {
            return Err(Error::new("name", "use 1 to 255 bytes, without control characters"));
        }
        if let Some(first) = self.by_name.insert(name, self.nodes.len()) {
            return Err(Error::new("name", format!("{name:?} also names nodes[{first}]; rename one")));
        }
        let clock_drift_ppm = within("clock_drift_ppm", node.clock_drift_ppm.unwrap_or(0.0), -1e4..=1e4)?;
        self.nodes.push(Node { name: name.clone(), site: node.site.clone(), clock_drift_ppm, links: vec![] });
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

    fn add_tunnel(&mut self, tunnel: &TunnelEntry) -> Checked<()> {
        let (a, b) = self.pair(["a", "b"], [Some(&tunnel.a), Some(&tunnel.b)])?;
        let dir = 2 * self.tunnels.len();
        for (from, to, dir) in [(a, b, dir), (b, a, dir + 1)] {
            if let Some(first) = self.by_ends.insert((from, to), dir) {
                let problem = format!("tunnels[{}] already joins these nodes; keep one of them", first / 2);
                return Err(Error::new("b", problem));
            }
            self.nodes[from].links.push((to, dir));
        }
        let defaults = Params { delay: 0, rate_bps: 0.0, buffer: DEFAULT_BUFFER, jitter: 0, loss: 0.0 };
        let mut underlay = Underlay { params: [defaults; 2], asymmetric: false };
        let &TunnelEntry { delay_ms, delay_back_ms, rate_mbit, buffer_ms, jitter_ms, loss, .. } = tunnel;
        let (delay_ms, rate_mbit) = (Some(delay_ms), Some(rate_mbit));
        let fields =
            EventEntry { delay_ms, delay_back_ms, rate_mbit, buffer_ms, jitter_ms, loss, ..<_>::default() };
        underlay.update(0, &fields)?;
        self.tunnels.push(Tunnel { a, b, params: underlay.params });
        self.underlays.push(underlay);
        Ok(())
    }

    fn flow(&self, flow: &FlowEntry) -> Checked<Flow> {
        let (from, to) = self.pair(["from", "to"], [Some(&flow.from), Some(&flow.to)])?;
        let rate_bps = within("rate_mbit", flow.rate_mbit, FLOW_MBIT)? * 1e6;
        let start = from_seconds(within("start_s", flow.start_s.unwrap_or(0.0), TIME_S)?);
        let stop = flow.stop_s.map_or(Ok(Nanos::MAX), |s| within("stop_s", s, TIME_S).map(from_seconds))?;
        if stop <= start {
            return Err(Error::new("stop_s", "is not after `start_s`; give a later time"));
        }
        Ok(Flow { from, to, rate_bps, kind: flow.kind.unwrap_or_default(), start, stop })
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
                let underlay = &mut self.underlays[dir / 2];
                underlay.update(dir % 2, event)?;
                Action::Set { tunnel: dir / 2, params: underlay.params }
            }
            _ => return Ok(self.signal(event)?.map(|action| Event { at, action })),
        };
        Ok(Some(Event { at, action }))
    }

    fn dir(&self, event: &EventEntry) -> Checked<DirIx> {
        let ends = self.pair(["a", "b"], [event.a.as_ref(), event.b.as_ref()])?;
        let unknown = || Error::new("b", "no tunnel joins `a` and `b`; name the ends of one from `tunnels`");
        self.by_ends.get(&ends).copied().ok_or_else(unknown)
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

fn refuse_foreign_fields(event: &EventEntry) -> Checked<()> {
    let on_tunnel = matches!(event.verb, Verb::Cut | Verb::Mend | Verb::Set);
    let (set, start) = (event.verb == Verb::Set, event.verb == Verb::Start);
    let fields = [
        ("a", event.a.is_some(), on_tunnel),
        ("b", event.b.is_some(), on_tunnel),
        ("one_way", event.one_way.is_some(), event.verb == Verb::Cut),
        ("delay_ms", event.delay_ms.is_some(), set),
        ("delay_back_ms", event.delay_back_ms.is_some(), set),
        ("rate_mbit", event.rate_mbit.is_some(), set),
        ("buffer_ms", event.buffer_ms.is_some(), set),
        ("jitter_ms", event.jitter_ms.is_some(), set),
        ("loss", event.loss.is_some(), set),
        ("node", event.node.is_some(), !on_tunnel),
        ("disk", event.disk.is_some(), start),
        ("clock_offset_s", event.clock_offset_s.is_some(), start),
    ];
    match fields.into_iter().find(|&(_, given, allowed)| given && !allowed) {
        Some((field, ..)) => Err(Error::new(field, "does not go with this event's `do`; remove it")),
        None => Ok(()),
    }
}
