//! The process that holds the seal: its start, its end, its door, and what a service manager keeps of it.

use std::os::fd::{AsFd, OwnedFd};
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixDatagram, UnixStream};
use std::process::Command;

use neap_sys::descriptors;
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;

use crate::leaks::gateways;
use crate::seal::{NODE_2, PAST_THE_GUARDS, Wire};
use crate::{NEAP, Process, World, together};

impl World {
    fn holders(&self, node: usize) -> Vec<Pid> {
        let users = self.run(node, "ss -Hxap 'src @neap/guard/*'");
        let mut pids = Vec::from_iter(
            users.split("\"neap-guard\",pid=").skip(1).map(|it| it.split(',').next().unwrap()),
        );
        pids.dedup();
        pids.into_iter().map(|it| Pid::from_raw(it.parse().unwrap())).collect()
    }

    pub fn has_seal(&self, node: usize) -> bool {
        self.run(node, "nft list ruleset").contains("chain seal ")
    }
}

/// Only the seal keeps node 1's packets for node 2 off the wire.
fn sealed() -> (World, Wire) {
    let world = gateways(2, "");
    let wire = Wire::tap(&world, 1);
    world.run(1, PAST_THE_GUARDS);
    world.until_sealed(&wire, &NODE_2);
    (world, wire)
}

#[test]
fn the_seal_lasts_while_the_daemon_or_a_holder_lives_and_one_holder_serves_every_daemon() {
    let _together = together();
    let (mut world, wire) = sealed();
    let is_sealed = |world: &World| wire.carries(world, 1, &NODE_2) == [false; 2];
    // The first holder is the daemon's child, and the second was there before its daemon.
    for _ in 0..2 {
        let old = world.holders(1);
        kill(old[0], Signal::SIGKILL).unwrap();
        assert!(is_sealed(&world));
        world.until("there is another", || world.holders(1).iter().any(|it| *it != old[0]));
        let new = world.holders(1);
        kill(new[0], Signal::SIGHUP).unwrap();
        world.crash(1);
        world.run(1, "nft flush ruleset");
        assert!(is_sealed(&world));
        world.guard(1);
        world.start(1);
        world.converge();
        assert_eq!((world.holders(1), world.status(1).unwrap().unsealed), (vec![new[0]], None));
    }
    world.crash(1);
    kill(world.holders(1)[0], Signal::SIGTERM).unwrap();
    world.until("the seal has gone with its last holder", || !world.has_seal(1));
    world.guard(1);
    assert!(is_sealed(&world));
}

/// A container's network puts such a filter there, and no filter behind it ever runs.
#[test]
fn the_seal_holds_through_a_flush_behind_an_egress_filter_that_accepts_all() {
    let _together = together();
    let mut world = gateways(2, "");
    let wire = Wire::tap(&world, 1);
    world.stop(1);
    world.forget_as_at_a_boot(1);
    let accepting = "tc filter add dev uplink egress pref 1 bpf da bytecode '1,6 0 0 0'";
    world.run(1, &format!("tc qdisc add dev uplink clsact && {accepting}"));
    world.start(1);
    world.converge();
    world.neap(1, "reload");
    world.pause(1);
    world.run(1, "nft flush ruleset; for v in -4 -6; do ip $v route flush proto 78; done");
    assert_eq!(wire.carries(&world, 1, &[NODE_2[0], NODE_2[1], "20.0.0.1"]), [false, false, true]);
}

#[test]
fn the_holder_lends_nothing_without_the_password_and_keeps_no_strangers_file() {
    let _together = together();
    let (mut world, _wire) = sealed();
    let listing = world.run(1, "ss -Hxa 'src @neap/guard/*'");
    let name = listing.split_whitespace().find_map(|it| it.strip_prefix('@')).unwrap();
    let caller = world.within(1, || UnixDatagram::unbound().unwrap());
    caller.connect_addr(&SocketAddr::from_abstract_name(name).unwrap()).unwrap();
    let holder = world.holders(1)[0];
    // Nothing even reaches it, so its queue never fills.
    kill(holder, Signal::SIGSTOP).unwrap();
    caller.set_nonblocking(true).unwrap();
    for guess in [&[][..], &[0], &[0; 16], &[0; 4000]] {
        (0..1000).for_each(|_| _ = caller.send(guess).unwrap());
        let (ours, theirs) = UnixStream::pair().unwrap();
        descriptors::send_with(caller.as_fd(), guess, theirs.as_fd()).unwrap();
        drop(theirs);
        // This returns only once the file is closed.
        assert_eq!(descriptors::receive(ours.as_fd()).unwrap_err().kind(), std::io::ErrorKind::UnexpectedEof);
    }
    kill(holder, Signal::SIGCONT).unwrap();
    world.crash_and_start(1);
    assert_eq!(world.status(1).unwrap().unsealed, None);
}

