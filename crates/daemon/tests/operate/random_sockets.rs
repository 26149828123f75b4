//! An exit's client (1) with a second port, a guest that it translates for, and an operator's rules, through random changes.
//!
//! After each change, sockets of random kinds call the Internet and the overlay. The provider (2) counts what comes in the
//! clear, and all that must work is tried. `NEAP_SEED` chooses another sequence.

use std::net::{IpAddr, SocketAddr, UdpSocket};
use std::time::Duration;

use neap_sandbox::Namespace;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use socket2::{Domain, Protocol, Socket, Type};

use crate::answering::check_servers;
use crate::exit_seal::client;
use crate::exit_table::{ANY, OUTSIDE};
use crate::exits::SERVERS;
use crate::seal::{guest, sh};
use crate::{World, together};

const STEPS: u16 = 24;
const PORT: u16 = 7777;
const CLIENT: [&str; 2] = ["10.9.0.1", "fd00:9::1"];
const EXIT: [&str; 2] = ["10.9.0.3", "fd00:9::3"];
/// None of them is for a packet of this test's, unless the kernel has picked an outside address for it.
const RULES: [&str; 5] = [
    "ip rule add priority 50 from 30.0.1.9 lookup 9; ip -6 rule add priority 50 from 2b00:1::9 lookup 9",
    "ip rule add priority 51 from 30.0.0.0/16 lookup 9; ip -6 rule add priority 51 from 2b00::/16 lookup 9",
    "for v in -4 -6; do ip $v rule add priority 40 uidrange 1000-1000 lookup 9; done",
    "for v in -4 -6; do ip $v rule add priority 60 ipproto udp dport 53 lookup 9; done",
    "for v in -4 -6; do for it in 40 50 51 60; do ip $v rule delete priority $it lookup 9; done; done",
];
const TRANSLATION: &str = "nft 'table inet n {
    chain in { type nat hook prerouting priority -100; iifname neap0 udp dport 7777 dnat ip to 10.61.0.9;
        iifname neap0 udp dport 7777 dnat ip6 to fd61::9; };
    chain out { type nat hook postrouting priority 100; iifname { inner, neap0 } masquerade; }; }'";

#[derive(Clone, Copy, Debug)]
enum Step {
    Rule(&'static str),
    StopOrStart,
    LoseOrRaiseLan,
    /// The second port gets a default route, or loses it.
    SecondUplink,
    ReloadFirewall,
}

struct Host {
    world: World,
    guest: Namespace,
    random: ChaCha8Rng,
    preferences: ChaCha8Rng,
    is_running: bool,
    has_lan: bool,
    /// The guest's socket and the exit's, whose connections last through the test.
    ends: [UdpSocket; 2],
    /// Every socket goes on sending, since it keeps the source that it got at first.
    sockets: Vec<(Socket, SocketAddr)>,
}

fn address(text: &str) -> IpAddr {
    text.parse().unwrap()
}

impl Host {
    fn new(seed: u64) -> Self {
        let world = client("");
        world.plug_named((1, "second"), (2, "second"));
        for (node, host) in [(1, 9), (2, 2)] {
            let addresses = format!("30.0.2.{host}/24 '2b00:2::{host}/64 nodad' 'fe80::{host}/64 nodad'");
            world.run(node, &format!("for it in {addresses}; do ip address add $it dev second; done"));
        }
        let guest = guest(&world, 1);
        world.run(1, "for it in 30.0.2.0/24 2b00:2::/64; do ip route add $it dev second table 9; done");
        world.run(1, TRANSLATION);
        world.neap(1, "reload");
        let secrets =
            ["meta l4proto { tcp, udp } th dport 7777", "icmp type echo-request", "icmpv6 type echo-request"];
        let far = ["ip daddr != 30.0.0.0/16", "ip6 daddr != 2b00::/16"];
        let kinds = [(0, 0), (0, 1), (1, 0), (1, 2)];
        let leaks = kinds.map(|(to, kind)| format!("iifname != to3 {} {} counter", far[to], secrets[kind]));
        world.firewall(2, "prerouting", &leaks.join("; "));
        let bind = || UdpSocket::bind(("::", PORT)).unwrap();
        let ends = [guest.within(|| Ok(bind())).unwrap(), world.within(3, bind)];
        ends.iter().for_each(|it| it.set_read_timeout(Some(Duration::from_millis(20))).unwrap());
        let random = ChaCha8Rng::seed_from_u64(seed);
        Self {
            world,
            guest,
            preferences: random.clone(),
            random,
            is_running: true,
            has_lan: true,
            ends,
            sockets: Vec::new(),
        }
    }

    fn play(&mut self, step: Step) {
        match step {
            Step::Rule(script) => _ = self.world.attempt(1, script),
            Step::StopOrStart if self.is_running => self.world.crash(1),
            Step::StopOrStart => {
                self.world.start(1);
                self.world.converge();
            }
            Step::LoseOrRaiseLan if self.has_lan => _ = self.world.run(1, "ip link set inner down"),
            Step::LoseOrRaiseLan => {
                self.world.run(1, "ip link set inner up && for it in fd61 fe80; do ip address add $it::1/64 dev inner nodad; done");
            }
            Step::SecondUplink => {
                let route = "default via $it dev second metric 2000";
                self.world.run(1, &format!("for it in 30.0.2.2 2b00:2::2; do ip route add {route} || ip route delete {route}; done"));
            }
            Step::ReloadFirewall => {
                self.world.run(1, &format!("nft flush ruleset && {TRANSLATION}"));
            }
        }
        self.is_running ^= matches!(step, Step::StopOrStart);
        self.has_lan ^= matches!(step, Step::LoseOrRaiseLan);
    }

