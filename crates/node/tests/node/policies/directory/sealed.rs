//! Fleets that seal from end to end. Their tunnels are interfaces, so a wire shows and takes all that a relay could.

use std::cell::{Cell, RefCell};
use std::rc::Rc;

use neap_api::control::sealing::{SealingStatus, Session};
use neap_cli::check::Verdict;
use neap_config::keys::PrivateKey;
use neap_config::policy::Policy;
use neap_core::Span;
use neap_core::wire::PolicyFrame;
use neap_io::memory::Datagram;
use neap_packet::DataPacket;

use super::{Fleet, tunnel};
use crate::network::{Network, StreamId};

/// From 1 to 4, the way by 2 is the shorter.
const DIAMOND: [(usize, usize, u64); 4] = [(1, 2, 10), (2, 4, 10), (1, 3, 15), (3, 4, 15)];
const ROUND_TRIP: Span = Span::millis(40);
/// Noise on the wires, and the steps in which a stream sends.
const SLACK: Span = Span::millis(5);
const STRICT_AFTER: Span = Span::secs(20);

/// Whether it is data whose payload can be read. A stream's payloads are nearly all zeros, and so is only padding.
fn is_readable(Datagram { bytes, .. }: &Datagram) -> bool {
    (0x80..0xf4).contains(&bytes[0]) && bytes[6..8] != [0; 2] && bytes.windows(40).any(|it| it == [0; 40])
}

fn is_sealed(datagram: &mut Datagram) -> bool {
    DataPacket::parse(&mut datagram.bytes).is_ok_and(|it| it.header.is_sealed)
}

struct Sealed {
    fleet: Fleet,
    /// How many payloads have been readable on any wire.
    readable: Rc<Cell<usize>>,
}

impl Sealed {
    /// No daemon runs yet.
    fn new(nodes: usize, tunnels: &[(usize, usize, u64)], policy: &str) -> Self {
        let mut network = Network::new(nodes, &Vec::from_iter(tunnels.iter().map(|it| (it.0, it.1))));
        let readable = Rc::new(Cell::new(0));
        for (from, to, ms) in tunnels.iter().flat_map(|&(a, b, ms)| [(a, b, ms), (b, a, ms)]) {
            let readable = readable.clone();
            network.wire(from, to).delay = Span::millis(ms);
            network.wire(from, to).repeat_if(move |it| {
                readable.set(readable.get() + usize::from(is_readable(it)));
                false
            });
        }
        let inventory = "networks = ['10.9.0.0/24', 'fd00:9::/64']\ninterface = 'to{id}'\n".into();
        let signing = format!("key = 'a'\n{policy}");
        let mut fleet =
            Fleet { network, desk: tempfile::tempdir().unwrap(), inventory, signing, format: None };
        fleet.signer("a");
        for node in 1..=nodes {
            fleet.add_node(node);
            fleet.hide(node);
        }
        tunnels.iter().for_each(|&(a, b, _)| fleet.inventory += &tunnel(a, b));
        Self { fleet, readable }
    }

    fn start(mut self, nodes: usize) -> Self {
        self.fleet.start_up(nodes);
        self.fleet.network.run_for(Span::secs(1));
        self
    }

    fn diamond(policy: &str) -> Self {
        Self::new(4, &DIAMOND, policy).start(4)
    }

    fn set_sealed(&mut self, is_sealed: bool) {
        self.fleet.signing = format!("key = 'a'\nsealed = {is_sealed}");
    }

    fn reload_file(&mut self, node: usize) {
        self.fleet.copy_file(node);
        self.fleet.network.reload(node);
    }

    fn stream(&mut self, from: usize, to: usize) -> StreamId {
        self.fleet.network.stream(from, to, 100)
    }

    /// Streams both ways, whose payloads are long enough to be noticed.
    fn between(&mut self, a: usize, b: usize) -> [StreamId; 4] {
        let streams = self.fleet.network.streams_between(a, b);
        streams.iter().for_each(|&it| self.fleet.network[it].size = 100);
        streams
    }

    /// The key alone is revoked, so the node's interfaces stay up, and only the sessions can stop its packets.
    fn revoke_key_of(&mut self, node: usize) -> Policy {
        let [old, new] =
            [self.fleet.network[node].key.public, PrivateKey::new([44; 32]).public].map(|it| it.to_string());
        self.fleet.inventory = self.fleet.inventory.replace(&old, &new);
        self.fleet.signing += &format!("\nrevoked_keys = ['{old}']");
        self.fleet.write()
    }

