//! These talk to the kernel, each in a network namespace of its own, and read its table with `nft`.

use std::process::Command;
use std::time::Duration;

use ipnet::IpNet;

use super::firewall::Firewall;
use super::table::NAME;
use super::*;

/// Runs the calling test again in a new namespace. Returns true only in that second run.
fn is_isolated() -> bool {
    if std::env::var_os("NEAP_TEST_ISOLATED").is_some() {
        return true;
    }
    let output = Command::new("unshare")
        .args(["--map-root-user", "--net"])
        .arg(std::env::current_exe().unwrap())
        .args(["--exact", std::thread::current().name().unwrap()])
        .env("NEAP_TEST_ISOLATED", "1")
        .output()
        .unwrap();
    let text = String::from_utf8_lossy(&output.stdout);
    assert!(text.contains("ok. 1 passed"), "{text}{}", String::from_utf8_lossy(&output.stderr));
    false
}

fn sh(script: &str) -> String {
    let output =
        Command::new("sh").args(["-c", &format!("PATH=$PATH:/usr/sbin:/sbin; {script}")]).output().unwrap();
    assert!(output.status.success(), "{script}: {}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap()
}

fn listing() -> String {
    sh("nft list ruleset")
}

fn net(text: &str) -> IpNet {
    text.parse().unwrap()
}

fn refusing(prefixes: impl IntoIterator<Item = IpNet>) -> Table {
    let rule = Rule::new().version(Version::V4).within(&[Field::Daddr(Version::V4)], "far").count().drop();
    Table {
        chains: vec![Chain::base("out", Hook::Postrouting, 0, [rule])],
        sets: vec![Set::prefixes("far", Version::V4, prefixes)],
    }
}

#[test]
fn every_kind_of_rule_and_set_prints_as_text_that_loads_again() {
    if !is_isolated() {
        return;
    }
    let (v4, v6, rule) = (Version::V4, Version::V6, Rule::new);
    let last = [
        rule().is(Field::OifName, "neap0").accept(),
        rule().bits(Field::Mark, 0xff, 78).is(Field::L4Proto, 17u8).is(Field::Dport, [0, 53]).back(),
        rule()
            .version(v6)
            .within(&[Field::Daddr(v6), Field::OifName, Field::NextHop(v6)], "routes")
            .jump("more"),
        rule().version(v4).outside(&[Field::NextHop(v4), Field::OifName], "networks").goto("more"),
        rule()
            .within(&[Field::OifName], "names")
            .version(v4)
            .remember(&[Field::NextHop(v4), Field::OifName], "seen"),
        rule().differs(Field::FibSaddrType, 2u32).drop(),
    ];
    let first = [
        rule().is(Field::Iif, 0u32).set_bits(Field::Mark, 0xff, 78),
        rule().is(Field::FibDaddrType, 2u32).set_bits(Field::CtMark, 1 << 30, 1 << 30),
        rule().is(Field::CtDirection, 1u8).differs(Field::FibDaddrOifName, "neap0").accept(),
    ];
    let table = Table {
        chains: vec![
            Chain::base("last", Hook::Postrouting, 9, last),
            Chain::base("first", Hook::Prerouting, -9, first),
            Chain::base("own", Hook::Route, 0, [rule().is(Field::OifName, "sink").reject()]),
            Chain::new("more", []),
        ],
        sets: vec![
            Set::routes("routes", v6, [(net("fd00::/64"), "eth0", "fe80::1".parse().unwrap())]),
            Set::networks("networks", v4, [(net("10.0.0.0/24"), "lan"), (net("10.0.0.0/25"), "lan")]),
            Set::interfaces("names", ["wg0"]),
            Set::recent("seen", v4, Duration::from_secs(1), 16),
        ],
    };
    let prefixes = ["10.0.0.0/9", "10.128.0.0/9", "10.1.0.0/16", "240.0.0.0/4", "fd00::/8"];
    Firewall::open().unwrap().write(&table.merged(refusing(prefixes.map(net)))).unwrap();
    let written = listing();
    assert!(written.contains("flags owner"));
    for text in [
        r#"fd00::/64 . "eth0" . fe80::1"#,
        r#"{ 10.0.0.0/24 . "lan" }"#,
        r#"{ "wg0" }"#,
        "{ 10.0.0.0/8, 240.0.0.0/4 }",
    ] {
        assert!(written.contains(text), "no {text} in {written}");
    }
    sh("{ echo flush ruleset; nft list ruleset; } | nft -f -");
    assert_eq!(listing(), written);
}

#[test]
fn no_other_program_can_change_the_table() {
    if !is_isolated() {
        return;
    }
    let (mut firewall, table) = (Firewall::open().unwrap(), refusing([net("10.0.0.0/8")]));
    firewall.write(&refusing([net("172.16.0.0/12")])).unwrap();
    let stale = listing();
    firewall.write(&table).unwrap();
    let wanted = listing();
    let by_name = |verb: &str| {
        format!(r#"{{"nftables": [{{"{verb}": {{"table": {{"family": "inet", "name": "{NAME}"}}}}}}]}}"#)
    };
    for change in ["flush ruleset".to_owned(), format!("flush ruleset\n{stale}"), stale] {
        sh(&format!("nft -f - <<'END'\n{change}\nEND"));
        assert_eq!(listing(), wanted, "after {change}");
    }
    for verb in ["flush", "delete"] {
        assert!(sh(&format!("! nft -j '{}' 2>&1", by_name(verb))).contains("not permitted"));
    }
    firewall.listen();
    firewall.write(&table).unwrap();
    sh("nft add table inet theirs");
    firewall.listen();
    assert!(firewall.is_current());
}

#[test]
fn what_shares_the_deed_is_noticed_and_undone_and_stale_copies_are_deleted() {
    if !is_isolated() {
        return;
    }
    let (mut firewall, table) = (Firewall::open().unwrap(), refusing([net("10.0.0.0/8")]));
    firewall.write(&table).unwrap();
    let wanted = listing();
    let on_another_hook = Table { chains: vec![Chain::base("out", Hook::Input, 7, [])], sets: Vec::new() };
    let changes: [&dyn Fn(); 4] = [
        &|| drop(sh("nft add table inet neap_daemon_owned")),
        &|| Firewall::open().unwrap().write(&refusing([net("172.16.0.0/12")])).unwrap(),
        &|| Firewall::open().unwrap().write(&on_another_hook).unwrap(),
        &|| drop(sh("nft add table inet neap_daemon")),
    ];
    for change in changes {
        change();
        assert_ne!(listing(), wanted);
        firewall.listen();
        firewall.write(&table).unwrap();
        assert!(firewall.is_current() && listing() == wanted, "{}", listing());
    }
}

#[test]
fn a_large_set_is_written_and_changed_and_its_counter_goes_on() {
    if !is_isolated() {
        return;
    }
    let host = |n: u32| IpNet::from(std::net::IpAddr::from((0x0a00_0000 + n).to_be_bytes()));
    let is_refused =
        |n| std::net::UdpSocket::bind("0.0.0.0:0").unwrap().send_to(b"", (host(n).addr(), 9)).is_err();
    sh("ip link set lo up && ip address add 10.0.0.0/8 dev lo");
    let mut firewall = Firewall::open().unwrap();
    firewall.write(&refusing((1..50_000).map(|n| host(2 * n)))).unwrap();
    assert!(firewall.is_current());
    assert_eq!([2, 3, 4, 6, 99_998, 99_999].map(is_refused), [true, false, true, true, true, false]);
    firewall.write(&refusing((1..50_000).map(|n| host(if n == 3 { 3 } else { 2 * n })))).unwrap();
    assert_eq!([2, 3, 4, 5, 6, 8].map(is_refused), [true, true, true, false, false, true]);
    Firewall::open().unwrap().write(&refusing([host(1)])).unwrap();
    assert_eq!(firewall.counts().unwrap()["out"][0], 8);
    assert!(!sh("nft list counters").contains("counter"));
}

#[test]
fn a_part_that_the_kernel_refuses_costs_the_others_nothing() {
    if !is_isolated() {
        return;
    }
    let chain = |name, rule| Table {
        chains: vec![Chain::base(name, Hook::Postrouting, 0, [rule])],
        ..Table::default()
    };
    let (refused, last) = (chain("refused", Rule::new().reject()), chain("last", Rule::new().accept()));
    let mut writer = Writer::default();
    for prefix in ["10.0.0.0/8", "172.16.0.0/12"] {
        writer.write(neap_sys::now(), &[(&refusing([net(prefix)]), ""), (&refused, ""), (&last, "")]);
        assert_eq!([0, 1, 2].map(|part| writer.fault(part).is_some()), [false, true, false]);
        assert!(listing().contains(prefix) && listing().contains("chain last"));
    }
}
