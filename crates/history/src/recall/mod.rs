//! Picks from one node's history what bears on some traffic at some time, and works out which way that went on.

mod gaps;
mod names;
mod parts;

use std::collections::{BTreeMap, BTreeSet};

use jiff::{SignedDuration, Timestamp};
use neap_api::control::errand::{Recall, Recalled, Traffic};
use neap_api::control::history::{Entry, Event, Path};

use self::gaps::{gaps, unwatched};
pub(super) use self::names::Names;
pub use self::parts::Present;
use self::parts::{Parts, USUAL_AFTER, is_start, route};
use super::readings::worst;
use super::servers::Keepers;

/// Clocks that seem to differ by less than this agree. The difference is then mostly the question's time on its way.
pub(super) const SAME_CLOCK: SignedDuration = SignedDuration::from_secs(2);
/// No entry says that a detour's flows have ended, so one that was last joined this long ago is taken to be over.
const DETOUR_LASTS: SignedDuration = SignedDuration::from_mins(10);
/// The nodes that keep an address's connections are noted once a second, or a little later on a busy host.
const KEEPERS_LAG: SignedDuration = SignedDuration::from_secs(2);

/// Whether the entry could bear on the traffic at all, which saves holding the others.
pub(super) fn may_bear_on(traffic: &Traffic, entry: &Entry) -> bool {
    let is_to = |dest: &u16| entry.node.as_ref().is_some_and(|it| it.id == *dest);
    match (&entry.event, traffic) {
        (Event::Anycast { prefix, .. }, Traffic::ToPrefix(wanted)) => {
            prefix.contains(&wanted.addr()) && prefix.prefix_len() >= wanted.prefix_len()
        }
        (Event::Route { .. }, Traffic::Entering(dest) | Traffic::Passing(dest)) => is_to(dest),
        (Event::Detour { .. }, Traffic::Entering(dest)) => is_to(dest),
        (Event::Anycast { .. } | Event::Route { .. } | Event::Detour { .. }, _) => false,
        (Event::LeftOut { .. } | Event::ClockStep { .. }, _) => true,
        (_, Traffic::ToPrefix(_)) => false,
        _ => true,
    }
}

impl<'a> Parts<'a> {
    fn all(&self) -> impl DoubleEndedIterator<Item = &'a Entry> + use<'a> {
        self.before.iter().chain(self.during).chain(self.after)
    }

    /// The entries of the run that was going on at the start, the latest first.
    fn leading_up(&self) -> impl Iterator<Item = &'a Entry> + use<'a> {
        self.before.iter().rev().take_while(|it| !is_start(it))
    }

    fn is_within(&self, entry: &Entry, span: SignedDuration) -> bool {
        self.since.duration_since(entry.time) < span
    }

