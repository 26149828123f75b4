use super::*;

#[test]
fn a_packet_that_returns_to_a_node_is_caught_even_if_delivered() {
    let went = |nodes| judged(Mode::Run, json!([]), |judge| judge.packet(delivered(0, S, nodes)));
    assert_keeps(&went(FAST), "loop_freedom");
    let report = went(&[A, B, A, C, A, D]);
    assert_breaks_only(&report, "loop_freedom");
    assert_eq!(report.revisits, 1);
}

#[test]
fn a_cycle_in_the_tables_is_caught() {
    let from_a = |next| {
        let next_hop = |node| [Some(next), Some(A), Some(D), None][node];
        judged(Mode::Sim, json!([]), |judge| judge.look_for_loop(S, B, D, next_hop))
    };
    assert_keeps(&from_a(C), "loop_freedom");
    let report = from_a(B);
    assert_breaks_only(&report, "loop_freedom");
    assert_eq!(report.promises[0].examples, ["at 1.000 s the routes to D led B > A > B"]);
}
