//! Sends uneven traffic along a chain of whole nodes in virtual time, for `scripts/count-instructions`, which passes it
//! the nodes, the milliseconds, and the numbers of classes and tenants. It prints how many packets arrived.
//! With `NEAP_SEALED=1` the nodes seal from end to end.

#[allow(dead_code, unused_imports)]
#[path = "../tests/node/network/mod.rs"]
mod network;

use neap_core::Span;
use network::Network;

const FLOWS: usize = 4000;

/// Each tenant has one network behind the first node, and one behind the last.
fn network_of(tenant: usize, end: usize) -> String {
    format!("10.{}.{}", 64 + 4 * end + tenant / 256, tenant % 256)
}

fn main() {
    let numbers: Vec<usize> = std::env::args().filter_map(|it| it.parse().ok()).collect();
    let [nodes, millis, classes, tenants] = numbers.try_into().unwrap_or([3, 1000, 0, 0]);
    let mut network = Network::new(nodes, &[]);
    network.plug_delayed(&(1..nodes).map(|node| (node, node + 1, 1)).collect::<Vec<_>>());
    network.configure(1, "announce = ['10.64.0.0/14']");
    network.configure(nodes, "announce = ['10.68.0.0/14']");
    for node in 1..=nodes {
        for nth in 0..classes {
            let entry = format!("ports = '{}-{}', to = '10.68.0.0/14'", 5000 + 4 * nth, 5001 + 4 * nth);
            network[node].config += &format!("[[class]]\nname = '{nth}'\nmatch = {{ {entry} }}\n");
        }
        for nth in 0..tenants {
            let prefixes = [0, 1].map(|end| format!("{}.0/24", network_of(nth, end)));
            network[node].config += &format!("[[tenant]]\nname = '{nth}'\nprefixes = {prefixes:?}\n");
        }
    }
    network.start_all();
    network.run_for(Span::secs(5));
    let start = network.now;
    let stream = |nth: usize| {
        let [source, address] =
            [0, 1].map(|end| format!("{}.{}", network_of(nth * 7 % 1000, end), 1 + nth / 1000));
        let id = network.stream_to(1, nodes, &address);
        let (stream, ticks) = (&mut network[id], 1 + nth as u64 / 10);
        (stream.source, stream.size) = (source.parse().unwrap(), 32 + nth * 37 % 240);
        // Packets come in batches of about 64, as they do on a busy node.
        (stream.every, stream.next) =
            (Span::millis(ticks), start + Span::millis(1 + nth as u64 * 7919 % ticks));
        id
    };
    let streams: Vec<_> = (0..FLOWS).map(stream).collect();
    network.run_for(Span::millis(millis as u64));
    let sent: usize = streams.iter().map(|&it| network[it].sent.len()).sum();
    let arrived: usize = streams.iter().map(|&it| network[it].arrived.len()).sum();
    assert!(sent - arrived < 500, "{arrived} of {sent} packets arrived");
    println!("{arrived}");
}
