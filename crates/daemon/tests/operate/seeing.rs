//! `neap why`, the metrics and the log.

use neap_api::control::Explanation;
use neap_core::{Cause, Standing};

use crate::{World, alone, together};

const DASHBOARD: &str = include_str!("../../../../packaging/dashboard.json");

fn why(world: &World, node: usize, destination: &str) -> Explanation {
    serde_json::from_str(&world.neap(node, &format!("why --json {destination}"))).unwrap()
}

#[test]
fn why_shows_the_path_the_alternative_and_what_changed() {
    let _together = together();
    let world = World::running(5, &[(1, 2), (2, 3), (3, 4), (1, 5), (5, 4)]);
    let path = |destination| -> Vec<_> {
        why(&world, 1, destination).paths.iter().flat_map(|path| &path.hops).map(|hop| hop.id).collect()
    };
    world.neap(2, "drain --wait 0");
    world.until("the way is by 5", || path("node4") == [5, 4]);
    for spelling in ["4", "NODE4", "10.9.0.4", "FD00:9::4/128"] {
        assert_eq!(why(&world, 1, spelling).name, "node4");
    }
    world.until("the drained way shows as the alternative", || {
        let alternatives = why(&world, 1, "node4").alternatives;
        let seen = alternatives.iter().map(|it| (it.neighbour_id, it.standing, it.last_resort));
        seen.eq([(5, Standing::InUse, false), (2, Standing::Slower, true)])
    });

    world.neap(2, "undrain");
    world.run(1, "ip link delete to5");
    world.until("the way is by 2", || path("node4") == [2, 3, 4]);
    let hops = why(&world, 1, "node4").paths.remove(0).hops;
    assert!(hops.iter().all(|hop| hop.distance_ms > Some(0.0) && hop.queue_ms.is_some()), "{hops:?}");
    let change = &why(&world, 1, "node4").changes[0];
    assert!(matches!(change.cause, Cause::Repair | Cause::Found | Cause::Settle), "{change:?}");
    assert_eq!(change.via, ["node2"]);
    let text = world.neap(1, "why 10.9.0.4");
    assert!(
        ["It announces 10.9.0.4/32", "All traffic, by to2", "3  node4"].iter().all(|it| text.contains(it)),
        "{text}"
    );
    assert!(world.read(1, "log").contains("node5 (id 5) is down: "));

    assert!(world.neap(1, "why node1").contains("is this node"));
    assert!(world.try_neap(1, "why 8.8.8.8").unwrap_err().contains("no node announces 8.8.8.8"));
    assert!(world.try_neap(1, "why nowhere").unwrap_err().contains("no known node"));
    world.run(1, "ip link delete to2");
    world
        .until("it is unreachable", || world.neap(1, "why 10.9.0.4").contains("node4 (id 4) is unreachable"));
}

#[test]
fn why_sees_past_an_overloaded_tunnel() {
    let _alone = alone();
    let world = World::chain(4);
    world.run(2, "tc qdisc add dev to3 root tbf rate 2mbit burst 5kb latency 50ms");
    let _flow = world.iperf3(1, 4, "10.9.0.4", 5201, "-u -b 3M -l 1000 -t 60");
    world.until("the whole path shows, with its overload", || {
        let hops = why(&world, 1, "node4").paths.into_iter().flat_map(|path| path.hops);
        hops.map(|hop| (hop.id, hop.overloaded)).eq([(2, false), (3, true), (4, false)])
    });
    assert!(!world.neap(1, "why --local node4").contains("HOP"));
}

#[test]
fn why_counts_tcp_in_the_load_of_a_tunnel_that_it_fills() {
    let _alone = alone();
    let world = World::chain(3);
    world.run(2, "tc qdisc add dev to3 root tbf rate 10mbit burst 5kb latency 50ms");
    let _flow = world.iperf3(1, 3, "10.9.0.3", 5201, "-t 60");
    world.until("the flow and the tunnel both show nearly all of its rate", || {
        let path = why(&world, 1, "node3").paths.remove(0);
        let rates = path.hops.get(1).map(|hop| [hop.load_mbit, hop.bulk_mbit, path.traffic.rate_mbit]);
        rates.is_some_and(|rates| rates.iter().all(|mbit| (7.5..12.0).contains(mbit)))
    });
}

