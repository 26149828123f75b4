//! Flows return to a short path once its overload is over.

use neap_core::{Span, Time};

use crate::network::{Network, StreamId};
use crate::restarts::narrow;

/// Node 1 reaches node 4 in 4 ms by node 2, and in 40 ms by node 3. Node 2 overloads the short way for 15 s. Gives the delay
/// of node 1's slowest large flow two minutes later. The short way may drop a third, thin flow.
fn delay_after_overload(drops_thin_flow: bool) -> Span {
    let mut network = Network::new(4, &[(1, 2)]);
    network.plug_delayed(&[(2, 4, 2), (1, 3, 20), (3, 4, 20)]);
    [(1, 2), (2, 1)].into_iter().for_each(|(a, b)| network.wire(a, b).delay = Span::millis(2));
    narrow(&mut network, 2, 4, 4.0, 100);
    network.start_all();
    let (thin, large) = (network.stream(1, 4, 700), network.load(1, 4, "10.9.0.4", 2, 1.0));
    (network[thin].every, network[thin].first_source_port) = (Span::millis(200), 40_000);
    // Most of the first tunnel's packets arrive, so it passes for sound.
    let other = network.stream(1, 2, 100);
    network[other].every = Span::millis(2);
    network.run_for(Span::secs(12));
    let ports = [40_000_u16, 5000].map(u16::to_be_bytes).concat();
    network.wire(1, 2).drop_if(move |it| drops_thin_flow && it.bytes.windows(4).any(|it| it == ports));
    network.run_for(Span::secs(15));
    let delay = |network: &Network, flow: StreamId| network[flow].arrived.values().last().unwrap().delay;
    let slowest = |network: &Network| large.iter().map(|&it| delay(network, it)).max().unwrap();
    assert_eq!(delay(&network, thin) > Span::millis(35), drops_thin_flow, "{}", network[1].change_log);
    let flood = network.load(2, 4, "10.9.0.4", 15, 0.2);
    network.run_for(Span::secs(15));
    flood.into_iter().for_each(|it| network[it].next = Time::NEVER);
    network.run_for(Span::secs(1));
    assert!(slowest(&network) > Span::millis(35), "nothing was shed");
    network.run_for(Span::secs(120));
    network.until_nothing_is_lost(&[thin, large[0], large[1]]);
    slowest(&network)
}

#[test]
fn a_sound_flow_returns_to_a_path_that_drops_another() {
    assert!(delay_after_overload(false) < Span::millis(20));
    assert!(delay_after_overload(true) < Span::millis(20));
}
