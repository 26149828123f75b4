//! Edits of which of two parallel tunnels is metered. The ingress is far from them, so its policy is for a while not theirs.

use neap_core::Span;

use super::{Kind, Places, Ruled};
use crate::network::StreamId;
use crate::policies::directory::tunnel;

/// Beside the last of these runs a slower tunnel that is never metered. Its packets are not judged.
const TUNNELS: [(usize, usize, u64); 3] = [(1, 2, 5), (2, 3, 400), (3, 4, 5)];
const SLOWER: Span = Span::millis(30);

/// Whether the far end is in the region, and whether the faster of the two tunnels is metered.
fn places([is_inside, is_metered]: [bool; 2]) -> Places {
    let eu = (1..=3).chain(is_inside.then_some(4)).collect();
    Places { eu, west: (1..=4).collect(), metered: is_metered.then_some((3, 4)).into_iter().collect() }
}

fn running(first: &Places) -> (Ruled, [StreamId; 2]) {
    let mut it = Ruled::new(&TUNNELS, false);
    it.fleet.network.plug((3, "to4-slow"), (4, "to3-slow"));
    it.fleet.network.last_wires().for_each(|wire| wire.delay = SLOWER);
    it.rules += &(tunnel(3, 4) + "name = 'slow'\n");
    let mut it = it.start(first);
    let streams = [(1, 4), (4, 1)].map(|(from, to)| it.stream(Kind::AcmeBackup, from, to));
    it.run_for(Span::secs(5));
    (it, streams)
}

#[test]
fn an_edit_is_refused_if_a_packet_could_get_its_tags_from_one_version_and_a_tunnels_word_from_the_other() {
    for (old, new) in [([false; 2], [true; 2]), ([true; 2], [false; 2])] {
        let (mut it, _) = running(&places(old));
        it.edit(&places(new));
        let hazards = it.fleet.apply_on(1, "--check").hazards.join("\n");
        assert!(hazards.contains("`to4` of node3") && hazards.contains("one after the other"), "{hazards}");
    }
}

#[test]
fn while_any_other_edit_spreads_the_old_rule_or_the_new_holds() {
    let all = [[false, false], [false, true], [true, false], [true, true]];
    for (old, new) in all.into_iter().flat_map(|old| all.map(|new| (old, new))) {
        if (old[0] == new[0]) == (old[1] == new[1]) {
            continue;
        }
        let (mut it, streams) = running(&places(old));
        it.edit(&places(new));
        let hazards = it.fleet.apply_on(1, "--check").hazards.join("\n");
        assert!(!hazards.contains("one after the other"), "{hazards}");
        assert!(it.apply(&places(new)));
        it.run_for(Span::secs(5));
        assert_eq!(streams.map(|stream| it.delivered(stream) > 0.0), [new[0]; 2], "{old:?} to {new:?}");
    }
}

#[test]
fn such_an_edit_breaks_both_rules_if_it_is_forced_but_only_while_it_spreads() {
    let (mut it, streams) = running(&places([false; 2]));
    assert!(it.apply(&places([true; 2])));
    let leaks = std::mem::take(&mut it.wires.borrow_mut().leaks);
    // The policy takes three times the long tunnel's delay to cross it, and a packet once.
    assert!((1..=100).contains(&leaks.len()), "{}", leaks.len());
    it.run_for(Span::secs(5));
    assert_eq!(streams.map(|stream| it.delivered(stream) > 0.0), [true; 2]);
}
