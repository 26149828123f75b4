//! How long `neap map` waits for a large fleet's answers, with real routers in virtual time.
//!
//! `cargo bench -p neap --bench census [-- NODES [PAGE]]`. The tunnels have their delays, to the millisecond, and no
//! limit on their rate. Computing takes no time.

#![allow(dead_code)]

#[path = "../../core/tests/router/net.rs"]
mod net;

use std::collections::BTreeSet;
use std::time::Instant;
use std::{env, fs};

use neap_cli::map::{self, Findings};
use neap_core::{Flow, FlowId, LocalNames, PathId, Time};
use neap_scenario::MILLISECOND;
use neap_scenario::generate::Provider;

use crate::net::{Net, id};

fn main() {
    let mut arguments = env::args().skip(1).filter(|it| !it.starts_with('-'));
    let nodes = arguments.next().map_or(900, |it| it.parse().expect("a number of nodes"));
    let (sites, tunnels, flows) = (None, None, None);
    let provider = Provider {
        seed: 1,
        duration_s: 60.0,
        nodes,
        sites,
        tunnels,
        flows,
        load: 0.5,
        faults: 0,
        churn: 0.0,
    };
    let scenario = provider.generate().unwrap().resolve().unwrap();
    let tunnels: Vec<_> =
        scenario.tunnels.iter().map(|it| (it.a, it.b, it.params[0].delay.div_ceil(MILLISECOND))).collect();
    let mut net = Net::new(&tunnels);
    for (node, spec) in net.nodes.iter_mut().zip(&scenario.nodes) {
        node.router.set_local_names(LocalNames { site: spec.site.clone(), ..LocalNames::default() });
    }
    for (flow, number) in scenario.flows.iter().zip(0..) {
        let (dest, rate) = (id(flow.to), flow.rate_bps / 8.0);
        let flow_seen = Flow {
            dest,
            id: FlowId(number),
            path: PathId::VECTOR,
            rate,
            began: Time(0),
            elastic: false,
            priority: neap_core::Priority::Normal,
            protected: false,
            rule: <_>::default(),
            largest: 500,
            bursts: None,
            services: None,
        };
        net.nodes[flow.from].plane.flows.push(flow_seen);
    }
    let leaf = net.add_node();
    net.join(leaf, 0, 20);
    net.run(10_000);
    println!(
        "{nodes} nodes, {} tunnels, {} flows, and a leaf behind one tunnel",
        tunnels.len(),
        scenario.flows.len()
    );

    let mut report = |asker: usize, flows: bool| {
        net.run(2_000);
        let (answers, took) = net.census(asker, flows);
        let (count, began) = (answers.len(), Instant::now());
        let findings =
            Findings::new(&net.nodes[asker].router, &BTreeSet::new(), true, answers, |_| Vec::new());
        let (gathering, json) = (began.elapsed(), serde_json::to_vec(&findings).unwrap());
        println!(
            "node {asker}, flows {flows}: {count} answers in {:.2} s; then {gathering:.1?} on the control thread, \
             and {:.1?} in all for {} kB of JSON",
            took.as_secs(),
            began.elapsed(),
            json.len() / 1000
        );
        findings
    };
    for asker in (0..nodes).step_by(nodes.div_ceil(6)).chain([leaf]) {
        report(asker, false);
    }
    report(leaf, true);
    let findings = report(0, true);
    if let Some(page) = arguments.next() {
        fs::write(page, map::page(&findings.map(), None)).unwrap();
    }
}
