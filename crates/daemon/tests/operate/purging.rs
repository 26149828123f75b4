//! What is left on a host once the package is purged, or replaced by an earlier one.

use std::fs;
use std::os::unix::fs::symlink;

use crate::exits::network;
use crate::{World, together};

const POSTRM: &str = include_str!("../../../../packaging/debian/postrm");

/// Runs the script on node 1 with only these programs. Those that would touch the machine's files do nothing.
/// The node's file `neap` stands in for that program.
fn postrm(world: &World, programs: &[&str], arguments: &str) -> String {
    let bin = tempfile::tempdir().unwrap();
    for name in programs {
        symlink(world.run(1, &format!("command -v {name}")).trim(), bin.path().join(name)).unwrap();
    }
    for name in ["rm", "systemctl", "deb-systemd-invoke"] {
        world.run(1, &format!("cd {:?} && echo '#!/bin/sh' >{name} && chmod +x {name}", bin.path()));
    }
    world.run(1, &format!("! test -e {0:?} || install {0:?} {1:?}/neap", world.path(1, "neap"), bin.path()));
    fs::write(world.path(1, "postrm"), POSTRM).unwrap();
    let [root, script] = ["root", "postrm"].map(|it| world.path(1, it));
    world.run(1, &format!("DPKG_ROOT={root:?} PATH={:?} /bin/sh {script:?} {arguments}", bin.path()))
}

const TOOLS: [&str; 4] = ["grep", "ip", "ss", "nft"];

fn check_removal(remove: impl Fn(&World)) {
    let _together = together();
    let mut world = network("", "30.0.3.9");
    let left = |world: &World, traces: &[&'static str]| {
        let listing = "for v in -4 -6; do ip $v route show table all; ip $v rule; done; ip address
            nft list tables; ss -xa; sysctl net.ipv4.conf";
        let host = world.run(1, listing);
        traces.iter().copied().filter(|it| host.contains(it)).collect::<Vec<_>>()
    };
    let settings = world.run(1, "sysctl net.ipv4.conf.to2.rp_filter");
    // Beside a rule for a mark, the daemon changes another setting.
    for (rule, setting) in [("lookup 5", "src_valid_mark = 78"), ("fwmark 1 lookup 5", "rp_filter = 7")] {
        let traces = ["neap0", "neap-sink", "proto 78", "neap/guard", "table inet neap_daemon", setting];
        world.run(1, &format!("ip rule add {rule}"));
        world.until("the daemon has made everything", || left(&world, &traces) == traces);
        assert!(world.try_neap(1, "lift").unwrap_err().contains("stop the daemon first"));
        world.crash(1);
        remove(&world);
        world.until("all is gone", || left(&world, &traces).is_empty());
        remove(&world);
        assert_eq!(world.run(1, "sysctl net.ipv4.conf.to2.rp_filter"), settings);
        assert_eq!(world.run(1, "ip rule show table 5").lines().count(), 1);
        world.run(1, &format!("ip rule delete {rule}"));
        world.start(1);
    }
}

#[test]
fn neap_lift_leaves_nothing_and_waits_for_the_daemon_to_be_stopped() {
    check_removal(|world| assert_eq!(world.neap(1, "lift"), ""));
}

#[test]
fn a_purge_leaves_nothing_or_says_that_it_lacks_iproute2() {
    check_removal(|world| {
        assert!(postrm(world, &["grep"], "purge").contains("iproute2 is gone"));
        assert_eq!(postrm(world, &TOOLS, "purge"), "");
    });
}

#[test]
fn a_purge_edits_no_saved_firewall_and_names_those_that_have_the_last_releases_table() {
    let _together = together();
    let mut world = crate::leaks::gateways(2, "");
    world.crash(1);
    let (etc, saved) = (world.path(1, "root").join("etc"), world.run(1, "nft -s list ruleset"));
    let files = [("nftables.conf", &*saved), ("my old rules.nft", "table inet neap_daemon {\n}\n")];
    fs::create_dir_all(&etc).unwrap();
    files.iter().for_each(|(name, text)| fs::write(etc.join(name), text).unwrap());
    let said = postrm(&world, &TOOLS, "purge");
    assert!(said.lines().count() == 1 && said.contains("my old rules.nft"), "{said}");
    files.iter().for_each(|(name, text)| assert_eq!(fs::read_to_string(etc.join(name)).unwrap(), *text));
}

#[test]
fn the_package_depends_on_the_programs_that_its_purge_needs() {
    let control = include_str!("../../../../packaging/build-deb");
    assert!(
        control.lines().any(|line| line.starts_with("Depends:") && line.contains(", iproute2, nftables,"))
    );
}

#[test]
fn going_back_has_the_earlier_release_write_its_seal_and_then_takes_this_ones_away() {
    let _together = together();
    let mut world = crate::leaks::gateways(2, "");
    world.crash(1);
    let upgrade_to = |program: &str| {
        fs::write(world.path(1, "neap"), format!("#!/bin/sh\n{program}")).unwrap();
        postrm(&world, &TOOLS, "upgrade 0.4.0")
    };
    assert_eq!(upgrade_to(&format!("exec {} \"$@\"", crate::NEAP)), "");
    assert!(world.has_seal(1));
    let said =
        upgrade_to(r#"[ "$1" = guard ] && nft list tables | grep neap && nft add table inet neap_daemon"#);
    assert_eq!(said, "table inet neap_daemon_owned \n");
    world.until("only that one's is left", || {
        world.run(1, "nft list tables | grep neap") == "table inet neap_daemon\n"
    });
    assert_eq!(world.way_once_dead(1, "10.9.0.2"), "refused");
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
