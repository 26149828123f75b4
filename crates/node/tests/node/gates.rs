//! What a restarted node waits for before it relays.

use neap_core::Span;

use crate::network::Network;

/// Node 1 has two interfaces to node 2. While it restarts, the second comes to lead to the distant node 3 instead.
#[test]
fn an_interface_that_is_rewired_during_a_restart_gets_no_credit_for_its_former_neighbours_table() {
    let mut network = Network::new(4, &[(3, 4)]);
    network.plug((1, "spare"), (2, "spare"));
    (network.wire(1, 2).delay, network.wire(2, 1).delay) = (Span::millis(150), Span::millis(150));
    network.plug((1, "used"), (2, "used"));
    let interface = network[2].interfaces["spare"];
    network[3].interfaces.insert("spare".into(), interface);
    (1..=4).for_each(|node| network.start(node));
    network.run_for(Span::secs(10));
    assert_eq!(network.status(1).peers_up, 2);

    network.stop(1);
    let peer = "[[peer]]\ninterface = 'spare'\n";
    network[2].config = network[2].config.replace(peer, "");
    network.reload(2);
    (network.wire(1, 2).to, network.wire(2, 1).from) = (3, 3);
    network[3].config += peer;
    network.reload(3);
    network.start(1);
    network.until("it relays", |network| network.status(1).transit);
    assert_eq!(network.peer(1, "spare").routes, 2, "it relays without the table of node 3");
}