    /// Each next hop comes with the time at which it was noted. A start finds its routes without an entry, so the
    /// present says nothing about the time before one, and the last part of the answer is false if it is a guess.
    fn next_hops(&self, present: &'a Present) -> (Vec<(Timestamp, &'a Path)>, bool) {
        let side = |index: usize| move |it: &'a Entry| Some((it.time, route(it)?[index].as_ref()));
        let (from, to, now) = (side(0), side(1), (Timestamp::MAX, present.next_hop.as_ref()));
        let mut hops: Vec<_> = self.during.iter().flat_map(|it| [from(it), to(it)]).flatten().collect();
        let mut is_sure = true;
        match self.after.iter().find(|it| is_start(it) || route(it).is_some()).map(from) {
            None => hops.push(now),
            Some(Some(hop)) => hops.push(hop),
            Some(None) if !hops.is_empty() => {}
            Some(None) => {
                let last = self.leading_up().find_map(to);
                is_sure = last.is_some();
                hops.push(last.or(self.after.iter().find_map(from)).unwrap_or(now));
            }
        }
        (hops.into_iter().filter_map(|(time, path)| Some((time, path?))).collect(), is_sure)
    }

    fn detours(&self, present: &'a Present) -> Vec<&'a Path> {
        let moves = |entry: &'a Entry| match &entry.event {
            Event::Detour { left, joined, .. } => Some([left, joined]),
            _ => None,
        };
        let mut paths = Vec::from_iter(&present.detours);
        for [left, joined] in self.after.iter().rev().filter_map(moves) {
            paths.retain(|path| joined.iter().all(|it| it.nodes != path.nodes));
            paths.extend(left);
        }
        paths.extend(self.during.iter().filter_map(moves).flatten().flatten());
        let last = self.leading_up().take_while(|it| self.is_within(it, DETOUR_LASTS)).find_map(moves);
        paths.extend(last.into_iter().flat_map(|[_, joined]| joined));
        paths
    }

    fn servers(&self) -> Vec<String> {
        let change = |entry: &'a Entry| match &entry.event {
            Event::Anycast { from, .. } => Some([&from.name, &entry.node.as_ref()?.name]),
            _ => None,
        };
        let at_the_end = self.after.iter().find_map(change).map(|[from, _]| from);
        let all = self.during.iter().filter_map(change).flatten().chain(at_the_end);
        BTreeSet::from_iter(all).into_iter().cloned().collect()
    }

    /// Those that may still have had connections at the start.
    fn earlier_servers(&self, keepers: &Keepers) -> Vec<String> {
        let has_kept = |node| self.since.duration_since(keepers.until(node)) < KEEPERS_LAG;
        let left = self.before.iter().filter_map(|entry| match &entry.event {
            Event::Anycast { from, .. } if has_kept(from.id) => Some(&from.name),
            _ => None,
        });
        BTreeSet::from_iter(left).into_iter().cloned().collect()
    }

    /// The last word on each matter before the start, where that was trouble.
    fn standing(&self) -> Vec<&'a Entry> {
        let mut last = BTreeMap::new();
        for entry in self.leading_up() {
            let tunnel = self.names.of(entry);
            let (matter, fades) = match entry.event {
                Event::Up | Event::Down { .. } => ("state", false),
                // A tunnel that comes up anew is no longer suspended, and says so if it is lossy.
                Event::Condition { .. } if last.contains_key(&(tunnel, "state")) => continue,
                Event::Condition { .. } => ("condition", false),
                Event::Loss { .. } => ("loss", false),
                Event::Queue { .. } => ("queue", false),
                Event::Overload { .. } | Event::OverloadOver { .. } => ("load", false),
                Event::Drain { .. } => ("drain", false),
                Event::HostDelay { .. } => ("host", false),
                Event::Delay { .. } => ("delay", true),
                Event::Capacity { .. } => ("capacity", true),
                Event::Route { cause: Some(_), .. } => ("route", true),
                Event::Anycast { .. } => ("server", true),
                _ => continue,
            };
            let is_news = !fades || self.is_within(entry, USUAL_AFTER);
            let stands = is_news && (entry.event.is_trouble() || entry.event.is_retreat());
            last.entry((tunnel, matter)).or_insert(stands.then_some(entry));
        }
        last.into_values().flatten().collect()
    }
}

/// How far this node's clock is behind the asker's.
fn behind(question: &Recall, present: &Present) -> SignedDuration {
    let behind = Some(question.now.duration_since(present.time)).filter(|it| it.abs() >= SAME_CLOCK);
    SignedDuration::from_secs(behind.map_or(0, |it| it.as_secs_f64().round() as i64))
}

/// The time whose readings bear on the question, by this node's clock. None say who served a prefix.
pub(super) fn span_of_readings(question: &Recall, present: &Present) -> Option<[Timestamp; 2]> {
    let own = |time: Timestamp| time.checked_sub(behind(question, present)).unwrap_or(time);
    let span = [question.since.map_or(Timestamp::MIN, own), question.until.map_or(present.time, own)];
    (!matches!(question.traffic, Traffic::ToPrefix(_))).then_some(span.map(|it| it.min(present.time)))
}

