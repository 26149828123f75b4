//! Tenants on whole nodes. Node `n` has 10.1.0.n for the tenant `acme`, and 10.2.0.n for `bolt`.

pub mod errors;
pub mod relays;

use neap_api::control::flows::{Query, Sender};
use neap_api::control::{Answer, Request, metrics};
use neap_cli::tables;
use neap_core::Span;

use crate::network::{Network, StreamId};
use crate::restarts::narrow;

const TENANTS: &str = "[[tenant]]\nname = 'acme'\nprefixes = ['10.1.0.0/16']\nweight = 3\n\
                       [[tenant]]\nname = 'bolt'\nprefixes = ['10.2.0.0/16']\n";

/// Only the `enforcing` nodes have the tenants.
fn network(nodes: usize, tunnels: &[(usize, usize)], enforcing: &[usize]) -> Network {
    let mut network = Network::new(nodes, tunnels);
    for node in 1..=nodes {
        [1, 2].into_iter().for_each(|tenant| network.add_address(node, &format!("10.{tenant}.0.{node}")));
    }
    enforcing.iter().for_each(|&node| network[node].config += TENANTS);
    network
}

/// Each end is a tenant's number and a node.
fn stream(network: &mut Network, from: (u8, usize), to: (u8, usize)) -> StreamId {
    let stream = network.stream_to(from.1, to.1, &format!("10.{}.0.{}", to.0, to.1));
    network[stream].source = [10, from.0, 0, from.1 as u8].into();
    stream
}

fn why_from_acme(network: &mut Network, node: usize, destination: &str) -> String {
    let sender = Sender { from: Some("10.1.0.1".into()), protocol: None };
    let question = Request::Why { destination: destination.into(), local: true, sender };
    let Answer::Explained(why) = network.ask(node, question) else { panic!("refused") };
    tables::why(&why)
}

fn flows_of(network: &mut Network, tenant: &str) -> String {
    let query = Query { tenant: Some(tenant.into()), ..Query::default() };
    let Answer::Flows(flows) = network.ask(1, Request::Flows(query)) else { panic!("refused") };
    tables::flows(&flows)
}

#[test]
fn either_end_keeps_tenants_apart_and_names_the_nodes_that_do_not() {
    for enforcing in [1, 3] {
        let mut network = network(3, &[(1, 2), (2, 3)], &[enforcing]);
        network.start_all();
        let [own, across] = [1, 2].map(|tenant| stream(&mut network, (1, 1), (tenant, 3)));
        network.run_for(Span::secs(20));
        assert_eq!((network.lost(&[own]), network[across].arrived.len()), (0, 0));
        let (status, sent) = (network.status(enforcing), network[across].sent.len() as u64);
        assert!(status.counters.data.tenant_drops.abs_diff(sent) < 3);
        let line = format!(
            "neap_tenant_refused_packets_total{{tenant=\"acme\"}} {}\n",
            status.counters.data.tenant_drops
        );
        let page = metrics::render(&status, &[], &[]);
        assert!(
            page.contains(&line) && page.contains("other_tenants 2\n") && !page.contains("bolt"),
            "{page}"
        );

        let other = enforcing % 3 + 1;
        assert!(tables::status(&network.status(enforcing)).contains("have no tenants: node"));
        assert!(
            tables::status(&network.status(other))
                .contains(&format!("keeps none apart, unlike node{enforcing}."))
        );
        let Answer::Map(map) = network.ask(other, Request::Map { local: true, flows: false }) else {
            panic!("refused")
        };
        let map = neap_cli::map::tables(&map.map()) + &map.map().summary();
        assert!(map.matches("no tenants known").count() == 2 && map.contains("fleet's tenants: 2."), "{map}");
        let why = why_from_acme(&mut network, enforcing, "10.2.0.3");
        assert!(why.contains("10.1.0.1 is in tenant `acme` and 10.2.0.3 in tenant `bolt`"), "{why}");
        assert!(!why_from_acme(&mut network, enforcing, "10.1.0.3").contains("refuse"));
    }
}

#[test]
fn nothing_slips_through_a_restart_of_the_only_node_that_checks() {
    for enforcing in [1, 3] {
        let mut network = network(3, &[(1, 2), (2, 3)], &[enforcing]);
        network.start_all();
        let [own, across] = [1, 2].map(|tenant| stream(&mut network, (1, 1), (tenant, 3)));
        network.restart(enforcing);
        network.lost(&[own]);
        assert!(
            network[across].arrived.is_empty() && network.status(enforcing).counters.data.tenant_drops > 0
        );
    }
}