    fn status(&self, node: usize) -> SealingStatus {
        self.fleet.network.status(node).sealing.unwrap()
    }

    #[track_caller]
    fn loses_nothing(&mut self, streams: &[StreamId]) {
        let network = &mut self.fleet.network;
        assert_eq!(network.lost(streams), 0, "{}", network.losses(streams));
    }

    /// How many payloads can be read in the next second.
    fn readable_now(&mut self) -> usize {
        self.fleet.network.run_for(ROUND_TRIP);
        self.readable.set(0);
        self.fleet.network.run_for(Span::secs(1));
        self.readable.get()
    }

    /// Keeps the datagrams that `picks` from the wire, which goes on carrying them.
    fn record(
        &mut self,
        from: usize,
        to: usize,
        picks: fn(&mut Datagram) -> bool,
    ) -> Rc<RefCell<Vec<Vec<u8>>>> {
        let recorded = Rc::new(RefCell::new(Vec::new()));
        let kept = recorded.clone();
        self.fleet
            .network
            .wire(from, to)
            .alter(move |it| kept.borrow_mut().extend(picks(it).then(|| it.bytes.clone())));
        recorded
    }

    /// Has the relay send the recorded datagrams again, with the tag of the link's present epoch, in the place of sealed ones.
    fn replay(&mut self, from: usize, to: usize, recorded: &RefCell<Vec<Vec<u8>>>) {
        let mut recorded = recorded.take().into_iter();
        assert!(recorded.len() > 100);
        self.fleet.network.wire(from, to).alter(move |it| {
            if is_sealed(it)
                && let Some(mut old) = recorded.next()
            {
                old[2..4].copy_from_slice(&it.bytes[2..4]);
                it.bytes = old;
            }
        });
    }
}

#[test]
fn no_relay_can_read_a_payload_and_a_first_packet_waits_one_round_trip() {
    let mut plain = Sealed::diamond("sealed = false");
    plain.stream(1, 4);
    assert!(plain.readable_now() > 100 && plain.fleet.network.status(1).sealing.is_none());

    let mut sealed = Sealed::diamond("sealed = true");
    let handshakes = |it: &Sealed| {
        [1, 2, 3, 4].map(|node| it.fleet.network.status(node).counters.sealing.sealing_handshakes)
    };
    assert_eq!(handshakes(&sealed), [0; 4]);
    assert_eq!(sealed.fleet.network.why(1, "node4").unwrap().sealing, Some(Session::Idle));
    let out = sealed.stream(1, 4);
    sealed.loses_nothing(&[out]);
    let back = sealed.stream(4, 1);
    sealed.loses_nothing(&[out, back]);
    let network = &mut sealed.fleet.network;
    assert!(network[out].longest_wait() < ROUND_TRIP + SLACK && network[back].longest_wait() < SLACK);
    assert_eq!(network[out].overtaken, 0);
    assert!(matches!(network.why(1, "node4").unwrap().sealing, Some(Session::Agreed { .. })));
    assert_eq!(sealed.status(1).sessions, 1);
    assert_eq!((handshakes(&sealed), sealed.readable.get()), ([1, 0, 0, 1], 0));
}

#[test]
fn keys_are_replaced_without_a_wait() {
    let mut sealed = Sealed::new(4, &DIAMOND, "sealed = true");
    sealed.fleet.set(1, "config.rekey_seconds = 1");
    let mut sealed = sealed.start(4);
    sealed.stream(1, 4);
    sealed.fleet.network.run_for(Span::secs(3));
    let streams = sealed.between(1, 4);
    sealed.fleet.network.run_for(Span::secs(10));
    sealed.loses_nothing(&streams);
    let network = &sealed.fleet.network;
    assert!(streams.iter().all(|&it| network[it].longest_wait() < SLACK));
    assert!(network.status(4).counters.sealing.sealing_handshakes > 12);
}

