//! What is left on a host once the package is purged, or replaced by an earlier one.

use std::fs;
use std::os::unix::fs::symlink;

use crate::exits::network;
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
    let [root, script] = ["root", "postrm"].map(|it| world.path(1, it));
    world.run(1, &format!("DPKG_ROOT={root:?} PATH={:?} /bin/sh {script:?} {arguments}", bin.path()))
}

#[test]
fn a_purge_leaves_nothing_or_says_that_it_lacks_iproute2() {
    let _together = together();
    let mut world = network("", "30.0.3.9");
    world.run(1, "nft 'table ip t { chain c { type filter hook output priority 0; ct state new; }; }'");
    let left = |world: &World, traces: &[&'static str]| {
        let listing = "for v in -4 -6; do ip $v route show table all; ip $v rule; done; ip address
            nft list tables; tc qdisc; sysctl net.ipv4.conf";
        let host = world.run(1, listing);
        traces.iter().copied().filter(|it| host.contains(it)).collect::<Vec<_>>()
    };
    let settings = world.run(1, "sysctl net.ipv4.conf.to2.rp_filter");
    // Beside a rule for a mark, the daemon changes another setting.
    for (rule, setting) in [("lookup 5", "src_valid_mark = 78"), ("fwmark 1 lookup 5", "rp_filter = 7")] {
        let traces = ["neap0", "neap-sink", "proto 78", "clsact", "table inet neap_daemon", setting];
        world.run(1, &format!("ip rule add {rule}"));
        world.until("the daemon has made everything", || left(&world, &traces) == traces);
        world.crash(1);
        assert!(postrm(&world, &["sed", "grep"], "purge").contains("iproute2 is gone"));
        assert_eq!(postrm(&world, &["sed", "grep", "ip", "nft", "tc"], "purge"), "");
        assert_eq!(left(&world, &traces), [""; 0]);
        assert_eq!(world.run(1, "sysctl net.ipv4.conf.to2.rp_filter"), settings);
        world.start(1);
    }
}

#[test]
fn a_purge_takes_the_seal_out_of_a_saved_firewall_and_leaves_the_rest() {
    let _together = together();
    let mut world = crate::leaks::gateways(2, "");
    world.firewall(1, "input", "tcp dport 23 drop");
    world.crash(1);
    let (root, saved) = (world.path(1, "root"), world.run(1, "nft -s list ruleset"));
    let by_hand = "table inet neap_daemon {\n chain c { } }\ntable inet mine {\n}\n";
    let files =
        ["etc/nftables.conf", "etc/nftables.d/my rules.nft", "etc/by-hand.nft"].map(|it| root.join(it));
    fs::create_dir_all(root.join("etc/nftables.d")).unwrap();
    files.iter().zip([&saved, &saved, by_hand]).for_each(|(file, text)| fs::write(file, text).unwrap());
    let said = postrm(&world, &["sed", "grep", "ip", "nft", "install"], "purge");
    assert_eq!(said.matches("take the table").count(), 1, "{said}");
    let rest = world.run(1, "nft -s list ruleset");
    assert!(saved.contains("neap_daemon") && rest.contains("dport 23"));
    assert_eq!(files.map(|it| fs::read_to_string(it).unwrap()), [&rest, &rest, by_hand]);
    assert_eq!(fs::read_to_string(root.join("var/backups/neap/etc/nftables.conf")).unwrap(), saved);
}

#[test]
fn the_package_depends_on_the_programs_that_its_purge_needs() {
    let control = include_str!("../../../../packaging/build-deb");
    assert!(
        control.lines().any(|line| line.starts_with("Depends:") && line.contains(", iproute2, nftables,"))
    );
}

#[test]
fn going_back_to_a_release_without_the_seal_takes_it_away_and_leaves_the_guard_routes() {
    let _together = together();
    let mut world = crate::leaks::gateways(2, "");
    world.crash(1);
    let programs = ["sed", "grep", "ip", "nft", "dpkg"];
    let is_sealed = || world.run(1, "nft list tables").contains("neap_daemon");
    assert_eq!((postrm(&world, &programs, "upgrade 0.4.1").as_str(), is_sealed()), ("", true));
    assert_eq!((postrm(&world, &programs, "upgrade 0.3.0").as_str(), is_sealed()), ("", false));
    assert_eq!(world.way_once_dead(1, "10.9.0.2"), "refused");
}

