use super::*;

/// B starts at 20 s, and relays to D at 21 s. Control packets are given as direction and sending time in ms.
fn restarted(control: &[(DirIx, Nanos)]) -> Report {
    let events = json!([{"at_s": 19, "do": "kill", "node": "B"}, {"at_s": 20, "do": "start", "node": "B"}]);
    judged(Mode::Run, events, |judge| {
        judge.node_started(B, 20 * S);
        control.iter().for_each(|&(dir, sent)| judge.control_packet(dir, sent * MS, (sent + 5) * MS));
        judge.relayed(B_TO_D, 21 * S);
    })
}

#[test]
fn relaying_needs_a_whole_round_trip_with_that_neighbour() {
    let (out, back) = (B_TO_D, B_TO_D ^ 1);
    assert_keeps(&restarted(&[(out, 20_100), (back, 20_105)]), "safe_restart");
    for too_little in [
        &[][..],
        &[(out, 20_100), (back, 20_104)],
        &[(out, 20_100), (back, 20_999)],
        &[(out, 18_000), (back, 20_105)],
        &[(A_TO_B ^ 1, 20_100), (A_TO_B, 20_200)],
    ] {
        assert_breaks_only(&restarted(too_little), "safe_restart");
    }
}

/// B starts at 20 s, hears these things at 20.5 s, and offers transit much later.
fn opened(more: Value, heard: &[(DirIx, Heard)], relays: bool) -> Report {
    let events =
        json!([more, {"at_s": 19, "do": "kill", "node": "B"}, {"at_s": 20, "do": "start", "node": "B"}]);
    judged(Mode::Sim, events, |judge| {
        judge.node_returned(B, 20 * S);
        heard.iter().for_each(|&(dir, heard)| judge.heard(dir, 20_500 * MS, heard));
        if relays { judge.relayed(B_TO_D, 90 * S) } else { judge.offered_transit(B, 90 * S) }
    })
}

#[test]
fn no_wait_is_long_enough_to_open_without_the_table_of_a_neighbour_that_nothing_hinders() {
    let (to_a, to_d) = (A_TO_B ^ 1, B_TO_D);
    let far = |fields| set(1, "B", "D", fields);
    let (both, only_a) =
        ([(to_a, Heard::Table), (to_d, Heard::Table)], [(to_a, Heard::Table), (to_d, Heard::Routes)]);
    assert_keeps(&opened(far(json!({"delay_ms": 399})), &both, false), "safe_restart");
    assert_breaks_only(&opened(far(json!({"delay_ms": 399})), &only_a, false), "safe_restart");
    assert_keeps(&opened(far(json!({"delay_ms": 400})), &only_a, false), "safe_restart");
    assert_keeps(&opened(far(json!({"loss": 0.1})), &only_a, false), "safe_restart");
    assert_keeps(
        &opened(json!({"at_s": 1, "do": "pause", "node": "D"}), &only_a[..1], false),
        "safe_restart",
    );
}

#[test]
fn a_node_relays_only_to_a_neighbour_whose_announcements_it_has_heard() {
    let lossy = || set(1, "B", "D", json!({"loss": 0.1}));
    let heard = [(A_TO_B ^ 1, Heard::Table), (B_TO_D, Heard::Routes)];
    assert_keeps(&opened(lossy(), &heard, true), "safe_restart");
    assert_breaks_only(&opened(lossy(), &heard[..1], true), "safe_restart");
}

#[test]
fn a_node_that_has_heard_nobody_may_offer_nothing() {
    let events = json!([set(1, "B", "D", json!({"loss": 0.1})), set(1, "A", "B", json!({"loss": 0.1}))]);
    let report = judged(Mode::Sim, events, |judge| {
        judge.node_started(B, 20 * S);
        judge.offered_transit(B, 90 * S);
    });
    assert_breaks_only(&report, "safe_restart");
}
