//! Each tenant's figures over the whole fleet, beside what its receivers saw.

use neap_api::control::fleet_sla::{FleetRow, FleetSla};

use super::*;

/// A line of five nodes. 1 and 2 are in `fra`, 3 is in `ams`, and 4 and 5 are in `lon`. Tenant `t` has 10.t.0.n at node `n`.
fn fleet(tenants: usize) -> Network {
    let mut network = Network::new(5, &[(1, 2), (2, 3), (3, 4), (4, 5)]);
    for (node, site) in (1..).zip(["fra", "fra", "ams", "lon", "lon"]) {
        network.configure(node, &format!("site = '{site}'"));
        for tenant in 10..10 + tenants {
            network.add_address(node, &format!("10.{tenant}.0.{node}"));
            network[node].config +=
                &format!("[[tenant]]\nname = '={tenant}'\nprefixes = ['10.{tenant}.0.0/24']\n");
        }
        network.keep_state(node);
        network[node].sla_dir = Some(tempfile::tempdir().unwrap());
    }
    for (from, to, ms) in [(1, 2, 7), (2, 1, 7), (3, 4, 10), (4, 3, 10)] {
        network.wire(from, to).delay = Span::millis(ms);
    }
    network.start_all();
    network.run_for(Span::secs(90));
    network
}

fn flow(network: &mut Network, tenant: u8, [from, to]: [usize; 2], every_ms: u64) -> StreamId {
    let flow = network.stream_to(from, to, &format!("10.{tenant}.0.{to}"));
    (network[flow].source, network[flow].every) =
        ([10, tenant, 0, from as u8].into(), Span::millis(every_ms));
    flow
}

fn end(network: &mut Network, flows: &[StreamId]) {
    flows.iter().for_each(|&it| network[it].next = Time::NEVER);
    network.run_for(Span::secs(20));
}

fn try_report(network: &mut Network, tenant: Option<&str>) -> Result<FleetSla, String> {
    let since = Some(jiff::Timestamp::from_second(1_800_000_000).unwrap());
    let query = Query { tenant: tenant.map(Into::into), since, ..Query::default() };
    let job = network.spawn(3, move |daemon| neap_cli::fleet_sla::gather(daemon, &query, &|_, _| {}));
    network.finish(job).map_err(|it| it.to_string())
}

fn report(network: &mut Network, tenant: Option<&str>) -> FleetSla {
    try_report(network, tenant).unwrap()
}

fn row<'a>(report: &'a FleetSla, from_site: &str, tenant: u8) -> &'a FleetRow {
    let is_it = |it: &&FleetRow| it.from_site == from_site && it.row.tenant == Some(format!("={tenant}"));
    report.rows.iter().find(is_it).unwrap_or_else(|| panic!("{report:?}"))
}

#[track_caller]
fn assert_as_seen(network: &Network, flows: &[StreamId], row: &Row) {
    let sent: usize = flows.iter().map(|&it| network[it].sent.len()).sum();
    let mut delays =
        Vec::from_iter(flows.iter().flat_map(|&it| network[it].arrived.values().map(|it| it.delay)));
    delays.sort();
    let (loss, p99) =
        (1.0 - delays.len() as f64 / sent as f64, delays[delays.len() * 99 / 100].as_secs() * 1e3);
    assert_eq!(row.packets + row.unknown_packets, sent as u64, "{row:?}");
    // What a restart leaves unreported makes the loss a range, which the known packets' share lies in.
    let known = row.lost as f64 / row.packets as f64;
    assert!(row.loss == Some(known) || row.unknown_packets > 0 && row.most_loss >= Some(loss), "{row:?}");
    assert!((known - loss).abs() <= loss / 10.0, "{loss}: {row:?}");
    assert!(row.p99_ms.is_some_and(|it| (it - p99).abs() <= p99 / 10.0), "{p99} ms: {row:?}");
}

#[test]
fn one_tenants_loss_is_not_mixed_with_anothers_and_a_sites_nodes_add_up() {
    let mut network = fleet(2);
    let unlucky = [flow(&mut network, 10, [1, 4], 10), flow(&mut network, 10, [2, 5], 40)];
    let (lucky, back) = (flow(&mut network, 11, [2, 4], 2), flow(&mut network, 10, [5, 1], 20));
    network[lucky].size = 300;
    let mut seen = 0;
    network.wire(3, 4).drop_if(move |it| {
        let is_unlucky = it.bytes.windows(4).any(|it| it[..3] == [10, 10, 0]);
        seen += usize::from(is_unlucky);
        is_unlucky && seen % 10 == 0
    });
    network.run_for(Span::secs(100));
    network.restart(1);
    network.run_for(Span::secs(100));
    end(&mut network, &[unlucky[0], unlucky[1], lucky, back]);

    let all = report(&mut network, None);
    assert_eq!((all.rows.len(), &all.unheard, all.awaited_since), (3, &vec![], None), "{all:?}");
    assert!(row(&all, "fra", 10).row.lost > 2000, "{all:?}");
    assert_as_seen(&network, &[lucky], &row(&all, "fra", 11).row);
    assert_as_seen(&network, &[back], &row(&all, "lon", 10).row);
    assert_as_seen(&network, &unlucky, &row(&all, "fra", 10).row);
    assert_eq!(report(&mut network, Some("=11")).rows, [row(&all, "fra", 11).clone()]);
    assert!(try_report(&mut network, Some("=12")).unwrap_err().contains("no tenant is called"));
    let csv = neap_cli::tables::sla_csv(&all).unwrap();
    assert!(csv.lines().count() == 4 && csv.contains(",fra,lon,'=11,default,"), "{csv}");
}