/// That release takes a masked mark for a whole one, and so cannot delete its rule.
#[test]
fn going_back_leaves_only_rules_that_the_last_release_can_delete_and_they_still_guard() {
    let _together = together();
    for lines in ["", "table = 78"] {
        let mut world = network(lines, "30.0.3.9");
        world.run(1, "for v in -4 -6; do ip $v rule add priority 100 lookup 78; done");
        world.browses_by_the_exit();
        world.neap(1, "reload");
        world.crash(1);
        world.way_once_dead(1, "fd00:9::3");
        assert_eq!(postrm(&world, &["sed", "grep", "ip", "nft", "dpkg"], "upgrade 0.3.0"), "");
        let left = world.run(1, "ip rule; ip -6 rule; ip link");
        for unknown in ["/0xf", "unreachable", "goto", "21000", "21400", "21410", "neap-sink"] {
            assert!(!left.contains(unknown), "{left}");
        }
        assert_eq!(left.matches("not from all fwmark 0x4e lookup").count(), 2, "{left}");
        world.run(1, "! ping -c1 -W0.2 20.0.0.1 && ! ping -c1 -W0.2 2a00::1");
        assert_eq!(world.counted(2), [0, 0, 0]);
    }
}

#[test]
fn the_units_reload_finds_a_control_socket_that_has_been_moved() {
    let _together = together();
    let world = crate::leaks::gateways(2, "");
    let unit = include_str!("../../../../packaging/neap.service");
    let command = unit.lines().find_map(|it| it.strip_prefix("ExecReload=/usr/bin/neap")).unwrap();
    let command = crate::NEAP.to_owned()
        + &command.replace("/etc/neap/neap.toml", world.path(1, "toml").to_str().unwrap());
    // It must never reach a daemon that the machine itself runs.
    let command = format!("unshare --mount sh -c 'mount -t tmpfs none /run && {command}'");
    assert_eq!(world.run(1, &command), "nothing changed\n");
    fs::write(world.path(1, "toml"), format!("typo = 1\n{}", world.read(1, "toml"))).unwrap();
    assert!(world.attempt(1, &command).unwrap_err().contains("typo"));
    assert_eq!(
        world.run(1, &format!("NEAP_SOCKET={:?} {command}", world.path(2, "sock"))),
        "nothing changed\n"
    );
}

/// A script stands in for `systemctl`, and runs the command of the guard's unit.
#[test]
fn a_start_of_nftables_is_followed_by_the_guard_unless_the_host_is_booting_or_a_daemon_runs() {
    let _together = together();
    let mut world = crate::leaks::gateways(2, "");
    world.stop(1);
    let value = |unit: &'static str, key| unit.lines().find_map(|it| it.strip_prefix(key)).unwrap();
    let reseal = include_str!("../../../../packaging/neap-reseal.service");
    assert_eq!(value(reseal, "WantedBy="), "nftables.service");
    assert!(value(reseal, "After=").contains("nftables.service"));
    assert_eq!(value(include_str!("../../../../packaging/neap.service"), "Also="), "neap-reseal.service");
    let guard = value(include_str!("../../../../packaging/neap-guard.service"), "ExecReload=/usr/bin/neap ");
    let (config, systemctl) = (world.path(1, "toml"), world.path(1, "systemctl"));
    let script = format!(
        "case \"$2 $3\" in is-active*) echo $ACTIVE | grep -qw $3;;
        'reload-or-restart neap-guard.service') {} {} --config {config:?};; *) false;; esac",
        crate::NEAP,
        guard.split(" --config").next().unwrap()
    );
    fs::write(&systemctl, script).unwrap();
    let unit = ["ExecCondition=", "ExecStart="].map(|it| value(reseal, it)).join(" && ");
    let unit = unit
        .replace("/bin/systemctl", "systemctl")
        .replace("systemctl", &format!("sh {}", systemctl.display()));
    for (active, is_sealed) in
        [("", false), ("multi-user.target neap.service", false), ("multi-user.target", true)]
    {
        let _ = world.attempt(1, &format!("nft flush ruleset; export ACTIVE='{active}'; {unit}"));
        assert_eq!(world.run(1, "nft list tables").contains("neap_daemon"), is_sealed, "{active}");
    }
}
