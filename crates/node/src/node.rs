//! Holds the node's parts, and takes each input and each of the core's events to those that it concerns.

use std::sync::Arc;

use neap_api::control::errand::{Carried, Errand};
use neap_api::control::{Answer, PeerState, Reloaded, Request};
use neap_config::Config;
use neap_core::wire::Pause;
use neap_core::{Event, LinkId, NodeId, Record, Router, STANDS_IN_FOR, Span, Time};
use neap_host::Host;
use neap_packet::Rulebook;
use neap_plane::{Envelope, RESTART_WAIT, Snapshot, Unsent};
use neap_tunnel::VisitMessage;

use crate::answers::{CensusClients, Errands, Test, View, Whys, tell};
use crate::context::Context;
use crate::drain::{Drains, Wish};
use crate::finding::{Finding, seen_at};
use crate::host::HostView;
use crate::interface::{Asker, ClientId, HistoryQuery, HistoryQuestion, Input, Now, Output, Start};
use crate::key_work::Done;
use crate::peers::Peers;
use crate::policy::Policies;
use crate::pools::Pools;
use crate::prefixes::Prefixes;
use crate::records::{FleetRecords, Records, Sla};
use crate::restart::{CatchingUp, Handover, Restarts, Shutdown, Startup, ToRemember};
use crate::rules::Rules;
use crate::sealing::Sealing;

const SAVE_EVERY: Span = Span::secs(60);

/// One node, driven in turns by its caller:
///
/// 1. Wait until the [`deadline`](Self::deadline), or until an input comes that cannot wait.
/// 2. If the [timers are due](Self::timers_due), wait until the plane has read all that arrived before then,
///    or say [what it has not](Input::UnreadSince).
/// 3. [`handle`](Self::handle) each input.
/// 4. [`advance`](Self::advance).
/// 5. Carry out what [`poll_output`](Self::poll_output) gives, until it gives nothing. This may also be done after
///    any input, so that a handshake's answer need not wait for the rest of the turn.
///
/// Work that is too slow for a turn leaves as an output, and its result comes back as an input.
pub struct Node {
    cx: Context,
    peers: Peers,
    host: HostView,
    prefixes: Prefixes,
    policies: Policies,
    sealing: Sealing,
    finding: Finding,
    rules: Rules,
    pools: Pools,
    drains: Drains,
    startup: Startup,
    shutdown: Shutdown,
    restarts: Restarts,
    catching_up: CatchingUp,
    records: Records,
    sla: Sla,
    /// They are answered at the end of the turn.
    requests: Vec<(ClientId, Request)>,
    whys: Whys,
    census: CensusClients,
    errands: Errands,
    last_turn: Time,
    /// The turn has published its table, so the core's packets may leave. What is sent must never be ahead of the table
    /// that packets are forwarded by.
    is_transmitting: bool,
    published_version: Option<u64>,
    next_save: Time,
}

