//! The thread that decides which tunnels use the fast path. It may wait for the kernel's routing lock, which forwarding
//! and routing never do.

use std::collections::BTreeMap;
use std::io;
use std::os::fd::AsFd;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use neap_api::control::XdpStatus;
use neap_api::text::Plain;
use neap_core::{LinkId, Span, Time};
use neap_host::Egresses;
use neap_plane::{Plane, bump};
use nix::poll::{PollFd, PollFlags, poll};

use super::super::sockets::Sockets;
use super::card::Cards;
use super::fast_path::{FastPath, Rings};
use super::health::CHECK_EVERY;
use super::watch::{Context, TICK, Watch};

/// If this thread is held up for longer, the host may have changed unseen, and all data is sent by the sockets.
const HOPS_LAST: Span = Span::secs(1);
/// A host whose routes keep changing gets one part in this many of the thread's time.
const SHARE: u64 = 20;
/// A problem that comes and goes is logged no more often than this.
const LOG_EVERY: Span = Span::secs(60);
/// A full ring takes about a third of this to read.
const EMPTY_WITHIN: Duration = Duration::from_millis(30);

pub struct Supervisor {
    plane: Arc<Plane>,
    sockets: Arc<Sockets>,
    fast_path: Arc<FastPath>,
    egresses: Egresses,
    cards: Cards,
    cards_checked: Time,
    watches: BTreeMap<LinkId, Watch>,
    /// The links that have a published hop, each with the serial number of its peer and the number of that hop.
    published: Vec<(LinkId, u64, u8)>,
    /// When each problem was last there.
    logged: BTreeMap<String, Time>,
}

impl Supervisor {
    /// There is none for sockets without a fast path.
    pub fn new(plane: Arc<Plane>, sockets: Arc<Sockets>) -> io::Result<Option<Self>> {
        let Some(fast_path) = sockets.fast_path.clone() else { return Ok(None) };
        Ok(Some(Self {
            plane,
            sockets,
            fast_path,
            egresses: Egresses::open()?,
            cards: Cards::default(),
            cards_checked: Time(0),
            watches: BTreeMap::new(),
            published: Vec::new(),
            logged: BTreeMap::new(),
        }))
    }

    /// Returns once the fast path has been closed.
    pub fn run(mut self) {
        while !self.fast_path.is_closing.load(Relaxed) {
            let began = neap_sys::thread_time();
            self.step();
            let rest = TICK.min((neap_sys::thread_time() - began) * SHARE);
            std::thread::sleep(Duration::from_micros(rest.0));
            let mut notices = [PollFd::new(self.egresses.as_fd(), PollFlags::POLLIN)];
            let _ = poll(&mut notices, ((TICK - rest).0 / 1000) as u16);
        }
        self.close();
    }

    /// The rings are still read for a while after the last datagram has been steered to them.
    fn close(mut self) {
        let links: Vec<_> = std::mem::take(&mut self.watches).into_keys().collect();
        self.publish();
        std::thread::sleep(EMPTY_WITHIN);
        links.into_iter().for_each(|link| self.fast_path.expect(link, None));
        std::thread::sleep(EMPTY_WITHIN);
        let cards = std::mem::take(&mut self.cards.by_device);
        self.cards.has_changed = true;
        self.publish();
        // The kernel waits for all cores before it closes each socket, and those waits can overlap.
        std::thread::scope(|scope| {
            for card in cards.into_values() {
                let thread = std::thread::Builder::new;
                card.outlets.into_iter().for_each(|it| _ = thread().spawn_scoped(scope, || drop(it)));
                card.inlets.into_iter().for_each(|it| _ = thread().spawn_scoped(scope, || drop(it)));
            }
        });
        self.fast_path.is_closed.store(true, Relaxed);
    }