/// The body of the metrics page of a node whose name needs escaping.
fn scrape() -> (World, String) {
    let world = World::chain(2);
    world.reload(1, &world.read(1, "toml").replace("'node1'", r#"'a"} 1\n'"#)).unwrap();
    let get = |path: &str| {
        let request = format!("printf \"GET {path} HTTP/1.1\\r\\nHost: x\\r\\n\\r\\n\" >&3");
        world.run(1, &format!("bash -c 'exec 3<>/dev/tcp/127.0.0.1/6327; {request}; cat <&3'"))
    };
    assert!(get("/").starts_with("HTTP/1.1 404"));
    let page = get("/metrics");
    assert!(page.starts_with("HTTP/1.1 200"), "{page}");
    (world, page.split_once("\r\n\r\n").unwrap().1.into())
}

#[test]
fn metrics_are_on_loopback_and_have_all_that_the_alerts_and_the_dashboard_name() {
    let _together = together();
    let (world, page) = scrape();
    assert_eq!(world.run(1, "ss -Hltn").split_whitespace().nth(3), Some("127.0.0.1:6327"));
    for line in
        [r#"neap_info{name="a\"} 1\\n",id="1""#, "neap_peer_up{peer=\"to2\"} 1\n", "neap_reachable_nodes 1\n"]
    {
        assert!(page.contains(line), "{line} is not in {page}");
    }
    let alerts = include_str!("../../../../packaging/alerts.yml");
    let both = format!("{alerts}{DASHBOARD}");
    for name in both.split(|c: char| c != '_' && !c.is_alphanumeric()).filter(|it| it.starts_with("neap_")) {
        let histogram = ["_bucket", "_count"].into_iter().find_map(|suffix| name.strip_suffix(suffix));
        let declared = histogram.map_or(format!("# TYPE {name} "), |it| format!("# TYPE {it} histogram"));
        assert!(page.contains(&declared), "{name}");
    }
}

#[test]
#[ignore = "needs promtool"]
fn promtool_accepts_the_metrics_the_alerts_and_the_dashboards_queries() {
    let _together = together();
    let (world, _) = scrape();
    world.ping(1, 2);
    world.until("the histograms have samples", || world.neap(1, "metrics").contains("_bucket{"));
    std::fs::write(world.path(1, "metrics"), world.neap(1, "metrics")).unwrap();
    world.run(
        1,
        concat!("promtool test rules '", env!("CARGO_MANIFEST_DIR"), "/../../packaging/alerts.test.yml'"),
    );
    world.run(1, &format!("promtool check metrics <{:?}", world.path(1, "metrics")));
    world.run(
        1,
        concat!("promtool check rules '", env!("CARGO_MANIFEST_DIR"), "/../../packaging/alerts.yml'"),
    );
    let dashboard: serde_json::Value = serde_json::from_str(DASHBOARD).unwrap();
    let targets =
        dashboard["panels"].as_array().unwrap().iter().flat_map(|it| it["targets"].as_array()).flatten();
    let rule = |target: &serde_json::Value| serde_json::json!({"record": "panel", "expr": target["expr"].as_str().unwrap().replace("$__rate_interval", "1m")});
    let groups: Vec<_> = targets
        .zip(0..)
        .map(|(it, at)| serde_json::json!({"name": format!("{at}"), "rules": [rule(it)]}))
        .collect();
    assert!(groups.len() > 10);
    std::fs::write(world.path(1, "rules"), serde_json::json!({"groups": groups}).to_string()).unwrap();
    world.run(1, &format!("promtool check rules --lint=none {:?}", world.path(1, "rules")));
}

#[test]
fn a_network_that_its_node_has_no_way_to_shows_everywhere_unless_it_is_translated() {
    only_the_untranslated_network_is_marked("");
}

/// The wider prefix leads the packets back into the device, and the daemon answers them with errors from their destination.
#[test]
fn so_does_one_inside_another_nodes_prefix() {
    only_the_untranslated_network_is_marked("announce_via_default = ['10.60.0.0/15']");
}

fn only_the_untranslated_network_is_marked(senders_keys: &str) {
    let _together = together();
    let world = World::prepared(2, &[(1, 2)], |world| {
        world.keep_state(1);
        world.configure(1, senders_keys);
        world.run(2, "sysctl -qw net.ipv4.ip_forward=1");
        world.configure(2, "announce = ['10.60.0.0/24', '10.61.0.0/24']");
        world.run(2, "nft 'add table ip t; add chain ip t c { type nat hook prerouting priority 0; }'");
        world.run(2, "nft add rule ip t c ip daddr 10.61.0.0/24 dnat to 10.9.0.2");
    });
    let _pings =
        [60, 61].map(|it| world.spawn(1, &format!("while :; do ping -q -i 0.2 10.{it}.0.1; sleep 1; done")));
    world.until("the alert has its cause", || {
        world.neap(1, "metrics").contains("neap_sla_undelivered_networks 1")
    });
    assert_eq!(world.status(1).unwrap().undelivered, ["10.60.0.0/24".parse().unwrap()]);
    assert!(world.neap(1, "map").contains("no way to 10.60.0.0/24\n"));
    assert_eq!(["10.60.0.1", "10.61.0.1"].map(|it| why(&world, 1, it).wayless), [true, false]);
    world.until("the figures are not clean", || world.neap(1, "sla").contains("has no way to their network"));

    world.run(2, "ip address add 10.60.0.1/24 dev lo");
    world.until("all is well", || world.status(1).unwrap().undelivered.is_empty());
    assert!(!world.neap(1, "map").contains("no way"));
}

#[test]
fn so_does_one_whose_host_does_not_forward() {
    let _together = together();
    let world = World::prepared(2, &[(1, 2)], |world| {
        world.configure(2, "announce = ['10.60.0.0/24', '10.61.0.0/24']\nannounce_table = 100");
        world.run(2, "sysctl -qw net.ipv4.ip_forward=0 && ip link add lan up type veth peer far");
        world.run(2, "ip link set far up && ip address add 10.60.0.1/24 dev lan");
        world.run(2, "ip address add 10.61.0.1/24 dev lo && ip address add 10.62.0.1/24 dev lan");
        for route in ["10.62.0.0/24 dev lan", "10.62.0.1 dev lan", "10.63.0.0/24 dev lo"] {
            world.run(2, &format!("ip route add {route} table 100"));
        }
    });
    let mark = "no way to 10.60.0.0/24, 10.62.0.0/24\n";
    world.until("the map names them", || world.neap(1, "map").contains(mark));
    // The host's own address there answers, which proves nothing of the machines behind it.
    let _pings =
        [1, 2].map(|it| world.spawn(1, &format!("while :; do ping -q -i 0.2 10.60.0.{it}; sleep 1; done")));
    world.until("the sender knows", || !world.status(1).unwrap().undelivered.is_empty());
    assert!(world.attempt(1, "ping -c1 -w5 10.60.0.1").is_ok());
    world.run(2, "sysctl -qw net.ipv4.ip_forward=1");
    let is_well = || !world.neap(1, "map").contains("no way");
    world.until("all is well", is_well);

    world.run(2, "ip route add 10.64.0.0/24 via 10.60.0.9 table 100");
    world.until("a table that no rule leads to is no way", || {
        world.neap(1, "map").contains("no way to 10.64.0.0/24\n")
    });
    world.run(2, "ip rule add iif neap0 lookup 100");
    world.until("with a rule it is", is_well);
}
