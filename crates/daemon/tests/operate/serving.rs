//! The control socket, the metrics and the log, with clients that misbehave and under systemd's conditions.

use std::io::{Read, Write};
use std::os::unix::fs::MetadataExt;
use std::os::unix::net::UnixStream;

use crate::{NEAP, World, together};

const SCRAPE: &str = r#"printf "GET /metrics HTTP/1.1\r\n\r\n" >&3; timeout 10 cat <&3"#;

fn lone_node(config: &str) -> World {
    let mut world = World::new(1, &[]);
    world.configure(1, config);
    world.start(1);
    world.until("it answers", || world.status(1).is_some());
    world
}

#[test]
fn idle_connections_starve_neither_the_control_socket_nor_the_metrics() {
    let _together = together();
    let world = lone_node("");
    let _idle: Vec<_> = (0..300).map(|_| UnixStream::connect(world.path(1, "sock")).unwrap()).collect();
    world.neap(1, "status");
    let connect = "<>/dev/tcp/127.0.0.1/6327";
    let script = format!("for n in $(seq 300); do exec {{idle}}{connect}; done; exec 3{connect}; {SCRAPE}");
    assert!(world.run(1, &format!("timeout 10 bash -c '{script}'")).contains("neap_info"));
}

#[test]
fn a_request_with_an_unknown_key_is_refused_and_does_nothing() {
    let _together = together();
    let world = lone_node("");
    for request in
        [r#"{"command":"drain","pere":"to2"}"#, r#"{"command":"reload","dry":true}"#, r#"["drain",null]"#]
    {
        let (mut socket, mut answer) = (UnixStream::connect(world.path(1, "sock")).unwrap(), String::new());
        socket.write_all(format!("{request}\n").as_bytes()).unwrap();
        socket.read_to_string(&mut answer).unwrap();
        assert!(answer.starts_with(r#"{"error":"bad request"#), "{answer}");
    }
    assert!(!world.status(1).unwrap().drained);
}

#[test]
fn metrics_may_be_on_the_nodes_own_overlay_address() {
    let _together = together();
    let world = World::pair("metrics = '10.9.0.1:9100'", "metrics = '[fd00:9::2]:9100'");
    for (from, address) in [(2, "10.9.0.1"), (1, "fd00:9::2")] {
        let page = world.run(from, &format!("bash -c 'exec 3<>/dev/tcp/{address}/9100; {SCRAPE}'"));
        assert!(page.contains("neap_info"), "{page}");
    }
}

#[test]
fn the_units_capabilities_allow_a_low_port() {
    let _together = together();
    let unit = include_str!("../../../../packaging/neap.service");
    let granted = |key| unit.lines().find_map(|line| line.strip_prefix(key)).unwrap().to_lowercase();
    assert_eq!(granted("AmbientCapabilities="), granted("CapabilityBoundingSet="));
    let capabilities = granted("AmbientCapabilities=").replace("cap_", ",+").replace(' ', "");

    let mut world = World::new(1, &[]);
    neap_config::keys::keygen(&world.path(1, "key")).unwrap();
    world.configure(1, "listen_port = 443\nprivate_key_file = '1.key'");
    let prelude = format!(r#"set -- setpriv --bounding-set -all{capabilities} "$@""#);
    std::fs::write(world.path(1, "prelude"), prelude).unwrap();
    world.start(1);
    world.until("it listens", || world.run(1, "ss -Hlun").contains(":443 "));
}

#[test]
fn the_journal_gets_priorities() {
    let _together = together();
    let mut world = World::new(1, &[]);
    let log = std::fs::File::create(world.path(1, "log")).unwrap().metadata().unwrap();
    let stream = format!("export JOURNAL_STREAM={}:{}", log.dev(), log.ino());
    std::fs::write(world.path(1, "prelude"), &stream).unwrap();
    world.configure(1, "addresses = ['9.9.9.9']\n");
    world.start(1);
    assert!(!world.reap(1));
    assert!(world.read(1, "log").starts_with("<3>neap: "), "{}", world.read(1, "log"));

    std::fs::write(world.path(1, "toml"), world.read(1, "toml").replace("addresses = ['10", "# ")).unwrap();
    world.start(1);
    let logged = |start: &str| world.read(1, "log").lines().any(|line| line.starts_with(start));
    world.until("both are logged", || {
        logged("<6>node1 (id 1) is starting") && logged("<4>nodes with this one's")
    });
    let elsewhere = world.attempt(1, &format!("{stream}; {NEAP} check --config none")).unwrap_err();
    assert!(elsewhere.starts_with("neap: "), "{elsewhere}");
}

#[test]
fn clients_that_wait_for_a_map_do_not_shut_out_a_new_one() {
    let _together = together();
    let world = World::chain(2);
    // Its silence makes the census last.
    world.pause(2);
    let ask = |_| {
        let mut socket = UnixStream::connect(world.path(1, "sock")).unwrap();
        socket.write_all(b"{\"command\":\"map\"}\n").unwrap();
        socket
    };
    let _waiting: Vec<_> = (0..200).map(ask).collect();
    world.neap(1, "status");
}

#[test]
fn the_address_of_the_metrics_cannot_go_unnoticed_and_keeps_no_daemon_from_starting() {
    let _together = together();
    let mut world = World::pair("metrics = '10.9.0.1:9100'", "");
    std::fs::write(world.path(1, "toml"), world.read(1, "toml").replace("'10.9.0.1'", "'10.9.0.7'")).unwrap();
    assert!(world.try_neap(1, "reload").unwrap_err().contains("metrics"));
    world.crash(1);
    world.start(1);
    world.until("it warns", || {
        world.read(1, "log").contains("does not have 10.9.0.1") && world.status(1).is_some()
    });
    world.run(1, "ip address add 10.9.0.1 dev lo");
    assert!(
        world.run(1, &format!("bash -c 'exec 3<>/dev/tcp/10.9.0.1/9100; {SCRAPE}'")).contains("neap_info")
    );
}

#[test]
fn clients_that_wait_for_a_dead_disk_do_not_shut_out_a_new_one() {
    let _together = together();
    let world = World::chain(2);
    let config = world.path(1, "toml");
    std::fs::remove_file(&config).unwrap();
    nix::unistd::mkfifo(&config, nix::sys::stat::Mode::S_IRWXU).unwrap();
    let ask = |_| {
        let mut socket = UnixStream::connect(world.path(1, "sock")).unwrap();
        socket.write_all(b"{\"command\":\"reload\"}\n").unwrap();
        socket
    };
    let _waiting: Vec<_> = (0..200).map(ask).collect();
    world.neap(1, "status");
    assert!(world.try_neap(1, "reload").unwrap_err().contains("waiting for the disk"));
}