/// The contract with the caller.
impl Node {
    /// Also gives the packets that the last run could not send, for the plane's back end to start with.
    pub fn new(Now { time: now, wall }: Now, start: Start<'_>) -> (Self, Option<Unsent>) {
        let Start { host, facts, plane, device, seed, mut saved, inherited, handover, connections } = start;
        let (config, is_restart) = (host.config.clone(), inherited.values().any(|&is_routed| is_routed));
        // The configuration may list networks that the host has lost, which must not seem to be withdrawn only now.
        let mut router = Router::new(config.id, host.record.clone(), seed, now);
        if !config.transit {
            router.refuse_transit();
        }
        plane.traffic.classes.configure(&config.classes);
        plane.traffic.wishes.set_bell(plane.bell());
        let (routed, log, out) = Default::default();
        let mut cx = Context { config, router, routed, roll: None, plane, started: now, wall, log, out };
        let peers = Peers::new(device, saved.peers.clone());
        let mut handover = handover.and_then(Handover::parse);
        // A member's ranges are there from its join on, so they are no sign of a state that was lost.
        let ranges = &cx.config.sealed_ranges() | &cx.config.seed_pieces();
        let is_unexplained =
            |it: &_| saved.nodes.is_empty() && !(cx.config.is_member() && ranges.contains(it));
        let unexplained = inherited.keys().copied().filter(is_unexplained).collect();
        let mut node = Self {
            pools: Pools::new(&mut cx, now, std::mem::take(&mut saved.roll)),
            sla: Sla::new(
                &mut cx,
                now,
                std::mem::take(&mut saved.far_ends),
                !inherited.is_empty(),
                unexplained,
                handover.as_ref(),
            ),
            policies: Policies::new(&mut cx, now, handover.as_ref(), std::mem::take(&mut saved.silent_peers)),
            sealing: Sealing::new(
                &cx,
                now,
                seed,
                handover.as_mut().map(|it| std::mem::take(&mut it.sealing)),
            ),
            finding: Finding::new(now, &cx.config, &saved.peers.found),
            rules: Rules::default(),
            host: HostView::default(),
            drains: Drains::new(saved.drained),
            prefixes: Prefixes::new(now, &cx.config, &host.record, saved),
            startup: Startup::Settled,
            shutdown: Shutdown::default(),
            restarts: Restarts::default(),
            catching_up: CatchingUp::default(),
            records: Records::new(&cx, now, &peers, handover.as_ref().and_then(|it| it.device_drops)),
            requests: Vec::new(),
            whys: Whys::default(),
            census: CensusClients::default(),
            errands: Errands::default(),
            last_turn: now,
            is_transmitting: false,
            published_version: None,
            // Daemons that start together would otherwise always save together.
            next_save: now + Span(SAVE_EVERY.0 - seed % (SAVE_EVERY.0 * 3 / 4)),
            peers,
            cx,
        };
        node.host.update(facts);
        let members = node.pools.take_changed(&mut node.cx);
        node.sealing.follow_members(&node.cx, now, &members);
        node.follow_config(now);
        // The keeper has the connections for only a few seconds.
        if handover.is_none() && connections.is_some() {
            node.policies.resume_after_crash(&node.peers);
        }
        node.drains.log_inherited(&mut node.cx, now, &node.peers);
        let windows = handover.as_mut().map(|it| std::mem::take(&mut it.windows));
        node.cx.plane.traffic.sessions.start(now, seed, windows.unwrap_or_default());
        if is_restart {
            node.startup =
                Startup::after_restart(&node.peers, handover.as_ref().unwrap_or(&Handover::default()));
            node.peers.resume_paths(&node.cx, now);
        }
        // A change of the filter has every record read again, so the filter comes before the last run's records.
        node.set_host(now, host);
        node.follow_endpoints(now);
        node.prefixes.resume(&mut node.cx, now, is_restart, inherited, connections);
        if let Some(handover) = &handover {
            node.take_over(now, handover);
        }
        for (_, peer) in node.peers.iter().filter(|(_, peer)| peer.state(false) == PeerState::Missing) {
            node.cx.log.link(now, format_args!("{}: no such interface yet; waiting for it", peer.name));
        }
        node.publish(now);
        // Packets from before the start are waiting in the device, and may be read before the first turn.
        node.vouch(now);
        (node, handover.map(|handover| handover.unsent(now)))
    }

    /// When the next turn is needed. It may lie in the past.
    pub fn deadline(&self) -> Time {
        if self.shutdown.has_said_goodbye() {
            return self.cx.router.deadline();
        }
        let parts = [
            self.prefixes.deadline(&self.cx),
            self.policies.deadline(),
            self.sealing.deadline(),
            self.rules.deadline(),
            self.pools.deadline(&self.cx),
            if self.shutdown.has_begun() { Time::NEVER } else { self.finding.deadline() },
            self.startup.deadline(&self.cx),
            self.shutdown.deadline(self.last_turn),
            self.restarts.deadline(self.last_turn),
        ];
        parts.into_iter().fold(self.cx.router.deadline(), Time::min)
    }

    /// From when a turn may take a neighbour's silence for a failure.
    pub fn timers_due(&self) -> Time {
        // Work that the last turn left over has a deadline far in the past, and timers must not slip through with it.
        if self.shutdown.has_said_goodbye() {
            Time::NEVER
        } else {
            self.cx.router.deadline().max(self.last_turn)
        }
    }

    /// As [`Router::grace`](neap_core::Router::grace).
    pub fn grace(&self, now: Time) -> Span {
        self.cx.router.grace(now)
    }

    /// As [`Router::needs_stand_in`].
    pub fn needs_stand_in(&self, now: Time) -> bool {
        self.cx.router.needs_stand_in(now)
    }

    /// Answers a request that [only reads](Request::only_reads), without a turn.
    pub fn read(&self, now: Time, question: &Request) -> Answer {
        self.view().read(now, question)
    }

