//! Real TCP and UDP clients on node 1, of a service that nodes 2 and 3 both have.

use std::fs;
use std::io::{Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream, UdpSocket};
use std::time::Duration;

use nix::sys::signal::Signal;

use crate::{Process, World, alone};

const ADDRESSES: [&str; 2] = ["10.53.0.1", "fd53::1"];
const PATIENCE: Duration = Duration::from_secs(20);

/// It answers each line with its node's number.
fn serve(world: &World, node: usize) -> Process {
    let script = format!("socat TCP6-LISTEN:80,fork,reuseaddr \"EXEC:sed -u s/.*/{node}/\"");
    world.serve(node, 80, &format!("exec unshare --pid --fork --kill-child {script}"))
}

struct Client(TcpStream);

impl Client {
    fn connect(world: &World, from: usize, address: &str) -> Option<Self> {
        let address = (address.parse::<std::net::IpAddr>().unwrap(), 80).into();
        let stream =
            world.within(from, || TcpStream::connect_timeout(&address, Duration::from_millis(500))).ok()?;
        stream.set_read_timeout(Some(PATIENCE)).unwrap();
        Some(Self(stream))
    }

    /// Connects again and again until that node answers.
    fn to(world: &World, address: &str, node: usize) -> Self {
        let mut client = None;
        world.until(&format!("new connections go to node {node}"), || {
            client = Self::connect(world, 1, address);
            client.as_mut().is_some_and(|it| it.ask().ok() == Some(node))
        });
        client.unwrap()
    }

    fn answer(&mut self) -> std::io::Result<usize> {
        let mut line = [0; 2];
        self.0.read_exact(&mut line)?;
        Ok(usize::from(line[0] - b'0'))
    }

    fn ask(&mut self) -> std::io::Result<usize> {
        self.0.write_all(b"?\n")?;
        self.answer()
    }
}

/// A connection in each IP version.
fn connect(world: &World, node: usize) -> [Client; 2] {
    ADDRESSES.map(|address| Client::to(world, address, node))
}

#[track_caller]
fn assert_at(clients: &mut [Client], node: usize) {
    clients.iter_mut().for_each(|client| assert_eq!(client.ask().unwrap(), node));
}

fn with_anycast(config: &str) -> String {
    config.replace("addresses = [", "addresses = ['10.53.0.1', 'fd53::1', ")
}

/// Node 1 between the two servers, of which only node 2 has the addresses yet.
fn world() -> (World, [Process; 2]) {
    let world = World::prepared(3, &[(1, 2), (1, 3)], |world| {
        (1..=3).for_each(|node| world.keep_state(node));
        fs::write(world.path(2, "toml"), with_anycast(&world.read(2, "toml"))).unwrap();
    });
    let servers = [2, 3].map(|node| serve(&world, node));
    (world, servers)
}

fn add_third(world: &World) {
    world.reload(3, &with_anycast(&world.read(3, "toml"))).unwrap();
    world.until("both are known", || {
        ADDRESSES.iter().all(|it| world.neap(1, &format!("why --local {it}")).contains("So does"))
    });
}

/// Delays here are noise, so a drain decides which node is best.
fn prefer(world: &World, node: usize) {
    world.neap(node, "undrain");
    world.neap(5 - node, "drain --force --wait 0");
}

