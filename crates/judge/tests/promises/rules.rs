use super::*;

/// The diamond with one flow, which has these keys. The tunnel from B to D is metered, and all nodes but C have a tag.
fn ruled(keys: Value, events: Value) -> Scenario {
    let mut file = diamond_file(events);
    file["flows"].as_array_mut().unwrap().pop();
    file["flows"][0].as_object_mut().unwrap().extend(keys.as_object().unwrap().clone());
    file["tunnels"][1]["metered"] = json!(true);
    [A, B, D].into_iter().for_each(|node| file["nodes"][node]["tags"] = json!(["eu"]));
    Scenario::from_json(&file.to_string()).unwrap()
}

/// The flow takes the path all through the run, while others offer the road by C and the direct one so much.
fn staying(keys: Value, path: &[NodeIx], loss: f64, others_mbit: f64) -> Report {
    let delay = MS
        * if path == FAST {
            10
        } else if path == SLOWER {
            15
        } else {
            40
        };
    judged_on(&ruled(keys, json!([])), Mode::Sim, |judge| {
        judge.flow_path(0, 0, path, true);
        judge.packet(delivered(0, S, path));
        offer(judge, &[A_TO_C, A_TO_D], |_| others_mbit);
        (0..200).for_each(|at| judge.sample(second(at * S, delay, loss)));
    })
}

#[test]
fn a_packet_or_a_copy_where_its_rule_forbids_breaks_the_rules_though_it_is_lost() {
    for (keys, allowed, forbidden) in
        [(json!({"metered": "never"}), SLOWER, FAST), (json!({"within": ["eu"]}), DIRECT, &SLOWER[..2])]
    {
        let scenario = ruled(keys, json!([]));
        let judged = |original: &[NodeIx], copy: &[NodeIx]| {
            judged_on(&scenario, Mode::Run, |judge| {
                judge.packet(Packet { fate: Fate::Random, ..delivered(0, S, original) });
                judge.check_revisit(0, S, &Vec::from_iter(copy.iter().map(|&node| node.into())));
            })
        };
        assert_keeps(&judged(allowed, allowed), "rules");
        assert_breaks_only(&judged(forbidden, allowed), "rules");
        assert_breaks_only(&judged(allowed, forbidden), "rules");
    }
}

#[test]
fn excess_is_measured_against_the_best_path_that_the_rule_gives() {
    let excess = |keys, path| staying(keys, path, 0.0, 0.0).last_minute.excess_ms.mean;
    assert_eq!(excess(json!({}), SLOWER), 0.0);
    assert_eq!(
        [excess(json!({"metered": "4ms"}), SLOWER), excess(json!({"metered": "6ms"}), SLOWER)],
        [5.0, 0.0]
    );
    assert_eq!(excess(json!({"within": ["eu"]}), DIRECT), 0.0);
}

#[test]
fn locality_holds_among_the_paths_that_the_flow_may_use() {
    let direct = |metered: &str| staying(json!({"within": ["eu"], "metered": metered}), DIRECT, 0.0, 0.0);
    assert_keeps(&direct("overflow"), "locality");
    assert_keeps(&direct("31ms"), "locality");
    assert_breaks_only(&direct("29ms"), "locality");
    assert_breaks_only(&staying(json!({"metered": "never"}), DIRECT, 0.0, 0.0), "locality");
}

#[test]
fn only_a_flow_that_may_overflow_is_stuck_beside_a_metered_tunnel() {
    let losing = |metered: &str| staying(json!({"metered": metered}), SLOWER, 0.1, 110.0);
    assert_breaks_only(&losing("overflow"), "no_herding");
    assert_keeps(&losing("failure"), "no_herding");
    assert_keeps(&losing("never"), "no_herding");
}

#[test]
fn a_flow_may_stay_on_a_metered_tunnel_only_for_what_its_rule_says() {
    let paying = |keys, others_mbit| staying(keys, FAST, 0.0, others_mbit);
    assert_breaks_only(&paying(json!({}), 60.0), "rules");
    assert_keeps(&paying(json!({}), 75.0), "rules");
    assert_breaks_only(&paying(json!({"metered": "failure"}), 110.0), "rules");
    assert_breaks_only(&paying(json!({"kind": "bulk", "rate_mbit": 100}), 110.0), "rules");
    assert_keeps(&paying(json!({"metered": "4ms"}), 0.0), "rules");
    assert_breaks_only(&paying(json!({"metered": "9ms"}), 0.0), "rules");
}

#[test]
fn a_flow_is_owed_no_repair_while_its_rule_allows_no_path() {
    let cut = json!([{"at_s": 50, "do": "cut", "a": "A", "b": "D"}]);
    let dark = |metered: &str| {
        judged_on(&ruled(json!({"within": ["eu"], "metered": metered}), cut.clone()), Mode::Sim, |judge| {
            judge.flow_path(0, 0, DIRECT, true);
            judge.flow_path(0, 50 * S, &[A], false);
        })
    };
    assert_eq!(dark("never").exit_code(), 0);
    assert_breaks_only(&dark("failure"), "repair");
}