    /// A node that has said goodbye takes no more inputs.
    pub fn handle(&mut self, Now { time: now, wall }: Now, input: Input<'_>) {
        if self.shutdown.has_said_goodbye() {
            return;
        }
        self.cx.wall = wall;
        match input {
            Input::Packet(envelope, datagram) => self.receive(now, envelope, datagram),
            Input::Handshake(message) => self.peers.handle_handshake(&mut self.cx, now, message),
            Input::Visit(message) => self.take_visit(now, message),
            Input::KeyWorkDone(done) => match done.0 {
                Done::Tunnel(party, task) => {
                    self.peers.finish_key_work(&mut self.cx, now, &self.prefixes, party, task)
                }
                Done::Sealing(done) => self.sealing.finish(now, done),
            },
            Input::Request(client, request) => self.requests.push((client, request)),
            Input::Host(host) => self.set_host(now, *host),
            Input::Facts(facts) => {
                // The count begins anew when the seal is written again.
                let count = facts.faults.seal_drops;
                self.records.add_seal_drops(count.checked_sub(self.host.faults.seal_drops).unwrap_or(count));
                let has_new_ways = facts.faults.wayless != self.host.faults.wayless;
                self.host.update(*facts);
                if has_new_ways {
                    self.announce_roles(now);
                }
            }
            Input::UnreadSince(since) => self.cx.router.set_unread_since(since),
            Input::StandIn(late) => self.cx.router.hear_stand_in(now, late),
            Input::Saved { number, is_written } => {
                self.cx.out.is_saving = number < self.cx.out.last_save;
                self.pools.saved(&mut self.cx, number, is_written);
            }
            Input::HistoryAnswer(id, answer) => tell(&mut self.cx, now, Asker::Node(id), answer),
            Input::HistoryRefused(batch) => self.records.history_refused(batch),
            Input::PolicyChecked(outcome) => self.policies.checked(&mut self.cx, now, &self.peers, outcome),
            Input::PolicyStored(digest, outcome) => self.policies.stored(&mut self.cx, digest, outcome),
            Input::Stop => self.stop(now),
        }
    }

    /// Runs the core and the timers, and publishes what comes of them.
    pub fn advance(&mut self, Now { time: now, wall }: Now) {
        self.cx.wall = wall;
        self.last_turn = now;
        self.is_transmitting = true;
        // Only the goodbyes are left to send. A whole turn would record every route and detour as lost.
        if self.shutdown.has_said_goodbye() {
            return;
        }
        self.policies.advance(&mut self.cx, now, &mut self.peers);
        self.pools.advance(&mut self.cx, now, &mut self.peers, &mut self.policies.visits);
        let fleet = &mut self.sla.fleet;
        if self.pools.must_stop(&mut self.cx, now, |cx| fleet.hand_over(cx, now).then(|| fleet.unkept())) {
            self.stop(now);
        }
        self.follow_members(now);
        self.find(now);
        self.cx.router.advance(now, &self.cx.plane.meters(now, self.peers.meters()));
        self.startup.advance(&mut self.cx, now, &self.peers);
        match self.shutdown.advance(&mut self.cx, now, &self.peers) {
            Some(ToRemember::Everything) => self.save(now, true),
            Some(ToRemember::Choices) => {
                self.prefixes.remember_last_choices(&mut self.cx);
                self.shutdown.hand_over_prefixes(self.prefixes.directory().bequest().collect());
            }
            None => {}
        }
        self.take_events(now);
        self.follow_members(now);
        if self.peers.tend(&mut self.cx, now, &self.prefixes, |link| self.restarts.pauses.contains(link)) {
            self.next_save = now;
        }
        self.sealing.advance(&mut self.cx, now, self.prefixes.directory());
        if self.sealing.is_newly_cut_off(now) {
            self.announce_roles(now);
        }
        self.publish(now);
        self.vouch(now);
        self.sealing.send(&mut self.cx, now);
        self.restarts.pauses.answer(&mut self.cx, now, &self.peers);
        self.poll_whys(now);
        self.catching_up.find_room(&mut self.cx, now, &self.peers);
        while let Some((asker, errand)) = Errands::receive(&mut self.cx, now) {
            self.do_errand(now, asker, errand);
        }
        self.errands.poll(&mut self.cx, now);
    }

    /// Read the clock anew for each call, and send a datagram before the next, as `now` goes into the hellos.
    pub fn poll_output(&mut self, now: Time) -> Option<Output> {
        if self.cx.out.is_empty() && self.is_transmitting && !self.peers.transmit_next(&mut self.cx, now) {
            self.is_transmitting = false;
            self.end_turn(self.last_turn);
        }
        let mut output = self.cx.out.pop();
        if let Some(Output::Transmit(packet)) = &mut output {
            self.policies.introduce(&mut packet.datagram);
        }
        output
    }
}

/// Inputs, and the core's events.
impl Node {
    fn take_over(&mut self, now: Time, handover: &Handover) {
        self.cx.router.recall(&handover.memento);
        self.restarts.resume(now, &handover.restarting);
        self.peers.resume_faults(&mut self.cx, now, &handover.faults);
        for initiation in handover.initiations(now) {
            self.peers.handle_handshake(&mut self.cx, now, &initiation);
        }
        if now - Time(handover.written_us) < RESTART_WAIT {
            self.peers.resume_gate(&mut self.cx.router, &handover.spares, &handover.dead);
        }
    }

