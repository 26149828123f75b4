//! What the seal adds to the processor time for sending one small datagram, for each way through its rules.
//!
//! Run it on one idle core: `taskset -c 0 cargo bench -p neap --bench seal`. It makes its own namespace.

use std::net::{SocketAddr, UdpSocket};
use std::process::Command;

use neap_sandbox::Side;
use serde_json::json;

const SENDS: u32 = 40_000;
const ROUNDS: usize = 9;
/// Each with its IPv4 and its IPv6 destination, and its firewall mark.
const CASES: [(&str, [&str; 2], u32); 6] = [
    ("into the TUN device", ["10.9.0.2", "fd09::2"], 0),
    ("a tunnel's datagram", ["20.0.0.1", "2a00::1"], 78),
    ("nothing of the overlay's", ["20.0.0.1", "2a00::1"], 0),
    ("to a shared LAN", ["10.60.1.9", "fd60:1::9"], 0),
    ("to a shared network behind a router", ["10.60.2.9", "fd60:2::9"], 0),
    ("to a LAN that no daemon has seen", ["10.60.3.9", "fd60:3::9"], 0),
];
const HOST: &str = "for it in neap0 uplink lan new; do
        ip link add $it up arp off type veth peer name $it-end; ip link set $it-end up
    done
    ip address add 10.9.0.1/30 dev neap0; ip address add fd09::1/126 dev neap0
    ip address add 192.0.2.1/24 dev uplink; ip address add 2001:db8::1/64 dev uplink
    ip address add 10.60.1.1/24 dev lan; ip address add fd60:1::1/64 dev lan
    ip address add 10.60.3.1/24 dev new; ip address add fd60:3::1/64 dev new
    ip route add 10.60.2.0/24 via 10.60.1.7; ip route add fd60:2::/64 via fd60:1::7
    ip route add default via 192.0.2.2; ip route add default via 2001:db8::2";

fn sh(script: &str) {
    let script = format!("PATH=$PATH:/usr/sbin:/sbin; set -e; {script}");
    assert!(Command::new("sh").args(["-c", &script]).status().unwrap().success(), "{script}");
}

/// Has `neap guard` seal so many prefixes of each IP version, of which no two touch.
fn seal(prefixes: u32) {
    let far = (0..prefixes)
        .flat_map(|n| [format!("10.{}.{}.0/25", 100 + n / 256, n % 256), format!("fd70:{n:x}::/48")]);
    let guards: Vec<_> = far.chain(["10.60.0.0/16".into(), "fd60::/16".into()]).collect();
    let way =
        |network, gateway: Option<&str>| json!({"network": network, "interface": "lan", "gateway": gateway});
    let routes = [
        way("10.60.1.0/24", None),
        way("fd60:1::/64", None),
        way("10.60.2.0/24", Some("10.60.1.7")),
        way("fd60:2::/64", Some("fd60:1::7")),
    ];
    let dir = tempfile::tempdir().unwrap();
    let state = json!({"version": 1, "guards": guards, "own_ways": {"routes": routes, "uplinks": ["uplink"], "gateways": [["uplink", "192.0.2.2"], ["uplink", "2001:db8::2"]]}});
    std::fs::write(dir.path().join("state.json"), state.to_string()).unwrap();
    let (config, text) =
        (dir.path().join("neap.toml"), "name = 'a'\nid = 1\naddresses = ['10.9.0.1', 'fd09::1']");
    std::fs::write(&config, format!("{text}\nstate_dir = {:?}", dir.path())).unwrap();
    sh(&format!("{} guard --config {config:?}; {HOST}", env!("CARGO_BIN_EXE_neap")));
    assert!(
        UdpSocket::bind("0.0.0.0:0").unwrap().send_to(b"x", "10.100.0.1:9").is_err(),
        "the state was not read"
    );
}

fn nanoseconds(to: &str, mark: u32) -> f64 {
    let to = SocketAddr::new(to.parse().unwrap(), 9);
    let socket = UdpSocket::bind(if to.is_ipv4() { "0.0.0.0:0" } else { "[::]:0" }).unwrap();
    socket2::SockRef::from(&socket).set_mark(mark).unwrap();
    socket.connect(to).unwrap();
    let began = neap_sys::thread_time();
    (0..SENDS).for_each(|_| _ = socket.send(b"x").unwrap());
    (neap_sys::thread_time() - began).as_secs() * 1e9 / f64::from(SENDS)
}

/// No other program can turn the table off, so the same host is made twice, and one of the two loses it.
fn measure(prefixes: u32) {
    let hosts = [(); 2].map(|()| neap_sandbox::Namespace::new().unwrap());
    for host in &hosts {
        let sealed = host.within(|| {
            seal(prefixes);
            Ok(())
        });
        sealed.unwrap();
    }
    hosts[0].within(|| Ok(neap_host::Deed::borrow()?.unwrap().give_up()?)).unwrap();
    println!(
        "{prefixes} prefixes of each version: ns without the seal, and the least, median and most that it adds"
    );
    for (name, destinations, mark) in CASES {
        for (version, to) in ["IPv4", "IPv6"].into_iter().zip(destinations) {
            let (mut bare, mut added) = ([0.0; ROUNDS], [0.0; ROUNDS]);
            for round in 0..ROUNDS {
                let [without, with] =
                    hosts.each_ref().map(|it| it.within(|| Ok(nanoseconds(to, mark))).unwrap());
                (bare[round], added[round]) = (without, with - without);
            }
            [&mut bare, &mut added].into_iter().for_each(|it| it.sort_by(f64::total_cmp));
            let [least, median, most] = [0, ROUNDS / 2, ROUNDS - 1].map(|it| added[it]);
            println!("{name:36} {version} {:6.0} {least:6.0} {median:6.0} {most:6.0}", bare[ROUNDS / 2]);
        }
    }
}

fn main() {
    if let Side::Outside(code) = neap_sandbox::enter().unwrap() {
        std::process::exit(code.into());
    }
    [900, 20_000].into_iter().for_each(measure);
}
