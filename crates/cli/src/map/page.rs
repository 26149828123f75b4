//! The map as one HTML page: a picture of the sites, what is in trouble, and each site's tables.
//!
//! It has no script and loads nothing. Names appear only as escaped text, never in an id, a class or a link.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use maud::{Markup, PreEscaped, html};
use neap_api::map::{FleetMap, Node, NodeState, Trouble, Tunnel};
use neap_api::text::Plain;

use super::advice::{Advice, IDLE_HEADINGS, MISSING_HEADINGS, POINT_HEADINGS, TITLES};
use super::layout;
use super::table::{NODE_HEADINGS, TUNNEL_HEADINGS, node_row, tunnel_row};

/// A site's box, and the cell of the grid that it sits in.
const BOX: (usize, usize) = (96, 58);
const CELL: (usize, usize) = (144, 100);
/// What the nodes' marks share of a box, under its label.
const MARKS: (f64, f64) = (88.0, 34.0);
/// A label keeps so many characters of each end of a name.
const LABEL_ENDS: usize = 6;
/// The worst so many are listed at the top. The rest are under their sites.
const MOST_LISTED: usize = 100;

struct Site<'a> {
    nodes: &'a [Node],
    tunnels: Vec<&'a Tunnel>,
    /// Less those to unreachable nodes. One dead site has hundreds, which would hide all else.
    troubled: Vec<&'a Tunnel>,
    /// The worst of those, by the id of its sender.
    worst: BTreeMap<u16, Option<Trouble>>,
    /// The fleet's nodes that are single points of failure, if advice was asked for.
    sole: &'a BTreeSet<u16>,
}

/// All the directions between two sites.
#[derive(Default)]
struct Way {
    directions: usize,
    delay_ms: Option<f64>,
    load_mbit: f64,
    troubles: Vec<Trouble>,
}

fn class(trouble: Option<Trouble>) -> &'static str {
    trouble.map_or("fine", Trouble::word)
}

/// Such as ", 2 down, 1 full".
fn counted(troubles: &[Trouble]) -> String {
    let count = |trouble| (troubles.iter().filter(|&&it| it == trouble).count(), trouble);
    let counts = Trouble::ALL.map(count).into_iter().filter(|it| it.0 > 0);
    counts.map(|(count, trouble)| format!(", {count} {}", trouble.word())).collect()
}

