//! What the node writes down: the history, the logs, and the last changes of each route. No decision depends on any of it.

mod addresses;
mod event_log;
mod far_ends;
mod fleet;
mod gauges;
mod late_turns;
mod losses;
mod networks;
mod observed;
mod overloads;
mod recent;
mod recorder;
mod row_names;
mod sla;
mod tenant_edits;
mod wayless;

use std::collections::BTreeSet;

use ipnet::IpNet;
use neap_api::control::errand::Traffic;
use neap_api::control::history;
use neap_api::control::sla::Reason;
use neap_core::{Cause, Event, LinkId, NodeId, Time};
use neap_history::{Draft, Present};
use neap_packet::{Change, Directory};

use self::event_log::{Circumstances, EventLog};
pub use self::fleet::FleetRecords;
use self::gauges::Gauges;
use self::observed::Observed;
pub use self::observed::flow_ends;
use self::recent::Recent;
pub use self::recent::RouteChange;
use self::recorder::Recorder;
pub use self::sla::Sla;
use crate::context::Context;
use crate::interface::Output;
use crate::peers::Peers;

pub struct Records {
    log: EventLog,
    recorder: Recorder,
    gauges: Gauges,
    recent: Recent,
}

impl Records {
    /// `device_drops` is the device's count when the last run handed it over.
    pub fn new(cx: &Context, now: Time, peers: &Peers, device_drops: Option<u64>) -> Self {
        Self {
            log: EventLog::default(),
            recorder: Recorder::new(Observed::new(cx, now, peers)),
            gauges: Gauges::new(now, device_drops),
            recent: Recent::default(),
        }
    }

    pub fn event(&mut self, cx: &mut Context, now: Time, peers: &Peers, event: &Event) {
        let had_traffic = matches!(*event, Event::Route { dest, .. } if cx.plane.traffic.is_busy(dest));
        let retold = self.recorder.as_told(Observed::new(cx, now, peers), event);
        self.log.event(cx, now, peers, event, Circumstances { had_traffic, evaded: retold.is_some() });
        let event = retold.as_ref().unwrap_or(event);
        // Members join and leave all day, which is nothing that has happened to a route or a tunnel.
        match *event {
            Event::Route { dest, .. } if cx.is_vacant(dest) => return self.forget(dest),
            Event::LinkDown { neighbour, .. } if cx.is_vacant(neighbour) => {}
            Event::LinkUp { link, neighbour }
                if cx.pool_of(neighbour).is_some() && peers.get(link).downs == 0 => {}
            _ => self.recorder.event(Observed::new(cx, now, peers), event),
        }
        let table = cx.router.table();
        let next_hop = |dest| Some(table.port(table.next_hop(dest)?)?.neighbour);
        match *event {
            Event::Detour { dest, cause, ref left, ref joined } => {
                let (next_hop, paths) = (next_hop(dest), Some([left.clone(), joined.clone()].into()));
                self.recent.note(dest, RouteChange { at: now, cause, traffic: true, next_hop, paths });
            }
            Event::Route { dest, cause } => {
                let next_hop = next_hop(dest).filter(|_| cause != Cause::Lost);
                self.recent
                    .note(dest, RouteChange { at: now, cause, traffic: had_traffic, next_hop, paths: None });
            }
            _ => {}
        }
    }

    /// The next holder of a pool's id begins with no past.
    pub fn forget(&mut self, node: NodeId) {
        self.recorder.forget(node);
        self.recent.forget(node);
    }

    pub fn node_drained(&mut self, cx: &mut Context, now: Time, peers: &Peers, drained: bool) {
        self.log.drain(cx, drained, None);
        self.recorder.note_node(Observed::new(cx, now, peers), history::Event::Drain { drained });
    }

