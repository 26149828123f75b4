//! Where an encrypted peer is: the path that its datagrams take, and the ones to try when it is lost.
//!
//! A tunnel has one path at a time, and these rules say who may change it:
//!
//! 1. The path is *held* while the link is up, however seldom its hellos come. A new one is also held for a few
//!    seconds while the peer is heard on it, so that its link can come up.
//! 2. A held path moves only with the session keys that are in use on it, as when the peer roams. No handshake moves
//!    the path of a link that is up.
//! 3. A call is the holder's only if it comes from the path's far end and to its near end. Any other is from a clone,
//!    or from a tunnel that only the peer lists, and is turned away while the path is held.
//! 4. A path that is not held goes to whoever is next heard.
//! 5. Calls that cross can leave each end on the path of its own. The end with the lower key then takes the other's.
//! 6. An end that has moved on the answer to a scout stays there until the peer has had time to follow.

use std::net::{IpAddr, Ipv6Addr, SocketAddrV6};
use std::num::NonZero;

use neap_config::{Bind, Endpoint};
use neap_core::{Span, Time};
use neap_packet::path::{LISTENING, Path, mapped};

use super::lines::{Line, Lines, LinesByAddress};
use super::lookup::Lookup;
use super::parallel::{
    Parallel, SCOUT, SCOUT_ANSWER, Scouting, Seat, Sibling, is_same_family, unlikeness, usual_source,
};
use super::race::Race;

/// A link that is not up has five hellos a second, so a peer that is then silent for this long may have lost its keys.
pub(super) const QUIET: Span = Span::millis(500);
/// A new path is held for this long before its link must be up.
const PROBATION: Span = Span::secs(3);
/// A handshake from a spare port may only have been the first since the path came back, so `listen_port` has this long
/// and three round trips to bring the link up. That the peer is heard there shows only one direction.
const HOMING: Span = Span::secs(1);
/// A tunnel that has been silent on a spare port for less than this goes on there, without that test.
const SPARE_KEPT_FOR: Span = Span::secs(5);
/// Which tries take a spare port in any case, counted from the first that may. The second is for a lost message.
const SPARE_FIRST: [usize; 2] = [0, 3];
/// A peer that has new keys is heard on its old path within this time and a round trip, if that path works.
const SECOND_CHOICE_AFTER: Span = Span::secs(1);
/// A peer takes the path of our handshake within this time and two round trips, unless it holds one of its own.
const FOLLOWS_WITHIN: Span = Span::secs(1);
/// The end with the higher key waits so many times as long, so that the two do not change places.
const SECOND_TO_YIELD: u64 = 5;
/// A tunnel that has gone back and forth between two paths this often waits in the same way.
const MOST_RETURNS: u8 = 3;
const LOOK_UP_EVERY: Span = Span::secs(5);
/// For this long after a peer was last heard, the lookup of its name does not wait for those of peers that are long gone.
const JUST_LOST: Span = Span::secs(300);

/// What to do with an authentic datagram, by the path that it came by.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    Stay,
    Follow,
    /// It is a scout, which is answered by the path that it came by. The tunnel stays where it is.
    AnswerThere,
    Ignore,
}

#[derive(Clone, Copy)]
struct Found {
    /// As datagrams arrive, and as ours leave.
    inward: Path,
    outward: Path,
    /// The line that ours may have to name, and the one by which the peer's last came.
    line: Option<Line>,
    heard_by: Option<Line>,
    /// Whether the host still has the address that they leave from. It is `None` for one that it has never listed.
    has_source: Option<bool>,
    /// When the kernel was last asked which source it prefers, if that was ours when the path was taken.
    preference_checked: Option<Time>,
    since: Time,
    heard: Time,
    /// The link has not been up on it yet.
    is_new: bool,
    /// The index of the keys that opened the last of them, if one has come since the handshake.
    keys: Option<u32>,
    /// The path before this one, and how often in a row the tunnel has soon gone back to the one before.
    previous: Option<Path>,
    returns: u8,
    /// The socket to use if the link does not come up on this one.
    fallback: Option<u8>,
}

