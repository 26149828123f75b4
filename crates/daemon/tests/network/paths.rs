//! Encrypted peers on hosts with several addresses, behind middleboxes that go wrong, and among impostors.

use std::fs;
use std::time::{Duration, Instant};

use neap_api::control::PeerState;

use crate::world::World;

impl World {
    /// Joins nodes 1 and 3 through the router 2.
    pub fn routed() -> Self {
        let world = Self::new(3, &[]);
        for (a, b, host) in [(1, 2, 1), (2, 3, 3)] {
            world.wire(a, b);
            world.run(host, &format!("ip route add default via 192.168.{a}{b}.2"));
            world.run(host, &format!("ip route add default via fd00:{a}{b}::2"));
        }
        world.forward(2);
        // A router looks for its neighbours from a link-local address.
        world.run(2, "ip address add fe80::2/64 dev to3 nodad");
        world
    }

    fn forward(&self, node: usize) {
        self.run(node, "sysctl -w net.ipv4.ip_forward=1 net.ipv6.conf.all.forwarding=1");
    }

    /// From its next start, the node's daemon calls this C function in place of the library's.
    pub fn preload(&self, node: usize, function: &str) {
        let [source, library] = ["c", "so"].map(|kind| self.path(node, kind));
        let headers = "#include <errno.h>\n#include <sys/syscall.h>\n#include <unistd.h>\n";
        fs::write(&source, format!("{headers}{function}")).unwrap();
        self.run(node, &format!("cc -shared -fPIC -o {library:?} {source:?}"));
        fs::write(self.path(node, "prelude"), format!("export LD_PRELOAD={library:?}")).unwrap();
    }

    /// Adds a line to the node's last `[[peer]]`.
    fn extend_peer(&self, node: usize, line: &str) {
        fs::write(self.path(node, "toml"), format!("{}{line}\n", self.read(node, "toml"))).unwrap();
    }

    /// The line for each time that one of the node's tunnels went down.
    pub fn downs(&self, node: usize) -> Vec<String> {
        self.read(node, "changes").lines().filter(|line| line.contains(" down ")).map(Into::into).collect()
    }

    pub fn loses_no_ping(&self, from: usize, to: usize) {
        self.answers_every_ping(from, to, 100, 57, "-q -i0.02");
    }

    /// Gives ping's report. The kernel counts the answers, since ping waits only a moment for the last ones. They are
    /// known by their `size`, which no other ping may have.
    pub fn answers_every_ping(
        &self,
        from: usize,
        to: usize,
        count: u64,
        size: usize,
        options: &str,
    ) -> String {
        let rule = format!("icmp type echo-reply ip length {} counter", size + 28);
        let table =
            format!("table ip answers {{ chain c {{ type filter hook input priority 0; {rule}; }}; }}");
        self.run(from, &format!("nft 'table ip answers; delete table ip answers; {table}'"));
        let report = self.run(from, &format!("ping -c{count} -s{size} -W5 {options} 10.9.0.{to}"));
        self.until(&format!("each is answered once: {report}"), || {
            self.run(from, "nft list table ip answers").contains(&format!("counter packets {count} "))
        });
        report
    }

    /// Where each of the node's tunnels is up, or else "-".
    fn far_ends(&self, node: usize) -> Vec<String> {
        let far_end = |peer: neap_api::control::Peer| match peer.state {
            PeerState::Up => peer.encryption.unwrap().endpoint.unwrap().ip().to_string(),
            _ => "-".into(),
        };
        self.peers(node).into_iter().map(far_end).collect()
    }
}

#[test]
fn answers_leave_from_the_address_that_was_called() {
    let mut world = World::routed();
    world.run(3, "ip address add 192.168.23.7/24 dev to2 && ip address add fd00:23::7/64 dev to2 nodad");
    world.firewall(2, "forward", "iifname to3 ct state new drop");
    world.befriend(3, 1, None);
    world.start(3);
    let bare = world.read(1, "toml");
    for (port, called) in (7000..).zip(["192.168.23.3", "192.168.23.7", "fd00:23::3", "fd00:23::7"]) {
        // On its last port, it could be called back.
        fs::write(world.path(1, "toml"), format!("listen_port = {port}\n{bare}")).unwrap();
        world.befriend(1, 3, Some(called));
        world.start(1);
        world.until(&format!("{called} answers"), || world.far_ends(1) == [called]);
        world.until_pinged(1, 3);
        world.crash(1);
    }
}