/// `entries` are the events that [`may_bear_on`] the traffic and the readings of the time, the earliest first. Some events
/// from before `whole_from` may be missing.
pub(super) fn recall(
    mut entries: Vec<Entry>,
    mut whole_from: Timestamp,
    question: &Recall,
    present: &Present,
) -> Recalled {
    let behind = behind(question, present);
    let times = entries.iter_mut().map(|it| &mut it.time).chain([&mut whole_from]);
    times.for_each(|time| *time = time.checked_add(behind).unwrap_or(*time));
    let (mut readings, entries): (Vec<_>, Vec<_>) = entries.into_iter().partition(|it| it.event.is_reading());
    for entry in &mut readings {
        if let (Event::HostReading { reading, .. }, Some(address)) = (&mut entry.event, question.address) {
            reading.narrow_to(address);
        }
    }
    let since = question.since.unwrap_or(Timestamp::MIN);
    let (before, rest) = entries.split_at(entries.partition_point(|it| it.time < since));
    let (during, after) =
        rest.split_at(rest.partition_point(|it| question.until.is_none_or(|end| it.time <= end)));
    let parts = Parts { before, during, after, since, names: Names::new(&entries) };

    let (next_hops, is_way_sure) = parts.next_hops(present);
    let tunnels =
        BTreeSet::from_iter(next_hops.iter().map(|(time, path)| parts.names.today(*time, &path.tunnel)));
    let next_hops: Vec<_> = next_hops.into_iter().map(|(_, path)| path).collect();
    let is_crossed = |entry: &Entry| match &question.traffic {
        Traffic::Crossing(next) => entry.node.as_ref().is_some_and(|it| it.name == *next),
        _ => tunnels.contains(&parts.names.of(entry)),
    };
    // A relay's change of metric only echoes what happened further on.
    let is_echo = |entry: &Entry| {
        matches!((&entry.event, &question.traffic), (Event::Route { cause: None, .. }, Traffic::Passing(_)))
    };
    let bears = |entry: &&Entry| match entry.event {
        Event::Renamed { .. } | Event::ClockStep { .. } => false,
        Event::LeftOut { .. } => !matches!(question.traffic, Traffic::ToPrefix(_)),
        _ => (entry.tunnel.is_none() || is_crossed(entry)) && !is_echo(entry),
    };
    let standing: Vec<_> = parts.standing().into_iter().filter(bears).cloned().collect();
    let during: Vec<_> = during.iter().filter(bears).collect();
    let earlier = during.len().saturating_sub(question.limit);
    let names = |paths: &[&Path]| {
        BTreeSet::from_iter(paths.iter().map(|it| it.likeliest().clone())).into_iter().collect()
    };
    let is_ingress = matches!(question.traffic, Traffic::Entering(_));
    let unwatched = unwatched(&readings, question);
    let is_watched = unwatched.is_none()
        && readings.iter().any(|it| question.until.is_some_and(|end| (it.time..=it.end()).contains(&end)));
    let mut gaps = gaps(&parts, question, present, whole_from, is_way_sure.then_some(&tunnels), is_watched);
    let readings = span_of_readings(question, present).map(|_| {
        gaps.extend(unwatched);
        worst(readings.iter().filter(|it| it.tunnel.is_none() || is_crossed(it)))
    });
    Recalled {
        entries: during[earlier..].iter().copied().cloned().collect(),
        earlier,
        next_hops: names(&next_hops),
        detours: if is_ingress { names(&parts.detours(present)) } else { Vec::new() },
        former: standing.iter().find_map(|it| Some(route(it)?[0].as_ref()?.likeliest().clone())),
        servers: parts.servers(),
        earlier_servers: parts.earlier_servers(&present.keepers),
        gaps,
        readings: readings.unwrap_or_default(),
        standing,
    }
}

#[cfg(test)]
mod tests {
    use neap_api::control::history::{Named, Topic};
    use neap_api::control::reading::{HostReading, TunnelReading};
    use neap_core::Cause;

    use super::*;

    fn at(second: i64) -> Timestamp {
        Timestamp::from_second(second).unwrap()
    }

    fn by(node: &str) -> Option<Path> {
        Some(Path { tunnel: Some(node.into()), nodes: vec![node.into()], ..Path::default() })
    }

    fn entry(second: i64, tunnel: Option<&str>, event: Event) -> Entry {
        let node = Some(Named { id: 9, name: tunnel.unwrap_or("far").into() });
        Entry { time: at(second), tunnel: tunnel.map(Into::into), node, event }
    }

    /// The route goes by `a`, from 100 by `b`, and from 200 by `c`. Each tunnel loses packets for a time.
    fn history() -> Vec<Entry> {
        let change =
            |from, to| Event::Route { cause: Some(Cause::Repair), traffic: true, from: by(from), to: by(to) };
        let (lossy, sound) = (Event::Loss { from: 0.0, to: 0.1 }, Event::Loss { from: 0.1, to: 0.0 });
        vec![
            entry(50, Some("b"), lossy.clone()),
            entry(60, Some("a"), lossy.clone()),
            entry(100, None, change("a", "b")),
            entry(150, Some("b"), sound),
            entry(155, Some("c"), lossy),
            entry(200, None, change("b", "c")),
        ]
    }

