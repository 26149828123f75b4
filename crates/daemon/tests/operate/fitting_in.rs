//! Kernel tables, other routing daemons and systemd.

use std::os::unix::net::UnixDatagram;
use std::time::Duration;

use nix::sys::ptrace;
use nix::sys::signal::Signal;
use nix::sys::wait::{WaitPidFlag, waitpid};

use crate::world::Process;
use crate::{NEAP, World, together};

const LAN: &str = "ip link add lan type veth peer name far && ip link set lan up && ip link set far up";

#[test]
fn subnets_in_a_kernel_table_are_announced_until_they_go() {
    let _together = together();
    let world = World::pair("", "");
    let announces = |prefixes: &[&str]| {
        world.until(&format!("node 2 announces {prefixes:?}"), || {
            let own = world.status(2).unwrap().prefixes;
            own.iter().map(ToString::to_string).filter(|it| !it.contains("9")).eq(prefixes.iter().copied())
        });
    };
    world.run(2, &format!("{LAN} && ip route add 10.60.0.0/24 dev lan table 1000"));
    world.reload(2, &format!("announce_table = 1000\n{}", world.read(2, "toml"))).unwrap();
    announces(&["10.60.0.0/24"]);
    for route in
        ["default dev lan", "10.61.0.0/24 dev neap0", "blackhole 10.62.0.0/24", "fd00:60::/64 dev lan"]
    {
        world.run(2, &format!("ip route add {route} table 1000"));
    }
    world.run(2, "ip route add 10.63.0.0/24 dev lan");
    announces(&["10.60.0.0/24", "fd00:60::/64"]);
    world.until("node 1 routes it", || world.routes_to(1, "10.60.0.0/24"));

    world.run(2, "ip link set far down");
    announces(&[]);
    world.run(2, "ip link set far up && ip route delete fd00:60::/64 table 1000");
    announces(&["10.60.0.0/24"]);
    world.run(2, "ip link delete lan");
    world.until("node 1 forgets it", || !world.routes_to(1, "10.60.0.0/24"));

    let flood = "seq 2000 | sed 's|.*|route add fd01:&::/32 dev lan table 1000|' | ip -batch -";
    world.run(2, &format!("{LAN} && {flood}"));
    world.until("as many as fit are announced", || world.status(2).unwrap().prefixes.len() == 1024);
    world.until("the rest are complained of", || world.read(2, "log").contains("only 1022 routes"));
}

#[test]
fn a_prefix_that_two_nodes_announce_passes_to_the_other() {
    let _together = together();
    let world = World::chain(3);
    let plain = [2, 3].map(|node| world.read(node, "toml"));
    let serve =
        |node: usize| world.reload(node, &plain[node - 2].replace("['10.", "['10.7.7.7', '10.")).unwrap();
    let served_by = |node: &str| {
        world.until(&format!("{node} serves it"), || {
            world.try_neap(1, "why 10.7.7.7").is_ok_and(|why| why.starts_with(node))
                && world.attempt(1, "ping -c1 -W1 10.7.7.7").is_ok()
        });
    };
    serve(2);
    served_by("node2");
    serve(3);
    world.until("both are shown", || world.neap(1, "why 10.7.7.7").contains("So does node3"));
    world.reload(2, &plain[0]).unwrap();
    served_by("node3");
}

#[test]
fn routes_go_to_the_chosen_table_and_leave_the_one_before() {
    let _together = together();
    let mut world = World::pair("", "");
    world.signal(1, Signal::SIGTERM);
    world.reap(1);
    world.configure(1, "table = 1000");
    world.start(1);
    world.converge();
    // The last run's routes already carry packets, but have the kernel's protocol until the host has heard of their node.
    world.until("they are shown", || {
        !world.run(1, "ip route show table 1000; ip -6 route show table 1000").contains("proto kernel")
    });
    let routes = world.run(1, "ip route show proto 78 table all");
    assert_eq!(
        routes.lines().map(|route| route.contains("table 1000")).collect::<Vec<_>>(),
        [true; 4],
        "{routes}"
    );
    world.run(1, "ip rule add lookup 1000 && ip -6 rule add lookup 1000");
    world.ping(1, 2);
}