    fn receive(&mut self, now: Time, envelope: Envelope, datagram: &[u8]) {
        if !self.peers.hear(&mut self.cx, now, &self.prefixes, envelope, datagram)
            || !self.policies.screen(&mut self.cx, now, &self.peers, envelope, datagram)
        {
            return;
        }
        match self.peers.take(&mut self.cx, now, envelope, datagram) {
            Some(Pause::Ask) => self.restarts.pause(&mut self.cx, now, envelope.link, || {
                // If this daemon is stopping too, it will not be there for the answer to a call.
                if self.shutdown.has_begun() { None } else { self.peers.call_ahead(now, envelope.link) }
            }),
            Some(Pause::Done { initiation }) => self.shutdown.neighbour_has_paused(envelope, initiation),
            None => {}
        }
    }

    fn take_visit(&mut self, now: Time, message: &VisitMessage) {
        let Self { cx, peers, policies, finding, prefixes, pools, .. } = self;
        let heard = policies.take_visit(cx, now, peers, message).filter(|_| !self.shutdown.has_begun());
        if let Some((heard, frame)) = heard.as_ref().and_then(|it| Some((it, it.for_pool()?))) {
            pools.take_visit(cx, now, &mut policies.visits, heard, frame);
            policies.send_visits(cx);
        } else if let Some(heard) = heard {
            finding.hear(cx, now, prefixes, &mut policies.visits, heard);
            // The far end of a new tunnel calls right behind its answer.
            self.find(now);
        }
    }

    /// Has the prefixes, the keys and a gateway's peers follow the roll.
    fn follow_members(&mut self, now: Time) {
        let changed = self.pools.take_changed(&mut self.cx);
        if changed.is_empty() {
            return;
        }
        changed.iter().for_each(|&node| self.prefixes.record_changed(&mut self.cx, now, node));
        changed.iter().filter(|&&it| self.cx.is_vacant(it)).for_each(|&node| self.records.forget(node));
        self.sealing.follow_members(&self.cx, now, &changed);
        if self.pools.has_other_guests(&self.cx) && !self.shutdown.has_begun() {
            self.follow_peers(now);
            self.note_peers(now);
        }
    }

    /// Runs the finder, and adds or removes the peers of its tunnels.
    fn find(&mut self, now: Time) {
        let Self { cx, peers, policies, finding, prefixes, .. } = self;
        let has_changed =
            !self.shutdown.has_begun() && finding.advance(cx, now, peers, prefixes, &mut policies.visits);
        policies.send_visits(cx);
        if has_changed {
            self.follow_peers(now);
            self.note_peers(now);
        }
    }

    fn set_host(&mut self, now: Time, host: Host) {
        if host.config != self.cx.config {
            self.reconfigure(now, host.config);
        }
        let single = host.filter.attached.iter().filter(|it| it.prefix_len() == it.max_prefix_len());
        let addresses = single.chain(&self.cx.config.addresses).map(|it| it.addr());
        self.cx.plane.host_addresses.store(Arc::new(addresses.collect()));
        let filter = host.filter.announcing(&host.record.prefixes);
        self.announce(now, host.record);
        self.peers.set_interfaces(now, &mut self.cx.router, &host.interfaces);
        self.peers.set_lines(&self.cx.router, &host.lines);
        self.prefixes.set_host_filter(&mut self.cx, now, filter);
    }

    fn reconfigure(&mut self, now: Time, config: Arc<Config>) {
        let addresses = config.addresses.iter().map(|address| address.addr()).collect();
        let old = self.cx.plane.snapshot.load_full();
        // New tenants must not meet the rules of the old tags, so bound packets wait for the end of the turn.
        let rules = match config.tenants == self.cx.config.tenants {
            true => old.rules.clone(),
            false => Arc::new(Rulebook { awaits_policy: old.rules.awaits_policy, ..Rulebook::default() }),
        };
        self.cx.plane.snapshot.store(Arc::new(Snapshot { addresses, rules, ..Snapshot::clone(&old) }));
        self.prefixes.reconfigure(&config);
        self.policies.enforce_tenants(&self.cx, &config);
        self.cx.plane.traffic.classes.configure(&config.classes);
        self.cx.config = config;
        self.pools.follow_config(&mut self.cx);
        self.sealing.reconfigure(&self.cx, now);
        self.follow_config(now);
        self.note_peers(now);
    }