#[test]
fn a_relay_that_alters_packets_is_left_even_if_it_spoils_the_first_handshake() {
    // These are a byte of the tag or MAC, one of the payload, and the flow's hash in the header.
    for (is_from_the_start, place) in [(true, usize::MAX), (false, 60), (false, 10)] {
        let mut sealed = Sealed::diamond("sealed = true");
        let stream = sealed.stream(1, 4);
        (!is_from_the_start).then(|| sealed.loses_nothing(&[stream]));
        let network = &mut sealed.fleet.network;
        network.run_for(if is_from_the_start { Span::ZERO } else { ROUND_TRIP });
        let (began, sent) = (network.now, network[stream].sent.len());
        for to in [1, 4] {
            network.wire(2, to).alter(move |it| {
                let place = place.min(it.bytes.len() - 1);
                it.bytes[place] ^= u8::from(DataPacket::parse(&mut it.bytes).is_ok());
            });
        }
        network.until("the stream flows again", |it| it[stream].arrived_since(sent).count() > 50);
        assert!(network.now - began < Span::secs(10), "{:?}", network.now - began);
        assert!(network[stream].arrived_since(sent).all(|it| it.delay >= Span::millis(30)));
        assert!(network.status(4).counters.data.unopened_drops > 0);
    }
}

#[test]
fn a_first_handshake_finds_the_one_path_of_five_on_which_no_relay_drops_it() {
    let tunnels = Vec::from_iter((3..=7).flat_map(|relay| [(1, relay, relay as u64), (relay, 2, 10)]));
    let mut sealed = Sealed::new(7, &tunnels, "sealed = true").start(7);
    for (relay, end) in (3..7).flat_map(|relay| [(relay, 1), (relay, 2)]) {
        sealed.fleet.network.wire(relay, end).drop_if(|it| DataPacket::parse(&mut it.bytes.clone()).is_ok());
    }
    sealed.stream(1, 2);
    sealed.fleet.network.run_for(Span::secs(3));
    assert_eq!([1, 2].map(|node| sealed.status(node).sessions), [1, 1]);
}

#[test]
fn what_a_relay_replays_is_not_delivered_whatever_has_become_of_the_egress() {
    let fates: [fn(&mut Fleet); 4] = [
        |_| {},
        |it| it.network.restart(4),
        |it| {
            it.network.crash(4);
            it.returns(4);
        },
        |it| {
            it.network.restart(4);
            it.network.crash(4);
            it.erase_disk(4);
            it.returns(4);
        },
    ];
    for fate in fates {
        let mut sealed = Sealed::diamond("sealed = true");
        // The stream fails the test if a packet arrives twice.
        let (stream, recorded) = (sealed.stream(1, 4), sealed.record(2, 4, is_sealed));
        sealed.fleet.network.run_for(Span::secs(1));
        fate(&mut sealed.fleet);
        sealed.fleet.network.until_way_is(1, 2, 4);
        sealed.fleet.network.until_nothing_is_lost(&[stream]);
        let refused =
            |it: &Network| Some(it.status(4).counters.data).map(|it| it.replay_drops + it.unopened_drops);
        let before = refused(&sealed.fleet.network).unwrap();
        sealed.replay(2, 4, &recorded);
        sealed.fleet.network.until("the replays are refused", |it| refused(it).unwrap() > before + 100);
        sealed.fleet.network.until_nothing_is_lost(&[stream]);
    }
}

#[test]
fn a_stolen_node_can_use_neither_anothers_address_nor_its_name() {
    let mut sealed = Sealed::diamond("sealed = true");
    let (honest, forged) = (sealed.stream(1, 4), sealed.stream(3, 4));
    let network = &mut sealed.fleet.network;
    network[forged].source = "10.9.0.1".parse().unwrap();
    network.run_for(Span::secs(2));
    assert!(network.status(4).counters.data.source_drops > 0);
    // It says that it only relays the packets, for node 1.
    network.wire(3, 4).alter(|it| {
        if is_sealed(it) && it.bytes[8] == 1 {
            it.bytes[8] = 2;
            it.bytes.splice(11..11, [0, 1]);
        }
    });
    network.run_for(Span::secs(6));
    assert!(network[forged].arrived.is_empty() && network.status(4).counters.data.unopened_drops > 100);
    sealed.loses_nothing(&[honest]);
}

#[test]
fn nothing_is_sealed_to_a_node_for_a_network_that_the_policy_gives_to_another() {
    let mut sealed = Sealed::new(4, &DIAMOND, "sealed = true");
    sealed.fleet.set(4, "config.announce = ['10.44.0.0/24']");
    let mut sealed = sealed.start(4);
    let network = &mut sealed.fleet.network;
    network.configure(2, "announce = ['10.44.0.0/24', '10.44.0.0/25']");
    network.reload(2);
    network.run_for(Span::secs(1));
    let [_, stream] = ["10.44.0.7", "10.44.0.200"].map(|it| network.stream_to(1, 4, it));
    sealed.loses_nothing(&[stream]);
    sealed.fleet.network.crash(4);
    sealed.fleet.network.run_for(Span::secs(12));
    assert_eq!(sealed.fleet.network.status(2).counters.sealing.sealing_handshakes, 0);
}