    fn open_socket(&mut self, fixed_port: u16) {
        let random = &mut self.random;
        let version = random.random_range(0..2);
        let to = address([SERVERS, EXIT].choose(random).unwrap()[version]);
        let ping = (Type::RAW, [Protocol::ICMPV4, Protocol::ICMPV6][version], 0);
        let (kind, protocol, port) =
            *[(Type::DGRAM, Protocol::UDP, PORT), (Type::STREAM, Protocol::TCP, PORT), ping]
                .choose(random)
                .unwrap();
        let to = SocketAddr::new(to, port);
        let socket = self
            .world
            .within(1, || Socket::new(Domain::for_address(to), kind.nonblocking(), Some(protocol)).unwrap());
        socket
            .bind_device([None, Some("to2"), Some("second")].choose(random).unwrap().map(str::as_bytes))
            .unwrap();
        if let Some(port) = *[None, Some(0), Some(fixed_port)].choose(random).unwrap() {
            socket.bind(&SocketAddr::new(address(ANY[version]), port).into()).unwrap();
        }
        if kind == Type::STREAM || random.random() {
            let _ = socket.connect(&to.into());
        }
        self.sockets.push((socket, to));
    }

    /// Sends from sockets that only prefer an interface, connected or not.
    fn send_by_preference(&mut self) {
        if self.is_running {
            self.world.neap(1, "reload");
        }
        for _ in 0..6 {
            let random = &mut self.preferences;
            let version = random.random_range(0..=1usize);
            let options = crate::naming::preferring(&self.world, ["to2", "second"].choose(random).unwrap());
            let to = SocketAddr::new(address([SERVERS, EXIT].choose(random).unwrap()[version]), PORT);
            let from = SocketAddr::new(address(ANY[version]), *[0, 4999, 50_999].choose(random).unwrap());
            let kind = ["UDP", "UDP-SENDTO"].choose(random).unwrap();
            let _ = self.world.attempt(
                1,
                &format!("echo secret | socat -u - {kind}:{to},bind={from},{}", options[version]),
            );
        }
    }

    fn send_secrets(&mut self, step: u16) {
        // The provider answers ARP for the Internet's addresses, as a router with proxy ARP does.
        self.world.run(2, "sysctl -qw net.ipv4.conf.all.arp_ignore=0; ip address replace 10.9.0.3 dev lo");
        (0..12).for_each(|it| self.open_socket(5000 + 12 * step + it));
        for (socket, to) in &self.sockets {
            let echo = [if to.is_ipv4() { 8 } else { 128 }, 0, 0xf7, 0xff, 0, 0, 0, 0];
            let _ = socket.send_to(&echo, &(*to).into());
        }
        for (socket, far) in self.ends.iter().zip([[EXIT, SERVERS].concat(), CLIENT.into()]) {
            far.into_iter().for_each(|to| _ = socket.send_to(b"secret", (to, PORT)));
        }
    }

    fn check_what_must_work(&self, step: u16) {
        let world = &self.world;
        for (port, number) in [("to2", 1), ("second", 2)] {
            world.run(
                1,
                &format!(
                    "for it in 30.0.{number}.2 2b00:{number}::2; do ping -c1 -w9 -I {port} $it || exit; done"
                ),
            );
        }
        check_servers(world, OUTSIDE, 100 + 10 * step);
        if !self.is_running {
            return;
        }
        for to in [SERVERS, EXIT].concat() {
            world.until(to, || world.attempt(1, &format!("ping -c1 -W1 {to}")).is_ok());
            if self.has_lan {
                sh(
                    &self.guest,
                    &format!("for it in $(seq 20); do ping -c1 -W1 {to} && exit; sleep 0.2; done; false"),
                );
            }
        }
        for to in CLIENT.into_iter().filter(|_| self.has_lan) {
            let (text, mut heard) = (format!("{step} {to}"), [0; 32]);
            world.until("the published port is reached", || {
                let _ = self.ends[1].send_to(text.as_bytes(), (to, PORT));
                self.ends[0].recv(&mut heard).is_ok_and(|size| heard[..size] == *text.as_bytes())
            });
        }
    }
}

#[test]
fn no_kind_of_socket_leaks_and_all_that_must_work_does() {
    play(|_| {});
}

/// These need a reload after each step, which would hide from the first test what the daemon fails to repair by itself.
#[test]
fn nor_does_a_socket_leak_that_only_prefers_an_interface() {
    play(Host::send_by_preference);
}

fn play(after_each_step: fn(&mut Host)) {
    let _together = together();
    let seed = std::env::var("NEAP_SEED").map_or(1, |it| it.parse().unwrap());
    let mut host = Host::new(seed);
    for number in 0..STEPS {
        let rule = Step::Rule(RULES.choose(&mut host.random).unwrap());
        let steps =
            [rule, rule, Step::StopOrStart, Step::LoseOrRaiseLan, Step::SecondUplink, Step::ReloadFirewall];
        let step = *steps.choose(&mut host.random).unwrap();
        println!("NEAP_SEED={seed}: {step:?}");
        host.play(step);
        host.send_secrets(number);
        assert_eq!(host.world.counted(2), [0; 4]);
        host.check_what_must_work(number);
        after_each_step(&mut host);
    }
    assert_eq!(host.world.counted(2), [0; 4]);
    host.world.run(1, "for to in 20.0.0.1 2a00::1; do ping -c1 -W0.2 -m 78 $to; done; true");
    assert_eq!(host.world.counted(2), [0, 1, 0, 1], "the provider would not have seen a leak");
}
