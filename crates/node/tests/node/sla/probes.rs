//! Packets whose TTL runs out on the way.

use super::*;

fn line_with_prober() -> (Network, StreamId, StreamId) {
    let (mut network, game) =
        line_with(|network| network[1].config = network[1].config.replace("'5000'", "'5000-5001'"));
    let prober = network.stream(1, 3, 32);
    (network, game, prober)
}

#[test]
pub fn a_traceroute_leaves_the_figures_as_they_were() {
    for every_ms in [1, 100, 400] {
        let (mut network, game, prober) = line_with_prober();
        (network[prober].call_length, network[prober].every) = (1, Span::millis(every_ms));
        for ttl in [1, 2, 3].repeat(3) {
            (network[prober].ttl, network[prober].next) = (ttl, network.now);
            network.run_for(Span::millis(3 * every_ms));
            network[prober].next = Time::NEVER;
            network.run_for(Span::millis(30));
        }
        let (row, lacking) = finish(&mut network, game);
        assert!(network[prober].errors >= 9);
        assert_eq!((row.loss, row.unknown_packets, lacking), (Some(0.0), 0, vec![]));
        assert_gap(&network, game, &row);
    }
}

#[test]
fn a_flow_whose_ttl_is_too_low_for_its_path_is_not_called_lossless() {
    for every_ms in [20, 1000] {
        let (mut network, game, flow) = line_with_prober();
        (network[flow].ttl, network[flow].every) = (1, Span::millis(every_ms));
        network.run_for(Span::secs(20));
        network[flow].next = Time::NEVER;
        let (row, _) = finish(&mut network, game);
        assert!(row.loss.is_none() && row.unknown_packets + 10 >= lost(&network, flow), "{row:?}");
    }
}
