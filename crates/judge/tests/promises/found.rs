use super::flapping::changed_on;
use super::*;

const TUNNEL: usize = 4;

/// The diamond, but the direct way from A to D takes 2 ms and is only possible.
fn with_shortcut() -> Scenario {
    let mut scenario = diamond(json!([]));
    scenario.discover = Some(neap_scenario::Discover { least_gain: None, most: None });
    scenario.tunnels[TUNNEL].is_possible = true;
    scenario.tunnels[TUNNEL].params.iter_mut().for_each(|it| it.delay = 2 * MS);
    scenario
}

#[test]
fn neither_opening_nor_closing_a_tunnel_excuses_a_change() {
    let report = changed_on(&with_shortcut(), &[(20, B), (41, D), (71, B)], |judge| {
        judge.tunnel_found(40 * S, TUNNEL, true);
        judge.tunnel_found(70 * S, TUNNEL, false);
    });
    assert_eq!(
        (report.excused_changes, report.flaps, report.severe.unwrap().flaps),
        (Some(0), Some(2), Some(2))
    );
}

#[test]
fn a_possible_tunnel_counts_as_a_faster_path_only_while_it_is_open() {
    let opened_at = |at_s: u64| {
        judged_on(&with_shortcut(), Mode::Sim, |judge| {
            judge.flow_path(0, 0, FAST, true);
            for at in (0..200).map(|it| it * S) {
                judge.tunnel_found(at, TUNNEL, at >= at_s * S);
                judge.sample(second(at, 10 * MS, 0.0));
            }
        })
    };
    let (never, late) = (opened_at(200), opened_at(170));
    assert_keeps(&never, "locality");
    assert_keeps(&late, "locality");
    assert_breaks_only(&opened_at(100), "locality");
    let means =
        |it: &Report| [it.last_minute.excess_ms.mean, it.last_minute.excess_over_possible_ms.unwrap().mean];
    assert_eq!([means(&never), means(&late)], [[0.0, 8.0], [4.0, 8.0]]);
}
