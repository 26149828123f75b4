//! The history as a table.

use jiff::tz::TimeZone;

use super::host_delay;
use crate::columns::{mbit, millis, or_dash, table};
use crate::control::history::{Class, Direction, Entry, Event, History, Path};
use crate::text::{self, Plain};

pub fn history(history: &History, zone: &TimeZone) -> String {
    let row = |entry: &Entry| {
        let node = entry.node.as_ref().map(|node| node.name.as_str());
        let about = match (&entry.tunnel, node) {
            (Some(tunnel), Some(node)) if tunnel != node => format!("tunnel {tunnel} ({node})"),
            (Some(tunnel), _) => format!("tunnel {tunnel}"),
            (None, Some(node)) => format!("route to {node}"),
            (None, None) => "this node".into(),
        };
        let time = entry.time.to_zoned_datetime(zone.clone()).strftime("%F %T%.1f %Z").to_string();
        [time, about, event(&entry.event, node.unwrap_or_default())]
    };
    let earlier = match history.earlier {
        0 => None,
        count => Some(format!("{count} earlier entries match too; narrow the time, or raise --limit.")),
    };
    let entries = match &history.entries[..] {
        [] => "Nothing in the history matches.".into(),
        entries => table(["TIME", "ABOUT", "WHAT"], entries.iter().map(row)),
    };
    let unsaved =
        history.unsaved.as_ref().map(|why| format!("The latest will not outlast a restart: {}", Plain(why)));
    earlier.into_iter().chain([entries]).chain(unsaved).collect::<Vec<_>>().join("\n\n")
}

fn path(path: &Path, dest: &str) -> String {
    let rest = if path.complete { String::new() } else { format!(" > ... > {dest}") };
    let by = path.tunnel.iter().map(|tunnel| format!("by {tunnel}"));
    let metric = path.metric_ms.map(|ms| millis(Some(ms)));
    let became = path.became_ms.map(|ms| format!("then {}", millis(Some(ms))));
    let notes = by.chain(metric).chain(became).collect::<Vec<_>>().join(", ");
    format!("{}{rest} ({})", path.nodes.join(" > "), or_dash(Some(notes)))
}

fn change(from: &[Path], to: &[Path], dest: &str) -> String {
    let side = |(word, paths): (&str, &[Path])| {
        let paths: Vec<_> = paths.iter().map(|it| path(it, dest)).collect();
        (!paths.is_empty()).then(|| format!(" {word} {}", paths.join(" and ")))
    };
    [("from", from), ("to", to)].into_iter().filter_map(side).collect()
}

fn event(event: &Event, dest: &str) -> String {
    let percent = |share: &f64| format!("{:.1}%", share * 100.0);
    let capacity = |rate: &Option<f64>| rate.map_or("no known limit".into(), |_| mbit(*rate));
    match event {
        Event::Route { cause, traffic, from, to } => {
            let why = cause.map_or("the way by the same next hop changed", text::cause);
            let idle = if *traffic { "" } else { "; no traffic" };
            format!("{why}:{}{idle}", change(from.as_slice(), to.as_slice(), dest))
        }
        Event::Detour { cause, left, joined } => {
            format!("{}: flows moved{}", text::cause(*cause), change(left, joined, dest))
        }
        Event::Up => "up".into(),
        Event::Down { reason } => format!("down: {}", text::down_reason(*reason)),
        Event::Condition { condition, loss } => text::condition(*condition, *loss),
        Event::Delay { direction, from_ms, to_ms } => {
            let way = match direction {
                None => "",
                Some(Direction::Out) => " out",
                Some(Direction::Back) => " back",
            };
            format!("delay{way} from {} to {}", millis(Some(*from_ms)), millis(Some(*to_ms)))
        }
        Event::Loss { from, to } => format!("loss from {} to {}", percent(from), percent(to)),
        Event::Capacity { from_mbit, to_mbit } => {
            format!("capacity from {} to {}", capacity(from_mbit), capacity(to_mbit))
        }
        Event::Drain { drained } => text::drained(*drained).into(),
        Event::HostDelay { ms } => {
            host_delay(*ms).unwrap_or_else(|| "packets no longer wait for a processor".into())
        }
        Event::Started { version } => format!("started, at version {version}"),
        Event::Stopped => "stopped".into(),
        Event::LeftOut { count, of } => {
            let of = match of {
                Class::Tunnels => "tunnels and this node",
                Class::BusyRoutes => "routes with traffic",
                Class::IdleRoutes => "routes without traffic",
            };
            format!("{count} entries about {of} came too fast to be kept")
        }
    }
}