impl Site<'_> {
    fn name(&self) -> String {
        Plain(&self.nodes[0].site).to_string()
    }

    fn node_class(&self, node: &Node) -> &'static str {
        match node.state {
            NodeState::Unreachable => "gone",
            NodeState::NotAnswering | NodeState::Reachable => "unknown",
            NodeState::Up => match self.worst.get(&node.id).copied().flatten() {
                None if node.drained => "drained",
                worst => class(worst),
            },
        }
    }

    fn counts(&self) -> String {
        let troubles: Vec<_> = self.troubled.iter().filter_map(|it| it.trouble()).collect();
        let missing = self.nodes.iter().filter(|node| node.is_missing()).count();
        let missing = if missing > 0 { format!(", {missing} without an answer") } else { String::new() };
        let drained = self.nodes.iter().filter(|node| node.drained).count();
        let drained = if drained > 0 { format!(", {drained} drained") } else { String::new() };
        format!(
            "Nodes: {}{missing}{drained}. Tunnels out: {}{}.",
            self.nodes.len(),
            self.tunnels.len(),
            counted(&troubles)
        )
    }

    fn draw(&self, index: usize, (x, y): (usize, usize)) -> Markup {
        let count = self.nodes.len() as f64;
        let rows = (count * MARKS.1 / MARKS.0).sqrt().ceil();
        let columns = (count / rows).ceil();
        let pitch = (MARKS.0 / columns).min(MARKS.1 / rows).min(14.0);
        let left = (BOX.0 as f64 - pitch * (columns - 0.15)) / 2.0;
        // Long names tend to differ at one end or the other.
        let mut label: Vec<_> = self.name().chars().collect();
        if label.len() > 2 * LABEL_ENDS + 1 {
            label.splice(LABEL_ENDS..label.len() - LABEL_ENDS, ['…']);
        }
        let squeezed = (label.len() > 2 * LABEL_ENDS - 2).then_some(MARKS.0);
        html! {
            a href={ "#site" (index) } id={ "box" (index) } {
                svg x=(x - BOX.0 / 2) y=(y - BOX.1 / 2) width=(BOX.0) height=(BOX.1) {
                    title { (self.name()) ". " (self.counts()) }
                    rect.box x="1" y="1" width=(BOX.0 - 2) height=(BOX.1 - 2) rx="6" {}
                    text x=(BOX.0 / 2) y="16" textLength=[squeezed] lengthAdjust="spacingAndGlyphs" {
                        (String::from_iter(label))
                    }
                    @for (node, place) in self.nodes.iter().zip((0..).map(f64::from)) {
                        @let [x, y, size] =
                            [left + place % columns * pitch, 22.0 + (place / columns).floor() * pitch, 0.85 * pitch]
                                .map(|it| format!("{it:.1}"));
                        // A round mark tells a drained node even where its trouble gives the colour.
                        @let is_sole = self.sole.contains(&node.id);
                        rect class={ (self.node_class(node)) @if is_sole { " ringed" } } x=(x) y=(y) width=(size) height=(size)
                            rx=[node.drained.then_some(&size)] {
                            title { (Plain(&node.name)) @if node.drained { ", drained" } @if is_sole { ", a single point of failure" } }
                        }
                    }
                }
            }
        }
    }
}