/// The test stands in for systemd. It keeps what the holder stores, and passes that to the next one.
#[test]
fn a_service_manager_keeps_the_seal_through_the_holders_restart_until_it_is_lifted() {
    let _together = together();
    let (mut world, wire) = sealed();
    world.stop(1);
    world.neap(1, "lift");
    let unit = include_str!("../../../../packaging/neap-guard.service");
    let value = |key| unit.lines().find_map(|it| it.strip_prefix(key)).unwrap();
    let (socket, mut stored) = (world.path(1, "notify"), Vec::<OwnedFd>::new());
    let manager = UnixDatagram::bind(&socket).unwrap();
    for is_last in [false, false, true] {
        let script =
            format!("exec {NEAP} {} 3<&0 4<&1 >/dev/null </dev/null", value("ExecStart=/usr/bin/neap "));
        let mut command = Command::new("sh");
        command.args(["-c", &script]).env("NOTIFY_SOCKET", &socket);
        if let [first, second] = &stored[..] {
            command.stdin(second.try_clone().unwrap()).stdout(first.try_clone().unwrap());
        }
        let mut holder = Process(world.within(1, || command.spawn().unwrap()));
        drop(command);
        for _ in stored.len()..value("FileDescriptorStoreMax=").parse().unwrap() {
            stored.push(descriptors::receive_with(manager.as_fd(), b"FDSTORE=1\n").unwrap());
        }
        let mut said = [0; 8];
        assert!(manager.recv(&mut said).is_ok() && said == *b"READY=1\n");
        if !world.has_seal(1) {
            world.guard(1);
        }
        assert_eq!(world.holders(1), [Pid::from_raw(holder.0.id() as i32)]);
        if is_last {
            world.neap(1, "lift");
            assert_eq!(holder.0.wait().unwrap().code(), value("RestartPreventExitStatus=").parse().ok());
        }
        drop(holder);
        world.run(1, "nft flush ruleset");
        assert_eq!(wire.carries(&world, 1, &NODE_2), [is_last; 2]);
    }
}

#[test]
fn a_saved_firewall_loads_with_and_without_the_seal_and_leaves_no_copy_of_it() {
    let _together = together();
    let mut world = crate::exit_seal::client("");
    world.firewall(1, "input", "tcp dport 23 drop");
    let [text, json] = ["nft", "json"].map(|it| world.path(1, it));
    world.run(
        1,
        &format!("{{ echo flush ruleset; nft list ruleset; }} >{text:?}; nft -j list table inet t >{json:?}"),
    );
    let tables = |world: &World| {
        world
            .run(1, &format!("nft flush ruleset && nft -j -f {json:?} && nft -f {text:?} && nft list tables"))
    };
    assert_eq!(tables(&world), "table inet neap_daemon_owned \ntable inet t\n");
    world.stop(1);
    world.neap(1, "lift");
    assert_eq!(tables(&world), "table inet t\n");
    // An `nft` that cannot read the flag from JSON makes a table of the seal's very name, which nobody owns.
    world.run(
        1,
        r#"nft -j '{"nftables": [{"add": {"table": {"family": "inet", "name": "neap_daemon_owned "}}}]}'"#,
    );
    world.guard(1);
    world.run(1, "nft flush ruleset");
    assert!(world.has_seal(1));
}

#[test]
fn an_upgrade_removes_the_last_releases_table_filters_routes_and_rules_and_nothing_leaks_meanwhile() {
    let _together = together();
    let mut world = crate::exit_seal::client("");
    world.run(1, "tc qdisc add dev lo clsact && tc filter add dev lo ingress pref 1 u32 match u32 0 0");
    let state = |world: &World| {
        let routes = "ip route show table all | grep 'table 632899'";
        world.run(
            1,
            &format!(
                "ip rule; ip -6 rule; {routes}; tc qdisc; tc filter show dev lo egress; nft list tables"
            ),
        )
    };
    world.neap(1, "reload");
    let clean = state(&world);
    world.crash(1);
    world.unseal(1);
    let table = "nft 'table inet neap_daemon { chain c { type filter hook postrouting priority 0; }; }'";
    world.run(
        1,
        &format!(
            "set -e; {table}; tc qdisc add dev to2 clsact
            for it in lo to2; do for pref in 6327 6328; do
                tc filter add dev $it egress pref $pref bpf da bytecode '1,6 0 0 4294967295'
            done; done
            ip route add default dev lo table 632899996; ip route add default via fe80::1 dev to2 table 632899997
            for v in -4 -6; do
                ip $v rule flush protocol 78
                ip $v rule add priority 2140000000 protocol 78 lookup main suppress_prefixlength 3
                ip $v rule add priority 2141000000 protocol 78 not fwmark 78/254 lookup 6328
                ip $v rule add priority 32765 protocol 78 goto 2140000000
            done"
        ),
    );
    let _calls = crate::exits::SERVERS.map(|it| {
        world.spawn(1, &format!("exec bash -c 'while :; do ping -c1 -W0.01 {it}; : >/dev/udp/{it}/9; done'"))
    });
    world.start(1);
    world.until("only this release's remain", || state(&world) == clean);
    world.browses_by_the_exit();
    world.run(1, table);
    world.until("a saved firewall's copy is deleted too", || state(&world) == clean);
}
