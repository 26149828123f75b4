//! Coverage-guided fuzzing of the handshake's messages and of sealed packets, from the repository's root:
//!
//!     cargo fuzz run --fuzz-dir crates/sealing/tests/fuzz -s none -a messages -- -max_len=800
//!
//! Each input is a row of messages from a stolen node, which can give them a true MAC. None may open, or make a session.

#![no_main]

use std::sync::LazyLock;

use neap_core::{NodeId, Span, Time};
use neap_sealing::testing::{key, start};
use neap_sealing::{Sender, TRAILER};
use ring::hkdf::{HKDF_SHA256, Salt};
use ring::hmac;

const ME: NodeId = NodeId(1);
const STOLEN: NodeId = NodeId(2);

/// As `docs/wire/sealing.md` gives it.
static MAC: LazyLock<hmac::Key> = LazyLock::new(|| {
    let shared = key(STOLEN).secret.diffie_hellman(&key(ME).public.into());
    let secret = Salt::new(HKDF_SHA256, b"Neap end to end 1 MAC").extract(shared.as_bytes());
    secret.expand(&[&[0, 2, 0, 1]], hmac::HMAC_SHA256).unwrap().into()
});

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let (mut now, mut rest) = (Time(1), input);
    let (mut exchange, trust, mut keyring) = start(now, ME, &[STOLEN]);
    while let Some((&[action, length], after)) = rest.split_first_chunk() {
        let (message, after) = after.split_at(after.len().min(length.into()));
        rest = after;
        match action % 5 {
            0 => keyring.post(STOLEN, message),
            1 => keyring.post(STOLEN, &[message, hmac::sign(&MAC, message).as_ref()].concat()),
            2 => keyring.post(NodeId(action.into()), message),
            3 => assert!(matches!(keyring.sender(STOLEN), Sender::Wait)),
            _ => {
                if let Some((payload, trailer)) = message.split_last_chunk::<TRAILER>() {
                    assert!(keyring.open(STOLEN, b"header", &mut payload.to_vec(), trailer).is_err());
                }
            }
        }
        now = now + Span::millis(u64::from(action / 5) * 40);
        for work in exchange.advance((now, 0), &trust, |_| Span::ZERO) {
            exchange.finish(now, work.run());
        }
        keyring = exchange.take_keyring().unwrap_or(keyring);
        assert!(exchange.take_outgoing().len() <= 1 && exchange.counts().handshakes == 0);
    }
});