    /// The change log names a tunnel by its neighbour's id, so its line may have to wait until the link is up.
    pub fn tunnel_drained(
        &mut self,
        cx: &mut Context,
        now: Time,
        peers: &mut Peers,
        link: LinkId,
        drained: bool,
    ) {
        self.recorder.note_tunnel(Observed::new(cx, now, peers), link, history::Event::Drain { drained });
        match cx.router.last_neighbour(link) {
            Some(neighbour) => self.log.drain(cx, drained, Some((neighbour, &peers.get(link).name))),
            None => _ = peers.replace_unlogged_undrain(&mut cx.out, link, !drained),
        }
    }

    /// Gives the change log an undrain that has waited for the link to come up.
    pub fn link_up(&mut self, cx: &mut Context, peers: &mut Peers, link: LinkId, neighbour: NodeId) {
        if peers.replace_unlogged_undrain(&mut cx.out, link, false) {
            self.log.drain(cx, false, Some((neighbour, &peers.get(link).name)));
        }
    }

    /// The directory has a table with these changes, which the forwarding plane has yet to get.
    pub fn prefixes_changed(
        &mut self,
        cx: &Context,
        now: Time,
        peers: &Peers,
        directory: &Directory,
        changes: &[(IpNet, Change)],
    ) {
        // The last run's prefixes all begin as unreachable, which is no change of server.
        let changes =
            changes.iter().filter(|&&(_, change)| now > cx.started || change != Change::Unreachable);
        let changed: Vec<_> = changes.map(|&(prefix, _)| (prefix, directory.is_shared(prefix))).collect();
        let old = &cx.plane.snapshot.load().prefixes;
        self.recorder.note_servers(Observed::new(cx, now, peers), &changed, [old, directory.table()]);
    }

    pub fn end_turn(&mut self, cx: &mut Context, now: Time, peers: &Peers, is_drained: bool) {
        self.log.end_turn(cx, now);
        let batch = self.recorder.tend(Observed::new(cx, now, peers));
        if !batch.is_empty() {
            cx.out.push(Output::History(batch));
        }
        if self.gauges.are_due(now) {
            self.read_gauges(cx, now, peers, is_drained);
        }
    }

    /// Brings the history's readings up to this moment.
    pub fn read_gauges(&mut self, cx: &mut Context, now: Time, peers: &Peers, is_drained: bool) {
        let (host, tunnels) = self.gauges.read(cx, now, peers, is_drained);
        cx.out.push(Output::Readings(host, tunnels));
    }

    pub fn stop(&mut self, cx: &mut Context, now: Time, peers: &Peers, is_drained: bool) {
        self.read_gauges(cx, now, peers, is_drained);
        let batch = self.recorder.stop(Observed::new(cx, now, peers));
        cx.out.push(Output::History(batch));
    }

    /// What may have befallen packets in the device since the last call, unmeasured.
    pub fn take_host_troubles(&mut self) -> BTreeSet<Reason> {
        std::mem::take(&mut self.gauges.troubles)
    }

    /// Nothing tells which site they were for.
    pub fn add_seal_drops(&mut self, packets: u64) {
        self.gauges.seal_drops += packets;
        self.gauges.troubles.extend((packets > 0).then_some(Reason::Refused));
    }

    pub fn device_drops(&self) -> Option<u64> {
        self.gauges.device_drops
    }

    pub fn history_refused(&mut self, batch: Vec<Draft>) {
        self.recorder.take_back(batch);
    }

    /// The latest first.
    pub fn recent_changes(&self, dest: NodeId) -> impl Iterator<Item = &RouteChange> {
        self.recent.of(dest)
    }

    /// What bears on this traffic and has yet to be handed to the history.
    pub fn pending(&self, traffic: &Traffic) -> Present {
        let mut present = Present {
            has_just_changed: self.recorder.holds_change_for(traffic),
            left_out: self.recorder.left_out(),
            ..Present::default()
        };
        if let Traffic::ToPrefix(address) = *traffic {
            present.unserved = self.recorder.servers.unknown(address);
            present.keepers = self.recorder.servers.keepers(address.addr());
        }
        present
    }
}