    /// Has the policy's part and the state follow a change of the peers.
    fn note_peers(&mut self, now: Time) {
        self.policies.reconfigure(&mut self.cx, now, &self.peers);
        self.peers.remember(&mut self.cx, now);
        self.cx.out.save();
    }

    /// Makes the node's drain and its peers those of the configuration.
    fn follow_config(&mut self, now: Time) {
        self.sla.far_ends.follow_tenants(&self.cx, now, self.policies.is_uninstructed(&self.cx.config));
        self.rules.reconfigure(&self.cx, self.policies.is_uninstructed(&self.cx.config));
        self.drains.enforce(&mut self.cx, now, &self.peers, &mut self.records);
        self.finding.follow_config(&mut self.cx, now);
        self.follow_peers(now);
    }

    fn follow_peers(&mut self, now: Time) {
        let found = self.finding.peers(&self.cx.config);
        let members = self.pools.peers(&self.cx);
        let difference = self.peers.match_config(&mut self.cx, now, found, members);
        if !difference.leaving.is_empty() {
            self.remove_peers(now, &difference.leaving);
        }
        self.peers.add_all(&mut self.cx, now, &self.prefixes, &difference.new);
        self.finding.attach(&mut self.cx, now, &self.peers);
        self.announce_roles(now);
    }

    fn remove_peers(&mut self, now: Time, links: &[LinkId]) {
        links.iter().for_each(|&link| self.cx.router.set_carrier(now, link, false));
        self.publish(now);
        // The goodbyes need the tunnels that are about to go.
        while self.peers.transmit_next(&mut self.cx, now) {}
        // Whoever takes an event may look up the link that it names, so none may outlast its link.
        self.take_events(now);
        links.iter().for_each(|&link| self.peers.remove(now, &mut self.cx.router, link));
        self.take_events(now);
    }

    /// Makes this the node's own record, with the mark of a drain or a stop.
    fn announce(&mut self, now: Time, mut record: Record) {
        record.set_tags(&self.cx.config.tags);
        if let Some(roles) = &mut record.roles {
            roles.rules = Some(self.rules.digest);
            roles.tenants = self.cx.plane.traffic.tenants.rules().digest();
            roles.sealing_run = self.sealing.run();
            roles.drained = self.drains.is_node_drained() || self.shutdown.has_begun();
            roles.drained_tunnels = self.peers.iter().filter(|it| it.1.drained).take(255).count() as u8;
            roles.has_duplicate = self.cx.router.has_duplicate(now);
            // An exit's clients stay through a stop, so that must not hide a drain from them.
            roles.stopping = !self.drains.is_news(now) && self.shutdown.has_begun();
            // A node that has not been told its networks has not given them up. Nor has one that could open no packet for them.
            let is_cut_off = self.sealing.is_cut_off(now);
            if self.cx.config.lacks_its_networks() || is_cut_off {
                (roles.suspended, roles.lost) = (true, None);
            }
            if self.policies.is_uninstructed(&self.cx.config) || is_cut_off {
                record.prefixes.truncate(roles.addresses.into());
            }
        }
        self.sla.wayless.mark(&mut record, &self.host.faults.wayless);
        self.pools.mark(&mut record);
        self.prefixes.announce(&mut self.cx, now, record);
    }

    fn announce_roles(&mut self, now: Time) {
        self.announce(now, self.prefixes.offered().clone());
    }

    fn stop(&mut self, now: Time) {
        if self.shutdown.has_begun() {
            return;
        }
        tracing::info!("stopping: moving transit traffic away first");
        self.prefixes.remember_stop(&mut self.cx, now, &self.restarts);
        self.policies.note_stop(&self.cx, &self.peers);
        self.shutdown.begin(&mut self.cx, now);
        self.announce_roles(now);
        // Packets would wait for the disk if this were left to the end.
        self.peers.remember(&mut self.cx, now);
        self.cx.out.save();
    }

    fn take_events(&mut self, now: Time) {
        let Self { cx, peers, prefixes, restarts, records, pools, .. } = self;
        while let Some(event) = cx.router.poll_event() {
            records.event(cx, now, peers, &event);
            match event {
                Event::Record(node) => {
                    pools.hear(cx, node);
                    prefixes.record_changed(cx, now, node);
                    restarts.record_changed(cx, now, node);
                    self.sealing.record_changed(cx, now, node);
                    self.rules.record_changed(cx, node);
                }
                Event::LinkUp { link, neighbour } => {
                    restarts.pauses.link_up(now, link, neighbour);
                    peers.link_up(cx, now, link);
                    self.shutdown.link_up(link);
                    // Packets wait until each end has the other's table.
                    if !self.startup.is_settled() || restarts.pauses.contains(link) {
                        cx.router.hurry(now, link);
                    }
                    records.link_up(cx, peers, link, neighbour);
                }
                Event::LinkDown { link, neighbour, reason } => {
                    peers.link_down(link);
                    restarts.link_down(cx, now, link, neighbour, reason);
                }
                Event::Route { dest, cause } => {
                    restarts.route_changed(now, dest, cause);
                    let has_come_or_gone = match cx.router.table().next_hop(dest) {
                        Some(_) => cx.routed.insert(dest),
                        None => cx.routed.remove(&dest),
                    };
                    if has_come_or_gone {
                        pools.hear(cx, dest);
                        prefixes.reach_changed(cx, now, dest);
                        self.sla.far_ends.reach_changed(cx, now, dest);
                        restarts.review(cx, now, dest);
                    }
                }
                _ => {}
            }
        }
    }

