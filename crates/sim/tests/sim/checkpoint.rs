//! Futures that are played from one checkpoint.

use neap_scenario::{Event, MILLISECOND, SECOND};
use neap_sim::{Options, warm_up};
use serde_json::json;

use crate::{flow, run, scenario, tunnel};

#[test]
fn a_future_loses_what_a_whole_run_does_and_leaves_the_checkpoint_as_it_was() {
    // Once `a - d` is cut, 140 Mbit/s must leave by an uplink of 100.
    let mut tunnels =
        [("a", "d"), ("a", "b"), ("a", "c"), ("b", "d"), ("c", "d")].map(|(a, b)| tunnel(a, b, 5));
    tunnels[1..3].iter_mut().for_each(|tunnel| tunnel["uplink"] = json!("port"));
    let flows = json!(vec![flow("a", "d", 10.0); 14]);
    let cut = json!([{"at_s": 10, "do": "cut", "a": "a", "b": "d"}]);
    let whole = scenario(100, json!(tunnels), flows.clone(), cut);
    let cut = Event { at: MILLISECOND, ..whole.events[0] };

    let start = scenario(10, json!(tunnels), flows, json!([]));
    let [calm, failed, calm_again] = warm_up(
        &start,
        Options::default(),
        |_| {},
        |checkpoint, _| {
            [vec![], vec![cut], vec![]].map(|events| checkpoint.resume(events, 90 * SECOND, &mut |_| {}))
        },
    );
    assert!((failed.last_minute.loss - run(&whole).last_minute.loss).abs() < 0.02, "{failed}");
    assert!(failed.last_minute.loss > 0.25 && failed.outage_s.all.max > 0.0, "{failed}");
    assert_eq!(calm.last_minute.loss, 0.0, "{calm}");
    assert_eq!(calm.to_string(), calm_again.to_string());
}
