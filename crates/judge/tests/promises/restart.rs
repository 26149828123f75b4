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

#[test]
fn an_early_announcement_is_caught() {
    assert_breaks_only(&judged(Mode::Sim, json!([]), |judge| judge.announced_early(B, S)), "safe_restart");
}