#[test]
fn connections_stay_with_their_node_through_drains_and_restarts() {
    let _alone = alone();
    let (mut world, _servers) = world();
    let mut at_2 = connect(&world, 2);
    add_third(&world);
    assert_at(&mut at_2, 2);
    let receiver = world.within(2, || UdpSocket::bind("0.0.0.0:9").unwrap());
    let sender = world.within(1, || UdpSocket::bind("0.0.0.0:0").unwrap());
    receiver.set_read_timeout(Some(Duration::from_millis(100))).unwrap();
    let mut round = 0;
    let mut assert_udp_at_2 = |world: &World| {
        round += 1;
        world.until("the datagrams arrive", || {
            let (_, mut heard) = (sender.send_to(&[round], (ADDRESSES[0], 9)), [0]);
            receiver.recv(&mut heard).is_ok() && heard == [round]
        });
    };
    prefer(&world, 2);
    connect(&world, 2);
    assert_udp_at_2(&world);

    prefer(&world, 3);
    let mut at_3 = connect(&world, 3);
    assert_at(&mut at_2, 2);
    assert_udp_at_2(&world);
    prefer(&world, 2);
    connect(&world, 2);
    assert_at(&mut at_3, 3);

    for signal in [Signal::SIGTERM, Signal::SIGKILL] {
        world.signal(2, signal);
        world.reap(2);
        world.until("it is missed", || world.neap(1, "why --local 10.53.0.1").starts_with("node3"));
        at_2.iter_mut().for_each(|client| client.0.write_all(b"?\n").unwrap());
        world.start(2);
        at_2.iter_mut().for_each(|client| assert_eq!(client.answer().unwrap(), 2, "after {signal}"));
        connect(&world, 2);
        assert_udp_at_2(&world);
    }
    for signal in [Signal::SIGTERM, Signal::SIGKILL] {
        world.signal(1, signal);
        world.reap(1);
        world.start(1);
        assert_at(&mut at_3, 3);
        assert_at(&mut at_2, 2);
        world.converge();
    }

    world.crash(2);
    assert_eq!(at_2[0].ask().unwrap_err().kind(), std::io::ErrorKind::ConnectionReset);
}

#[test]
fn a_drain_can_wait_for_idle_connections_and_for_datagrams() {
    let _alone = alone();
    let (world, _servers) = world();
    let [v4, v6] = connect(&world, 2);
    add_third(&world);
    let _own = Client::connect(&world, 2, ADDRESSES[0]).unwrap();
    let drain = |seconds| world.try_neap(2, &format!("drain --force --wait 0 --connections {seconds}"));
    world.until("it knows of the other node", || drain(0).is_err_and(|it| it.contains("2 TCP connections")));
    assert!(world.neap(2, "drain --force --wait 0").contains("`--connections SECONDS` waits"));
    let _elsewhere = connect(&world, 3);
    drop(v4);
    world.until("one is left", || drain(0).unwrap_err().contains("1 TCP connection"));

    prefer(&world, 2);
    connect(&world, 2);
    world.firewall(2, "input", "udp dport 9 counter drop");
    let stream = world.spawn(1, "exec socat -u 'SYSTEM:while echo; do sleep 0.1; done' UDP:10.53.0.1:9");
    world.until("the datagrams arrive", || world.counted(2)[0] > 0);
    world.neap(3, "undrain");
    drop(v6);
    assert!(drain(7).unwrap_err().contains("packets still come"));
    drop(stream);
    assert!(drain(30).unwrap().contains("have ended"));
}

/// Neither daemon has a note of the connection, as after an upgrade from a release that kept none on the server.
#[test]
fn a_node_takes_up_an_idle_connection_behind_dnat_and_claims_it_when_asked() {
    let _together = crate::together();
    let (mut world, _servers) = world();
    add_third(&world);
    let container = crate::seal::guest(&world, 2);
    let listener = container.within(|| Ok(TcpListener::bind("0.0.0.0:81")?)).unwrap();
    world.run(2, "sysctl -qw net.ipv4.ip_forward=1");
    world.run(2, "nft 'table ip n { chain p { type nat hook prerouting priority -100; tcp dport 82 dnat to 10.61.0.9:81; }; }'");
    prefer(&world, 2);
    drop(connect(&world, 2));
    let mut client = world.within(1, || TcpStream::connect((ADDRESSES[0], 82)).unwrap());
    let mut server = listener.accept().unwrap().0;
    server.set_read_timeout(Some(PATIENCE)).unwrap();
    prefer(&world, 3);
    [1, 2].into_iter().for_each(|node| world.crash(node));
    for node in [2, 1] {
        world.until("its keeper has gone", || !world.run(node, "ss -Hxl").contains("@neap/keeper"));
        fs::remove_dir_all(world.path(node, "state")).unwrap();
        world.start(node);
    }
    // Node 2 is still drained, and so does not relay.
    world.until("all are routed", || {
        (1..=3).all(|node| world.status(node).is_some_and(|it| it.reachable == 2))
    });
    prefer(&world, 3);
    drop(connect(&world, 3));
    // Connections are taken up at a sweep.
    std::thread::sleep(Duration::from_micros(neap_packet::Traffic::SWEEP_EVERY.0 * 3));
    client.write_all(b"?").unwrap();
    server.read_exact(&mut [0]).unwrap();
}