#[test]
fn an_orderly_restart_of_either_end_a_relay_or_both_ends_loses_nothing() {
    let mut sealed = Sealed::diamond("sealed = true");
    let streams = sealed.between(1, 4);
    for nodes in [&[4][..], &[1], &[2], &[1, 4], &[4]] {
        let network = &mut sealed.fleet.network;
        network.run_for(Span::secs(3));
        nodes.iter().for_each(|&node| network.begin_stop(node));
        nodes.iter().for_each(|&node| network.restart(node));
        sealed.loses_nothing(&streams);
        assert_eq!(sealed.fleet.network.status(nodes[0]).counters.sealing.sealing_handshakes, 0);
    }
    assert_eq!(sealed.readable.get(), 0);
}

#[test]
fn an_egress_that_has_crashed_is_usable_a_round_trip_later_than_without_sealing_even_for_a_rare_sender() {
    for has_lost_its_disk in [false, true] {
        let [plain, sealed] = ["sealed = false", "sealed = true"].map(|policy| {
            let mut it = Sealed::diamond(policy);
            let (busy, rare) = (it.stream(1, 4), it.stream(3, 4));
            let fleet = &mut it.fleet;
            fleet.network[rare].every = Span::secs(10);
            fleet.network.run_for(Span::secs(1));
            fleet.network.crash(4);
            has_lost_its_disk.then(|| fleet.erase_disk(4));
            let (began, sent) = (fleet.network.now, fleet.network[busy].sent.len());
            fleet.network.start(4);
            fleet.network.until("it is back", |it| it[busy].arrived_since(sent).count() > 0);
            let took = fleet.network.now - began;
            fleet.network.run_for(Span::secs(10));
            assert_eq!(fleet.network[rare].arrived.len(), 2);
            took
        });
        assert!(sealed < plain + ROUND_TRIP * 2 + SLACK, "{sealed:?} against {plain:?}");
    }
}

#[test]
fn a_move_to_another_gateway_loses_nothing_and_only_a_thin_flow_waits_for_its_key() {
    // Round the drained gateway, the other is 20 ms further away, and its round trip is 60 ms.
    for (every, wait) in [(Span::millis(2), Span::millis(20)), (Span::millis(100), Span::millis(80))] {
        let network = &mut two_gateways().fleet.network;
        let stream = network.stream_to(1, 4, SHARED);
        network[stream].every = every;
        network.run_for(Span::secs(5));
        let sent = network[stream].sent.len();
        network.drain(2, None);
        network.until("the other one serves", |it| it[stream].arrived_since(sent).count() > 20);
        let arrived = &network[stream].arrived;
        assert_eq!(arrived.len(), arrived.last_key_value().unwrap().0 + 1);
        let slowest =
            network[stream].arrived_since(sent).map(|it| it.delay).max().unwrap() - Span::millis(10);
        assert!((wait..wait + SLACK).contains(&slowest), "{slowest:?}");
    }
}

/// Nodes 2 and 4 announce the network of this address, and 2 is the nearer to 1.
const SHARED: &str = "10.44.0.7";

fn two_gateways() -> Sealed {
    let mut sealed = Sealed::new(4, &DIAMOND, "sealed = true");
    [2, 4].into_iter().for_each(|node| sealed.fleet.set(node, "config.announce = ['10.44.0.0/24']"));
    let mut sealed = sealed.start(4);
    sealed.fleet.network.until("the nearer one serves", |it| it.server_of(1, SHARED) == 2);
    sealed
}

#[test]
fn a_gateway_whose_key_the_directory_lacks_offers_no_network_until_it_has_that() {
    let Sealed { mut fleet, .. } = two_gateways();
    fleet.network.crash(2);
    fleet.rotate(2, 44);
    fleet.network.start(2);
    fleet.network.run_for(Span::secs(10));
    assert_eq!(fleet.network.server_of(1, SHARED), 4);

    fleet.applied("");
    fleet.network.until("it serves again", |it| it.server_of(1, SHARED) == 2);
}

#[test]
fn a_gateway_that_answers_no_call_is_left_before_a_packet_is_lost() {
    let mut sealed = two_gateways();
    let network = &mut sealed.fleet.network;
    for from in [1, 4] {
        network.wire(from, 2).drop_if(|it| (0x80..0xf4).contains(&it.bytes[0]) && it.bytes[6..8] == [0, 2]);
    }
    let stream = network.stream_to(1, 4, SHARED);
    network.run_for(Span::secs(10));
    sealed.loses_nothing(&[stream]);
}

