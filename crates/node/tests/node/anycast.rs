//! A LAN has the gateways 1 and 2. The servers 3 and 4 share an address, and each is near one gateway.

use neap_core::Span;

use crate::network::Network;

#[test]
pub fn sessions_keep_their_server_when_their_lan_changes_gateways_even_after_its_restart() {
    for restarts in [false, true] {
        let mut network = Network::new(4, &[(1, 3), (2, 4)]);
        network.plug_delayed(&[(1, 2, 20)]);
        [1, 2].into_iter().for_each(|node| network.configure(node, "announce = ['10.44.0.0/24']"));
        [3, 4].into_iter().for_each(|node| network.add_address(node, "10.53.0.1"));
        network.start_all();
        network.run_for(Span::secs(15));
        let sessions = [(1, 3), (2, 4)].map(|(gateway, server)| {
            let id = network.stream_to(gateway, server, "10.53.0.1");
            (network[id].source, network[id].every) = ([10, 44, 0, 7].into(), Span::millis(20));
            id
        });
        network.run_for(Span::secs(5));
        if restarts {
            network.restart(3);
        }
        sessions.into_iter().for_each(|id| network[id].from = 3 - network[id].from);
        network.run_for(Span::secs(5));
        for id in sessions {
            let (sent, server) = (network[id].sent.len(), network[id].to);
            let at_its_server = network[id].arrived.values().filter(|it| it.node == server).count();
            assert!(sent - at_its_server < 10, "{at_its_server} of {sent} reached node {server}");
        }
    }
}