#[test]
fn it_also_waits_for_redirected_and_half_closed_connections_and_for_a_servers_stream() {
    let _together = crate::together();
    let (world, _servers) = world();
    drop(connect(&world, 2));
    world.run(2, "nft 'add table inet n; add chain inet n p { type nat hook prerouting priority -100; }'");
    world.run(2, "nft add rule inet n p tcp dport 82 dnat ip to 10.9.0.2:81");
    let listener = world.within(2, || TcpListener::bind("0.0.0.0:81").unwrap());
    let pairs = [81, 82].map(|port| {
        (world.within(1, || TcpStream::connect((ADDRESSES[0], port)).unwrap()), listener.accept().unwrap().0)
    });
    pairs[0].1.shutdown(Shutdown::Write).unwrap();
    add_third(&world);
    let drain = |seconds| world.try_neap(2, &format!("drain --force --wait 0 --connections {seconds}"));
    world.until("both are counted", || drain(0).is_err_and(|it| it.contains("2 TCP connections")));
    drop(pairs);
    world.firewall(1, "input", "udp dport 9 counter drop");
    let _stream =
        world.spawn(2, "exec socat -u 'SYSTEM:while echo; do sleep 0.1; done' UDP:10.9.0.1:9,bind=10.53.0.1");
    assert!(drain(7).unwrap_err().contains("packets still come"));
}

#[test]
fn the_guides_health_check_withdraws_a_dead_service_and_brings_it_back() {
    let _alone = alone();
    let guide = include_str!("../../../../docs/guide/anycast.md");
    let check = guide.split("```sh\n").nth(2).unwrap().split("```").next().unwrap();
    let mut world = World::prepared(3, &[(1, 2), (1, 3)], |world| {
        [2, 3].into_iter().for_each(|node| world.configure(node, "announce_table = 100"));
    });
    let _checks = [2, 3].map(|node| world.spawn(node, check));
    let _standby = serve(&world, 3);
    let mut first = Client::to(&world, ADDRESSES[0], 3);
    let server = serve(&world, 2);
    world.neap(3, "drain --force --wait 0");
    let mut second = Client::to(&world, ADDRESSES[0], 2);
    world.crash(2);
    second.0.write_all(b"?\n").unwrap();
    world.start(2);
    assert_eq!([first.ask().unwrap(), second.answer().unwrap()], [3, 2]);

    drop(server);
    Client::to(&world, ADDRESSES[0], 3);
    world.until("the node's own host goes there too", || {
        Client::connect(&world, 2, ADDRESSES[0]).is_some_and(|mut it| it.ask().ok() == Some(3))
    });
    let _server = serve(&world, 2);
    Client::to(&world, ADDRESSES[0], 2);
    assert_eq!(first.ask().unwrap(), 3);
}

#[test]
fn a_connection_that_is_silent_from_before_the_second_node_outlasts_kills_of_the_senders_daemon() {
    let _alone = alone();
    let (mut world, _servers) = world();
    let mut silent = connect(&world, 2);
    // In its first 8 s a daemon takes unknown connections to be wherever it would send new ones.
    world.until("it has settled", || world.status(1).unwrap().uptime_s > 9.0);
    add_third(&world);
    prefer(&world, 3);
    let mut at_3 = Vec::new();
    for _ in 0..2 {
        at_3.extend(connect(&world, 3));
        world.until("the choice is saved", || {
            let state = fs::read(world.path(1, "state").join("state.json")).unwrap_or_default();
            let state: serde_json::Value = serde_json::from_slice(&state).unwrap_or_default();
            ADDRESSES.iter().all(|&address| state["anycast"][address]["node"] == 3)
        });
        at_3.extend(connect(&world, 3));
        world.crash_and_start(1);
    }
    assert_at(&mut silent, 2);
    assert_at(&mut at_3, 3);
}