#[derive(Clone)]
pub struct Locator {
    /// Where the configuration says that it is.
    pub configured: Vec<SocketAddrV6>,
    /// Why its host name gave no address, the last time.
    pub unresolved: Option<String>,
    pub bind: Option<Bind>,
    /// The index of the device in `bind`, while it exists.
    pub device: Option<NonZero<u32>>,
    pub parallel: Option<Parallel>,
    /// The socket from which to call when `listen_port` has long failed.
    pub spare: Option<u8>,
    /// Whether the link is in an epoch.
    pub up: bool,
    /// It has been up on another line than those of the metered tunnels, in this run or an earlier one.
    pub has_own_line: bool,
    lines: Lines,
    found: Option<Found>,
    /// For how long a path on which the peer has not been heard is kept while it is heard on another.
    insists_for: Span,
    /// A path to take only if the present one stays silent, and when the peer was heard there.
    second_choice: Option<(Time, Path)>,
    /// The address from which it was last up while no parallel tunnel was.
    home: Option<Ipv6Addr>,
    /// It may have come to `home` by a scout, in this run or an earlier one.
    may_have_scouted: bool,
    scouting: Scouting,
    race: Race,
    /// The path that the answer to a scout has last moved it to, and when.
    chosen: Option<(Path, Time)>,
    endpoint: Option<Endpoint>,
    lookup: Option<Lookup>,
    next_lookup: Time,
}

pub fn is_private(address: Ipv6Addr) -> bool {
    match address.to_canonical() {
        IpAddr::V4(it) => it.is_private() || it.is_link_local() || it.is_loopback(),
        IpAddr::V6(it) => it.is_unique_local() || it.is_unicast_link_local() || it.is_loopback(),
    }
}

impl Locator {
    pub fn new(endpoint: Option<Endpoint>, bind: Option<Bind>) -> Self {
        Self {
            configured: endpoint.iter().filter_map(Endpoint::literal).map(mapped).collect(),
            unresolved: None,
            bind,
            device: None,
            parallel: None,
            spare: None,
            up: false,
            has_own_line: false,
            lines: Lines::default(),
            found: None,
            insists_for: FOLLOWS_WITHIN,
            second_choice: None,
            home: None,
            may_have_scouted: false,
            scouting: Scouting::default(),
            race: Race::default(),
            chosen: None,
            endpoint,
            lookup: None,
            next_lookup: Time(0),
        }
    }

    /// Changes where a lost peer is called, and keeps the present path. Says whether that is a change.
    pub fn set_endpoint(&mut self, endpoint: Option<&Endpoint>) -> bool {
        let is_change = self.endpoint.as_ref() != endpoint;
        if is_change {
            let Self { configured, endpoint, .. } = Self::new(endpoint.cloned(), None);
            (self.configured, self.endpoint, self.unresolved, self.lookup) =
                (configured, endpoint, None, None);
        }
        is_change
    }

    /// How our datagrams leave.
    pub fn path(&self) -> Option<Path> {
        let is_allowed = |it: &Found| !self.is_for_metered(&Path { device: it.line, ..it.inward });
        let Found { outward, has_source, line, .. } =
            self.found.filter(|it| self.is_ready() && is_allowed(it))?;
        Some(Path {
            device: self.device_for(line),
            local: outward.local.filter(|_| has_source != Some(false)),
            ..outward
        })
    }

    /// The device that datagrams must name, if the peer is heard by this line.
    fn device_for(&self, line: Option<Line>) -> Option<Line> {
        self.device.or(line.filter(|_| !self.lines.reserved.is_empty()))
    }

    /// Also takes the line by which the peer was last heard. Says whether the path has changed.
    pub fn set_lines(&mut self, lines: Lines) -> bool {
        let before = self.path();
        if let Some(found) = &mut self.found {
            found.line = found.heard_by;
            self.has_own_line |= self.up && found.line.is_some_and(|it| lines.is_beside_reserved(it));
        }
        self.lines = lines;
        self.path() != before
    }

    /// The line that `bind` names, and the address if it names one.
    pub fn bound_line(&self, by_address: &LinesByAddress) -> Option<(Line, Option<Ipv6Addr>)> {
        let address = self.bound_address();
        Some((self.device.or_else(|| by_address.get(&address?).copied())?, address))
    }

    /// Whether a datagram has come by a line that the tunnel must leave to metered ones.
    pub(super) fn is_for_metered(&self, path: &Path) -> bool {
        self.lines.forbids(path.device, path.local, self.has_own_line)
    }

    /// Leaves the choice of a source to the kernel while the host no longer `has` the address that the peer called, so
    /// that the peer follows. Says whether the path has changed.
    pub fn check_source(&mut self, has: impl FnOnce(IpAddr) -> bool) -> bool {
        let may_change = match self.bind {
            None => self.parallel.is_none(),
            Some(Bind::Device(_)) => true,
            Some(Bind::Address(_)) => false,
        };
        let before = self.path();
        if let Some(found) = self.found.as_mut() {
            let is_there = found.outward.local.is_some_and(|it| has(it.to_canonical()));
            found.has_source = (may_change && (is_there || found.has_source.is_some())).then_some(is_there);
        }
        self.path() != before
    }