/// Nodes 1 and 2 each have a port at the providers 3 and 4, which are joined. Node `n` is 172.2p.n.1 at provider `p`,
/// leaves by that provider with that address, and otherwise by provider 3 while it can.
fn two_providers() -> World {
    let world = World::new(4, &[]);
    world.wire(3, 4);
    for (provider, other) in [(3, 4), (4, 3)] {
        world.forward(provider);
        world.run(provider, &format!("ip route add 172.2{other}.0.0/16 via 192.168.34.{other}"));
        for node in [1, 2] {
            let net = format!("172.2{provider}.{node}");
            world.plug(node, provider);
            world.run(provider, &format!("ip address add {net}.254/24 dev to{node}"));
            world.run(node, &format!("ip address add {net}.1/24 dev to{provider}"));
            world.run(node, &format!("ip rule add from {net}.1 table {provider}"));
            raise_port(&world, node, provider);
        }
    }
    world
}

fn raise_port(world: &World, node: usize, provider: usize) {
    let route = format!("ip route add default via 172.2{provider}.{node}.254");
    world.run(
        node,
        &format!("ip link set to{provider} up && {route} table {provider} && {route} metric {provider}"),
    );
}

#[test]
fn tunnels_over_two_providers_stay_each_on_its_own_under_source_rules_and_after_a_port_flaps() {
    let mut world = two_providers();
    for (node, peer) in [(1, 2), (2, 1)] {
        (3..=4).for_each(|provider| world.befriend(node, peer, Some(&format!("172.2{provider}.{peer}.1"))));
        world.start(node);
    }
    let each_is_on_its_own = || {
        world.until("both are up", || {
            world.far_ends(1) == ["172.23.2.1", "172.24.2.1"]
                && world.far_ends(2) == ["172.23.1.1", "172.24.1.1"]
        });
        world.until_pinged(1, 2);
        for provider in [3, 4] {
            let own = format!("ip saddr 172.2{provider}.0.0/16 ip daddr 172.2{provider}.0.0/16");
            world.firewall(provider, "forward", &format!("{own} counter accept; counter"));
        }
        world.loses_no_ping(1, 2);
        for provider in [3, 4] {
            assert!(matches!(world.counted(provider)[..], [(1..), 0]), "{:?}", world.counted(provider));
        }
    };
    each_is_on_its_own();
    for (provider, left) in [(3, ["-", "172.24.2.1"]), (4, ["172.23.2.1", "-"])] {
        world.run(1, &format!("ip link set to{provider} down"));
        world.until("that tunnel is down", || world.far_ends(1) == left);
        world.until_pinged(1, 2);
        let downs = world.downs(1);
        world.loses_no_ping(1, 2);
        assert_eq!((world.downs(1), world.far_ends(1)), (downs, left.map(String::from).into()));
        raise_port(&world, 1, provider);
        each_is_on_its_own();
    }
}

#[test]
fn tunnels_to_one_address_can_be_bound_to_a_local_address_and_a_device() {
    let mut world = two_providers();
    world.run(1, "ip rule del from 172.24.1.1 && ip address add 172.23.1.7/24 dev to3");
    for (bind, address) in [("172.23.1.7", "172.23.1.7"), ("to4", "172.24.1.1")] {
        world.befriend(1, 2, Some("172.23.2.1"));
        world.extend_peer(1, &format!("bind = '{bind}'"));
        world.befriend(2, 1, Some(address));
    }
    (1..=2).for_each(|node| world.start(node));
    world.until("both are up", || world.far_ends(2) == ["172.23.1.7", "172.24.1.1"]);
    world.until_pinged(1, 2);
    let own =
        "oifname to3 ip saddr 172.23.1.7 counter accept; oifname to4 ip saddr 172.24.1.1 counter accept";
    world.firewall(1, "postrouting", &format!("{own}; udp dport 6328 counter"));
    world.loses_no_ping(1, 2);
    assert!(matches!(world.counted(1)[..], [(1..), (1..), 0]), "{:?}", world.counted(1));

    world.run(1, "ip link set to4 down");
    world.until("its tunnel takes no other way", || world.far_ends(2) == ["172.23.1.7", "-"]);
    world.until_pinged(1, 2);
    world.loses_no_ping(1, 2);
    assert_eq!(world.counted(1)[2], 0);
}

#[test]
fn a_family_that_fails_one_way_is_left_for_the_other() {
    let mut world = World::new(2, &[]);
    world.wire(1, 2);
    world.befriend(1, 2, Some("two.invalid"));
    world.befriend(2, 1, None);
    let [hosts, switch] = ["hosts", "switch"].map(|kind| world.path(1, kind));
    fs::write(&hosts, "fd00:12::2 two.invalid\n192.168.12.2 two.invalid\n").unwrap();
    fs::write(&switch, "hosts: files\n").unwrap();
    let mounts = format!("mount --bind {hosts:?} /etc/hosts && mount --bind {switch:?} /etc/nsswitch.conf");
    fs::write(world.path(1, "prelude"), mounts + " && export RESOLV_MULTI=on").unwrap();
    (1..=2).for_each(|node| world.start(node));
    world.converge();
    for hook in ["input", "output"] {
        let is_v4 = world.encryption(1).endpoint.unwrap().is_ipv4();
        let (broken, other) = if is_v4 { ("ipv4", "fd00:12::2") } else { ("ipv6", "192.168.12.2") };
        world.firewall(2, hook, &format!("meta nfproto {broken} meta l4proto udp drop"));
        world.until("the other family is up", || world.far_ends(1) == [other]);
        world.until_pinged(1, 2);
    }
}

