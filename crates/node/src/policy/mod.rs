//! Spreads the fleet's policy from neighbour to neighbour, and admits only the neighbours that it allows.
//!
//! A node tells its neighbours which version it holds, in each greeting and whenever that changes, and pulls any newer
//! one. Checking that is too slow for a turn, so it leaves as an output. It comes back as part of the configuration,
//! and only then is it offered to others.
//!
//! A neighbour is refused by keeping its greetings from the core, which then begins no epoch with it. So no route and
//! no data crosses the tunnel, while the policy still can. Peers with revoked keys are not even in the configuration.

mod catch_up;
mod fetch;
mod halves;
mod neighbour;
mod resolver;
mod rounds;
mod sending;
mod summary;
mod visits;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use neap_api::control::PeerState;
use neap_api::control::policy::{NO_POLICY_YET, PolicyStatus, Refused, hex};
use neap_api::text::Plain;
use neap_config::Config;
use neap_config::policy::{Format, OVERLOOKS};
use neap_core::wire::{HeldPolicy, Introduction, PolicyFrame, PolicySummary, Versions};
use neap_core::{LinkId, Span, Time};
use neap_packet::Tenant;
use neap_plane::Envelope;
use neap_tunnel::VisitMessage;

use self::catch_up::CatchUp;
use self::fetch::Fetch;
use self::neighbour::Neighbour;
pub use self::resolver::Resolver;
use self::sending::Sending;
use self::summary::{is_own, piece, summary};
pub use self::visits::{Heard, Visits};
use crate::context::Context;
use crate::interface::Output;
use crate::peers::Peers;
use crate::restart::Handover;
use crate::saved::Update;
use crate::transmit::Via;

/// Several neighbours are asked at once only if they offer different policies, or are slow. So one that lies or stalls
/// does not keep the true policy out.
const MOST_FETCHES: usize = 4;
/// How often the neighbours are looked over while one of them has a newer policy.
const REVIEW_EVERY: Span = Span::millis(250);
/// A node that is catching up stops waiting for a neighbour's newer policy once so many fetches of it have failed.
const FAILURES_AWAITED: u32 = 2;
/// A withheld greeting that is older than this is not worth handing to the core.
const GREETING_LIFE: Span = Span::secs(1);
/// A node that has heard no peer for this long catches up as after a crash. A sole peer's orderly restart is shorter.
const CUT_OFF_AFTER: Span = Span::secs(4);
const PROGRESS_EVERY: Span = Span::secs(2);
const ROLL_CALL_EVERY: Span = Span::secs(1);

pub struct Policies {
    /// The configuration that `own` was made from.
    config: Arc<Config>,
    /// What this node tells its neighbours. With `None` it follows no policy, and nothing here does anything.
    own: Option<PolicySummary>,
    started_without: bool,
    neighbours: BTreeMap<LinkId, Neighbour>,
    catch_up: Option<CatchUp>,
    /// No epoch has begun since the start.
    is_apart: bool,
    /// When any peer was last heard, and when one was first heard after the node had last been cut off.
    last_heard: Time,
    rejoined: Time,
    /// The names of the peers that were up when the daemon began to stop.
    up_at_stop: BTreeSet<String>,
    /// What the state has as [`Saved::silent_peers`](crate::saved::Saved::silent_peers), and when that is next looked over.
    long_silent: BTreeSet<String>,
    next_roll_call: Time,
    fetches: BTreeMap<LinkId, Fetch>,
    next_progress: Time,
    /// The fetched policy that the caller is checking, and the link that it came by, unless a visit brought it.
    checking: Option<(Option<LinkId>, Fetch)>,
    sending: Sending,
    pub visits: Visits,
    refused: Option<Refused>,
    /// The digest of the policy that was last written to the disk, and how that went.
    stored: Option<(u64, Result<(), String>)>,
    next_review: Time,
    next_visit: Time,
}

fn send(cx: &mut Context, peers: &Peers, link: LinkId, frame: PolicyFrame<'_>) {
    // A frame only ever follows the neighbour's own datagrams, so its address is known even outside an epoch.
    if let Some(tunnel) = peers.get(link).open_tunnel(true) {
        cx.out.transmit(Via::Tunnel(tunnel), frame.encode());
    }
}

