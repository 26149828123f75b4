//! Which nodes may send from an address.

use ipnet::IpNet;
use neap_core::{Metric, NodeId, Record, Roles, Time};
use neap_packet::{Directory, Filter};

const ME: NodeId = NodeId(1);

fn nets(texts: &[&str]) -> Vec<IpNet> {
    texts.iter().map(|text| text.parse().unwrap()).collect()
}

/// Node `n` announces the `n`th list, whose single addresses are its own.
fn directory(filter: Filter, announced: &[&[&str]], lost: &[u16]) -> Directory {
    let filter = Filter { accept: Some(nets(&["0.0.0.0/0"])), ..filter }.announcing(&nets(announced[0]));
    let mut directory = Directory::new(ME);
    directory.set_filter(&filter);
    for (node, prefixes) in (1..).map(NodeId).zip(announced) {
        let roles = Some(Roles { addresses: u16::MAX, ..Roles::default() });
        let record = Record { prefixes: nets(prefixes), roles, ..Record::default() };
        directory.set_record(node, Some(&record), |prefix| node == ME || filter.check(prefix).is_ok());
    }
    let metric = |node: NodeId| if lost.contains(&node.0) { Metric::INFINITE } else { Metric(1) };
    directory.refresh(Time(0), metric, |_, _| {});
    directory
}

fn speakers(directory: &Directory, source: &str) -> Vec<u16> {
    (1..9).filter(|&node| directory.table().accepts(ME, NodeId(node), source.parse().unwrap())).collect()
}

#[test]
fn every_announcer_of_an_anycast_address_or_a_shared_network_speaks_for_it() {
    let shared = ["10.53.0.1/32", "10.60.0.0/16"];
    for lost in [&[][..], &[2], &[2, 3]] {
        let directory = directory(Filter::default(), &[&[], &shared, &shared, &["10.0.0.4/32"]], lost);
        assert_eq!([speakers(&directory, "10.53.0.1"), speakers(&directory, "10.60.7.7")], [[2, 3]; 2]);
        assert_eq!(speakers(&directory, "10.61.0.1"), []);
    }
}

#[test]
fn a_wider_prefix_speaks_only_while_the_longer_is_lost_and_a_default_route_never() {
    let announced: [&[&str]; 4] =
        [&["10.60.0.1/32"], &["10.60.1.0/24", "10.9.0.2/32"], &["10.60.0.0/16"], &["0.0.0.0/0"]];
    let found = |lost: &[u16], source| speakers(&directory(Filter::default(), &announced, lost), source);
    assert_eq!(
        [found(&[], "10.60.1.9"), found(&[], "10.60.2.9"), found(&[], "198.51.100.1")],
        [[2], [3], [4]]
    );
    assert_eq!(found(&[], "10.60.0.1"), []);
    assert_eq!(found(&[2, 3], "10.60.1.9"), [2, 3]);
    assert_eq!(found(&[2], "10.9.0.2"), [2]);
}

#[test]
fn only_a_second_gateway_to_it_speaks_for_the_hosts_own_lan() {
    let filter = Filter { attached: nets(&["10.60.1.0/24"]), ..Filter::default() };
    let others: [&[&str]; 3] = [&["10.60.1.0/24"], &["10.60.0.0/16"], &["0.0.0.0/0"]];
    let found = |own: &[&str]| {
        speakers(&directory(filter.clone(), &[&[own][..], &others].concat(), &[]), "10.60.1.9")
    };
    assert_eq!(found(&[]), []);
    assert_eq!([found(&["10.60.1.0/24"]), found(&["10.60.0.0/16"])], [[2], [3]]);
    assert_eq!(speakers(&directory(filter, &[others[2], others[2]], &[]), "10.60.1.9"), []);
}

#[test]
fn accept_sources_lets_any_node_use_what_it_lists_and_no_more() {
    let filter = Filter { accept_sources: nets(&["198.51.100.0/24"]), ..Filter::default() };
    let directory = directory(filter, &[&[], &["10.9.0.2/32"]], &[]);
    assert_eq!(speakers(&directory, "198.51.100.1").len(), 8);
    assert_eq!(speakers(&directory, "10.9.0.2"), [2]);
}