#[test]
fn a_stale_nat_entry_is_left_behind_by_calling_from_another_port() {
    let mut world = World::routed();
    world.run(3, "ip route del default");
    world.befriend(1, 3, Some("192.168.23.3"));
    world.befriend(3, 1, None);
    // The flow is tracked before there is a rule to translate it.
    let nat = "chain n { type nat hook postrouting priority 100; oifname lo masquerade; }";
    world.run(2, &format!("nft 'table ip nat {{ {nat}; }}'"));
    [3, 1].into_iter().for_each(|node| world.start(node));
    world.until("it has called", || world.status(3).is_some() && world.encryption(3).handshakes > 0);
    world.run(2, "nft add rule ip nat n oifname to3 masquerade");
    world.converge();
    world.loses_no_ping(1, 3);
    assert_ne!(world.encryption(3).endpoint.unwrap().port(), 6328);
}

#[test]
fn a_tunnel_that_a_spare_port_found_again_goes_back_to_listen_port() {
    let mut world = World::routed();
    world.befriend(1, 3, Some("192.168.23.3"));
    world.befriend(3, 1, None);
    world.firewall(2, "forward", "udp sport 6328 udp dport 6328 @th,64,8 1 drop");
    [3, 1].into_iter().for_each(|node| world.start(node));
    world.converge();
    world.loses_no_ping(1, 3);
    assert_eq!(world.encryption(3).endpoint.unwrap().port(), 6328);
}

#[test]
fn a_host_without_ipv6_has_ipv4_peers() {
    let mut world = World::new(2, &[]);
    world.wire(1, 2);
    world.befriend(1, 2, Some("192.168.12.2"));
    world.befriend(2, 1, None);
    fs::write(world.path(1, "toml"), world.read(1, "toml").replace(", 'fd00:9::1'", "")).unwrap();
    world.run(1, "for on in all default; do echo 1 >/proc/sys/net/ipv6/conf/$on/disable_ipv6; done");
    (1..=2).for_each(|node| world.start(node));
    world.converge();
    world.until_pinged(1, 2);

    // As with a kernel that was started with `ipv6.disable=1`.
    world.preload(
        1,
        "int socket(int a, int b, int c) { return a == 10 ? errno = EAFNOSUPPORT, -1 : syscall(SYS_socket, a, b, c); }",
    );
    world.crash(1);
    world.start(1);
    world.converge();
    world.until_pinged(1, 2);
}

#[test]
fn a_clone_is_named_and_turned_away_until_the_original_has_gone() {
    let mut world = World::new(3, &[]);
    world.wire(1, 2);
    world.wire(2, 3);
    world.befriend(1, 2, Some("192.168.12.2"));
    world.befriend(2, 1, None);
    (1..=2).for_each(|node| world.start(node));
    world.converge();
    let clone = world.read(1, "toml").replace("1.sock", "3.sock").replace("1.changes", "3.changes");
    fs::write(world.path(3, "toml"), clone.replace("192.168.12.2", "192.168.23.2")).unwrap();
    world.start(3);
    world.until("it is named", || world.read(2, "log").contains("a duplicate at 192.168.23.3:6328"));
    let table = world.neap(2, "peers");
    assert!(table.contains("up, a duplicate calls from 192.168.23.3:6328"), "{table}");
    world.loses_no_ping(1, 2);
    assert_eq!(world.downs(2), [""; 0]);

    world.crash(1);
    world.until_pinged(3, 2);

    // Now neither holds the tunnel, and both call at once.
    world.crash(2);
    world.start(1);
    world.start(2);
    world.until("one is named", || {
        world.peers(2).first().is_some_and(|it| it.encryption.as_ref().unwrap().duplicate.is_some())
    });
    world.loses_no_ping(2, 1);
}