/// The next epoch begins only if both ends admit each other anew.
fn end_epoch(cx: &mut Context, now: Time, link: LinkId) {
    if cx.is_up(link) {
        cx.router.set_carrier(now, link, false);
        cx.router.set_carrier(now, link, true);
    }
}

/// The node's own policy.
impl Policies {
    pub fn new(
        cx: &mut Context,
        now: Time,
        handover: Option<&Handover>,
        long_silent: BTreeSet<String>,
    ) -> Self {
        let own = summary(&cx.config);
        let policies = Self {
            config: cx.config.clone(),
            own,
            started_without: own.is_some() && cx.config.policy.is_none(),
            neighbours: BTreeMap::new(),
            catch_up: own.map(|own| CatchUp::new(now, own.digest, handover)),
            is_apart: true,
            last_heard: now,
            rejoined: Time(0),
            up_at_stop: BTreeSet::new(),
            long_silent,
            next_roll_call: now,
            fetches: BTreeMap::new(),
            next_progress: now,
            checking: None,
            sending: Sending::default(),
            visits: Visits::default(),
            refused: None,
            stored: None,
            next_review: own.map_or(Time::NEVER, |_| now),
            next_visit: own.map_or(Time::NEVER, |_| now),
        };
        if policies.is_uninstructed(&cx.config) {
            tracing::info!("refusing this node's own traffic until it has a policy");
        }
        policies.enforce_tenants(cx, &cx.config);
        policies.publish_versions(cx);
        policies
    }

    /// Whether the node has had nothing, since its start, to tell it of the fleet's tenants. It must then serve no network,
    /// as it could not keep them apart. A node that takes up a policy by a reload still has those of its former file.
    pub fn is_uninstructed(&self, config: &Config) -> bool {
        self.started_without && config.policy.is_none() && config.tenants.is_empty()
    }

    /// An uninstructed node's own addresses may be any tenant's, so nothing else may exchange packets with them.
    pub fn enforce_tenants(&self, cx: &Context, config: &Config) {
        if !self.is_uninstructed(config) {
            return cx.plane.traffic.tenants.configure(&config.tenants);
        }
        cx.plane.traffic.tenants.configure(&[Tenant {
            name: NO_POLICY_YET.into(),
            prefixes: config.addresses.iter().map(|it| it.addr().into()).collect(),
            vnis: Vec::new(),
            weight: 1,
            may_reach: Vec::new(),
            within: Vec::new(),
        }]);
    }

    /// The last run crashed only seconds ago. As after an outage, this one does without the peers that it did without.
    pub fn resume_after_crash(&mut self, peers: &Peers) {
        let names = peers.iter().map(|(_, peer)| peer.name.clone());
        if self.config.policy.is_some() {
            self.catch_up =
                Some(CatchUp::after_outage(names.filter(|it| !self.long_silent.contains(it)).collect()));
        }
    }

    /// Has the state say which peers are long silent, for [`Self::resume_after_crash`].
    fn call_the_roll(&mut self, cx: &mut Context, now: Time, peers: &Peers) {
        self.next_roll_call = now + ROLL_CALL_EVERY;
        let silent = peers.iter().filter(|&(link, peer)| {
            let heard = self.neighbours.get(&link).map(|it| it.silent_since).filter(|&it| it > cx.started);
            let was_silent = heard.is_none() && self.long_silent.contains(&peer.name);
            !cx.is_up(link) && (was_silent || now - heard.unwrap_or(cx.started) >= CUT_OFF_AFTER)
        });
        let mut silent: BTreeSet<_> = silent.map(|(_, peer)| peer.name.clone()).collect();
        // A node that hears nobody, or admits nobody yet, is not doing without any further peer.
        if self.catch_up.is_some() || now - self.last_heard > ROLL_CALL_EVERY {
            silent.retain(|it| self.long_silent.contains(it));
        }
        if silent != self.long_silent {
            self.long_silent.clone_from(&silent);
            cx.out.update(Update::SilentPeers(silent));
            cx.out.save();
            self.next_roll_call = now + CUT_OFF_AFTER;
        }
    }