/// A line of the advice between two sites: its class, the sites and its title.
type Line = (&'static str, (usize, usize), String);

fn advised_lines(advice: &Advice, site_of: &BTreeMap<u16, usize>) -> Vec<Line> {
    let pairs = [("missing", &advice.worth_opening), ("idle", &advice.idle)].into_iter().zip(TITLES);
    let pairs = pairs.flat_map(|((class, all), title)| {
        all.iter().map(move |it| (class, [it.from_id, it.to_id], format!("{title}: {} - {}", it.from, it.to)))
    });
    let sole = advice.single_points.iter().filter_map(|it| {
        Some(("sole", it.ids[..].try_into().ok()?, format!("{}: {}", TITLES[2], it.names.join(" - "))))
    });
    let line = |(class, ends, title): (_, [u16; 2], _)| {
        let (&a, &b) = site_of.get(&ends[0]).zip(site_of.get(&ends[1])).filter(|(a, b)| a != b)?;
        Some((class, (a.min(b), a.max(b)), title))
    };
    pairs.chain(sole).filter_map(line).collect()
}

fn advised_tables(advice: &Advice) -> Markup {
    html! {
        h2 { "Advice" }
        p { (advice.summary()) }
        (table("advice", MISSING_HEADINGS, advice.missing_rows().map(|it| ("missing", it))))
        (table("advice", IDLE_HEADINGS, advice.idle_rows().map(|it| ("idle", it))))
        (table("advice", POINT_HEADINGS, advice.point_rows().map(|it| ("sole", it))))
    }
}

fn picture(sites: &[Site<'_>], ways: &BTreeMap<(usize, usize), Way>, lines: &[Line]) -> Markup {
    let mut neighbours = vec![Vec::new(); sites.len()];
    for (&(a, b), delay_ms) in ways.iter().filter_map(|(ends, way)| Some((ends, way.delay_ms?))) {
        neighbours[a].push((b, (delay_ms * 1e3) as u64));
        neighbours[b].push((a, (delay_ms * 1e3) as u64));
    }
    let centre = |(column, row)| (column * CELL.0 + CELL.0 / 2, row * CELL.1 + CELL.1 * 3 / 4);
    let centres: Vec<_> = layout::cells(&neighbours).into_iter().map(centre).collect();
    let (right, bottom) = centres.iter().fold((0, 0), |(x, y), it| (it.0.max(x), it.1.max(y)));
    let (width, height) = (right + CELL.0 / 2, bottom + CELL.1 * 3 / 4);
    // A straight line along a row would pass for several, so each bows out between the boxes, towards the middle.
    let curve = |a: usize, b: usize| {
        let [(ax, ay), (bx, by)] = [a, b].map(|site| (centres[site].0 as f64, centres[site].1 as f64));
        let (length, middle) = ((bx - ax).hypot(by - ay), ((ax + bx) / 2.0, (ay + by) / 2.0));
        let across = ((ay - by) / length, (bx - ax) / length);
        let inward = across.0 * (width as f64 / 2.0 - middle.0) + across.1 * (height as f64 / 2.0 - middle.1);
        let gap = (across.0 * CELL.0 as f64).hypot(across.1 * CELL.1 as f64);
        let bow = if length > 1.3 * CELL.0 as f64 { gap.copysign(inward) } else { 0.0 };
        format!("M{ax} {ay}Q{:.0} {:.0} {bx} {by}", middle.0 + bow * across.0, middle.1 + bow * across.1)
    };
    let mut drawn: Vec<_> =
        ways.iter().map(|(&ends, way)| (way.troubles.iter().max().copied(), ends, way)).collect();
    drawn.sort_by_key(|it| it.0);
    let faintness = (8.0 / ways.len() as f64).sqrt().clamp(0.05, 0.6);
    let hovers =
        (0..sites.len()).map(|site| format!("svg:has(#box{site}:hover) .at{site} {{ opacity: 1; }}\n"));
    html! {
        style { (PreEscaped(format!("path.fine {{ opacity: {faintness:.2}; }}\n{}", hovers.collect::<String>()))) }
        svg.sites viewBox={ "0 0 " (width) " " (height) }
            style={ "max-width: " (width * 3 / 2) "px; min-width: " (width * 2 / 3) "px" } {
            @for (trouble, (a, b), way) in drawn {
                path class={ (class(trouble)) " at" (a) " at" (b) } d=(curve(a, b)) {
                    title {
                        (sites[a].name()) " and " (sites[b].name()) ". Directions: " (way.directions)
                        (counted(&way.troubles)) (format!(". Load: {:.1} Mbit/s.", way.load_mbit))
                    }
                }
            }
            @for (class, (a, b), title) in lines {
                path class={ (class) " at" (a) " at" (b) } d=(curve(*a, *b)) { title { (Plain(title)) } }
            }
            @for (index, site) in sites.iter().enumerate() { (site.draw(index, centres[index])) }
        }
    }
}

fn table<const N: usize>(
    class: &str,
    headings: [&str; N],
    rows: impl IntoIterator<Item = (&'static str, [String; N])>,
) -> Markup {
    let mut rows = rows.into_iter().peekable();
    html! {
        @if rows.peek().is_some() {
            table class=(class) {
                tr { @for heading in headings { th { (heading.trim_start_matches('>')) } } }
                @for (class, row) in rows { tr class=(class) { @for cell in row { td { (Plain(&cell)) } } } }
            }
        }
    }
}

fn tunnel_table(tunnels: &[&Tunnel]) -> Markup {
    table("tunnels", TUNNEL_HEADINGS, tunnels.iter().map(|it| (class(it.trouble()), tunnel_row(it))))
}

/// # Panics
/// If the map has no node, or has been filtered.
pub fn page(map: &FleetMap, advice: Option<&Advice>) -> String {
    let by_site = map.nodes.chunk_by(|a, b| a.site == b.site);
    let points = advice.iter().flat_map(|it| &it.single_points);
    let sole = &BTreeSet::from_iter(points.filter(|it| it.ids.len() == 1).map(|it| it.ids[0]));
    let mut sites: Vec<_> = by_site
        .map(|nodes| Site { nodes, tunnels: Vec::new(), troubled: Vec::new(), worst: BTreeMap::new(), sole })
        .collect();
    let places =
        sites.iter().enumerate().flat_map(|(index, site)| site.nodes.iter().map(move |it| (it.id, index)));
    let site_of: BTreeMap<_, _> = places.collect();
    let gone = map.nodes.iter().filter(|node| node.state == NodeState::Unreachable);
    let gone: BTreeSet<_> = gone.map(|node| node.id).collect();
    let mut ways = BTreeMap::<_, Way>::new();
    for tunnel in &map.tunnels {
        let from = site_of[&tunnel.from_id];
        sites[from].tunnels.push(tunnel);
        if tunnel.to_id.is_some_and(|id| gone.contains(&id)) {
            continue;
        }
        sites[from].troubled.extend(tunnel.trouble().map(|_| tunnel));
        let worst = sites[from].worst.entry(tunnel.from_id).or_default();
        *worst = tunnel.trouble().max(*worst);
        if let Some(&to) = tunnel.to_id.and_then(|id| site_of.get(&id)).filter(|&&to| to != from) {
            let way = ways.entry((from.min(to), from.max(to))).or_default();
            way.directions += 1;
            way.delay_ms = way.delay_ms.into_iter().chain(tunnel.delay_ms).reduce(f64::min);
            way.load_mbit += tunnel.load_mbit.unwrap_or(0.0);
            way.troubles.extend(tunnel.trouble());
        }
    }
    let mut troubled: Vec<_> = sites.iter().flat_map(|site| site.troubled.iter().copied()).collect();
    troubled.sort_by_key(|it| Reverse((it.trouble(), (it.used().unwrap_or(0.0) * 1e3) as u64)));
    let nodes = sites.iter().flat_map(|site| site.nodes.iter().map(move |node| (site, node)));
    let missing: Vec<_> = nodes.filter(|(_, node)| node.is_missing()).collect();
    let unlisted = troubled.len().saturating_sub(MOST_LISTED) + missing.len().saturating_sub(MOST_LISTED);
    let row = |site: &Site<'_>, node| (site.node_class(node), node_row(node));
    let title = format!("The fleet, as {} sees it", Plain(&map.seen_from));
    let key = [
        ("fine", "fine"),
        ("drained", "drained, and round in any colour"),
        ("full", "a tunnel is full"),
        ("lossy", "lossy"),
        ("down", "down"),
        ("gone", "the node is unreachable"),
        ("unknown", "no answer"),
    ];
    let advised = [("missing", "worth opening"), ("idle", "idle"), ("sole", "a single point of failure")];
    let key = key.into_iter().chain(advised.into_iter().filter(|_| advice.is_some()));
    let lines = advice.map(|it| advised_lines(it, &site_of)).unwrap_or_default();
    let body = html! {
        h1 { (title) }
        p { (map.summary()) }
        figure { (picture(&sites, &ways, &lines)) }
        p.key {
            @for (class, meaning) in key { span { i class=(class) {} (meaning) } }
            br; "A box is a site, and each mark in it a node. Point at a site to see its tunnels, and click for its tables."
        }
        @if !(troubled.is_empty() && missing.is_empty()) {
            h2 { "In trouble" }
            (table("nodes", NODE_HEADINGS, missing.iter().take(MOST_LISTED).map(|it| row(it.0, it.1))))
            (tunnel_table(&troubled[..troubled.len().min(MOST_LISTED)]))
            @if unlisted > 0 { p { (unlisted) " more are listed under their sites." } }
        }
        @if let Some(advice) = advice { (advised_tables(advice)) }
        h2 { "Sites" }
        @for (index, site) in sites.iter().enumerate() {
            details {
                summary { b { (site.name()) } " " (site.counts()) }
                div id={ "site" (index) } {
                    (table("nodes", NODE_HEADINGS, site.nodes.iter().map(|node| row(site, node))))
                    (tunnel_table(&site.tunnels))
                }
            }
        }
    };
    crate::html::document(&title, include_str!("page.css"), body)
}