#[test]
fn many_hosts_share_routes_that_are_guarded_and_come_apart() {
    let _together = together();
    let hosts = |skip: u8| {
        let hosts =
            (0..=255).filter(|&n| n != skip).flat_map(|n| [format!("10.70.0.{n}"), format!("fd70::{n:x}")]);
        format!("announce = {:?}", hosts.collect::<Vec<_>>())
    };
    let mut world = World::pair("", &hosts(255));
    world.run(1, &format!("{LAN} && ip route add default dev lan && ip -6 route add default dev lan"));
    let ways =
        |world: &World| ["10.70.0.7", "10.70.0.8", "fd70::7", "fd70::8"].map(|address| world.way(1, address));
    assert!(world.routes_to(1, "10.70.0.0/28"));
    assert_eq!((ways(&world), world.way(1, "10.70.0.255")), (["overlay"; 4], "default"));

    world.crash(1);
    for address in ["10.70.0.7", "10.70.0.8", "fd70::7", "fd70::8"] {
        assert_eq!(world.way_once_dead(1, address), "refused");
    }
    world.start(1);
    world.converge();
    assert_eq!(ways(&world), ["overlay"; 4]);

    world.reload(2, &world.read(2, "toml").replace(&hosts(255), &hosts(7))).unwrap();
    world.until("one host is withdrawn", || ways(&world) == ["refused", "overlay", "refused", "overlay"]);
    world.neap(1, "forget node2");
    assert_eq!(ways(&world), ["default", "overlay", "default", "overlay"]);
}

/// Runs the manual's BIRD on node 1. The function says which of node 2's prefixes that has learned.
fn bird(world: &World) -> (Process, impl Fn(&World) -> [bool; 3] + use<>) {
    let manual = include_str!("../../../../docs/guide/subnets.md");
    let config = manual.split("```bird").nth(1).and_then(|rest| rest.split("```").next()).unwrap();
    let [file, socket] = ["bird", "birdc"].map(|kind| world.path(1, kind));
    std::fs::write(&file, format!("router id 10.9.0.1;\n{config}")).unwrap();
    let bird = world.spawn(1, &format!("exec bird -f -c {file:?} -s {socket:?}"));
    let learned = move |world: &World| {
        let routes = world.attempt(1, &format!("birdc -s {socket:?} show route")).unwrap_or_default();
        ["10.60.0.0/24", "10.9.0.2/32", "fd00:9::2/128"].map(|prefix| routes.contains(prefix))
    };
    (bird, learned)
}

#[test]
#[ignore = "needs BIRD 2"]
fn a_drained_gateway_offers_bird_no_routes_while_its_network_has_another_gateway() {
    let _together = together();
    let mut world = World::prepared(3, &[(1, 2), (2, 3)], |world| {
        world.keep_state(1);
        world.configure(1, "table = 78\nannounce = ['10.61.0.0/24']");
        world.configure(2, "announce = ['10.60.0.0/24']");
        world.configure(3, "announce = ['10.61.0.0/24']");
    });
    world.run(1, "ip rule add lookup 78 && ip -6 rule add lookup 78");
    let (_bird, learned) = bird(&world);
    world.until("BIRD has them all", || learned(&world) == [true; 3]);
    world.neap(1, "drain");
    world.until("BIRD offers none of them", || learned(&world) == [false; 3]);
    world.ping(1, 2);
    world.crash(1);
    world.start(1);
    world.converge();
    world.ping(1, 2);
    assert_eq!(learned(&world), [false; 3]);
    world.neap(3, "drain --force --wait 0");
    world.until("it is the last resort", || learned(&world) == [true; 3]);
    assert!(!world.run(1, "ip route show table 78; ip -6 route show table 78").contains("proto kernel"));
}

#[test]
fn other_routing_daemons_are_shown_only_what_a_node_serves() {
    let _together = together();
    let mut world = World::pair("table = 78", "announce_via_default = ['10.60.0.0/16', '10.60.1.0/24']");
    world.crash(1);
    world.run(1, "ip rule add lookup 78");
    world.way_once_dead(1, "10.60.0.1");
    world.pause(2);
    world.start(1);
    world.until("it runs", || world.status(1).is_some());
    assert_eq!(world.run(1, "ip route show table 78 dev neap0 proto 78"), "");
    world.signal(2, nix::sys::signal::Signal::SIGCONT);
    let shown = |protocol| {
        world.run(1, &format!("ip route show table 78 dev neap0 proto {protocol} root 10.60.0.0/16"))
    };
    world.until("both are shown", || shown("78").lines().count() == 2);
    world.reload(2, &world.read(2, "toml").replace(", '10.60.1.0/24'", "")).unwrap();
    world.until("the withdrawn one is hidden", || shown("kernel").starts_with("10.60.1.0/24"));
    world.until("only the summary is shown", || shown("78").lines().count() == 1);
    world.run(1, "ip link set to2 down");
    world.until("the lost one is hidden before it is refused", || shown("kernel").contains("10.60.0.0/16"));
    world.until("nothing is shown", || shown("78").is_empty());
}

#[test]
#[ignore = "needs BIRD 2"]
fn bird_learns_routes_as_the_manual_says() {
    let _together = together();
    let mut world = World::pair("table = 78", "announce = ['10.60.0.0/24']");
    let (_bird, learned) = bird(&world);
    world.until("BIRD has them all", || learned(&world) == [true; 3]);
    world.crash(1);
    world.until("BIRD offers none of them", || learned(&world) == [false; 3]);
}

