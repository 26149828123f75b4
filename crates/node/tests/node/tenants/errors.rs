//! Whose ICMP errors node 2 passes, as the gateway of a network of `acme`, about packets from node 1.

use std::cell::RefCell;
use std::net::IpAddr;
use std::rc::Rc;

use etherparse::PacketBuilder;
use neap_core::Span;
use neap_packet::{DataPacket, checksum};

use super::network;
use crate::network::Network;

/// A client at node 1, and a server behind node 2.
const V4: [&str; 2] = ["10.1.0.1", "10.1.7.1"];
const V6: [&str; 2] = ["fd01::1", "fd01:0:0:7::1"];
/// A packet that a test hands to an idle host is read only in its next turn.
const READ_WITHIN: Span = Span::secs(1);

const SERVERS: &str = "announce = ['10.1.7.0/24', 'fd01:0:0:7::/64']";

fn with_settings<'a>(settings: impl IntoIterator<Item = (usize, &'a str)>) -> Network {
    let mut network = network(3, &[(1, 2), (2, 3)], &[1, 2, 3]);
    network.add_address(1, V6[0]);
    for node in 1..=3 {
        let config = network[node].config.replace("'10.1.0.0/16'", "'10.1.0.0/16', 'fd01::/32'");
        network[node].config = config.replace("'10.2.0.0/16'", "'10.2.0.0/16', 'fd02::/32'");
    }
    settings.into_iter().for_each(|(node, setting)| network.configure(node, setting));
    network.start_all();
    network.run_for(Span::secs(5));
    network
}

fn builder(ends: [&str; 2]) -> etherparse::PacketBuilderStep<etherparse::IpHeaders> {
    match ends.map(|it| it.parse().unwrap()) {
        [IpAddr::V4(from), IpAddr::V4(to)] => PacketBuilder::ipv4(from.octets(), to.octets(), 64),
        [IpAddr::V6(from), IpAddr::V6(to)] => PacketBuilder::ipv6(from.octets(), to.octets(), 64),
        _ => unreachable!("both ends have one IP version"),
    }
}

fn datagram(ends: [&str; 2], port: u16, filler: u8) -> Vec<u8> {
    let builder = builder(ends).udp(port, 2);
    let mut packet = vec![0; builder.size(1000)];
    builder.write_to_slice(&mut packet, &[filler; 1000]).unwrap();
    packet
}

fn send(network: &mut Network, packet: &[u8]) {
    network[1].io.send_from_host(packet);
    network.run_for(READ_WITHIN);
}

fn too_big(router: &str, packet: &[u8]) -> Vec<u8> {
    let (quote, is_v6) = (&packet[..500], router.contains(':'));
    let mut error = vec![0; if is_v6 { 548 } else { 528 }];
    match is_v6 {
        true => builder([router, V6[0]]).icmpv6_raw(2, 0, [0, 0, 5, 0]).write_to_slice(&mut error, quote),
        false => builder([router, V4[0]]).icmpv4_raw(3, 4, [0, 0, 3, 0]).write_to_slice(&mut error, quote),
    }
    .unwrap();
    error
}

/// Has a `router` say that the packet was too big. Gives what node 2 sends on.
fn error_from(network: &mut Network, router: &str, packet: &[u8]) -> Option<Vec<u8>> {
    let passed = Rc::new(RefCell::new(None));
    let seen = passed.clone();
    network.wire(2, 1).drop_if(move |datagram| {
        let inner = DataPacket::parse(&mut datagram.bytes.clone()).map(|it| it.inner.to_vec());
        // The tunnel's own tests look like UDP.
        let is_icmp = |it: &Vec<u8>| if it[0] >> 4 == 4 { it[9] == 1 } else { it[6] == 58 };
        inner.ok().filter(is_icmp).map(|it| seen.replace(Some(it))).is_some()
    });
    network[2].io.send_from_host(too_big(router, packet));
    network.run_for(READ_WITHIN);
    passed.take()
}

/// Whether node 1 gives such an error to its host.
fn arrives(network: &mut Network, router: &str, packet: &[u8]) -> bool {
    let delivered = |network: &Network| network.status(1).counters.data.delivered;
    let before = delivered(network);
    network[2].io.send_from_host(too_big(router, packet));
    network.run_for(READ_WITHIN);
    delivered(network) > before
}

