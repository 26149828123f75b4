//! Servers that join by a token, with the real commands. `crates/node` plays partitions and lost disks in virtual time.
//!
//! The two tests that are ignored print the figures of `docs/performance.md`.

use std::collections::BTreeSet;

use std::net::{TcpListener, TcpStream};
use std::time::{Duration, Instant};
use std::{fs, thread};

use neap_api::control::fleet_sla::FleetSla;
use nix::sys::signal::Signal;

use crate::world::{NEAP, World};

/// Nodes 1 and 2 are the gateways, and the servers follow this one.
const FAR: usize = 3;

impl World {
    /// All hosts are on one network, whose bridge is on a further host. The token is in node 0's file.
    fn with_pool(servers: usize, pool: &str) -> Self {
        let switch = FAR + servers + 1;
        let mut world = World::new(switch, &[]);
        world.run(switch, "ip link add name lan type bridge && ip link set dev lan up");
        for host in 1..switch {
            world.plug_named((host, "eth0"), (switch, &format!("port{host}")));
            world.run(switch, &format!("ip link set port{host} master lan"));
            world.run(host, &format!("ip address add 192.168.0.{host}/24 dev eth0"));
            fs::write(world.path(host, "toml"), format!("control_socket = {:?}\n", world.path(host, "sock")))
                .unwrap();
        }
        let [key, file, out, policy, token] =
            ["key", "inventory", "out", "out/fleet.policy", "token"].map(|kind| world.path(0, kind));
        world.neap(1, &format!("keygen --signing {key:?}"));
        let mut inventory = format!(
            "networks = ['10.9.0.0/24']\npolicy.key = {key:?}\nsite = [{{ name = 'fra', mesh = true }}, {{ name = 'nyc' }}]\n\
             tunnel = [{{ a = 'node1', b = 'node3' }}, {{ a = 'node2', b = 'node3' }}]\n\
             pool = [{{ name = 'web', site = 'fra', {pool} }}]\n"
        );
        for (node, site) in [(1, "fra"), (2, "fra"), (FAR, "nyc")] {
            let [socket, state, key] = ["sock", "state", "key"].map(|kind| world.path(node, kind));
            inventory += &format!(
                "[[node]]\nname = 'node{node}'\nsite = '{site}'\nendpoint = '192.168.0.{node}'\npublic_key = '{}'\n\
                 config = {{ control_socket = {socket:?}, state_dir = {state:?}, private_key_file = {key:?} }}\n",
                world.key(node)
            );
        }
        fs::write(&file, inventory).unwrap();
        world.neap(1, &format!("fleet {file:?} --out {out:?}"));
        for node in 1..=FAR {
            fs::copy(out.join(format!("node{node}.toml")), world.path(node, "toml")).unwrap();
            world.start(node);
        }
        world.converge();
        world.neap(1, &format!("apply {policy:?}"));
        world.neap(1, &format!("invite {file:?} --pool web > {token:?}"));
        world.until("the gateways have caught up", || {
            [1, 2].iter().all(|&it| world.status(it).is_some_and(|it| !it.pools[0].catching_up))
        });
        world
    }

    /// The world prints the logs of only its first nodes.
    fn assert_runs(&self, host: usize) {
        let began = Instant::now();
        while self.status(host).is_none() {
            assert!(began.elapsed() < Duration::from_secs(30), "{}", self.read(host, "log"));
            thread::sleep(Duration::from_millis(20));
        }
    }

    fn join_command(&self, host: usize, name: &str) -> String {
        let (token, [file, state]) =
            (self.path(0, "token"), ["toml", "state"].map(|kind| self.path(host, kind)));
        format!("join --token-file {token:?} --name {name} --config {file:?} --state-dir {state:?}")
    }

    fn join(&mut self, host: usize, name: &str) {
        self.neap(host, &self.join_command(host, name));
        self.start(host);
        self.until_it_reaches_far(host);
    }

    fn until_it_reaches_far(&self, host: usize) {
        let server = self.within(FAR, || TcpListener::bind(("10.9.0.3", 0))).unwrap();
        let call = || TcpStream::connect_timeout(&server.local_addr().unwrap(), Duration::from_millis(300));

        self.within(host, || self.until(&format!("the far site answers host {host}"), || call().is_ok()));
    }

    fn leave(&mut self, host: usize) {
        self.neap(host, "leave");
        assert!(self.reap(host));
    }
}

