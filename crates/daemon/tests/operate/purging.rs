//! What is left on a host once the package is purged, or replaced by an earlier one.

use std::fs;
use std::os::unix::fs::symlink;

use crate::exits::{SERVERS, network};
use crate::{World, together};

const POSTRM: &str = include_str!("../../../../packaging/debian/postrm");

/// Runs the script on node 1 with only these programs. Those that would touch the machine's files do nothing.
fn postrm(world: &World, programs: &[&str], arguments: &str) -> String {
    let bin = tempfile::tempdir().unwrap();
    for name in programs {
        symlink(world.run(1, &format!("command -v {name}")).trim(), bin.path().join(name)).unwrap();
    }
    for name in ["rm", "systemctl", "deb-systemd-invoke"] {
        world.run(1, &format!("cd {:?} && echo '#!/bin/sh' >{name} && chmod +x {name}", bin.path()));
    }
    fs::write(world.path(1, "postrm"), POSTRM).unwrap();
    world.run(1, &format!("PATH={:?} /bin/sh {:?} {arguments}", bin.path(), world.path(1, "postrm")))
}

#[test]
fn a_purge_leaves_nothing_or_says_that_it_lacks_iproute2() {
    let _together = together();
    let labels = World::new(1, &[]).run(1, "ip addrlabel");
    // A host without an IPv6 address in the overlay has other labels, and a decoy.
    for (removed, address) in [("", "fd00:9::1"), (", 'fd00:9::1'", "2001:10::78")] {
        let mut world = network("", "30.0.3.9");
        world.run(1, "nft 'table ip t { chain c { type filter hook output priority 0; ct state new; }; }'");
        world.reload(1, &world.read(1, "toml").replace(removed, "")).unwrap();
        let traces =
            ["neap0", "proto 78", "label 632", address, "table inet neap_daemon", "src_valid_mark = 78"];
        let left = |world: &World| {
            let listing =
                "for v in -4 -6; do ip $v route show table all; ip $v rule; done; ip address; ip addrlabel
                nft list tables; sysctl net.ipv4.conf";
            let host = world.run(1, listing);
            traces.into_iter().filter(|it| host.contains(it)).collect::<Vec<_>>()
        };
        world.until("the daemon has made everything", || left(&world) == traces);
        world.crash(1);
        assert!(postrm(&world, &["sed", "grep"], "purge").contains("iproute2 is gone"));
        assert_eq!(postrm(&world, &["sed", "grep", "ip", "nft"], "purge"), "");
        assert_eq!(left(&world), [""; 0]);
        assert_eq!(world.run(1, "ip addrlabel"), labels);
    }
}

#[test]
fn the_package_depends_on_the_programs_that_its_purge_needs() {
    let control = include_str!("../../../../packaging/build-deb");
    assert!(control.lines().any(|line| line.starts_with("Depends:") && line.contains(", iproute2,")));
}

/// The last release names TCP when it deletes a rule for source ports, and tries again for as long as one is left.
#[test]
fn a_downgrade_leaves_only_rules_that_the_last_release_can_delete_and_they_still_guard() {
    let _together = together();
    for lines in ["", "table = 78"] {
        let mut world = network(&format!("announce = ['10.53.0.53', 'fd53::53']\n{lines}"), "30.0.3.9");
        world.run(1, "ip address add 10.53.0.53 dev lo && ip address add fd53::53 dev lo");
        world.run(1, "for v in -4 -6; do ip $v rule add priority 100 lookup 78; done");
        world.browses_by_the_exit();
        world.neap(1, "reload");
        world.crash(1);
        let rules = |version| world.run(1, &format!("ip {version} rule | grep 'proto 78'"));
        let others = || world.run(1, "{ ip rule; ip -6 rule; } | grep -v 'proto 78'");
        let theirs = others();
        let (programs, before) = (["sed", "grep", "ip", "dpkg"], ["-4", "-6"].map(rules));
        assert_eq!(postrm(&world, &programs, "upgrade 0.3.0"), "");
        assert_eq!(["-4", "-6"].map(rules), before);
        assert_eq!(postrm(&world, &programs, "upgrade 0.2.0"), "");
        assert_eq!(others(), theirs);
        let after = ["-4", "-6"].map(rules);
        assert!(after.iter().all(|it| it.contains("not from all fwmark 0x4e")), "{after:?}");
        let is_known = |rule: &str| {
            rule.starts_with("32765:")
                && (!rule.contains("port") || rule.contains("tcp sport 1-65534"))
                && (!rule.contains("fwmark") || rule.contains("not from all fwmark 0x4e"))
        };
        assert!(after.concat().lines().all(is_known), "{after:?}");
        assert!(SERVERS.iter().all(|it| world.way(1, it) != "default"));
    }
}

/// As after a downgrade by hand, which runs no script.
#[test]
#[should_panic(expected = "known issue: the last release cannot delete")]
fn the_last_release_can_delete_the_rules_that_an_exits_client_leaves() {
    let _together = together();
    let mut world = network("", "30.0.3.9");
    world.browses_by_the_exit();
    world.crash(1);
    world.run(1, "ip -6 rule add priority 7 protocol 78 ipproto tcp sport 1-65534 lookup 77");
    world.run(1, "while ip -6 rule delete protocol 78 ipproto tcp sport 1-65534; do :; done");
    let rules = world.run(1, "ip -6 rule");
    assert!(!rules.contains("lookup 77"), "not even a rule that names TCP is deleted: {rules}");
    let is_ours = |rule: &str| rule.contains("proto 78") && !rule.contains("ipproto tcp");
    assert!(rules.lines().filter(|it| it.contains("sport")).all(is_ours), "another is left: {rules}");
    assert!(!rules.contains("sport"), "known issue: the last release cannot delete one of {rules}");
}