#[test]
fn an_unheard_node_is_named_and_leaves_no_figure_of_its_site_whole() {
    let mut network = fleet(1);
    let flows = [[1, 3], [2, 3], [4, 3]].map(|ends| flow(&mut network, 10, ends, 20));
    network.run_for(Span::secs(30));
    end(&mut network, &flows);
    network.crash(1);
    for restarts in [false, true] {
        if restarts {
            network.crash(3);
            network.start(3);
            network.run_for(Span::secs(20));
        }
        let all = report(&mut network, None);
        let FleetRow { row: partial, is_partial, measured_p99_ms, .. } = row(&all, "fra", 10);
        assert!(all.unheard == ["node1"] && *is_partial && measured_p99_ms.is_some(), "{all:?}");
        assert_eq!((partial.loss, partial.most_loss, partial.p99_ms), (None, None, None));
        assert_eq!(partial.packets, network[flows[1]].sent.len() as u64);
        if !restarts {
            assert_as_seen(&network, &flows[2..], &row(&all, "lon", 10).row);
        }
    }
}

#[test]
fn two_hundred_tenants_are_all_counted_and_their_figures_cross_a_lossy_tunnel() {
    let mut network = fleet(200);
    let flows = Vec::from_iter((10..210).map(|it| flow(&mut network, it, [1, 5], 20 + u64::from(it))));
    network.run_for(Span::secs(40));
    end(&mut network, &flows);
    network.lose_at_random(2, 3, 0.05);
    let all = report(&mut network, None);
    assert_eq!(all.unheard, [""; 0], "{:?}", all.why_unheard);
    (10..)
        .zip(flows)
        .for_each(|(tenant, flow)| assert_as_seen(&network, &[flow], &row(&all, "fra", tenant).row));
}

#[test]
fn all_nodes_are_heard_though_their_answers_share_one_long_tunnel() {
    const LEAVES: usize = 50;
    let tunnels = Vec::from_iter((1..LEAVES + 3).filter(|&it| it != 2).map(|it| (2, it)));
    let mut network = Network::new(LEAVES + 2, &tunnels);
    [(2, 3), (3, 2)].into_iter().for_each(|(from, to)| network.wire(from, to).delay = Span::millis(80));
    network.start_all();
    // Each node has a row for each of many classes, under names that do not compress.
    let mut rng = ChaCha8Rng::seed_from_u64(0);
    for node in 1..=LEAVES + 2 {
        let time = jiff::Timestamp::from_second(1_800_001_000).unwrap();
        let row = |_| {
            let figures = neap_history::sla::Figures { packets: 1, ..<_>::default() };
            (time, "lon".into(), format!("{:x}", rng.random::<u128>()), figures)
        };
        network[node].sla.note(neap_history::sla::Update {
            time,
            figures: (0..500).map(row).collect(),
            ..<_>::default()
        });
    }
    network.run_for(Span::secs(5));
    let all = report(&mut network, None);
    assert_eq!((all.rows.len(), all.why_unheard), (500 * (LEAVES + 2), [].into()));
    assert_eq!(network.status(2).counters.protocol.overflows, 0);
}

#[test]
fn a_question_outlasts_the_stalls_of_the_hosts_on_its_way() {
    let mut network = Network::running(14, &Vec::from_iter((1..14).map(|it| (it, it + 1))));
    // Each host stands still for 150 ms and runs for 10, and its neighbours run half way through that.
    let stall = |network: &mut Network, round: usize| {
        (2..=14).for_each(|node| network[node].is_stalled = !(8 * node + round).is_multiple_of(16));
        network.run_for(Span::millis(10));
    };
    (0..1000).for_each(|round| stall(&mut network, round));
    let (began, errand) = (network.now, neap_api::control::errand::Errand::Known);
    let job =
        network.spawn(1, |daemon| neap_api::control::ask_node::<Vec<u16>>(daemon, Some(14), errand).is_ok());
    let is_answered = (0..).find_map(|round| {
        stall(&mut network, round);
        job.try_recv().ok()
    });
    assert_eq!(is_answered, Some(true));
    assert!(network.now - began > Span::millis(1500), "it took only {:?}", network.now - began);
}
