//! Faults that are not mended yet. Each test first shows that all is well without the trigger.

use neap_core::Span;

use crate::network::{Network, length};
use crate::restarts::lost_by_restart_of;

#[test]
#[should_panic(expected = "known issue: a restart waits for a tunnel that works one way")]
fn a_sole_relays_restart_loses_nothing_beside_an_idle_tunnel_that_works_one_way() {
    let lost = |is_cut_both_ways| {
        let mut network = Network::new(4, &[(1, 2), (2, 3), (2, 4), (4, 3)]);
        network.keep_state(2);
        network.start_all();
        network.wire(2, 4).drop_if(|_| true);
        network.wire(4, 2).drop_if(move |_| is_cut_both_ways);
        network.run_for(Span::secs(10));
        let streams = [(1, 3), (3, 1)].map(|(from, to)| network.stream(from, to, 4));
        streams.iter().for_each(|&stream| network[stream].every = Span::millis(10));
        lost_by_restart_of(&mut network, 2, &streams)
    };
    assert_eq!(lost(true), 0);
    assert_eq!(lost(false), 0, "known issue: a restart waits for a tunnel that works one way");
}

#[test]
#[should_panic(expected = "known issue: an idle tunnel's size limit is unknown")]
fn a_relays_restart_loses_no_full_packet_if_the_idle_way_round_is_narrower() {
    let lost = |most_bytes| {
        let mut network = Network::new(4, &[]);
        network.plug_delayed(&[(1, 2, 5), (2, 4, 5), (1, 3, 10), (3, 4, 10)]);
        network.wire(3, 4).drop_if(move |datagram| length(datagram) > most_bytes);
        network.start_all();
        network.run_for(Span::secs(14));
        let streams = [network.stream(1, 4, 1300)];
        lost_by_restart_of(&mut network, 2, &streams)
    };
    assert_eq!(lost(1500), 0);
    assert_eq!(lost(1380), 0, "known issue: an idle tunnel's size limit is unknown");
}