    /// The daemon begins to stop.
    pub fn note_stop(&mut self, cx: &Context, peers: &Peers) {
        let up = peers.iter().filter(|&(link, _)| self.own.is_some() && cx.is_up(link));
        self.up_at_stop = up.map(|(_, peer)| peer.name.clone()).collect();
    }

    /// Adds what tells the next run how long to wait for its peers.
    pub fn hand_over(&mut self, handover: Handover) -> Handover {
        Handover {
            policy: self.own.unwrap_or_default().digest,
            was_catching_up: self.catch_up.is_some(),
            peers_up: std::mem::take(&mut self.up_at_stop),
            ..handover
        }
    }

    /// The names of the peers that have not said, since the start, which policy they hold.
    fn silent<'a>(&self, peers: &'a Peers) -> impl Iterator<Item = &'a String> {
        let silent =
            peers.iter().filter(|(link, _)| !self.neighbours.get(link).is_some_and(|it| it.has_answered));
        silent.map(|(_, peer)| &peer.name)
    }

    /// Follows a new configuration: ends the epochs of revoked neighbours, and tells the others of a new policy.
    pub fn reconfigure(&mut self, cx: &mut Context, now: Time, peers: &Peers) {
        let old = std::mem::replace(&mut self.config, cx.config.clone());
        if std::mem::replace(&mut self.own, summary(&cx.config)).is_none() {
            self.last_heard = now;
        }
        self.publish_versions(cx);
        let Some(own) = self.own else { return };
        let serials: BTreeMap<_, _> = peers.iter().map(|(link, peer)| (link, peer.serial)).collect();
        self.neighbours.retain(|link, it| serials.get(link) == Some(&it.serial));
        self.fetches.retain(|link, it| self.neighbours.contains_key(link) && it.is_wanted(own));
        self.next_review = now;
        if (&old.policy, &old.policy_keys) == (&self.config.policy, &self.config.policy_keys) {
            return;
        }
        self.sending.clear();
        self.visits.policy_changed();
        // Whoever gave the node its first directory may have missed a revocation that the new peers know of.
        if old.policy.is_none() && self.config.directed_peers > 0 {
            self.catch_up = Some(CatchUp::new(now, own.digest, None));
        }
        self.refused = None;
        for (link, serial) in serials {
            let neighbour = self.neighbours.entry(link).or_insert_with(|| Neighbour::new(serial));
            let in_epoch = cx.router.table().port(link).map(|port| port.neighbour);
            neighbour.node = in_epoch.or(neighbour.node);
            neighbour.heard_at = None;
            if old.policy_keys != self.config.policy_keys {
                neighbour.forgive();
            }
            if !neighbour.is_revoked(self.config.policy.as_deref()) {
                neighbour.tell_anew(now);
            } else if in_epoch.is_some() {
                tracing::warn!("{}: its neighbour is revoked", Plain(&peers.get(link).name));
                end_epoch(cx, now, link);
            }
        }
    }

    /// The caller has checked the policy of an [`Output::CheckPolicy`]. One that it accepted is in force by now.
    pub fn checked(&mut self, cx: &mut Context, now: Time, peers: &Peers, outcome: Result<(), String>) {
        let Some((link, fetch)) = self.checking.take() else { return };
        self.next_review = now;
        // It is in force, or another policy has come meanwhile, so that a change no longer fitted.
        if self.own.is_some_and(|own| !fetch.is_wanted(own)) {
            return;
        }
        let offer = fetch.offer;
        // A neighbour can also offer one policy, and send another that is genuine but older.
        link.into_iter().for_each(|link| _ = self.neighbours.entry(link).and_modify(|it| it.fail(now)));
        let Err(why) = outcome else { return };
        if self.refused.as_ref().is_none_or(|last| last.why != why) {
            let sender = link.map_or("a node without a tunnel", |link| &peers.get(link).name);
            cx.log.refusal(now, format_args!("refusing a policy from {}: {why}", Plain(sender)));
        }
        // One of the two goes on admitting a node that the other has revoked, and would lead it back. The digest of the
        // revocations leaves closed interfaces out.
        let differs = self.own.is_some_and(|own| own.revocations != offer.revocations);
        if let Some(link) = link.filter(|_| differs || why.starts_with(OVERLOOKS)) {
            end_epoch(cx, now, link);
        }
        self.refused = Some(Refused { digest: hex(offer.digest), why });
    }

    pub fn stored(&mut self, cx: &mut Context, digest: u64, outcome: Result<(), String>) {
        self.stored = Some((digest, outcome));
        self.publish_versions(cx);
    }

    /// How the writing of the policy in force went, once that has been tried.
    fn storing(&self) -> Option<&Result<(), String>> {
        let (digest, outcome) = self.stored.as_ref()?;
        (self.config.policy.as_ref()?.digest == *digest).then_some(outcome)
    }

    fn publish_versions(&self, cx: &mut Context) {
        let (version, digest) = self.config.policy.as_ref().map_or((0, 0), |it| (it.version, it.digest));
        let held = HeldPolicy { version, digest, is_stored: self.storing() == Some(&Ok(())) };
        let key = self.config.encryption.key.as_ref().and_then(|key| key.public.0.first_chunk().copied());
        let numbers = [
            env!("CARGO_PKG_VERSION_MAJOR"),
            env!("CARGO_PKG_VERSION_MINOR"),
            env!("CARGO_PKG_VERSION_PATCH"),
        ];
        let program = Some(numbers.map(|it| it.parse().unwrap_or(u8::MAX)));
        cx.router.set_versions(Versions {
            config: self.config.version,
            key,
            policy: self.own.map(|_| held),
            program,
        });
    }

    pub fn status(&self, now: Time, peers: &Peers) -> Option<PolicyStatus> {
        let (own, policy) = (self.own?, self.config.policy.as_deref());
        let is_rival = |it: PolicySummary| it.version == own.version && it.digest != own.digest;
        let rivals = self.neighbours.iter().filter(|(_, it)| it.offer.is_some_and(is_rival));
        Some(PolicyStatus {
            version: policy.map_or(0, |it| it.version),
            digest: policy.map(|it| hex(it.digest)),
            keys: self.config.policy_keys.iter().map(ToString::to_string).collect(),
            stored: self.storing() == Some(&Ok(())),
            unstored: self.storing().and_then(|it| it.clone().err()),
            catching_up: self.catch_up.is_some(),
            untrusted: policy.is_some() && own.version == 0,
            refused: self.refused.clone(),
            barred_ids: self
                .neighbours
                .values()
                .filter_map(|it| Some(it.barred(now, policy, own)?.0))
                .collect(),
            silent_peers: self.silent(peers).count(),
            newest_format: Some(Format::Directory.into()),
            seals: self.config.sealed,
            visited_version: self.visits.newest_told(),
            directed_peers: self.config.directed_peers,
            misfit: self.config.directory_warning(),
            conflicting_ids: rivals.clone().filter_map(|(_, it)| Some(it.node?.0)).collect(),
            conflicting_peers: rivals.map(|(&link, _)| peers.get(link).name.clone()).collect(),
        })
    }
}