    /// How the peer was last heard.
    pub(super) fn inward(&self) -> Option<Path> {
        self.found.map(|found| found.inward)
    }

    /// The host's address at which the peer was last heard.
    pub fn source(&self) -> Option<Ipv6Addr> {
        self.found?.inward.local
    }

    /// What the other tunnels to the same peer must know of this one.
    pub fn as_sibling(&self, up: bool) -> Sibling {
        Sibling {
            remotes: self.configured.clone(),
            is_elsewhere: up && self.inward().is_some_and(|it| !self.lists(it.remote)),
            source: self.source().filter(|_| up),
            seat: self.seat().filter(|_| up),
        }
    }

    fn seat(&self) -> Option<Seat> {
        let Path { local, remote, .. } = self.found.filter(|_| self.bind.is_none())?.inward;
        Some(Seat { local: local?, remote, home: self.home })
    }

    /// Whether a parallel tunnel is up from this address.
    fn is_taken(&self, local: Option<Ipv6Addr>) -> bool {
        self.parallel.as_ref().zip(local).is_some_and(|(it, local)| it.is_taken(local))
    }

    /// A path from an address that no parallel tunnel has, if this one shares its own and it is time to try that.
    pub(super) fn scout(&mut self, now: Time, can_afford: impl FnOnce() -> bool) -> Option<Path> {
        let seat = self.seat().filter(|_| self.up);
        let Some(seat) = seat.filter(|it| self.is_taken(Some(it.local))) else {
            (self.home, self.scouting) = (seat.map(|it| it.local).or(self.home), Scouting::default());
            return None;
        };
        let local = self.scouting.poll(now, self.parallel.as_ref()?, seat, can_afford)?;
        self.may_have_scouted |= Some(local) != self.home;
        Some(Path { local: Some(local), ..Path::to(seat.remote, LISTENING) })
    }

    /// A path to another of the peer's addresses, if it is time to try that. Parallel tunnels have one address each.
    pub(super) fn race(
        &mut self,
        now: Time,
        least_round_trip: Option<Span>,
        can_afford: impl FnOnce() -> bool,
    ) -> Option<Path> {
        let present = self.path().filter(|_| self.parallel.is_none() && self.configured.len() > 1)?;
        let (local, others) = (self.bound_address(), self.configured.iter().copied());
        let others = others.filter(|it| {
            it.ip() != present.remote.ip() && local.is_none_or(|local| is_same_family(local, *it.ip()))
        });
        let path = |remote| Path { remote, local, device: self.device, ..present };
        self.race.poll(now, least_round_trip.filter(|_| self.up), || others.map(path).collect(), can_afford)
    }

    /// A path from the address that the kernel has come to prefer on the bound device, as temporary IPv6 addresses are
    /// replaced every day. The peer's firewall may not let that one in, so the tunnel moves only if a scout is answered.
    /// The kernel is asked once in `every`.
    pub fn scout_preferred_source(&mut self, now: Time, every: Span) -> Option<Path> {
        let path = self.path().filter(|it| self.up && it.local.is_some())?;
        *self.found.as_mut()?.preference_checked.as_mut().filter(|at| now - **at >= every)? = now;
        let preferred = neap_sys::udp::preferred_source(&path).ok()?;
        Some(Path { local: Some(preferred), ..path }).filter(|&it| it != path)
    }

    fn is_ready(&self) -> bool {
        self.device.is_some() || !matches!(self.bind, Some(Bind::Device(_)))
    }

    fn bound_address(&self) -> Option<Ipv6Addr> {
        if let Some(Bind::Address(address)) = self.bind {
            Some(*mapped((address, 0).into()).ip())
        } else {
            None
        }
    }

    /// Every address that we may send to, from the one that the peer was last heard from on.
    pub fn addresses(&self) -> impl Iterator<Item = SocketAddrV6> {
        let last = self.found.map(|found| found.inward.remote);
        last.into_iter().chain(self.configured.iter().copied().filter(move |&address| Some(address) != last))
    }

    pub fn ips(&self) -> impl Iterator<Item = IpAddr> {
        self.addresses().map(|address| address.ip().to_canonical())
    }

