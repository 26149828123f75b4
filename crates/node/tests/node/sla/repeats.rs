//! Tunnels that repeat packets, and senders that repeat their own.

use super::*;

/// The tunnel loses a tenth of the data, and repeats this share of the rest.
fn spoil(network: &mut Network, from: usize, share: f64, repeats_control: bool) {
    let [mut losses, mut repeats] = [1, 2].map(ChaCha8Rng::seed_from_u64);
    let wire = network.wire(from, from + 1);
    wire.drop_if(move |it| is_data(it) && losses.random_bool(0.1));
    wire.repeat_if(move |it| (repeats_control || is_data(it)) && repeats.random_bool(share));
}

fn repeating_line(from: usize, share: f64, repeats_control: bool) -> (Network, StreamId) {
    let (mut network, game) = line();
    network[game].may_arrive_twice = true;
    spoil(&mut network, from, share, repeats_control);
    network.run_for(Span::secs(30));
    (network, game)
}

/// The game goes on for so many rounds, and sends each packet so many times.
fn send_twins(network: &mut Network, game: StreamId, rounds: usize, times: usize) {
    network[game].may_arrive_twice = true;
    for _ in 0..rounds {
        let now = network.now;
        let packet = network[game].send(now);
        network[game].next = Time::NEVER;
        (0..times).for_each(|_| network[1].io.send_from_host(&packet));
        network.run_for(Span::millis(20));
    }
}

#[test]
pub fn repeated_packets_hide_no_loss() {
    for share in [0.05, 0.25, 1.0] {
        let (mut network, game) = repeating_line(2, share, false);
        let (row, _) = finish(&mut network, game);
        assert_exact(&network, game, &row);
        assert_eq!(row.timed_packets, row.packets - row.lost);
    }
}

#[test]
fn a_tunnel_that_repeats_packets_has_its_loss_measured() {
    for (share, repeats_control) in [(0.0, false), (0.5, false), (0.5, true)] {
        let (network, _) = repeating_line(1, share, repeats_control);
        let losses = [network.peer(1, "to2").loss, network.peer(2, "to3").loss];
        assert!(losses[0] > 0.03 && losses[1] == 0.0, "{losses:?} with {share}, {repeats_control}");
    }
}

#[test]
fn a_tunnel_that_repeats_its_beats_has_its_loss_measured() {
    let (mut network, game) = line();
    network[game].next = Time::NEVER;
    network.lose_at_random(1, 2, 0.2);
    network.wire(1, 2).repeat_if(|it| !is_data(it));
    network.run_for(Span::secs(30));
    let losses = [(); 10].map(|()| {
        network.run_for(Span::secs(8));
        network.peer(1, "to2").loss
    });
    assert!(losses.iter().all(|&it| it > 0.1), "{losses:?}");
}

#[test]
fn repeats_hide_no_loss_beside_a_sender_that_repeats_its_own() {
    let (mut network, game) = line();
    spoil(&mut network, 2, 0.25, false);
    send_twins(&mut network, game, 1000, 2);
    let (row, _) = finish(&mut network, game);
    let sent = network[game].sent.len() as u64 + 1000;
    assert_eq!(
        (row.packets, row.lost),
        (sent, sent.saturating_sub(network.status(3).counters.data.delivered))
    );
    assert!((150..250).contains(&row.lost), "{row:?}");
}

#[test]
fn packets_that_their_sender_repeats_all_arrive_whatever_their_size_and_the_relays_release() {
    for is_relay_old in [false, true] {
        let (mut network, game) = line_with(|network| {
            if is_relay_old {
                network.make_old(2, &[1, 3]);
            }
        });
        let sizes = Vec::from_iter((1305..=1322).chain([100]));
        for &size in &sizes {
            network[game].size = size;
            send_twins(&mut network, game, 1, 5);
        }
        let (row, lacking) = finish(&mut network, game);
        let sent = (network[game].sent.len() + 4 * sizes.len()) as u64;
        assert_eq!((row.packets, row.lost, lacking), (sent, 0, vec![]));
        assert_eq!(network.status(3).counters.data.delivered, sent);
    }
}

#[test]
fn a_tunnel_to_the_last_release_that_repeats_packets_has_its_loss_measured() {
    let (mut network, game) = line_with(|network| network.make_old(2, &[1]));
    network[game].may_arrive_twice = true;
    spoil(&mut network, 1, 0.5, false);
    network.run_for(Span::secs(30));
    assert!(network.peer(1, "to2").loss > 0.03);
}

#[test]
fn so_has_one_that_repeats_them_up_to_250_packets_late() {
    let is_measured = |lag: usize| {
        let (mut network, game) = line();
        (network[game].may_arrive_twice, network[game].every) = (true, Span::millis(1));
        // Every tenth packet is lost, and an older one comes again in its place.
        let mut passed = Vec::new();
        network.wire(1, 2).alter(move |it| {
            if is_data(it) {
                passed.push(it.bytes.clone());
                if passed.len() > lag && passed.len() % 10 == 0 {
                    it.bytes.clone_from(&passed[passed.len() - 1 - lag]);
                }
            }
        });
        network.run_for(Span::secs(30));
        network.peer(1, "to2").loss > 0.03
    };
    assert!([5, 55, 255].into_iter().all(is_measured));
}