/// The exchange with the neighbours.
impl Policies {
    /// Has an outgoing greeting say which policy this node holds.
    pub fn introduce(&self, datagram: &mut Vec<u8>) {
        self.own.iter().for_each(|own| own.append_to_greeting(datagram));
    }

    /// Why the neighbour on a link that is down is not admitted, if it has just asked to be.
    pub fn refusal(&self, now: Time, link: LinkId) -> Option<PeerState> {
        let neighbour = self.neighbours.get(&link)?;
        neighbour.withheld.as_ref().filter(|(arrival, _)| now - arrival.at < GREETING_LIFE * 5)?;
        self.obstacle(neighbour)
    }

    fn obstacle(&self, neighbour: &Neighbour) -> Option<PeerState> {
        let obstacle = neighbour.obstacle(self.config.policy.as_deref(), self.own?);
        // A neighbour that started from an old disk too may have caught up only after it had answered.
        let is_behind = self.is_apart && self.awaits_policy_of(neighbour);
        obstacle.or((self.catch_up.is_some() || is_behind).then_some(PeerState::CatchingUp))
    }

    fn awaits_policy_of(&self, neighbour: &Neighbour) -> bool {
        let is_newer =
            self.own.is_some_and(|own| neighbour.newer(self.config.policy.as_deref(), own).is_some());
        is_newer && neighbour.failures() < FAILURES_AWAITED
    }