#[test]
fn a_fleet_of_the_first_format_takes_up_sealing_by_one_apply_and_no_packet_waits() {
    let mut sealed = Sealed::new(4, &DIAMOND, "");
    // The first format has no keys beside interfaces.
    let keyed = sealed.fleet.inventory.clone();
    let keyless = String::from_iter(keyed.split_inclusive('\n').filter(|it| !it.starts_with("public_key")));
    (sealed.fleet.inventory, sealed.fleet.format) = (keyless.clone(), Some(1));
    let mut sealed = sealed.start(4);
    let streams = sealed.between(1, 4);
    assert!(sealed.readable_now() > 100);

    (sealed.fleet.inventory, sealed.fleet.format) = (keyed, Some(2));
    sealed.set_sealed(true);
    assert!(sealed.fleet.applied("").changes.contains(&"seals from end to end".into()));
    assert_eq!(sealed.readable_now(), 0);
    assert!((1..=4).all(|node| sealed.status(node).strict));
    assert!(!sealed.status(4).by_file);
    (1..=4).for_each(|node| sealed.reload_file(node));
    assert!(sealed.status(4).by_file);
    sealed.loses_nothing(&streams);
    let network = &sealed.fleet.network;
    assert!(streams.iter().all(|&it| network[it].longest_wait() < SLACK));

    (sealed.fleet.inventory, sealed.fleet.format) = (keyless, Some(1));
    sealed.set_sealed(false);
    assert!(sealed.fleet.refused("").contains("these seal"));
}

#[test]
fn a_node_that_is_told_late_or_early_seals_with_the_others_and_nothing_is_lost() {
    for is_early in [false, true] {
        let mut sealed = Sealed::diamond("sealed = false");
        let mut streams = Vec::from(sealed.between(1, 4));
        sealed.set_sealed(true);
        let policy = sealed.fleet.write();
        if is_early {
            sealed.reload_file(4);
        } else {
            for from in [2, 3] {
                let is_piece =
                    |it: &Datagram| matches!(PolicyFrame::decode(&it.bytes), Some(PolicyFrame::Piece { .. }));
                sealed.fleet.network.wire(from, 4).drop_if(is_piece);
            }
            sealed.fleet.hand_over(1, &policy).unwrap();
        }
        sealed.fleet.network.run_for(STRICT_AFTER + Span::secs(2));
        streams.extend(sealed.between(2, 4));
        assert_eq!(sealed.fleet.network.status(4).sealing.is_some(), is_early);
        assert_eq!(sealed.readable_now(), 0);
        sealed.loses_nothing(&streams);
    }
}

#[test]
fn sealing_ends_without_loss_once_neither_file_nor_policy_asks_for_it() {
    for has_files_first in [false, true] {
        let mut sealed = Sealed::diamond("sealed = true");
        let streams = sealed.between(1, 4);
        sealed.set_sealed(false);
        sealed.fleet.write();
        (!has_files_first).then(|| sealed.fleet.applied(""));
        for node in 1..=4 {
            assert_eq!(sealed.readable_now(), 0);
            sealed.reload_file(node);
        }
        has_files_first.then(|| sealed.fleet.applied(""));
        assert!(sealed.readable_now() > 100);
        sealed.loses_nothing(&streams);
    }
}

#[test]
fn an_empty_disk_that_is_given_an_older_policy_neither_sends_nor_accepts_a_plain_packet() {
    let mut sealed = Sealed::diamond("sealed = false");
    let old = sealed.fleet.write();
    let streams = sealed.between(1, 4);
    let plain = sealed.record(2, 4, |it| is_readable(it));
    sealed.fleet.network.run_for(Span::secs(1));
    sealed.set_sealed(true);
    sealed.fleet.applied("");
    (1..=4).for_each(|node| sealed.reload_file(node));
    assert_eq!(sealed.readable_now(), 0);

    let Fleet { network, .. } = &mut sealed.fleet;
    network.crash(4);
    for from in [2, 3] {
        network
            .wire(from, 4)
            .drop_if(|it| matches!(PolicyFrame::decode(&it.bytes), Some(PolicyFrame::Piece { .. })));
    }
    sealed.fleet.erase_disk(4);
    sealed.fleet.network.start(4);
    assert_eq!(sealed.status(4).problem.as_deref(), Some("this node has no policy yet"));
    sealed.fleet.hand_over(4, &old).unwrap();
    let sent = streams.map(|it| (it, sealed.fleet.network[it].sent.len()));
    sealed
        .fleet
        .network
        .until("all flows", |it| sent.iter().all(|&(id, sent)| it[id].arrived_since(sent).count() > 100));
    sealed.fleet.network.until_way_is(1, 2, 4);
    assert_eq!((sealed.fleet.version(4), sealed.readable.get()), (old.version, 0));
    sealed.replay(2, 4, &plain);
    sealed.fleet.network.until("they are refused", |it| it.status(4).counters.data.unsealed_drops > 100);
}