#[test]
fn systemd_hears_of_readiness_and_of_life_only_while_the_control_thread_runs() {
    let _together = together();
    let world = World::new(1, &[]);
    let path = world.path(1, "notify");
    let systemd = UnixDatagram::bind(&path).unwrap();
    let hear = |within| {
        systemd.set_read_timeout(Some(Duration::from_secs(within))).unwrap();
        let mut message = [0; 256];
        systemd.recv(&mut message).ok().map(|size| String::from_utf8_lossy(&message[..size]).into_owned())
    };
    let config = world.path(1, "toml");
    let environment = format!("NOTIFY_SOCKET={path:?} WATCHDOG_USEC=400000 WATCHDOG_PID=$$");
    let daemon = world.spawn(1, &format!("{environment} exec {NEAP} run --config {config:?}"));
    assert_eq!(hear(30).unwrap(), "READY=1\n");
    assert_eq!(hear(30).unwrap(), "WATCHDOG=1\nSTATUS=0 of 0 peers up, 0 nodes reachable\n");

    // The control thread is the process's first.
    let control = nix::unistd::Pid::from_raw(daemon.0.id() as i32);
    ptrace::seize(control, ptrace::Options::empty()).unwrap();
    ptrace::interrupt(control).unwrap();
    waitpid(control, Some(WaitPidFlag::__WALL)).unwrap();
    let fell_silent = (0..30).any(|_| hear(1).is_none());
    ptrace::detach(control, None).unwrap();
    assert!(fell_silent);
    assert!(hear(30).unwrap().starts_with("WATCHDOG=1"));
}

#[test]
fn systemd_hears_nothing_while_the_forwarding_or_the_kernel_thread_hangs() {
    let _together = together();
    let mut world = World::new(2, &[(1, 2)]);
    let path = world.path(1, "notify");
    let systemd = UnixDatagram::bind(&path).unwrap();
    let hears = |within| {
        systemd.set_read_timeout(Some(Duration::from_secs(within))).unwrap();
        systemd.recv(&mut [0; 256]).is_ok()
    };
    let environment = format!("export NOTIFY_SOCKET={path:?} WATCHDOG_USEC=400000 WATCHDOG_PID=$$");
    std::fs::write(world.path(1, "prelude"), environment).unwrap();
    world.plug(1, 2);
    [1, 2].into_iter().for_each(|node| world.start(node));
    assert!(hears(30) && hears(30));
    for name in ["forward", "kernel"] {
        let thread = world.thread(1, name);
        ptrace::seize(thread, ptrace::Options::empty()).unwrap();
        ptrace::interrupt(thread).unwrap();
        waitpid(thread, Some(WaitPidFlag::__WALL)).unwrap();
        let fell_silent = (0..60).any(|_| !hears(1));
        ptrace::detach(thread, None).unwrap();
        assert!(fell_silent, "the {name} thread is not watched");
        assert!(hears(30));
    }
}

#[test]
fn routes_and_addresses_that_someone_removes_come_back() {
    let _together = together();
    let world = World::chain(2);
    for theft in
        ["ip route flush proto 78", "ip -6 route flush proto 78", "ip address delete 10.9.0.1/32 dev neap0"]
    {
        world.run(1, theft);
        world.until(theft, || world.attempt(1, "ping -c1 -W1 10.9.0.2 && ping -c1 -W1 fd00:9::2").is_ok());
    }
}

#[test]
fn after_a_reboot_the_overlay_is_guarded_before_any_neighbour_answers() {
    let _together = together();
    let mut world = World::chain(2);
    world.keep_state(1);
    world.crash_and_start(1);
    world.until("it is saved", || world.read(1, "state/state.json").contains("10.9.0.2/32"));
    [1, 2].into_iter().for_each(|node| world.crash(node));
    world.run(1, "ip -6 route flush proto 78");
    world.run(1, "ip route flush proto 78 && ip route add default dev to2 && ip route get 10.9.0.2");
    world.start(1);
    world.until("the default route is closed to it", || world.attempt(1, "ip route get 10.9.0.2").is_err());
    world.start(2);
    world.converge();
    world.ping(1, 2);
}

#[test]
fn the_network_of_an_address_never_takes_the_default_route() {
    let _together = together();
    let mut world = World::chain(2);
    world.run(1, "ip route add default dev to2");
    world.reload(1, &world.read(1, "toml").replace("10.9.0.1", "10.9.0.1/16")).unwrap();
    world.until("it is guarded", || world.run(1, "ip route").contains("unreachable 10.9.0.0/16"));
    world.ping(1, 2);
    assert!(world.run(1, "ip route get 10.9.7.7").contains("neap0"));
    world.crash(1);
    assert_eq!(world.way_once_dead(1, "10.9.7.7"), "refused");
}
