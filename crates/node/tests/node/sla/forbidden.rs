//! What the sender's tenants are meant to refuse is no loss. What an edit of them cuts off is.

use super::unseen::OTHER_TENANT;
use super::*;

const BOLT: &str = "tenant = [{ name = 'bolt', prefixes = ['10.6.0.0/24'] }]";

/// Node 1 has an address in the tenant `bolt`, if it has that tenant.
fn line_with_tenants(tenants: &str) -> (Network, StreamId) {
    let (mut network, game) = line_with(|network| {
        network[1].config = network[1].config.replace("'5000'", "'5000-9999'");
        network.add_address(1, "10.6.0.1");
        network.configure(1, tenants);
        network.configure(3, "announce = ['10.5.0.0/24']");
    });
    network[game].address = "10.5.0.1".parse().unwrap();
    network.run_for(Span::secs(20));
    (network, game)
}

fn forbidden_flow(network: &mut Network) -> StreamId {
    let flow = network.stream_to(1, 3, "10.5.0.1");
    (network[flow].source, network[flow].every) = ([10, 6, 0, 1].into(), Span::millis(100));
    flow
}

#[track_caller]
fn assert_no_loss_beside(network: &mut Network, game: StreamId, forbidden: StreamId) {
    network.run_for(Span::secs(20));
    network[forbidden].next = Time::NEVER;
    let (row, _) = finish(network, game);
    assert!(network[forbidden].arrived.is_empty() && network.status(1).counters.data.tenant_drops > 100);
    assert!(row.lost == 0 && row.measured_gap_ms <= longest_gap_ms(network, game) + 30.0, "{row:?}");
}

#[test]
fn a_forbidden_flow_is_no_loss_of_its_class_even_after_a_restart() {
    let (mut network, game) = line_with_tenants(BOLT);
    let forbidden = forbidden_flow(&mut network);
    network.run_for(Span::secs(20));
    network.restart(1);
    assert_no_loss_beside(&mut network, game, forbidden);
}

#[test]
fn nor_is_one_that_begins_after_the_tenants_have_come() {
    for restarts in [false, true] {
        let (mut network, game) = line_with_tenants("");
        network.configure(1, BOLT);
        if restarts {
            network.restart(1)
        } else {
            network.reload(1)
        }
        let forbidden = forbidden_flow(&mut network);
        assert_no_loss_beside(&mut network, game, forbidden);
    }
}

#[test]
fn nor_is_one_on_a_busy_node_whose_tenants_are_edited() {
    let (mut network, game) = line_with_tenants(BOLT);
    let forbidden = forbidden_flow(&mut network);
    for host in 2..200 {
        let call = network.stream_to(1, 3, &format!("10.5.0.{host}"));
        network[call].every = Span::secs(3600);
    }
    network.run_for(Span::secs(20));
    network[1].config = network[1].config.replace("name = 'bolt'", "name = 'bolt', weight = 2");
    network.reload(1);
    network.run_for(Span::secs(10));
    network[1].config = network[1].config.replace("weight = 2", "weight = 3");
    network.restart(1);
    assert_no_loss_beside(&mut network, game, forbidden);
}

#[test]
fn traffic_that_an_edit_cuts_off_is_lost_through_restarts_and_so_is_that_of_new_clients() {
    let (mut network, game) = line_with_tenants("");
    let right = network[1].config.clone();
    network.configure(1, OTHER_TENANT[1]);
    network.restart(1);
    let newcomer = network.stream_to(1, 3, "10.5.0.2");
    network.run_for(Span::secs(20));
    network.restart(1);
    network.run_for(Span::secs(20));
    network[1].config = right;
    network.reload(1);
    network.run_for(Span::secs(20));
    network[newcomer].next = Time::NEVER;
    let (row, _) = finish(&mut network, game);
    let lost = lost(&network, game) + lost(&network, newcomer);
    assert!(
        (row.lost..=row.lost + row.unknown_packets).contains(&lost) && row.lost > lost / 2,
        "{lost}: {row:?}"
    );
}

/// Each packet of the games that did not arrive is told of, as lost or else as forbidden.
#[track_caller]
fn assert_all_are_told(network: &mut Network, games: &[StreamId]) {
    let (row, _) = finish(network, games[0]);
    let (sla, lost) = (ask(network, "node3"), games.iter().map(|&it| lost(network, it)).sum::<u64>());
    let forbidden = sla.forbidden_packets.get("lon").copied().unwrap_or(0);
    assert!((row.lost..=row.lost + row.unknown_packets).contains(&(lost - forbidden)), "{lost}: {sla:?}");
    let text = neap_cli::tables::sla(&sla, &jiff::tz::TimeZone::UTC);
    assert!(text.contains(&format!("lon: this node's tenants forbade {forbidden} further")), "{text}");
}

#[test]
fn after_an_hour_it_is_told_as_forbidden() {
    let (mut network, game) = line_with_tenants("");
    network.configure(1, OTHER_TENANT[1]);
    network.reload(1);
    network[game].every = Span::secs(1);
    network.run_for(Span::secs(3800));
    assert_all_are_told(&mut network, &[game]);
}

#[test]
fn so_it_is_at_once_if_the_state_does_not_have_the_former_tenants() {
    let (mut network, game) = line_with_tenants("");
    network.stop(1);
    network[1].disk.file = None;
    network[game].next = Time::NEVER;
    network.configure(1, OTHER_TENANT[1]);
    network.start(1);
    network.run_for(Span::secs(10));
    let later = network.stream_to(1, 3, "10.5.0.1");
    network.run_for(Span::secs(20));
    network.restart(1);
    network.run_for(Span::secs(5));
    assert_all_are_told(&mut network, &[later, game]);
}