#[test]
fn junk_that_needs_no_key_keeps_no_caller_out() {
    let mut world = World::new(3, &[]);
    world.wire(1, 2);
    world.wire(2, 3);
    world.befriend(1, 2, Some("192.168.12.2"));
    world.befriend(2, 1, None);
    world.start(2);
    // The queue holds the senders to about 20,000 cookie replies a second, and as many initiations.
    world.run(3, "tc qdisc add dev to2 root tbf rate 48mbit burst 20k limit 4m");
    let flood = |(kind, size): (u8, usize)| {
        let (file, mut message) = (world.path(3, &format!("junk{kind}")), vec![0; size]);
        message[0] = kind;
        fs::write(&file, message.repeat(2_000_000 / size)).unwrap();
        let send = format!("socat -u -b{size} OPEN:{} UDP4-SENDTO:192.168.23.2:6328", file.display());
        world.spawn(3, &format!("while setpriv --pdeathsig KILL {send}; do :; done"))
    };
    let _floods = [(3, 64), (1, 148)].map(flood);
    world.until("the junk arrives", || {
        world.status(2).is_some_and(|it| it.counters.data.unauthentic_drops > 5000)
    });
    for _ in 0..3 {
        let start = Instant::now();
        world.start(1);
        world.until_pinged(1, 2);
        assert!(start.elapsed() < Duration::from_secs(10), "{:?}", start.elapsed());
        world.crash(1);
        // It comes back through another port of its NAT.
        let port = 7000 + world.encryption(2).handshakes;
        let config = world.read(1, "toml");
        let rest =
            config.lines().filter(|line| !line.starts_with("listen_port")).collect::<Vec<_>>().join("\n");
        fs::write(world.path(1, "toml"), format!("listen_port = {port}\n{rest}")).unwrap();
    }
}

#[test]
fn lookups_that_never_end_leave_the_daemon_its_descriptors() {
    let mut world = World::new(2, &[]);
    world.wire(1, 2);
    world.befriend(1, 2, Some("192.168.12.2"));
    world.befriend(2, 1, None);
    for nth in 1..=300 {
        world.extend_peer(1, &format!("[[peer]]\nendpoint = 'p{nth}.invalid'\npublic_key = '{nth:042}A='"));
    }
    world.preload(1, "int getaddrinfo() { dup(2); for (;;) pause(); }");
    fs::write(world.path(1, "prelude"), world.read(1, "prelude") + " && ulimit -n 250").unwrap();
    (1..=2).for_each(|node| world.start(node));
    world.until_pinged(1, 2);
    world.loses_no_ping(1, 2);
    assert!(world.status(1).is_some());
}

#[test]
fn a_passing_lack_of_descriptors_does_not_end_the_daemon() {
    let world = World::prepared(2, &[(1, 2)], |world| {
        world.configure(1, "announce = ['192.168.7.0/24']");
        world.run(1, "ip link add lan up type veth peer name other && ip link set other up");
        world.run(1, "ip address add 192.168.7.1/24 dev lan");
    });
    let limit = |files| world.run(1, &format!("prlimit --pid {} --nofile={files}:", world.thread(1, "neap")));
    limit(20);
    world.run(1, "ip address add 192.168.9.1/24 dev lan && ip address del 192.168.9.1/24 dev lan");
    world.loses_no_ping(2, 1);
    limit(1024);
    world.until("it answers", || world.status(1).is_some());
}

#[test]
fn a_tunnel_on_the_spare_port_is_back_there_at_once_after_a_restart() {
    let mut world = World::routed();
    world.befriend(1, 3, Some("192.168.23.3"));
    world.befriend(3, 1, None);
    let state = format!("{:?}", world.path(1, "state"));
    fs::write(world.path(1, "toml"), world.read(1, "toml").replace("'/dev/null/unwritable'", &state))
        .unwrap();
    let broken = "iifname to1 udp sport 6328 counter drop";
    world.firewall(2, "forward", broken);
    [3, 1].into_iter().for_each(|node| world.start(node));
    world.converge();
    world.signal(1, nix::sys::signal::Signal::SIGTERM);
    assert!(world.reap(1));
    world.firewall(2, "forward", broken);
    world.start(1);
    world.until_pinged(1, 3);
    assert_eq!(world.counted(2), [0], "it tried the broken port first");
}

#[test]
fn a_tunnel_that_had_to_share_an_address_goes_back_to_its_own_and_loses_nothing() {
    let mut world = two_providers();
    world.run(1, "ip address del 172.24.1.1/24 dev to4");
    for provider in [3, 4] {
        let address = format!("172.2{provider}.2.1");
        world.befriend(1, 2, Some(&address));
        world.befriend(2, 1, None);
        world.extend_peer(2, &format!("bind = '{address}'"));
    }
    [2, 1].into_iter().for_each(|node| world.start(node));
    world.until("both are up", || world.far_ends(2) == ["172.23.1.1"; 2]);
    world.until_pinged(1, 2);
    let downs = world.downs(1);
    world.run(1, "ip address add 172.24.1.1/24 dev to4");
    raise_port(&world, 1, 4);
    world.until("each has its own", || {
        world.loses_no_ping(1, 2);
        world.far_ends(2) == ["172.23.1.1", "172.24.1.1"]
    });
    assert_eq!(world.downs(1), downs);
}
