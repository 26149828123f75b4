use super::*;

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
            covered.iter().for_each(|&(ms, is_covered)| judge.flow_covered(0, ms * MS, is_covered));
        });
        assert_eq!(report.outage_s.all.max, 0.4);
        let waits = report.protected.unwrap().outage_s;
        (waits.count, waits.max)
    };
    assert_eq!(outages(&[]), (1, 0.3));
    assert_eq!(outages(&[(1_000, true)]), (1, 0.0));
    assert_eq!(outages(&[(1_000, true), (20_100, false)]), (1, 0.3));
    assert_eq!(outages(&[(1_000, true), (20_000, false), (20_200, true)]), (1, 0.2));
}

#[test]
fn a_real_packet_that_was_repaired_shows_no_outage() {
    let outage = |fate| {
        let report = protected(Mode::Run, |judge| {
            // Losses are reported after the packets that followed them.
            for ms in (19_005..20_005).chain(20_305..21_005).chain(20_005..20_300).step_by(10) {
                let packet = delivered(0, ms * MS, if ms < 20_300 { FAST } else { SLOWER });
                judge.packet(if (20_000..20_300).contains(&ms) { Packet { fate, ..packet } } else { packet });
            }
        });
        report.protected.unwrap().outage_s.max
    };
    assert_eq!([Fate::Lost, Fate::Repaired].map(outage), [0.305, 0.005]);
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