    pub fn lists(&self, remote: SocketAddrV6) -> bool {
        self.configured.iter().any(|address| address.ip() == remote.ip())
    }

    /// Whether the configuration lets this tunnel take the path that a datagram came by.
    pub fn admits(&self, path: &Path) -> bool {
        let bound = match self.bind {
            None => true,
            Some(Bind::Address(_)) => path.local == self.bound_address(),
            Some(Bind::Device(_)) => self.device.is_some() && path.device == self.device,
        };
        bound && !self.is_anothers(path.remote) && !self.is_for_metered(path)
    }

    /// Whether only a parallel tunnel may take this address of the peer's.
    fn is_anothers(&self, remote: SocketAddrV6) -> bool {
        self.parallel.as_ref().is_some_and(|it| it.any_awaits(remote.ip())) && !self.lists(remote)
    }

    /// The way back for a datagram, from the address that it came to.
    pub fn reply(&self, path: &Path) -> Path {
        Path { device: self.device_for(path.device), ..*path }
    }

    pub fn is_quiet(&self, now: Time) -> bool {
        self.found.is_none_or(|found| now - found.heard >= QUIET)
    }

    /// When the path last changed, or a handshake of ours proved it.
    pub fn since(&self) -> Time {
        self.found.map_or(Time(0), |found| found.since)
    }

    /// When the peer was last heard on the path.
    pub fn heard(&self) -> Time {
        self.found.map_or(Time(0), |found| found.heard)
    }

    /// Whether a spare port has just found the peer, and `listen_port` is being tried in its place.
    pub fn is_homing(&self) -> bool {
        self.found.is_some_and(|found| found.fallback.is_some())
    }

    /// The socket that must stay open for this tunnel.
    pub fn socket_in_use(&self, now: Time) -> Option<u8> {
        let found = self.found?;
        found.fallback.or(self.held(now).map(|found| found.outward.socket))
    }

    fn held(&self, now: Time) -> Option<Found> {
        self.found.filter(|_| self.up || self.is_on_probation(now))
    }

    /// Whether the path is new, and held so that its link can come up.
    pub(super) fn is_on_probation(&self, now: Time) -> bool {
        self.found.is_some_and(|found| found.is_new && !self.is_quiet(now) && now - found.since < PROBATION)
    }

    /// Whether a handshake message that came by this path is not from the end that holds the tunnel.
    pub fn is_held_against(&self, now: Time, path: &Path) -> bool {
        self.held(now)
            .is_some_and(|Found { inward, .. }| (inward.remote, inward.local) != (path.remote, path.local))
    }

    /// Whether a call that is turned away may be a parallel tunnel's, and so is no sign of a clone.
    pub fn may_be_parallel(&self, path: &Path) -> bool {
        let (Some(Found { inward, .. }), from) = (self.found, path.remote.ip()) else { return false };
        match &self.parallel {
            Some(parallel) => parallel.any_lists(from) || self.addresses().any(|it| it.ip() == from),
            None => inward.remote.ip() == from && inward.local != path.local,
        }
    }

    /// Takes an authentic control packet that arrived `at` that time, and was opened with `keys`.
    pub fn hear(&mut self, at: Time, up: bool, path: &Path, keys: u32, datagram: &[u8]) -> Verdict {
        self.up = up;
        if !self.admits(path) {
            return Verdict::Ignore;
        }
        let (held, line, path) = (self.held(at), path.device, Path { device: None, ..*path });
        if let Some(found) = self.found.as_mut().filter(|found| found.inward == path) {
            (found.heard, found.keys, found.heard_by) = (found.heard.max(at), Some(keys), line);
            found.is_new &= !up;
            return Verdict::Stay;
        }
        match held {
            Some(found) if found.keys.is_some_and(|known| known != keys) => Verdict::Ignore,
            // The scout went through the NAT of the present path, so it has found no other provider.
            Some(Found { inward, .. })
                if datagram == SCOUT
                    && (inward.remote.ip(), inward.local) == (path.remote.ip(), path.local) =>
            {
                Verdict::Ignore
            }
            _ if datagram == SCOUT => Verdict::AnswerThere,
            _ if self.chosen.is_some_and(|(chosen, since)| {
                Some(chosen) == self.inward() && at - since < self.insists_for.max(PROBATION)
            }) =>
            {
                Verdict::Stay
            }
            _ if datagram == SCOUT_ANSWER => {
                let is_raced = self.inward().is_some_and(|it| it.remote != path.remote);
                if is_raced && !self.race.is_won_by(at, &path) {
                    return Verdict::Ignore;
                }
                self.chosen = Some((path, at));
                Verdict::Follow
            }
            None => Verdict::Follow,
            // It was sent before the peer learned of the path that our handshake took, or of our return from a spare.
            Some(found)
                if found.keys.is_none() && (!up || at - found.since < self.insists_for)
                    || ![LISTENING, found.inward.socket].contains(&path.socket) =>
            {
                Verdict::Stay
            }
            // The two ends keep changing places, as each follows the other.
            Some(found) if found.returns >= MOST_RETURNS && at - found.since < self.insists_for => {
                Verdict::Stay
            }
            Some(_) => Verdict::Follow,
        }
    }

