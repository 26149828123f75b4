//! What a directory costs in bytes and time, for fleets with random keys, endpoints and tunnels.
//!
//! `cargo bench -p neap-config --bench directory`

use std::collections::BTreeSet;
use std::fmt::Write;
use std::fs;
use std::net::Ipv4Addr;
use std::time::Instant;

use neap_config::keys::{PublicKey, keygen};
use neap_config::policy::{Policy, digest};
use neap_config::{Config, Settings, fleet};

const RUNS: usize = 5;

/// Each node has a network, and every tunnel gets the lines `more`.
fn inventory(nodes: u64, tunnels: usize, format: u8, more: &str) -> String {
    let mut count = 0_u64;
    let mut random = || {
        count += 1;
        digest(&count.to_be_bytes())
    };
    let sites = nodes / 15;
    let name = |node| format!("s{:03}-{:02}", node % sites, node / sites);
    let mut text =
        format!("networks = ['10.126.0.0/16', 'fd00:7e::/64']\n[policy]\nkey = 'key'\nformat = {format}\n");
    (0..sites).for_each(|site| _ = writeln!(text, "[[site]]\nname = 's{site:03}'"));
    for node in 0..nodes {
        let key = PublicKey([(); 32].map(|()| random() as u8));
        let endpoint = Ipv4Addr::from_bits((32 << 24) + (random() >> 34) as u32);
        let _ = writeln!(
            text,
            "[[node]]\nname = '{}'\nsite = 's{:03}'\npublic_key = '{key}'\nendpoint = '{endpoint}'\n\
             config.announce = ['10.{}.{}.0/24']",
            name(node),
            node % sites,
            node >> 8,
            node & 255
        );
    }
    let mut pairs = BTreeSet::from_iter((1..nodes).map(|node| (random() % node, node)));
    while pairs.len() < tunnels {
        pairs.extend(Some((random() % nodes, random() % nodes)).filter(|(a, b)| a < b));
    }
    pairs
        .iter()
        .for_each(|&(a, b)| _ = writeln!(text, "[[tunnel]]\na = '{}'\nb = '{}'\n{more}", name(a), name(b)));
    text
}

/// The median and the worst of the runs, in milliseconds.
fn time<T>(mut work: impl FnMut() -> T) -> String {
    let mut times = [(); RUNS].map(|()| {
        let began = Instant::now();
        std::hint::black_box(work());
        began.elapsed()
    });
    times.sort();
    format!("{:.1} ({:.1})", times[RUNS / 2].as_secs_f64() * 1e3, times[RUNS - 1].as_secs_f64() * 1e3)
}

fn main() {
    println!(
        "nodes | tunnels | format | bandwidths | file, kB | sent, kB | `neap fleet`, ms | a start, ms | a revocation, bytes | taking that up, ms"
    );
    for (nodes, tunnels) in [(900, 7000), (5000, 40_000)] {
        for (format, more) in [(1, ""), (2, ""), (2, "bandwidth = '1 Gbit/s'")] {
            let desk = tempfile::tempdir().unwrap();
            let [file, out] = ["fleet.toml", "out"].map(|name| desk.path().join(name));
            keygen(&desk.path().join("key")).unwrap();
            fs::write(&file, inventory(nodes, tunnels, format, more)).unwrap();
            let plan = || fleet::plan(&file, &out, &mut Vec::new()).unwrap();
            plan().carry_out().unwrap();
            let (planning, policy) = (time(plan), plan().policy.unwrap());
            let node = Config::load_without_key(&out.join("s000-00.toml")).unwrap();
            let starting = time(|| Settings::new(node.clone(), Policy::load(&out.join("fleet.policy")).ok()));
            let settings = Settings::new(node, Policy::unpack(&policy.packed).ok());
            let revoking =
                inventory(nodes, tunnels, format, more).replacen("'s001-00'", "'s001-00'\nrevoked = true", 1);
            fs::write(&file, revoking).unwrap();
            let change = settings.receive(&plan().policy.unwrap().packed).unwrap().change.unwrap().packed;
            let taking = time(|| settings.with_policy(settings.receive(&change).unwrap()).unwrap());
            let [size, sent] = [policy.text().len(), policy.packed.len()].map(|it| it / 1000);
            println!(
                "{nodes} | {tunnels} | {format} | {} | {size} | {sent} | {planning} | {starting} | {} | {taking}",
                !more.is_empty(),
                change.len()
            );
        }
    }
}