    fn follow_endpoints(&mut self, now: Time) {
        if self.peers.take_endpoints() {
            self.prefixes.follow_tunnels(&mut self.cx, now, &self.peers, &self.host);
        }
    }

    /// Gives the forwarding plane and the host whatever has changed.
    fn publish(&mut self, now: Time) {
        self.follow_endpoints(now);
        let Self { cx, peers, prefixes, restarts, host, .. } = self;
        prefixes.review(cx, now, peers, host, restarts, self.shutdown.has_begun());
        let tunnels = peers.take_tunnels().map(Arc::new);
        restarts.expire(cx, now).into_iter().for_each(|node| prefixes.give_up(node));
        let old = cx.plane.snapshot.load_full();
        let mut awaited = self.startup.awaited(cx, now);
        // A route that is lost now may come back only to the next run.
        awaited.own |= self.shutdown.has_begun();
        restarts.extend_awaited(cx, now, &mut awaited);
        let awaited = (awaited != *old.awaited).then(|| Arc::new(awaited));
        let refresh = prefixes.refresh(cx, now, restarts, |node| self.sealing.is_unanswered(now, node));
        let prefix_table = refresh.has_new_table.then(|| {
            self.records.prefixes_changed(cx, now, peers, prefixes.directory(), &refresh.changes);
            Arc::new(prefixes.directory().table().clone())
        });
        self.sla.far_ends.publish(cx, now, prefixes, &refresh.changes);
        let keys = self.sealing.take_keyring(now);
        let rules = self.rules.advance(cx, now, prefixes.directory(), restarts);
        let version = Some(cx.router.table_version());
        if version != self.published_version
            || prefix_table.is_some()
            || tunnels.is_some()
            || awaited.is_some()
            || keys.is_some()
            || rules.is_some()
        {
            self.published_version = version;
            let awaited = awaited.unwrap_or_else(|| old.awaited.clone());
            let mut table = cx.router.table().clone();
            awaited.paused.iter().for_each(|&link| table.close_to_waypoints(link));
            awaited.back.iter().for_each(|&link| table.lead_to_neighbour(link));
            // The daemon that comes back has none of our sessions. One that is only drained keeps them through a cut.
            let is_away = |&&node: &&NodeId| {
                awaited.held.contains(&node) || table.next_hop(node).is_none() && restarts.is_restarting(node)
            };
            awaited.nodes.iter().filter(is_away).for_each(|&node| cx.plane.traffic.sessions.end_with(node));
            cx.plane.snapshot.store(Arc::new(Snapshot {
                table,
                prefixes: prefix_table.unwrap_or_else(|| old.prefixes.clone()),
                rules: rules.unwrap_or_else(|| old.rules.clone()),
                tunnels: tunnels.unwrap_or_else(|| old.tunnels.clone()),
                addresses: old.addresses.clone(),
                tcp_mtu: Snapshot::tcp_mtu(&cx.config),
                keys: keys.or_else(|| old.keys.clone()),
                awaited,
            }));
        }
        host.change_routes(&mut cx.out, refresh.changes);
    }

    /// Lets the plane go on by its snapshot for as long as the core would keep its epochs without a turn. On a late host that
    /// includes the grace, as far as it will last. Drops would pass for the tunnels' loss, and so bring yet more work.
    fn vouch(&self, now: Time) {
        let router = &self.cx.router;
        self.cx.plane.set_late(router.lateness(now) > Span::ZERO);
        self.cx.plane.vouch(now + router.lateness(now).min(router.lateness(now + STANDS_IN_FOR)));
    }