    /// Takes the path of a control packet that was opened with `keys`, or else of the response to our handshake.
    pub fn follow(&mut self, now: Time, path: &Path, keys: Option<u32>) {
        if keys.is_none() && self.up {
            return;
        }
        let is_kept = self.found.is_some_and(|found| {
            (found.inward.remote, found.inward.socket) == (path.remote, path.socket)
                && now - found.heard < SPARE_KEPT_FOR
        });
        let fallback = Some(path.socket).filter(|&socket| keys.is_none() && socket != LISTENING && !is_kept);
        let socket = if fallback.is_some() { LISTENING } else { path.socket };
        let inward = Path { device: None, socket, ..*path };
        if let Some(found) = self.found.as_mut().filter(|found| found.inward == inward && fallback.is_none())
        {
            (found.since, found.heard, found.is_new) = (now, now, true);
            (found.line, found.heard_by) = (path.device, path.device);
            return;
        }
        // A caller that leaves from where the routing table would have it goes on following that table.
        let free = Path { local: None, device: self.device, ..inward };
        let is_preferred = || {
            inward
                .local
                .is_some_and(|it| neap_sys::udp::preferred_source(&free).is_ok_and(|source| source == it))
        };
        let may_roam = self.bind.is_none() && self.parallel.is_none() && self.endpoint.is_some();
        let may_scout = matches!(self.bind, Some(Bind::Device(_))) && !inward.is_v4();
        let outward = if may_roam && is_preferred() { free } else { inward };
        let left = self.found.filter(|it| it.previous == Some(inward) && now - it.since < PROBATION);
        let (previous, returns) = (self.inward(), left.map_or(0, |it| it.returns.saturating_add(1)));
        self.found = Some(Found {
            inward,
            outward,
            line: path.device,
            heard_by: path.device,
            has_source: None,
            preference_checked: (may_scout && is_preferred()).then_some(now),
            since: now,
            heard: now,
            is_new: !self.up,
            keys,
            previous,
            returns,
            fallback,
        });
    }

    /// Takes a path that costs the host a network of the overlay, unless the peer is soon heard on its present one.
    pub fn follow_unless_heard(&mut self, now: Time, path: &Path) {
        self.second_choice.get_or_insert((now, *path));
    }

    /// Starts from the path that an earlier run had, which is tried first and is not held.
    pub fn resume(&mut self, now: Time, path: &Path) {
        self.follow(Time(0), &Path { socket: LISTENING, ..*path }, None);
        let found = self.found.as_mut().expect("it has just been followed");
        (found.inward.socket, found.outward.socket) = (path.socket, path.socket);
        found.heard = Time(now.0.saturating_sub(QUIET.0));
        self.may_have_scouted = true;
    }

    /// The addresses from which to call `remote`, the likeliest first.
    fn sources(&self, remote: SocketAddrV6) -> Vec<Option<Ipv6Addr>> {
        let Some(parallel) = self.parallel.as_ref().filter(|_| self.bind.is_none()) else {
            let bound = self.bound_address();
            return Vec::from_iter(bound.is_none_or(|it| is_same_family(it, *remote.ip())).then_some(bound));
        };
        // Where the routing table has one source for several tunnels, the likest address is the best guess at a provider.
        let pick = |ip| usual_source(SocketAddrV6::new(ip, remote.port(), 0, 0));
        let mut remotes = parallel.others().flat_map(|it| &it.remotes);
        let usual = pick(*remote.ip()).filter(|&usual| remotes.all(|other| pick(*other.ip()) != Some(usual)));
        let mut sources: Vec<_> = parallel.sources().filter(|&it| is_same_family(it, *remote.ip())).collect();
        sources.sort_by_key(|&source| (Some(source) != usual, unlikeness(source, remote)));
        sources.into_iter().map(Some).collect()
    }