    /// The next hops, and the times of the standing entries and of the others.
    fn told(entries: Vec<Entry>, since: i64, until: i64, clock_ahead: i64) -> (String, Vec<i64>, Vec<i64>) {
        let (since, until) = (Some(at(since)), Some(at(until)));
        let question = Recall {
            since,
            until,
            now: at(1000),
            traffic: Traffic::Passing(9),
            limit: 10,
            address: None,
            readings: true,
        };
        let present = Present { time: at(1000 + clock_ahead), next_hop: by("c"), ..Present::default() };
        let Recalled { next_hops, standing, entries, .. } = recall(entries, at(0), &question, &present);
        let [standing, entries] =
            [standing, entries].map(|all| all.iter().map(|it| it.time.as_second()).collect());
        (next_hops.concat().concat(), standing, entries)
    }

    #[test]
    fn only_the_tunnels_of_that_time_count_with_the_troubles_that_they_already_had() {
        assert_eq!(told(history(), 40, 70, 0), ("a".into(), vec![], vec![60]));
        assert_eq!(told(history(), 110, 120, 0), ("b".into(), vec![100, 50], vec![]));
        assert_eq!(told(history(), 160, 170, 0), ("b".into(), vec![100], vec![]));
        assert_eq!(told(history(), 190, 210, 0), ("bc".into(), vec![100, 155], vec![200]));
    }

    #[test]
    fn a_wrong_clock_is_allowed_for() {
        assert_eq!(told(history(), 10, 40, 30), ("a".into(), vec![], vec![30]));
    }

    #[test]
    fn a_restart_ends_all_troubles_and_hides_no_earlier_path() {
        let mut entries = history();
        entries.truncate(3);
        entries.push(Entry { node: None, ..entry(130, None, Event::Started { version: String::new() }) });
        assert_eq!(told(entries.clone(), 110, 120, 0).0, "b");
        assert_eq!(told(entries, 140, 145, 0), ("c".into(), vec![], vec![]));
    }

    fn start(second: i64) -> Entry {
        Entry { node: None, ..entry(second, None, Event::Started { version: String::new() }) }
    }

    fn host_reading(second: i64, lasted_s: f64, reading: HostReading) -> Entry {
        Entry { node: None, ..entry(second, None, Event::HostReading { lasted_s, reading }) }
    }

    /// What the node says about the seconds from 110 to 120, if its history is whole from the given second on.
    fn asked(more: &[Entry], whole_from: i64) -> Recalled {
        let stop = more.iter().find(|it| it.event == Event::Stopped && it.time < at(110));
        let watched = host_reading(1, if stop.is_some() { 104.0 } else { 999.0 }, HostReading::default());
        let mut entries = [&[start(0), watched], &history()[..], more].concat();
        entries.sort_by_key(|it| it.time);
        let (since, until) = (Some(at(110)), Some(at(120)));
        let question = Recall {
            since,
            until,
            now: at(1000),
            traffic: Traffic::Passing(9),
            limit: 10,
            address: None,
            readings: true,
        };
        let present = Present { time: at(1000), next_hop: by("c"), ..Present::default() };
        recall(entries, at(whole_from), &question, &present)
    }

    #[test]
    fn a_time_that_the_entries_cannot_vouch_for_is_a_gap() {
        let own = |second, event| Entry { node: None, ..entry(second, None, event) };
        let started = |second| own(second, Event::Started { version: String::new() });
        let left_out = |second, of| own(second, Event::LeftOut { count: 1, of, lasted_s: None });
        let lost =
            |second, lasted_s| own(second, Event::LeftOut { count: 9, of: Topic::Overloads, lasted_s });
        let step = |second, by_s, uptime_s| own(second, Event::ClockStep { by_s, uptime_s });
        for (more, whole_from, words) in [
            (vec![step(700, 600.0, 590.0)], 0, "clock"),
            (vec![step(700, 9.0, 570.0), step(100, 600.0, 50.0), step(100, -9.0, 50.0)], 0, ""),
            // An earlier run may have had the same clock.
            (vec![step(700, 600.0, 570.0)], 0, "clock"),
            (vec![step(700, -6.0, 5.0), step(800, -6.0, 5.0)], 0, "clock"),
            (vec![step(40, -30.0, 5.0), started(71)], 0, ""),
            (vec![lost(10, Some(1.0))], 0, ""),
            (vec![step(100, -11.0, 50.0)], 0, "clock"),
            (vec![], 110, ""),
            (vec![], 111, "no history from before"),
            (vec![own(130, Event::Stopped), started(131)], 0, ""),
            (vec![started(131)], 0, "may have lost"),
            (vec![started(105), own(130, Event::Stopped), started(131)], 0, "which way"),
            (vec![started(210)], 0, ""),
            (vec![left_out(105, Topic::Overloads)], 0, "left out"),
            (vec![lost(10, None)], 0, ""),
            (vec![lost(10, Some(105.0))], 0, "left out"),
            (vec![started(170)], 0, "may have lost"),
            (vec![left_out(130, Topic::Overloads), left_out(210, Topic::IdleRoutes)], 0, ""),
            (vec![left_out(190, Topic::IdleRoutes)], 0, "which way"),
            (vec![entry(130, Some("b"), Event::Up)], 0, "not up"),
        ] {
            let gaps = asked(&more, whole_from).gaps;
            assert!(
                gaps.len() == usize::from(!words.is_empty()) && gaps.concat().contains(words),
                "{more:?} {gaps:?}"
            );
        }
    }