    /// Does what comes after the core's packets have left.
    fn end_turn(&mut self, now: Time) {
        if self.shutdown.has_said_goodbye() {
            return self.exit_if_done(now);
        }
        if self.restarts.pauses.greetings_sent() {
            self.publish(now);
            self.vouch(now);
        }
        self.census.poll(&mut self.cx, now, &self.peers, self.prefixes.forgotten());
        self.take_events(now);
        self.records.end_turn(&mut self.cx, now, &self.peers, self.drains.is_node_drained());
        if self.sla.tend(&self.cx, now) {
            self.review_offer();
            if self.sla.wayless.review(&self.cx, now, &self.host.faults)
                || self.cx.router.has_duplicate(now) != self.cx.has_duplicate(self.cx.config.id)
            {
                self.announce_roles(now);
            }
            let troubles = self.records.take_host_troubles();
            self.sla.update(&mut self.cx, now, (&self.peers, &self.prefixes), &self.host.guards, troubles);
        }
        for (client, request) in std::mem::take(&mut self.requests) {
            self.take_request(now, client, request);
        }
        if now >= self.next_save {
            self.next_save = now + SAVE_EVERY;
            self.save(now, false);
        }
    }

    fn save(&mut self, now: Time, is_last: bool) {
        self.pools.remember(&mut self.cx);
        self.peers.remember(&mut self.cx, now);
        self.prefixes.remember_connections(&mut self.cx, is_last);
        self.cx.out.save();
    }

    fn exit_if_done(&mut self, now: Time) {
        let Some(handover) = self.shutdown.finish(&self.cx, now, &self.peers) else { return };
        self.prefixes.remember_connections(&mut self.cx, true);
        self.records.stop(&mut self.cx, now, &self.peers, self.drains.is_node_drained());
        let troubles = self.records.take_host_troubles();
        self.sla.update(&mut self.cx, now, (&self.peers, &self.prefixes), &self.host.guards, troubles);
        self.cx.out.save();
        let (device_drops, open_gap_us) = (self.records.device_drops(), self.sla.open_gap.0);
        let sealing = self.sealing.hand_over();
        let handover = self.policies.hand_over(Handover { device_drops, open_gap_us, sealing, ..handover });
        self.cx
            .out
            .push(Output::Exit(Handover { restarting: self.restarts.restarting(), ..handover }.encode()));
    }
}