#[test]
fn a_reload_opens_and_closes_running_flows_and_shows_until_all_nodes_have_it() {
    let mut network = network(2, &[(1, 2)], &[1, 2]);
    network[1].config += "[[class]]\nname = 'gold'\nmatch = { tenant = 'acme' }\n";
    network.start_all();
    let [across, _] = [1, 2].map(|tenant| stream(&mut network, (tenant, 1), (2, 2)));
    let mut arrivals_after = |node: usize, from: &str, to: &str| {
        network[node].config = network[node].config.replace(from, to);
        network.reload(node);
        let first = network[across].sent.len();
        network.run_for(Span::secs(3));
        (
            network[across].arrived_since(first).count() > 0,
            network.status(1).tenants.differing_nodes.len(),
            flows_of(&mut network, "acme"),
        )
    };
    let (closed, open) = ("prefixes", "may_reach = '10.0.0.0/8'\nprefixes");
    assert!(matches!(arrivals_after(1, closed, open), (false, 1, _)));
    let (arrives, differing, flows) = arrivals_after(2, closed, open);
    assert!(
        arrives
            && differing == 0
            && flows.lines().count() == 2
            && flows.contains("gold")
            && flows.ends_with("acme"),
        "{flows}"
    );
    assert!(matches!(arrivals_after(2, open, closed), (false, 1, _)));
    assert!(flows_of(&mut network, "bolt").contains("default"));
}

/// Each stream offers 8 Mbit/s, and the relay's tunnel carries 10.
#[test]
pub fn a_relay_shares_by_weight_among_many_senders_that_mark_their_packets() {
    let mut network = network(4, &[(1, 3), (2, 3), (3, 4)], &[1, 2, 3, 4]);
    narrow(&mut network, 3, 4, 10.0, 100);
    network.start_all();
    let streams = [(1, 1), (2, 1), (2, 2), (2, 3)].map(|from| {
        let id = stream(&mut network, from, (from.0, 4));
        let stream = &mut network[id];
        (stream.size, stream.every, stream.tos) =
            (1000, Span::millis(1), if from.0 == 2 { 46 << 2 } else { 0 });
        id
    });
    for (weight, share) in [("weight = 3", 0.75), ("weight = 1", 0.5)] {
        network[3].config = network[3].config.replace("weight = 3", weight);
        network.reload(3);
        network.run_for(Span::secs(8));
        let before = streams.map(|it| network[it].arrived.len());
        network.run_for(Span::secs(2));
        let got: Vec<_> = streams
            .iter()
            .zip(before)
            .map(|(&it, before)| (network[it].arrived.len() - before) as f64)
            .collect();
        assert!((got[0] / got.iter().sum::<f64>() - share).abs() < 0.02, "{got:?}");
    }
}

/// `acme` sends well under its three quarters of the uplink.
#[test]
#[should_panic(expected = "known issue: an uplink is divided without regard to tenants")]
fn a_tenants_flood_leaves_another_its_share_of_the_uplink() {
    let delivered = |flooded| {
        let mut network = network(3, &[(1, 2), (1, 3)], &[1, 2, 3]);
        narrow(&mut network, 1, 2, 10.0, 100);
        network.wire(1, 3).shaper = network.wire(1, 2).shaper.clone();
        network.start_all();
        let [acme, _] = [(1, 2, 2000), (2, flooded, 300)].map(|(tenant, to, every_us)| {
            let id = stream(&mut network, (tenant, 1), (tenant, to));
            (network[id].size, network[id].every) = (1000, Span(every_us));
            id
        });
        network.run_for(Span::secs(20));
        let first = network[acme].sent.len();
        network.run_for(Span::secs(4));
        network[acme].arrived_since(first).count() as f64 / (network[acme].sent.len() - first) as f64
    };
    let [same_tunnel, other_tunnel] = [2, 3].map(delivered);
    assert!(same_tunnel > 0.9, "{same_tunnel}");
    assert!(
        other_tunnel > 0.9,
        "known issue: an uplink is divided without regard to tenants: {other_tunnel}"
    );
}