    /// The path for a lost peer's `nth` try. Every other one takes the likeliest, and the rest go round.
    ///
    /// A NAT can keep a flow's broken entry for as long as the flow lasts. So from the try `afresh_since` on they
    /// include a spare port, whose likeliest path does not wait for its turn at first.
    ///
    /// A source from which a parallel tunnel is up may serve this one too, if the peer tells them apart by its own
    /// addresses. That is only for a tunnel that has no source of its own to wait for. It is tried from the spare port,
    /// so that a peer whose tunnel is in use does not take the call for a change of keys.
    pub fn attempt(&self, nth: usize, afresh_since: Option<usize>) -> Option<Path> {
        let afresh = afresh_since.is_some();
        let (mut usual, mut spare) = (Vec::from_iter(self.path()), Vec::new());
        let taken = self
            .parallel
            .iter()
            .filter(|_| self.bind.is_none())
            .flat_map(Parallel::others)
            .filter_map(|it| it.source);
        for remote in self.addresses().filter(|_| self.is_ready()) {
            let from = |local, socket| Path { remote, local, device: self.device, socket };
            let sources = self.sources(remote);
            usual.extend(sources.iter().map(|&local| from(local, LISTENING)));
            if let Some(socket) = self.spare.filter(|_| afresh && self.lists(remote)) {
                // A private address from which it has never been up is more likely a local network's than a provider's.
                // So is one that a scout found, which may have worked only through the host's own NAT.
                let home = self.home.filter(|_| !self.may_have_scouted);
                let has_own = sources.iter().flatten().any(|&it| Some(it) == home || !is_private(it));
                let shared = taken.clone().filter(|&it| is_same_family(it, *remote.ip()) && !has_own);
                let locals = sources.iter().copied().take(1).chain(shared.map(Some));
                spare.extend(locals.map(|local| from(local, socket)));
            }
        }
        if afresh_since.is_some_and(|first| SPARE_FIRST.contains(&(nth - first))) && !spare.is_empty() {
            return Some(spare[0]);
        }
        let mut paths = Vec::new();
        for path in usual.into_iter().chain(spare) {
            if !paths.contains(&path) {
                paths.push(path);
            }
        }
        let (&likeliest, rest) = paths.split_first()?;
        Some(if nth.is_multiple_of(2) || rest.is_empty() { likeliest } else { rest[nth / 2 % rest.len()] })
    }

    /// Runs the timers, and says whether the path or the peer's addresses changed.
    pub fn poll(&mut self, now: Time, lost: bool, round_trip: Span, has_lower_key: bool) -> bool {
        self.insists_for =
            (FOLLOWS_WITHIN + round_trip * 2) * if has_lower_key { 1 } else { SECOND_TO_YIELD };
        let mut moved = self.look_up(now, lost);
        // The peer could not tell our hellos and calls from those of the tunnel that wants its address back.
        if self.found.is_some_and(|found| self.is_anothers(found.inward.remote)) {
            (self.found, moved) = (None, true);
        }
        if let Some((at, path)) =
            self.second_choice.take_if(|it| now - it.0 >= SECOND_CHOICE_AFTER + round_trip)
            && self.heard() < at
        {
            self.follow(now, &path, None);
            moved = true;
        }
        if let Some(found) =
            self.found.as_mut().filter(|it| self.up || now - it.since >= HOMING + round_trip * 3)
            && let Some(socket) = found.fallback.take()
            && !self.up
        {
            (found.inward.socket, found.outward.socket, moved) = (socket, socket, true);
            (found.since, found.heard, found.keys) = (now, now, None);
        }
        moved
    }

    /// Looks a host name up for as long as the peer is lost.
    fn look_up(&mut self, now: Time, lost: bool) -> bool {
        let mut moved = false;
        if let Some(answer) = self.lookup.as_ref().and_then(Lookup::take_answer) {
            self.lookup = None;
            match answer {
                Ok(addresses) => {
                    moved = addresses != self.configured;
                    (self.configured, self.unresolved) = (addresses, None);
                }
                Err(error) => self.unresolved = Some(error.to_string()),
            }
        }
        let named = self.endpoint.as_ref().filter(|endpoint| endpoint.literal().is_none());
        if let Some(endpoint) = named.filter(|_| lost && now >= self.next_lookup && self.lookup.is_none()) {
            self.lookup = Lookup::start(endpoint, self.found.is_some_and(|it| now - it.heard < JUST_LOST));
            self.next_lookup = now + LOOK_UP_EVERY;
        }
        moved
    }
}