#[test]
fn a_server_joins_leaves_and_joins_again_and_one_that_was_paused_too_long_starts_itself_anew() {
    let mut world = World::with_pool(2, "size = 1, gone_after = '5s'");
    world.join(4, "first");
    let first = world.status(4).unwrap();
    assert!(world.neap(FAR, "hosts").contains(&format!("{}\tfirst\n", first.addresses[0])));
    let (file, token) = (world.read(4, "toml"), world.read(0, "token"));
    assert!(
        world
            .try_neap(4, &world.join_command(4, "again"))
            .unwrap_err()
            .contains("has already joined web as first")
    );
    assert!(world.try_neap(5, &world.join_command(5, "second")).unwrap_err().contains("the pool is full"));
    for flag in ["--token-file", ""] {
        let complaint = world.try_neap(5, &format!("join --name x {flag} {}", token.trim())).unwrap_err();
        assert!(!complaint.contains("neap_token"));
    }
    assert!(world.try_neap(1, "leave").unwrap_err().contains("no member"));
    assert_eq!((world.read(4, "toml"), world.neap(4, "reload").trim()), (file, "nothing changed"));

    world.pause(4);
    world.until("it is gone", || {
        [1, 2].iter().all(|&it| world.status(it).is_some_and(|it| it.pools[0].members == 0))
    });
    world.join(5, "second");
    world.signal(4, Signal::SIGCONT);
    world.until("it waits for a seat", || world.read(4, "log").contains("not admitted to web"));
    world.leave(5);
    world.until_it_reaches_far(4);

    world.leave(4);
    world.start(5);
    assert!(world.reap(5) && world.read(5, "log").contains("has left its pool"));
    world.neap(5, "lift");
    world.neap(5, &format!("guard --config {:?}", world.path(5, "toml")));
    assert!(!world.run(5, "ip route show table all; nft list tables").contains("neap"));
    world.join(5, "first");
    assert!((1..=5).all(|host| !world.read(host, "log").contains(&token[20..60])));
}

#[test]
fn a_join_can_be_repeated_whatever_the_last_has_left_and_a_leave_that_is_not_stored_fails() {
    let mut world = World::with_pool(2, "size = 1");
    // This try is given the pool's only place, and then fails to write its file.
    let file = world.path(4, "toml");
    let cut_short =
        format!("strace -f -qq -o /dev/null -P {file:?} -e trace=/^rename -e inject=/^rename:error=EIO");
    let complaint =
        world.attempt(4, &format!("{cut_short} {NEAP} {}", world.join_command(4, "cut"))).unwrap_err();
    assert!(complaint.contains("cannot write"), "{complaint}");
    assert_eq!(world.status(1).unwrap().pools[0].members, 1);
    for kind in ["key", "joining"] {
        fs::copy(world.path(4, kind), world.path(5, kind)).unwrap();
    }
    world.join(4, "first");
    let copy = world.try_neap(5, &world.join_command(5, "first")).unwrap_err();
    assert!(copy.contains("the name is already in use"), "{copy}");

    let draft = world.path(4, "state/seat.json.new");
    fs::create_dir(&draft).unwrap();
    assert!(world.try_neap(4, "leave").unwrap_err().contains("its next start would join again"));
    assert!(world.reap(4));
    world.join(5, "second");
}

#[test]
fn the_figures_of_a_server_count_once_and_stay_when_it_has_left() {
    let mut world = World::with_pool(1, "size = 1");
    world.join(4, "first");
    // The class of these pings is one that nothing else has.
    let _ = world.attempt(4, "ping -q -Q 0xb8 -c 50 -i 0.01 -W 1 10.9.0.3");
    let counted = |world: &World| {
        let told: FleetSla = serde_json::from_str(&world.neap(FAR, "sla --fleet --json")).unwrap();
        let rows = told.rows.iter().filter(|it| it.from_site == "fra" && it.row.class == "voice");
        rows.map(|it| it.row.packets + it.row.unknown_packets).sum::<u64>()
    };
    world.until("they are reported", || counted(&world) == 50);
    assert!(world.try_neap(4, "sla --fleet").unwrap_err().contains("run this on another node"));
    world.until("the gateways have copies", || {
        [1, 2].iter().all(|&it| world.path(it, "state").join(format!("history-{it}/sla/members")).exists())
    });
    assert_eq!(counted(&world), 50);
    let _ = world.attempt(4, "ping -q -Q 0xb8 -c 20 -i 0.01 -W 1 10.9.0.3");
    world.leave(4);
    world.until("it is no longer asked", || world.try_neap(FAR, "sla --fleet").is_ok());
    assert_eq!(counted(&world), 70);
    assert!(!world.neap(FAR, "sla --fleet").contains("one end restarted"));
}