/// Clients' requests, and other nodes' errands.
impl Node {
    fn view(&self) -> View<'_> {
        let Self {
            cx, peers, prefixes, policies, sealing, finding, rules, pools, host, records, sla, ..
        } = self;
        View {
            cx,
            peers,
            prefixes,
            policies,
            sealing,
            finding,
            rules,
            pools,
            host,
            records,
            sla,
            is_drained: self.drains.is_node_drained(),
        }
    }

    fn take_request(&mut self, now: Time, client: ClientId, request: Request) {
        let answer = match request {
            Request::Map { local: false, flows } => {
                self.census.add(client, flows);
                return self.census.poll(&mut self.cx, now, &self.peers, self.prefixes.forgotten());
            }
            Request::Why { destination, local: false, sender } => {
                match self.view().question(now, &destination, &sender) {
                    Ok(question) => {
                        self.whys.add(now, client, question);
                        return self.poll_whys(now);
                    }
                    Err(why) => Answer::refused(why),
                }
            }
            Request::Errand { node: Some(node), errand } if NodeId(node) != self.cx.config.id => {
                return self.errands.send(&mut self.cx, now, client, NodeId(node), &errand);
            }
            Request::Errand { errand, .. } => return self.do_errand(now, Asker::Client(client), errand),
            Request::Drain { peer } => self.drain(now, peer.as_deref(), Wish::Drain),
            Request::Undrain { peer, ticket } => {
                let wish = ticket.map_or(Wish::Undrain, |ticket| Wish::TakeBack { ticket });
                self.drain(now, peer.as_deref(), wish)
            }
            Request::Forget { node } => self.forget(now, node.trim()).unwrap_or_else(Answer::refused),
            Request::Leave => match self.pools.leave(&mut self.cx, now, client) {
                Ok(()) => return self.announce_roles(now),
                Err(why) => Answer::refused(why),
            },
            Request::Reload => {
                self.prefixes.hurry();
                self.publish(now);
                Answer::Reloaded(Reloaded { changes: Vec::new() })
            }
            question => self.read(now, &question),
        };
        self.cx.out.answer(client, answer);
    }

    fn poll_whys(&mut self, now: Time) {
        for pending in self.whys.poll(&mut self.cx, now, &mut self.rules) {
            let answer = self.view().explain_traced(now, &pending);
            self.cx.out.answer(pending.client, answer);
        }
    }

    fn drain(&mut self, now: Time, peer: Option<&str>, wish: Wish) -> Answer {
        let outcome = self.drains.request(&mut self.cx, now, &mut self.peers, &mut self.records, peer, wish);
        self.announce_roles(now);
        self.review_offer();
        outcome.map_or_else(Answer::refused, Answer::Drained)
    }

    /// A daemon that is starting or stopping lacks routes to the other gateways for reasons of its own.
    fn review_offer(&mut self) {
        if !self.drains.is_node_drained() || self.startup.is_settled() && !self.shutdown.has_begun() {
            self.drains.review_offer(&mut self.cx, self.prefixes.directory());
        }
    }

    fn forget(&mut self, now: Time, what: &str) -> Result<Answer, String> {
        let prefixes = self.prefixes.forget(&mut self.cx, now, &self.host, what)?;
        self.publish(now);
        self.sla.far_ends.forget(&prefixes);
        Ok(Answer::Forgotten(self.prefixes.lift_guards(&mut self.cx, &mut self.host, what, prefixes)))
    }

    fn do_errand(&mut self, now: Time, asker: Asker, errand: Errand) {
        let answer = match errand {
            Errand::Recall(recall) => {
                self.records.read_gauges(&mut self.cx, now, &self.peers, self.drains.is_node_drained());
                let present = self.view().present(now, &recall.traffic);
                let about = HistoryQuestion::Recall(recall, present.into());
                return self
                    .cx
                    .out
                    .push(Output::QueryHistory(HistoryQuery { asker: Some(asker), about }.into()));
            }
            Errand::Sla { question, bytes } => {
                let site = self.sla.far_ends.site(&self.cx, self.cx.config.id);
                let Some(answer) = FleetRecords::ask(&mut self.cx, asker, site, question, bytes) else {
                    return;
                };
                answer
            }
            Errand::KeepRecords => {
                let Some(refusal) = self.sla.fleet.keep(&mut self.cx, now, &self.sla.far_ends, asker) else {
                    return;
                };
                refusal
            }
            Errand::Measure { link, up_to_mbit: mbit } | Errand::Rehearse { link, mbit } => {
                let test =
                    if matches!(errand, Errand::Rehearse { .. }) { Test::Rehearsal } else { Test::Survey };
                let Err(why) = self.errands.measurements.add(LinkId(link), test, mbit, asker) else { return };
                Answer::refused(why)
            }
            Errand::Links { peer } => self
                .peers
                .links_called(&self.cx.router, peer.trim())
                .map_or_else(Answer::refused, Answer::Links),
            Errand::Losses { since_ms } => {
                Answer::Losses(self.sla.losses.within(&self.cx, now, Span::millis(since_ms.into())))
            }
            Errand::Senders { link, limit } => Answer::Senders(self.view().senders(now, link, limit)),
            Errand::Heirs { node } => Answer::Heirs(self.view().heirs(now, NodeId(node))),
            Errand::Entering { since_ms } => {
                Answer::Entering(self.view().entering(now, Span::millis(since_ms.into())))
            }
            Errand::Parallel { link } => Answer::Parallel(self.view().parallel_name(LinkId(link))),
            Errand::Distrust => Answer::Distrust(self.view().distrust()),
            Errand::Replies => Answer::Replies(self.view().replies(now)),
            Errand::Policy => Answer::PolicyStatus(self.policies.status(now, &self.peers)),
            Errand::Carried => Answer::Carried(Carried { networks: self.cx.config.carried.clone() }),
            Errand::Underlay => Answer::Underlay(self.view().underlay()),
            Errand::Wrapped => self.view().wrapped(now).map_or_else(Answer::refused, Answer::Wrapped),
            Errand::Advice { measure } => {
                let advice = self.finding.advice(now, &self.cx.config, &self.peers, measure);
                advice.map_or_else(Answer::refused, Answer::Advice)
            }
            Errand::Constraints => Answer::Constraints(self.view().constraints()),
            Errand::SeenAt => Answer::SeenAt(asker.node().and_then(|it| seen_at(&self.cx, &self.peers, it))),
            Errand::Meet { address, time } => Answer::SeenAt(
                asker
                    .node()
                    .and_then(|far| self.finding.meet(&mut self.cx, now, &self.peers, far, (address, time))),
            ),
            Errand::Roll { pool, from, since } => Answer::Roll(self.pools.page(&self.cx, &pool, from, since)),
            Errand::Names { names } => Answer::Names(self.pools.names_in_use(&self.cx, &names)),
            Errand::Seats { ids } => {
                Answer::Seats(self.cx.roll.iter().flat_map(|it| it.seats_of(&ids)).collect())
            }
            Errand::Known => Answer::Known(self.view().known_ids()),
            Errand::Suspects => Answer::Suspects(self.view().suspects()),
            Errand::Turn { drain, seconds } => {
                Answer::Turn(self.errands.take_turn(now, drain, Span::secs(seconds.into())))
            }
        };
        tell(&mut self.cx, now, asker, answer);
    }
}