#[test]
fn apply_refuses_to_seal_beside_a_node_that_could_not() {
    let mut sealed = Sealed::diamond("sealed = false");
    sealed.set_sealed(true);
    let verdict = |sealed: &mut Sealed| {
        let report = sealed.fleet.apply_on(1, "--check");
        (report.verdict.unwrap(), report.hazards.concat())
    };
    assert_eq!(verdict(&mut sealed), (Verdict::Safe, String::new()));
    sealed.fleet.network.stop(3);
    sealed.fleet.network.run_for(Span::secs(5));
    let (unknown, words) = verdict(&mut sealed);
    assert!(unknown == Verdict::Unknown && words.contains("may not be ready for sealing: node3"), "{words}");
    let network = &mut sealed.fleet.network;
    let kept =
        network[3].config.lines().filter(|it| !it.starts_with("policy_keys") && !it.starts_with("seed "));
    network[3].config = Vec::from_iter(kept).join("\n");
    sealed.fleet.returns(3);
    let (refused, words) = verdict(&mut sealed);
    assert!(refused == Verdict::Unsafe && words.contains("no `policy_keys`"), "{words}");
}

#[test]
fn a_revocation_ends_the_sessions_with_that_node() {
    let mut sealed = Sealed::diamond("sealed = true");
    let (stolen, kept) = (sealed.between(1, 4), sealed.stream(1, 2));
    sealed.loses_nothing(&stolen);
    let policy = sealed.revoke_key_of(4);
    sealed.fleet.hand_over(1, &policy).unwrap();
    assert_eq!(sealed.status(1).sessions, 1);
    let arrived = sealed.fleet.arrived(&stolen[2..]);
    sealed.fleet.network.run_for(ROUND_TRIP);
    let sent = sealed.fleet.arrived(&stolen[..2]);
    sealed.fleet.network.run_for(Span::secs(3));
    assert_eq!([sealed.fleet.arrived(&stolen[2..]), sealed.fleet.arrived(&stolen[..2])], [arrived, sent]);
    assert_eq!(sealed.status(1).unanswered, ["node4"]);
    assert_eq!(sealed.fleet.network.why(1, "node4").unwrap().sealing, Some(Session::Unanswered));
    sealed.loses_nothing(&[kept]);
}

#[test]
fn a_session_that_is_handed_over_ends_if_its_key_was_revoked_during_the_restart() {
    let mut sealed = Sealed::diamond("sealed = true");
    let (stolen, kept) = (sealed.stream(4, 1), sealed.stream(2, 1));
    sealed.loses_nothing(&[stolen, kept]);
    let policy = sealed.revoke_key_of(4);
    let network = &mut sealed.fleet.network;
    network.stop(1);
    network[1].disk.policy = Some(policy.text());
    let arrived = network[stolen].arrived.len();
    network.start(1);
    network.run_for(Span::secs(3));
    assert!(network[stolen].arrived.len() == arrived && network.status(1).counters.data.unopened_drops > 0);
}

#[test]
fn a_nodes_key_is_rotated_without_loss_also_for_those_who_first_call_it_meanwhile() {
    for is_announced in [false, true] {
        let mut sealed = Sealed::diamond("sealed = true");
        let mut streams = Vec::from(sealed.between(1, 4));
        let next = format!("next_public_key = '{}'", PrivateKey::new([44; 32]).public);
        if is_announced {
            sealed.fleet.set(4, &next);
            sealed.fleet.applied("");
            sealed.fleet.unset(&next);
        }
        sealed.fleet.rotate(4, 44);
        sealed.fleet.network.reload(4);
        streams.extend(sealed.between(2, 4));
        sealed.fleet.network.run_for(Span::secs(2));
        sealed.fleet.applied("");
        streams.extend(sealed.between(3, 4));
        sealed.fleet.network.run_for(Span::secs(25));
        sealed.loses_nothing(&streams);
    }
}
