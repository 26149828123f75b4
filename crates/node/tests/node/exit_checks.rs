//! A client (1) measures a near exit (2) and a far one (3) by `exit_check`.

use neap_cli::check::Verdict;
use neap_core::Span;

use crate::network::Network;

const TARGETS: [&str; 2] = ["20.0.0.1", "20.0.0.2"];

fn set_way(network: &mut Network, exit: usize, target: &str, share: f64) {
    network[exit].pinged.insert(target.parse().unwrap(), share);
}

fn with_two_exits() -> Network {
    let mut network = Network::new(3, &[]);
    network.plug_delayed(&[(1, 2, 5), (1, 3, 40)]);
    network.configure(1, &format!("accept = ['0.0.0.0/0', '::/0']\nexit_check = {TARGETS:?}"));
    network.keep_state(1);
    for exit in [2, 3] {
        network.configure(exit, "announce = ['0.0.0.0/0', '::/0']");
        TARGETS.into_iter().for_each(|target| set_way(&mut network, exit, target, 1.0));
    }
    network.start_all();
    network.run_for(Span::secs(20));
    network
}

fn exits(network: &Network) -> [usize; 2] {
    ["30.0.0.1", "2a00::1"].map(|it| network.server_of(1, it))
}

fn stays_at(network: &mut Network, exit: usize, seconds: u64) -> bool {
    (0..seconds * 10).all(|_| {
        network.run_for(Span::millis(100));
        exits(network) == [exit; 2]
    })
}

#[test]
pub fn an_exit_that_fails_a_target_is_left_within_four_seconds_and_is_shunned_until_it_passes() {
    for (phase, is_other_dead) in [(0, false), (300, true), (900, false)] {
        let mut network = with_two_exits();
        if is_other_dead {
            [2, 3].into_iter().for_each(|exit| set_way(&mut network, exit, TARGETS[1], 0.0));
        }
        assert!(stays_at(&mut network, 2, 10));
        network.run_for(Span::millis(phase));
        set_way(&mut network, 2, TARGETS[0], 0.0);
        network.run_for(Span::secs(4));
        assert!(stays_at(&mut network, 3, 90));
        assert!(network.why(1, "30.0.0.1").unwrap().other_announcers[0].fails_check);
        network.restart(1);
        network.converge();
        assert!(stays_at(&mut network, 3, 90), "it returns after its restart");
        set_way(&mut network, 2, TARGETS[0], 1.0);
        network.until("it returns", |it| exits(it) == [2; 2]);
    }
}

#[test]
fn it_returns_no_sooner_than_a_minute_after_it_left() {
    let mut network = with_two_exits();
    set_way(&mut network, 2, TARGETS[0], 0.0);
    network.until("it leaves", |it| exits(it) == [3; 2]);
    set_way(&mut network, 2, TARGETS[0], 1.0);
    assert!(stays_at(&mut network, 3, 59));
}

#[test]
fn nothing_moves_for_a_target_that_is_down_everywhere_or_comes_back_or_for_random_loss() {
    let mut network = with_two_exits();
    for share in [0.0, 1.0, 0.0, 0.8] {
        [2, 3].into_iter().for_each(|exit| set_way(&mut network, exit, TARGETS[0], share));
        assert!(stays_at(&mut network, 2, 60), "{share}");
    }
}

#[test]
fn a_sound_exit_gets_one_probe_a_second_for_each_target_and_a_standby_a_fifth_of_that() {
    let mut network = with_two_exits();
    let delivered = |network: &Network| [2, 3].map(|it| network.status(it).counters.data.delivered);
    let before = delivered(&network);
    network.run_for(Span::secs(50));
    let [near, far] = [0, 1].map(|it| delivered(&network)[it] - before[it]);
    assert!((80..=102).contains(&near) && (18..=22).contains(&far), "{near} {far}");
}

#[test]
fn an_exit_that_fails_is_no_reason_to_let_the_sound_one_be_drained() {
    let mut network = with_two_exits();
    set_way(&mut network, 2, TARGETS[0], 0.0);
    network.until("it leaves", |it| exits(it) == [3; 2]);
    network.load(1, 3, "30.0.0.1", 1, 0.5);
    network.run_for(Span::secs(2));
    network.refused(3, "drain --check", "0.0.0.0/0 has no other node");
    network.neap(2, "drain --check");
    set_way(&mut network, 2, TARGETS[0], 1.0);
    network.run_for(Span::secs(15));
    network.neap(3, "drain --check");
}