    /// Looks at a control packet. Says whether it may go on to the core.
    pub fn screen(
        &mut self,
        cx: &mut Context,
        now: Time,
        peers: &Peers,
        envelope: Envelope,
        datagram: &[u8],
    ) -> bool {
        let (Some(own), Envelope { link, serial, arrival, .. }) = (self.own, envelope) else {
            return PolicyFrame::decode(datagram).is_none();
        };
        self.is_apart &= !cx.is_up(link);
        self.note_contact(cx, now, peers, link);
        self.neighbours.entry(link).or_insert_with(|| Neighbour::new(serial)).silent_since = now;
        // What has waited in the socket of a frozen process does not tell what its sender holds now.
        let is_outdated = self.rejoined - arrival.at > GREETING_LIFE;
        if let Some(frame) = PolicyFrame::decode(datagram) {
            let neighbour = self.neighbours.entry(link).or_insert_with(|| Neighbour::new(serial));
            if !is_outdated && !neighbour.is_revoked(self.config.policy.as_deref()) {
                self.take_frame(cx, now, peers, link, own, frame);
            }
            return false;
        }
        let Some(Introduction { node, is_opening, policy }) = Introduction::decode(datagram) else {
            return true;
        };
        if is_opening && is_outdated {
            return false;
        }
        self.neighbours.entry(link).or_insert_with(|| Neighbour::new(serial)).node = Some(node);
        if is_opening {
            self.hear(now, link, policy);
        }
        // The greetings that complete an epoch were judged when it began.
        let is_admitted = !is_opening
            && cx.router.table().port(link).is_some_and(|port| port.neighbour == node)
            || self.obstacle(&self.neighbours[&link]).is_none();
        self.neighbours
            .entry(link)
            .and_modify(|it| it.withheld = (!is_admitted).then(|| (arrival, datagram.into())));
        // No greeting of ours answers a neighbour that has restarted, for as long as its last epoch seems to go on.
        if is_opening && !is_admitted && cx.is_up(link) {
            self.neighbours.entry(link).and_modify(|it| it.tell_anew(now));
            self.next_review = now;
        }
        is_admitted
    }

    /// After an outage the tunnels come back in any order, and that to a node which has since been revoked may be the first.
    fn note_contact(&mut self, cx: &Context, now: Time, peers: &Peers, link: LinkId) {
        if self.neighbours.get(&link).is_some_and(|it| it.is_revoked(self.config.policy.as_deref())) {
            return;
        }
        let cut_off_at = std::mem::replace(&mut self.last_heard, now);
        if now - cut_off_at < CUT_OFF_AFTER {
            return;
        }
        // The node was already doing without the peers that had fallen silent earlier, and a hub always has some.
        let mut expected = BTreeSet::new();
        for (link, peer) in peers.iter() {
            let neighbour = self.neighbours.entry(link).or_insert_with(|| Neighbour::new(peer.serial));
            if cut_off_at < neighbour.silent_since.max(cx.started) + CUT_OFF_AFTER {
                neighbour.silent_since = now;
                expected.insert(peer.name.clone());
            }
        }
        (self.rejoined, self.next_review) = (now, now);
        let catch_up = self.catch_up.insert(CatchUp::after_outage(expected));
        // An epoch that has outlasted the silence brings no greeting.
        if cx.is_up(link) {
            catch_up.hear_answer(now);
        }
        for neighbour in self.neighbours.values_mut().filter(|it| it.offer.is_some()) {
            neighbour.has_answered = false;
            neighbour.tell_anew(now);
        }
    }

    fn hear(&mut self, now: Time, link: LinkId, offer: Option<PolicySummary>) {
        let Some(neighbour) = self.neighbours.get_mut(&link) else { return };
        if neighbour.hear(now, offer) {
            self.next_review = now;
        }
        if !neighbour.is_revoked(self.config.policy.as_deref()) {
            self.catch_up.iter_mut().for_each(|it| it.hear_answer(now));
        }
    }

