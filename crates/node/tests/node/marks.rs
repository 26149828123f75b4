//! `copy_dscp` on a line that slows.

use neap_core::Span;

use crate::network::Network;
use crate::restarts::narrow;

const CS1: u8 = 8 << 2;
const EF: u8 = 46 << 2;

/// The line slows under a flood with this mark, so many milliseconds later than usual.
fn is_game_on_time(tos: u8, later_ms: u64) -> bool {
    let mut network = Network::new(2, &[]);
    network.plug_delayed(&[(1, 2, 1)]);
    network.configure(1, "copy_dscp = true");
    network[1].config += "[[class]]\nname = 'games'\nmatch = [{ ports = [5000] }]\npriority = 'high'\n";
    narrow(&mut network, 1, 2, 50.0, 40);
    network.start_all();
    let game = network.stream(1, 2, 60);
    network[game].every = Span::millis(20);
    let heavy = network.load(1, 2, "10.9.0.2", 1, 24.0)[0];
    network.run_for(Span::secs(5));
    (network[heavy].every, network[heavy].tos) = (network[heavy].every * 4, tos);
    network.run_for(Span::millis(10_000 + later_ms));
    narrow(&mut network, 1, 2, 4.0, 200);
    network.run_for(Span::secs(15));
    let first = network[game].sent.len();
    network.run_for(Span::secs(10));
    let on_time = network[game].arrived_since(first).filter(|it| it.delay < Span::millis(30)).count();
    on_time > 450
}

#[test]
fn a_line_that_slows_under_marked_traffic_is_still_paced() {
    assert!(is_game_on_time(CS1, 0));
}

#[test]
fn under_urgent_marks_it_mostly_is() {
    let on_time = (0..40).filter(|nth| is_game_on_time(EF, 37 * nth)).count();
    assert!(on_time >= 20, "{on_time} of 40");
}

#[test]
#[should_panic(expected = "known issue: a flood of high priority is paced unevenly")]
fn so_is_one_that_slows_under_urgent_marks() {
    assert!(
        (0..40).all(|nth| is_game_on_time(EF, 37 * nth)),
        "known issue: a flood of high priority is paced unevenly"
    );
}

/// The line serves marked datagrams first, so while they overfill it nothing passes between them. Gives how many of
/// the next hundred pings arrive, at twenty a second.
fn pings_after_a_line_shrinks(copy_dscp: bool) -> usize {
    let mut network = Network::new(2, &[(1, 2)]);
    network.configure(1, &format!("copy_dscp = {copy_dscp}"));
    network.start_all();
    network.run_for(Span::secs(2));
    let video = network.load(1, 2, "10.9.0.2", 1, 24.0)[0];
    network.run_for(Span::secs(5));
    (network[video].every, network[video].tos) = (network[video].every * 4, EF);
    network.run_for(Span::secs(12));
    let mut since_marked = usize::MAX;
    network.wire(1, 2).drop_if(move |it| {
        since_marked = if it.tos == EF { 0 } else { since_marked.saturating_add(1) };
        (1..20).contains(&since_marked)
    });
    let pings = network.stream(1, 2, 4);
    network[pings].every = Span::millis(50);
    network.run_for(Span::secs(5));
    network[pings].arrived.len()
}

#[test]
fn a_line_that_honours_marks_and_shrinks_under_their_rate_starves_the_rest_for_under_two_seconds() {
    let arrived = pings_after_a_line_shrinks(true);
    assert!(arrived > 60, "{arrived}");
}

#[test]
#[should_panic(expected = "known issue: marks starve the rest on a line that has shrunk")]
fn a_line_that_honours_marks_and_shrinks_under_their_rate_starves_nothing() {
    assert!(pings_after_a_line_shrinks(false) >= 90);
    assert!(
        pings_after_a_line_shrinks(true) >= 90,
        "known issue: marks starve the rest on a line that has shrunk"
    );
}