    #[test]
    fn only_a_daemon_without_readings_of_the_time_may_not_have_been_running() {
        let stop = Entry { node: None, ..entry(105, None, Event::Stopped) };
        let is_doubted = |more: &[Entry]| asked(more, 0).gaps.concat().contains("been running");
        assert_eq!([is_doubted(&[stop, start(131)]), is_doubted(&[start(131)])], [true, false]);
    }

    #[test]
    fn a_slow_host_or_a_lossy_tunnel_whose_entry_has_rolled_out_is_told_by_its_readings() {
        let lossy = |tunnel| {
            let reading = TunnelReading { loss: 0.005, ..TunnelReading::default() };
            entry(112, Some(tunnel), Event::TunnelReading { lasted_s: 5.0, reading })
        };
        let slow = host_reading(111, 5.0, HostReading { host_delay_ms: 20.0, ..HostReading::default() });
        let readings = asked(&[slow.clone(), lossy("b"), lossy("c")], 100).readings;
        assert_eq!(
            Vec::from_iter(readings.into_iter().filter(|it| it.event.is_trouble())),
            [slow, lossy("b")]
        );
    }

    #[test]
    fn a_time_without_readings_is_a_gap() {
        let gaps = |readings: &[Entry]| {
            let (since, until, traffic) = (Some(at(110)), Some(at(120)), Traffic::Leaving);
            let question =
                Recall { since, until, now: at(1000), traffic, limit: 9, address: None, readings: true };
            let present = Present { time: at(1000), ..Present::default() };
            recall(readings.into(), at(0), &question, &present).gaps.concat()
        };
        let calm = |second, lasted_s| host_reading(second, lasted_s, HostReading::default());
        assert_eq!(gaps(&[calm(105, 10.0), calm(115, 10.0)]), "");
        assert!(gaps(&[]).contains("from 1970-01-01 00:01:50 UTC to 1970-01-01 00:02:00 UTC"));
        assert!(gaps(&[calm(105, 7.0), calm(115, 10.0)]).contains("00:01:52 UTC to 1970-01-01 00:01:55"));
    }

    #[test]
    fn a_refusal_is_a_trouble_only_for_the_addresses_that_it_may_have_hit() {
        let flow = ["10.2.1.1", "10.9.0.2"].map(|it| it.parse().unwrap());
        let is_trouble = |refused_flows: Option<BTreeSet<_>>, dropped, address: Option<&str>| {
            let (since, until, address) =
                (Some(at(110)), Some(at(120)), address.map(|it| it.parse().unwrap()));
            let question = Recall { since, until, now: at(1000), address, ..Recall::default() };
            let reading = HostReading { dropped, refused: 9, refused_flows, ..HostReading::default() };
            let reading = HostReading::default().merge(&reading);
            let present = Present { time: at(1000), ..Present::default() };
            let Recalled { readings, .. } =
                recall(vec![host_reading(105, 20.0, reading)], at(0), &question, &present);
            readings.iter().any(|it| it.event.is_trouble())
        };
        let asked = [Some("10.1.2.1"), Some("10.2.1.1"), Some("10.9.0.2"), None];
        assert_eq!(asked.map(|it| is_trouble(Some([flow].into()), 9, it)), [false, true, true, true]);
        assert!(is_trouble(Some([flow].into()), 10, asked[0]) && is_trouble(None, 9, asked[0]));
    }

    #[test]
    fn tunnels_are_told_apart_after_they_have_swapped_names() {
        let renamed = |from: &str, to| entry(170, Some(to), Event::Renamed { from: from.into() });
        let Recalled { standing, .. } = asked(&[renamed("a", "b"), renamed("b", "a")], 0);
        // The route's entry at 200 names the tunnel that was called `a` before.
        assert_eq!(Vec::from_iter(standing.iter().map(|it| it.time)), [at(100), at(60)]);
    }
}