    fn take_frame(
        &mut self,
        cx: &mut Context,
        now: Time,
        peers: &Peers,
        link: LinkId,
        own: PolicySummary,
        frame: PolicyFrame<'_>,
    ) {
        match frame {
            PolicyFrame::Have(offer) => {
                self.hear(now, link, Some(offer));
                send(cx, peers, link, PolicyFrame::Heard { digest: offer.digest, own });
            }
            PolicyFrame::Heard { digest, own: offer } => {
                self.hear(now, link, Some(offer));
                if digest == own.digest {
                    self.neighbours.entry(link).and_modify(|it| it.note_heard(now));
                }
            }
            PolicyFrame::Want { digest, first, pieces } if is_own(digest, own) => {
                self.neighbours.entry(link).and_modify(|it| it.note_fetching(now, own.digest, first));
                self.sending.want(link, digest, first, pieces);
            }
            PolicyFrame::Want { .. } => send(cx, peers, link, PolicyFrame::Have(own)),
            PolicyFrame::Piece { digest, index, bytes } => {
                if let Some(fetch) = self.fetches.get_mut(&link) {
                    fetch.take_piece(now, digest, index, bytes);
                }
            }
        }
    }

    pub fn deadline(&self) -> Time {
        self.fetches
            .values()
            .map(Fetch::deadline)
            .fold(self.next_review.min(self.sending.deadline()).min(self.next_visit), Time::min)
    }

    pub fn advance(&mut self, cx: &mut Context, now: Time, peers: &mut Peers) {
        let Some(own) = self.own else { return };
        self.pay_visits(cx, now, peers);
        if now >= self.next_roll_call {
            self.call_the_roll(cx, now, peers);
        }
        if now >= self.next_progress {
            self.tell_progress(cx, now, peers);
        }
        if now >= self.next_review {
            self.next_review = Time::NEVER;
            self.review_fetches(now, own);
            self.admit(cx, now, peers, own);
            self.expel(cx, now, peers, own);
            self.tell(cx, now, peers, own);
        }
        for (&link, fetch) in &mut self.fetches {
            fetch.poll(now).into_iter().for_each(|request| send(cx, peers, link, request));
        }
        if self.checking.is_none() {
            let by_link = self.fetches.extract_if(.., |_, it| it.is_whole()).next();
            self.checking = by_link
                .map(|(link, it)| (Some(link), it))
                .or_else(|| Some((None, self.visits.take_fetched()?)));
            self.checking.iter().for_each(|(_, fetch)| cx.out.push(Output::CheckPolicy(fetch.bytes())));
        }
        while let Some((link, digest, index)) =
            self.sending.poll(now, |link| cx.router.control_time(now, link, PolicyFrame::PIECE_BYTES))
        {
            piece(&self.config, digest, index).into_iter().for_each(|piece| send(cx, peers, link, piece));
        }
    }

    pub fn take_visit(
        &mut self,
        cx: &Context,
        now: Time,
        peers: &mut Peers,
        message: &VisitMessage,
    ) -> Option<Heard> {
        self.visits.receive(now, peers.handshake_guard()?, &cx.config, message)
    }

    fn pay_visits(&mut self, cx: &mut Context, now: Time, peers: &mut Peers) {
        self.next_visit = Time::NEVER;
        let stranger = peers.take_stranger();
        let Some(guard) = peers.handshake_guard() else { return };
        if let Some((key, path)) = stranger {
            self.visits.call_back(now, guard, &cx.config, key, path);
        }
        self.visits.advance(now, guard, &cx.config, &cx.routed);
        self.send_visits(cx);
        self.next_visit = self.visits.deadline();
        peers.seed_addresses = self.visits.seed_addresses();
    }

    pub fn send_visits(&mut self, cx: &mut Context) {
        for (message, path) in self.visits.take_outbox() {
            cx.out.transmit(Via::Bare(LinkId(0), path), message);
        }
    }

    /// The neighbours that are not asked for the policy would otherwise take this node for one that refuses it.
    fn tell_progress(&mut self, cx: &mut Context, now: Time, peers: &Peers) {
        self.next_progress = now + PROGRESS_EVERY;
        for fetch in self.fetches.values() {
            let unasked = self.neighbours.iter().filter(|(link, it)| {
                it.offer.is_some_and(|it| it.digest == fetch.offer.digest) && !self.fetches.contains_key(link)
            });
            unasked.for_each(|(&link, _)| send(cx, peers, link, fetch.progress()));
        }
    }