#[test]
fn a_stranger_sends_no_error_about_a_flow_that_was_never_sent_even_if_it_poses_as_the_gateway() {
    for (ends, router) in [(V4, "172.16.0.1"), (V6, "fd77::1"), (V6, "fd00:9::2")] {
        let mut network = with_settings([(2, SERVERS)]);
        send(&mut network, &datagram(ends, 1, 7));
        let passes = [1, 3].map(|port| error_from(&mut network, router, &datagram(ends, port, 7)).is_some());
        assert_eq!(passes, [true, false], "from {router}");
    }
}

/// Node 3 serves the network. Node 2 is its other gateway, or has a wider network around it.
const BESIDE_NODE_3: [&str; 3] = [
    SERVERS,
    "announce = ['10.1.4.0/22', 'fd01:0:0:4::/62']",
    "announce = ['10.1.0.0/16', 'fd01::/32', '172.16.0.1/32']",
];

fn beside_node_3(announce: &str, at_client: &str) -> Network {
    let mut network = with_settings([(3, SERVERS), (2, announce), (1, at_client)]);
    if announce == SERVERS {
        network.drain(2, None);
    }
    network.until("node 3 serves the network", |it| it.server_of(1, V4[1]) == 3);
    network
}

#[test]
fn nor_does_it_gain_anything_by_what_its_gateway_announces_or_the_receiver_accepts() {
    for announce in BESIDE_NODE_3 {
        for at_client in
            ["", "protect = ['10.1.99.0/24']", "accept_sources = ['10.1.7.0/24', 'fd01:0:0:7::/64']"]
        {
            let mut network = beside_node_3(announce, at_client);
            let of_node = [V4[0], "10.1.0.3"];
            let routers = ["172.16.0.1", "192.0.0.8", "10.9.0.2"].map(|it| (V4, it));
            for (ends, router) in
                routers.into_iter().chain([(of_node, "172.16.0.1"), (V6, "fd77::1"), (V6, "fd00:9::2")])
            {
                let never_sent = datagram(ends, 1, 7);
                assert!(!arrives(&mut network, router, &never_sent), "from {router}, beside {announce}");
            }
        }
    }
}

#[test]
fn an_error_passes_another_gateway_once_that_has_carried_an_answer_of_the_flow() {
    for announce in BESIDE_NODE_3 {
        let mut network = beside_node_3(announce, "accept_sources = ['10.1.7.0/24', 'fd01:0:0:7::/64']");
        for (ends @ [client, server], router) in [(V4, "172.16.0.1"), (V6, "fd77::1")] {
            let packet = datagram(ends, 2, 7);
            send(&mut network, &packet);
            assert!(!arrives(&mut network, router, &packet), "from {router}, beside {announce}");
            network[2].io.send_from_host(datagram([server, client], 2, 7));
            network.run_for(READ_WITHIN);
            assert!(arrives(&mut network, router, &packet), "from {router}, beside {announce}");
        }
    }
}

#[test]
pub fn the_receiver_refuses_a_made_up_error_by_itself() {
    let mut network = network(2, &[(1, 2)], &[1]);
    network.configure(2, SERVERS);
    network.start_all();
    network.run_for(Span::secs(5));
    send(&mut network, &datagram(V4, 1, 7));
    assert_eq!([1, 3].map(|port| arrives(&mut network, "172.16.0.1", &datagram(V4, port, 7))), [true, false]);
}

#[test]
fn a_router_in_a_third_tenant_tells_the_mtu_only_for_a_packet_that_it_has_seen_and_tells_no_more() {
    for (ends, router, header) in [(V4, "10.2.0.254", 20), (V6, "fd02::254", 40)] {
        let (mut network, packet) = (with_settings([(2, SERVERS)]), datagram(ends, 1, 7));
        send(&mut network, &packet);
        for guess in [datagram(ends, 1, 8), datagram(ends, 3, 7)] {
            assert_eq!(error_from(&mut network, router, &guess), None);
        }
        let mut error = error_from(&mut network, router, &packet).unwrap();
        let (message, proven) = (&error[header..], header + 24);
        assert_eq!(message[8..][..proven], packet[..proven]);
        assert!(message[8 + proven..].iter().all(|&it| it == 0));
        let pseudo_header = [&error[8..40], &[1, 252, 0, 58]].concat();
        assert_eq!(checksum(&[if header == 40 { &pseudo_header } else { &[] }, message]), [0, 0]);
        assert_eq!(neap_packet::IpPacket::parse(&mut error).unwrap().source().to_string(), ends[1]);
    }
}