#[test]
fn the_drain_of_an_exit_is_unsafe_while_a_quiet_client_finds_that_the_other_fails() {
    let mut network = with_two_exits();
    network.plug_delayed(&[(2, 3, 40)]);
    [2, 3].into_iter().for_each(|exit| network.reload(exit));
    network.run_for(Span::secs(20));
    assert_eq!(network.verdict(2, "drain --check").0, Verdict::Safe);
    set_way(&mut network, 3, TARGETS[0], 0.0);
    network.run_for(Span::secs(15));
    let (verdict, words) = network.verdict(2, "drain");
    assert!(verdict == Verdict::Unsafe && words.contains("node1 and 0.0.0.0/0 has no other node"), "{words}");
}

#[test]
fn so_is_one_whose_client_has_sent_nothing_for_minutes() {
    let mut network = with_two_exits();
    network.plug_delayed(&[(2, 3, 40)]);
    [2, 3].into_iter().for_each(|exit| network.reload(exit));
    set_way(&mut network, 3, TARGETS[0], 0.0);
    network.run_for(Span::secs(120));
    assert_eq!(network.verdict(2, "drain").0, Verdict::Unsafe);
}

fn set_exit(network: &mut Network, exit: usize, share: f64) {
    TARGETS.into_iter().for_each(|target| set_way(network, exit, target, share));
}

#[test]
fn a_dead_exit_is_left_for_a_standby_that_misses_a_target_or_loses_some_answers() {
    for (shares, seconds) in [([0.0, 1.0], 5), ([0.7, 0.7], 10)] {
        let mut network = with_two_exits();
        TARGETS.into_iter().zip(shares).for_each(|(target, share)| set_way(&mut network, 3, target, share));
        assert!(stays_at(&mut network, 2, 30));
        set_exit(&mut network, 2, 0.0);
        network.run_for(Span::secs(seconds));
        assert!(stays_at(&mut network, 3, 90), "{shares:?}");
    }
}

#[test]
fn an_exit_that_dies_just_after_it_was_taken_is_left_within_ten_seconds() {
    let mut network = with_two_exits();
    set_exit(&mut network, 2, 0.0);
    network.until("it leaves", |it| exits(it) == [3; 2]);
    set_exit(&mut network, 2, 1.0);
    assert!(stays_at(&mut network, 3, 15));
    set_exit(&mut network, 3, 0.0);
    network.run_for(Span::secs(10));
    assert_eq!(exits(&network), [2; 2]);
}

#[test]
fn a_client_whose_own_load_fills_each_exit_changes_at_most_once_a_minute() {
    let (mut network, mut changes) = (with_two_exits(), Vec::new());
    for tenth in 0..3000 {
        let in_use = exits(&network)[0];
        set_exit(&mut network, in_use, 0.3);
        set_exit(&mut network, 5 - in_use, 1.0);
        network.run_for(Span::millis(100));
        changes.extend((exits(&network)[0] != in_use).then_some(tenth));
    }
    assert!(changes.windows(2).all(|it| it[1] - it[0] >= 599), "{changes:?}");
}

#[test]
fn nothing_moves_for_a_target_that_loses_most_probes_through_every_exit() {
    let mut network = with_two_exits();
    [2, 3].into_iter().for_each(|exit| set_exit(&mut network, exit, 0.3));
    assert!(stays_at(&mut network, 2, 300));
}

#[test]
fn a_failure_is_remembered_while_its_exit_withdraws() {
    let mut network = with_two_exits();
    set_exit(&mut network, 2, 0.0);
    network.until("it leaves", |it| exits(it) == [3; 2]);
    let announcing = network[2].config.clone();
    for config in [announcing.replace("'0.0.0.0/0', '::/0'", ""), announcing].into_iter().cycle().take(80) {
        network[2].config = config;
        network.reload(2);
        // That shifts each announcement against the rounds of probes.
        network.run_for(Span::millis(3));
        assert!(stays_at(&mut network, 3, 14));
    }
}

#[test]
fn nothing_moves_for_a_target_that_goes_down_everywhere_while_each_exit_fails_another() {
    const THIRD: &str = "20.0.0.3";
    let mut network = with_two_exits();
    [2, 3].into_iter().for_each(|exit| set_way(&mut network, exit, THIRD, 1.0));
    network[1].config = network[1].config.replace("exit_check = [", &format!("exit_check = ['{THIRD}', "));
    network.reload(1);
    for (exits, target) in [(&[3][..], TARGETS[1]), (&[2], TARGETS[0]), (&[2, 3], THIRD)] {
        exits.iter().for_each(|&exit| set_way(&mut network, exit, target, 0.0));
        assert!(stays_at(&mut network, 2, 30), "{target}");
    }
}
