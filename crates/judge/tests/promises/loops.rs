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
fn a_cycle_in_the_tables_counts_only_if_one_bucket_goes_round_it() {
    let sent_back = |buckets: u64| {
        let route = |node| match node {
            A => [(B, 0b01), (D, !0b01)].into_iter().collect(),
            B => [(A, buckets), (D, !buckets)].into_iter().collect(),
            _ => NextHops::new(),
        };
        judged(Mode::Sim, json!([]), |judge| judge.look_for_loop(S, B, D, route))
    };
    assert_keeps(&sent_back(0b10), "loop_freedom");
    let report = sent_back(0b11);
    assert_breaks_only(&report, "loop_freedom");
    assert_eq!(report.promises[0].examples, ["at 1.000 s the routes to D led B > A > B"]);
}
