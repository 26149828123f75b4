//! What becomes of a member's figures once it has gone.

use neap_api::control::fleet_sla::FleetSla;
use neap_api::control::sla::Query;

use super::*;

const MEMBER: usize = 4;

/// The member has joined, and all hosts store their figures.
fn fleet() -> Fleet {
    let mut fleet = Fleet::pooled(1, "size = 4\ngone_after = '30s'");
    for host in 1..=MEMBER {
        fleet.network[host].sla_dir = Some(tempfile::tempdir().unwrap());
    }
    (1..=FAR).for_each(|node| fleet.network.restart(node));
    fleet.network.run_for(Span::secs(70));
    fleet.join(MEMBER);
    fleet
}

fn send_for(fleet: &mut Fleet, span: Span) -> u64 {
    let stream = fleet.stream(MEMBER, FAR);
    fleet.network.run_for(span);
    fleet.network[stream].next = neap_core::Time::NEVER;
    fleet.network[stream].sent.len() as u64
}

/// It is of the time after the nodes' restarts.
fn report(fleet: &mut Fleet) -> FleetSla {
    fleet.network.run_for(Span::secs(60));
    let query = Query { since: Timestamp::from_second(1_800_001_020).ok(), ..Query::default() };
    let job = fleet.network.spawn(FAR, move |daemon| neap_cli::fleet_sla::gather(daemon, &query, &|_, _| {}));
    fleet.network.finish(job).unwrap()
}

/// A file in the place of the copies' directory keeps a gateway from storing any.
fn obstacle(fleet: &Fleet, gateway: usize) -> std::path::PathBuf {
    fleet.network[gateway].sla_dir.as_ref().unwrap().path().join("members")
}

#[test]
fn the_figures_of_a_member_that_leaves_are_whole_if_any_gateway_can_store_them_and_otherwise_named() {
    for (failing, seconds) in [&[][..], &[1], &[1, 2]].into_iter().flat_map(|it| [(it, 3), (it, 45)]) {
        let mut fleet = fleet();
        failing.iter().for_each(|&it| std::fs::write(obstacle(&fleet, it), "").unwrap());
        fleet.network.run_for(Span::secs(12));
        let sent = send_for(&mut fleet, Span::secs(seconds));
        assert_eq!(fleet.leave(MEMBER).is_some(), failing.len() == 2);
        let report = report(&mut fleet);
        if failing.len() == 2 {
            assert_eq!(report.unheard.len(), 1, "{report:?}");
        } else {
            let row = &report.rows[0].row;
            assert_eq!((&report.unheard, row.packets, row.loss), (&vec![], sent, Some(0.0)), "{report:?}");
        }
    }
}

#[test]
fn copies_that_are_made_up_for_leave_nothing_missing() {
    let mut fleet = fleet();
    let obstacles = [1, 2].map(|it| obstacle(&fleet, it));
    obstacles.iter().for_each(|it| std::fs::write(it, "").unwrap());
    fleet.network.run_for(Span::secs(1));
    let sent = send_for(&mut fleet, Span::secs(100));
    obstacles.iter().for_each(|it| std::fs::remove_file(it).unwrap());
    fleet.leave(MEMBER);
    let report = report(&mut fleet);
    assert_eq!((&report.unheard, report.rows[0].row.packets), (&vec![], sent), "{report:?}");
}

#[test]
fn an_idle_member_that_dies_leaves_nothing_missing() {
    for seconds in [1, 15, 38, 64] {
        let mut fleet = fleet();
        fleet.network.run_for(Span::secs(seconds));
        fleet.network.crash(MEMBER);
        assert_eq!(report(&mut fleet).unheard, [""; 0]);
    }
}

#[test]
fn a_former_member_whose_clock_put_its_figures_before_the_span_is_named() {
    let mut fleet = fleet();
    fleet.network.stop(MEMBER);
    (fleet.network[MEMBER].wall_ahead_s, fleet.network[MEMBER].sla_dir) =
        (-600, Some(tempfile::tempdir().unwrap()));
    fleet.network.start(MEMBER);
    fleet.until_attached(MEMBER);
    send_for(&mut fleet, Span::secs(20));
    fleet.leave(MEMBER);
    let report = report(&mut fleet);
    assert!(
        report.rows.is_empty() && report.lacking.values().any(|it| it.contains_key(&Reason::WrongClock)),
        "{report:?}"
    );
}

#[test]
#[should_panic(expected = "known issue: a member that is cut off for good owes no records")]
fn a_member_that_is_cut_off_and_goes_on_sending_is_missed_in_the_next_minute() {
    let mut fleet = fleet();
    fleet.network.run_for(Span::secs(1));
    fleet.stream(MEMBER, FAR);
    fleet.network.run_for(neap_core::Time(0) + Span::secs(1190) - fleet.network.now);
    (1..=FAR).for_each(|node| fleet.network.wire(MEMBER, node).drop_if(|_| true));
    fleet.network.run_for(Span::secs(40));
    fleet.network.crash(MEMBER);
    fleet.network.run_for(Span::secs(90));
    let query = Query { since: Timestamp::from_second(1_800_001_200).ok(), ..Query::default() };
    let job = fleet.network.spawn(FAR, move |daemon| neap_cli::fleet_sla::gather(daemon, &query, &|_, _| {}));
    let FleetSla { unheard, lacking, .. } = fleet.network.finish(job).unwrap();
    assert!(
        !unheard.is_empty() || !lacking.is_empty(),
        "known issue: a member that is cut off for good owes no records"
    );
}
