//! Which cipher seals a tunnel's data, and that no change of it or of its keys loses a packet.

use neap_api::control::Cipher::{self, Aes256Gcm, ChaCha20Poly1305};
use neap_core::Span;

use crate::network::{Network, StreamId};

fn ciphers(network: &Network) -> [Cipher; 2] {
    [(1, "to2"), (2, "to1")].map(|(node, peer)| network.peer(node, peer).encryption.unwrap().cipher)
}

fn loaded_pair(delay_ms: u64) -> (Network, [StreamId; 4]) {
    let mut network = Network::new(2, &[]);
    network.plug_delayed(&[(1, 2, delay_ms)]);
    (1..=2).for_each(|node| network.configure(node, "rekey_seconds = 10"));
    network.start_all();
    assert_eq!(ciphers(&network), [ChaCha20Poly1305; 2]);
    let streams = network.streams_between(1, 2);
    network.until("both ends use AES", |network| ciphers(network) == [Aes256Gcm; 2]);
    (network, streams)
}

#[test]
fn data_keeps_to_aes_through_changes_of_keys() {
    let (mut network, streams) = loaded_pair(40);
    for _ in 0..600 {
        network.run_for(Span::millis(50));
        assert_eq!(ciphers(&network), [Aes256Gcm; 2]);
    }
    assert_eq!(network.lost(&streams), 0);
}

#[test]
fn a_restart_loses_nothing_whenever_it_comes_and_aes_returns() {
    for delay_ms in [1, 20, 100] {
        let (mut network, streams) = loaded_pair(delay_ms);
        for nth in 0..8 {
            network.restart(1 + nth as usize % 2);
            network.until("both ends use AES", |network| ciphers(network) == [Aes256Gcm; 2]);
            // The secrets are replaced at about this time.
            network.run_for(Span::millis(4700 + 70 * nth));
        }
        assert_eq!(network.lost(&streams), 0);
    }
}