    /// Ends the fetches that lead nowhere, and begins those that are worth it.
    fn review_fetches(&mut self, now: Time, own: PolicySummary) {
        let policy = self.config.policy.as_deref();
        self.fetches.retain(|link, fetch| {
            let Some(neighbour) = self.neighbours.get_mut(link) else { return false };
            let goes_on = neighbour.newer(policy, own) == Some(fetch.offer) && !fetch.has_stalled(now);
            if !goes_on {
                neighbour.fail(now);
            }
            goes_on
        });
        let offers =
            self.neighbours.iter().filter_map(|(&link, it)| Some((link, it, it.newer(policy, own)?)));
        let mut offers: Vec<_> = offers.collect();
        offers.sort_by_key(|(_, neighbour, offer)| (neighbour.failures(), std::cmp::Reverse(offer.version)));
        for (link, neighbour, offer) in offers {
            self.next_review = now + REVIEW_EVERY;
            let is_coming = self
                .checking
                .as_ref()
                .is_some_and(|(by, it)| *by == Some(link) || it.offer.digest == offer.digest)
                || self
                    .fetches
                    .iter()
                    .any(|(&by, it)| by == link || it.offer.digest == offer.digest && !it.is_slow(now));
            if !is_coming && !neighbour.is_resting(now) && self.fetches.len() < MOST_FETCHES {
                let held = Some(own.digest).filter(|_| neighbour.failures() == 0);
                self.fetches.insert(link, Fetch::new(now, offer, held));
            }
        }
    }

    /// Ends the wait after a start when that is due, and hands the core the greetings that nothing holds back any more.
    fn admit(&mut self, cx: &mut Context, now: Time, peers: &Peers, own: PolicySummary) {
        if let Some(catch_up) = &self.catch_up {
            // A peer that no longer has a tunnel for this node can still give it the policy at a visit.
            let is_visiting =
                self.visits.is_fetching_from_known() || matches!(self.checking, Some((None, _)));
            if is_visiting {
                self.next_review = self.next_review.min(now + REVIEW_EVERY);
            }
            let is_offered = is_visiting || self.neighbours.values().any(|it| self.awaits_policy_of(it));
            if !catch_up.is_over(now, self.silent(peers), is_offered) {
                self.next_review = self.next_review.min(catch_up.deadline(now));
                return;
            }
            if let silent @ 1.. = self.silent(peers).count() {
                tracing::info!(
                    "admitting peers by policy version {}, with no answer from {silent} of them",
                    own.version
                );
            }
            self.catch_up = None;
        }
        let admitted =
            self.neighbours.iter().filter(|(_, it)| it.withheld.is_some() && self.obstacle(it).is_none());
        for link in Vec::from_iter(admitted.map(|it| *it.0)) {
            let withheld = self.neighbours.get_mut(&link).and_then(|it| it.withheld.take());
            if let Some((arrival, greeting)) = withheld.filter(|it| now - it.0.at < GREETING_LIFE) {
                cx.router.receive(now, link, arrival, &greeting);
            }
        }
    }

    /// Ends the epochs of the neighbours that have had time to take this node's revocations, and have not.
    fn expel(&mut self, cx: &mut Context, now: Time, peers: &Peers, own: PolicySummary) {
        for (&link, neighbour) in &mut self.neighbours {
            let until = neighbour.tolerated_until(now, own);
            if now < until {
                self.next_review = self.next_review.min(until);
            } else if cx.is_up(link) {
                tracing::warn!("{}: its neighbour lacks a revocation", Plain(&peers.get(link).name));
                end_epoch(cx, now, link);
            }
        }
    }

    fn tell(&mut self, cx: &mut Context, now: Time, peers: &Peers, own: PolicySummary) {
        for (&link, neighbour) in &mut self.neighbours {
            if now >= neighbour.tell_at {
                // On a link that is down the greetings say it, but one that waits for this node should not wait for those.
                let is_there = cx.is_up(link) || neighbour.offer.is_some();
                if is_there && !neighbour.is_revoked(self.config.policy.as_deref()) {
                    send(cx, peers, link, PolicyFrame::Have(own));
                }
                neighbour.note_told(now);
            }
            self.next_review = self.next_review.min(neighbour.tell_at);
        }
    }
}