    fn step(&mut self) {
        let now = neap_sys::now();
        let host = self.egresses.follow();
        if now - self.cards_checked >= CHECK_EVERY {
            self.cards_checked = now;
            self.cards.check(now, |device| self.egresses.name(device).is_some());
            self.publish();
        }
        let Self { plane, sockets, fast_path, egresses, cards, watches, .. } = self;
        let (snapshot, has_host_changed) = (plane.snapshot.load_full(), matches!(host, Ok(true)));
        let is_behind = watches.values().any(Watch::is_steered)
            && !plane.has_read(Time(now.0.saturating_sub(TICK.0 / 2)));
        let mut cx = Context { now, plane, sockets, fast_path, egresses, cards, has_host_changed, is_behind };
        let mut former = std::mem::take(watches);
        for tunnel in snapshot.tunnels.iter() {
            let known = former.remove(&tunnel.link).filter(|it| it.serial == tunnel.serial);
            let watch = watches.entry(tunnel.link).or_insert(known.unwrap_or_default());
            watch.serial = tunnel.serial;
            let is_up = host.is_ok() && snapshot.table.port(tunnel.link).is_some();
            match tunnel.far_end.filter(|_| is_up) {
                Some(path) => watch.step(&mut cx, tunnel, &path),
                None => watch.leave(),
            }
        }
        let on_sockets = watches.iter().filter(|(_, watch)| !watch.is_steered()).chain(&former);
        on_sockets.for_each(|(&link, _)| fast_path.expect(link, None));
        self.publish();
        self.fast_path.vouch(now + HOPS_LAST);
        self.report(now, host.err());
    }

    /// Gives the forwarding threads the rings and the hops, if they have changed.
    fn publish(&mut self) {
        let hops = self.watches.iter().filter_map(|(&link, watch)| Some((link, watch.serial, watch.hop()?)));
        let numbers: Vec<_> =
            hops.clone().map(|(link, serial, (number, _))| (link, serial, number)).collect();
        if !std::mem::take(&mut self.cards.has_changed) && numbers == self.published {
            return;
        }
        let cards = self.cards.by_device.values();
        let mut rings = Rings {
            hops: vec![None; numbers.last().map_or(0, |it| it.0.index() + 1)],
            outlets: cards.clone().flat_map(|it| it.outlets.clone()).collect(),
            inlets: cards.flat_map(|it| it.inlets.clone()).collect(),
        };
        hops.for_each(|(link, _, (_, hop))| rings.hops[link.index()] = Some(hop.clone()));
        self.published = numbers;
        let (rings, mut past_drops) = (Arc::new(rings), self.fast_path.past_drops.lock());
        let old = self.fast_path.rings.swap(rings.clone());
        let mut closes = false;
        for outlet in old.outlets.iter().filter(|old| !rings.outlets.iter().any(|it| Arc::ptr_eq(it, old))) {
            bump(&self.plane.totals.send_drops, outlet.give_up());
            closes = true;
        }
        for (_, inlet) in
            old.inlets.iter().filter(|old| !rings.inlets.iter().any(|it| Arc::ptr_eq(&it.1, &old.1)))
        {
            *past_drops = *past_drops + inlet.drops();
            past_drops.overload += inlet.gauge.waiting() as u64;
        }
        drop(past_drops);
        // Closing a ring takes the kernel many milliseconds, so no forwarding thread may be the last to hold one.
        while closes && Arc::strong_count(&old) > 1 {
            std::thread::sleep(Duration::from_millis(1));
        }
    }

    fn report(&mut self, now: Time, netlink: Option<io::Error>) {
        let mut tunnels = BTreeMap::new();
        for problem in self.watches.values().flat_map(|watch| watch.problems(now)) {
            *tunnels.entry(problem).or_insert(0) += 1;
        }
        let of_cards = self.cards.by_device.iter().filter_map(|(&device, card)| {
            Some(format!("{}: {}", self.egresses.name(device)?, card.problem()?))
        });
        let mut problems: Vec<_> = of_cards
            .chain(netlink.map(|error| format!("cannot follow the host's routes: {error}")))
            .collect();
        self.logged.retain(|_, &mut seen| now - seen < LOG_EVERY);
        for problem in problems.iter().map(String::as_str).chain(tunnels.keys().copied()) {
            if self.logged.insert(problem.into(), now).is_none() {
                tracing::warn!("xdp: {}; using sockets instead", Plain(problem));
            }
        }
        let plural = |count| if count == 1 { "" } else { "s" };
        problems.extend(
            tunnels.iter().map(|(problem, &count)| format!("{count} tunnel{}: {problem}", plural(count))),
        );
        let count = |holds: &dyn Fn(&Watch) -> bool| self.watches.values().filter(|it| holds(it)).count();
        *self.fast_path.status.lock() =
            XdpStatus { sending: count(&|it| it.sends(now)), receiving: count(&Watch::receives), problems };
    }
}
