use super::*;

/// The directions of [`SLOWER`].
const BY_C: [DirIx; 2] = [A_TO_C, A_TO_C + 2];

/// The diamond with its first flow protected, and B to D cut at 20 s.
fn protected(mode: Mode, record: impl FnOnce(&mut Judge)) -> Report {
    let mut scenario = diamond(repair::cut());
    scenario.flows[0].protect = true;
    judged_on(&scenario, mode, record)
}

#[test]
fn a_duplicate_breaks_a_promise() {
    let report = protected(Mode::Run, |judge| judge.duplicate(0, S));
    assert_breaks_only(&report, "loop_freedom");
    assert_eq!(report.duplicates, 1);
}

#[test]
fn a_protected_flow_is_dark_only_while_its_copies_are_too() {
    let outages = |covered: &[(Nanos, bool)]| {
        let report = protected(Mode::Sim, |judge| {
            for (flow, repaired) in [(0, 20_300), (1, 20_400)] {
                judge.flow_path(flow, 0, FAST, true);
                judge.flow_path(flow, 20 * S, FAST, false);
                judge.flow_path(flow, repaired * MS, SLOWER, true);
            }
            covered
                .iter()
                .for_each(|&(ms, is_covered)| judge.flow_covered(0, ms * MS, is_covered.then_some(BY_C)));
        });
        assert_eq!(report.outage_s.all.max, 0.4);
        let waits = report.protected.unwrap().outage_s;
        (waits.count, waits.max)
    };
    // The far host also waits for the 5 ms by which the way round is slower.
    assert_eq!(outages(&[]), (1, 0.305));
    assert_eq!(outages(&[(1_000, true)]), (1, 0.005));
    assert_eq!(outages(&[(1_000, true), (20_100, false)]), (1, 0.305));
    assert_eq!(outages(&[(1_000, true), (20_000, false), (20_200, true)]), (1, 0.205));
}

/// A packet every 10 ms. The originals take the cut tunnel from 20 s until `repaired_ms`, and the way round after that.
/// They take 10 ms, and their copies `copy_ms`.
fn real_packets(repaired_ms: Nanos, copy_ms: Option<Nanos>) -> Report {
    protected(Mode::Run, |judge| {
        // Losses are reported after the packets that followed them.
        let times = (19_005..20_005).chain(repaired_ms + 5..40_005).chain(20_005..repaired_ms);
        for ms in times.step_by(10) {
            let packet = delivered(0, ms * MS, if ms < repaired_ms { FAST } else { SLOWER });
            let (is_lost, lost) =
                ((20_000..repaired_ms).contains(&ms), Packet { fate: Fate::Lost, ..packet });
            match copy_ms.filter(|&copy_ms| is_lost || copy_ms < 10) {
                Some(copy_ms) => judge.repaired(lost, (ms + copy_ms) * MS),
                None => judge.packet(if is_lost { lost } else { packet }),
            }
        }
    })
}

#[test]
fn a_real_outage_lasts_until_the_first_copy_arrives() {
    let outage = |copy_ms| real_packets(20_300, copy_ms).protected.unwrap().outage_s.max;
    assert_eq!([None, Some(10), Some(120)].map(outage), [0.305, 0.005, 0.115]);
}

#[test]
fn copies_do_not_excuse_a_slow_repair() {
    let simulated = protected(Mode::Sim, |judge| {
        judge.flow_covered(0, 0, Some(BY_C));
        judge.flow_path(0, 0, FAST, true);
        judge.flow_path(0, 20 * S, FAST, false);
        judge.flow_path(0, 31 * S, SLOWER, true);
    });
    for report in [simulated, real_packets(31_000, Some(15))] {
        assert_breaks_only(&report, "repair");
        assert_eq!(report.severe.as_ref().unwrap().dark, 1);
        assert!(report.protected.unwrap().outage_s.max <= 0.01);
    }
}

#[test]
fn originals_that_their_copies_overtake_are_not_dark() {
    let report = real_packets(20_300, Some(5));
    assert_eq!(report.exit_code(), 0, "{report}");
}

#[test]
fn protected_flows_have_figures_of_their_own() {
    let report = protected(Mode::Sim, |judge| {
        judge.sample(second(40 * S, 17 * MS, 0.0));
        judge.sample(Sample { flow: 1, ..second(40 * S, 20 * MS, 0.5) });
        judge.repair_sent(100.0, 105.0);
    });
    let (overall, protected) = (report.overall.unwrap(), report.protected.unwrap());
    assert_eq!([overall.raw_loss, protected.raw_loss, protected.others.raw_loss], [0.25, 0.0, 0.5]);
    assert_eq!(
        [protected.excess_ms.p99, protected.others.excess_ms.p99, protected.overhead],
        [2.0, 5.0, 1.05]
    );
    assert_eq!(judged(Mode::Sim, json!([]), |_| {}).protected, None);
}