#[test]
#[ignore = "measures real time"]
fn a_hundred_servers_join_at_once_beside_a_dead_gateway() {
    let servers = FAR + 1..=FAR + 100;
    let mut world = World::with_pool(100, "size = 100");
    world.crash(1);
    let began = Instant::now();
    let daemons = Vec::from_iter(servers.clone().map(|host| {
        let (join, [file, log]) = (
            world.join_command(host, &format!("server{host}")),
            ["toml", "log"].map(|it| world.path(host, it)),
        );
        world.spawn(host, &format!("exec 2>{log:?}; {NEAP} {join} && exec {NEAP} run --config {file:?}"))
    }));
    let mut times = thread::scope(|scope| {
        let waits = Vec::from_iter(servers.clone().map(|host| {
            let world = &world;
            scope.spawn(move || {
                world.until("it runs", || world.read(host, "log").contains("is up"));
                world.until_it_reaches_far(host);
                began.elapsed()
            })
        }));
        Vec::from_iter(waits.into_iter().map(|it| it.join().unwrap()))
    });
    times.sort();
    println!(
        "from the first `neap join` to an answer from the far site: median {:.2?}, worst {:.2?}",
        times[50], times[99]
    );
    assert_eq!(BTreeSet::from_iter(servers.map(|host| world.status(host).unwrap().id)).len(), daemons.len());
    assert!(times[99] < Duration::from_secs(5));
}

#[test]
#[ignore = "it takes some minutes"]
fn a_thousand_replacements_leave_memory_and_disk_flat() {
    let servers = FAR + 1..=FAR + 20;
    let mut world = World::with_pool(20, "size = 20");
    let mut sizes = Vec::new();
    for round in 0..=53 {
        let renew = |world: &World, host| {
            if round > 0 {
                world.neap(host, "leave");
                fs::remove_dir_all(world.path(host, "state")).unwrap();
                fs::write(
                    world.path(host, "toml"),
                    format!("control_socket = {:?}\n", world.path(host, "sock")),
                )
                .unwrap();
                fs::remove_file(world.path(host, "key")).unwrap();
            }
            world.neap(host, &world.join_command(host, &format!("server{round}-{host}")));
        };
        // The last member stays throughout, and is measured too.
        let replaced = Vec::from_iter(servers.clone().filter(|&host| round == 0 || host < FAR + 20));
        thread::scope(|scope| {
            replaced.iter().for_each(|&host| {
                drop(scope.spawn({
                    let world = &world;
                    move || renew(world, host)
                }))
            })
        });
        for &host in &replaced {
            assert!(round == 0 || world.reap(host), "{}", world.read(host, "log"));
            world.start(host);
        }
        replaced.iter().for_each(|&host| world.assert_runs(host));
        replaced.iter().for_each(|&host| world.until_it_reaches_far(host));
        let measure = |node| {
            let status = fs::read_to_string(format!("/proc/{}/status", world.thread(node, "neap"))).unwrap();
            let memory = status
                .split("RssAnon:")
                .nth(1)
                .unwrap()
                .split_whitespace()
                .next()
                .unwrap()
                .parse::<u64>()
                .unwrap();
            let bytes = |options| {
                world
                    .run(node, &format!("du -sb {options} {:?} | cut -f1", world.path(node, "state")))
                    .trim()
                    .parse::<u64>()
                    .unwrap()
                    / 1024
            };
            [memory, bytes("--exclude 'history-*'"), bytes("")]
        };
        sizes.push([1, 2, FAR, FAR + 20].map(measure));
        if round % 10 == 0 {
            println!(
                "round {round}: kB of memory, of state, and with the history, at the gateways, the far node and a member: {:?}",
                sizes[round]
            );
        }
    }
    for (early, late) in sizes[10].iter().zip(sizes.last().unwrap()) {
        assert!(late[0] < early[0] + 1024 && late[1] < early[1] + 8, "from {early:?} to {late:?}");
    }
}
