//! Coverage-guided fuzzing of tokens, seats and the frames that carry them, from the repository's root:
//!
//!     cargo fuzz run --fuzz-dir crates/pool/tests/fuzz -s none -a seats -- -max_len=800
//!
//! Each input is read as it is, and also laid over a true token and a true request. Only those two may be accepted.

#![no_main]

use std::sync::{Arc, LazyLock};

use jiff::Timestamp;
use neap_config::keys::PrivateKey;
use neap_config::policy::{Format, Policy, SigningKey, seal};
use neap_core::{NodeId, Span, Time};
use neap_pool::{Bearings, Desk, Gate, Pass, Reply, Request, Roll, Token};

struct Truth {
    policy: Arc<Policy>,
    gateway: PrivateKey,
    token: String,
    pass: Pass,
}

static TRUTH: LazyLock<Truth> = LazyLock::new(|| {
    let (signer, gateway) = (SigningKey::new(&[7; 32]), PrivateKey::new([1; 32]));
    let body = format!(
        "version = 1\nnodes = {{}}\nmay_announce = {{}}\n[[pool]]\nname = 'web'\nsite = 'fra'\nsize = 3\ngone_after_s = 60\n\
         gateways = [1]\nblocks = [{{ gateway = 1, first = 10, last = 12, keys = ['{}'] }}]\n",
        gateway.public
    );
    let policy = Policy::parse("policy".as_ref(), &seal(Format::Directory, &body, &[], &signer)).unwrap();
    let bearings = Bearings { policy_keys: vec![signer.signer()], sealed: true, ranges: Vec::new(), seeds: Vec::new() };
    let token = Token::write(&signer, &[8; 32], "web", Timestamp::from_second(1000).unwrap(), &bearings);
    let pass = Token::read(token.as_bytes()).unwrap().pass("server", PrivateKey::new([2; 32]).public).unwrap();
    Truth { policy: policy.into(), gateway, token, pass }
});

static FRAMES: LazyLock<[Vec<u8>; 2]> = LazyLock::new(|| {
    let seek = Request::Seek { pass: TRUTH.pass.clone().into(), lost: None, wants_one: true };
    let Reply::Seated(seat) = answer(&seek) else { panic!("a true request is refused") };
    [seek.encode(), Request::Keep(seat).encode()]
});

fn answer(request: &Request) -> Reply {
    let (mut desk, roll) = (Desk::default(), &mut Roll::new(NodeId(1), TRUTH.policy.clone(), &[]));
    let (key, later) = (&TRUTH.gateway, Time(0) + Span::secs(100));
    let gate = Gate { key, wall: Timestamp::UNIX_EPOCH, routed: &Default::default(), is_neighbour: &|_| false };
    desk.advance(Time(0), &gate, roll);
    if let Err(why) = desk.hear(later, roll, request.pass().key, request.clone()) {
        return Reply::Refused(why);
    }
    (0..3).for_each(|_| drop(desk.advance(later, &gate, roll)));
    let revision = roll.revision();
    desk.saved(roll, revision, true);
    desk.take_replies(roll).remove(0).1
}

fn laid_over(truth: &[u8], input: &[u8]) -> Vec<u8> {
    truth.iter().zip(input.iter().chain(std::iter::repeat(&0))).map(|(a, b)| a ^ b).collect()
}

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    for file in [input.into(), laid_over(TRUTH.token.as_bytes(), input)] {
        assert!(Token::read(&file).ok().is_none_or(|it| it.invitation == TRUTH.pass.invitation));
    }
    for frame in [input.into(), laid_over(&FRAMES[0], input), laid_over(&FRAMES[1], input)] {
        assert!(Reply::decode(&frame).is_none_or(|it| it.encode() == frame));
        let Some(request) = Request::decode(&frame) else { continue };
        assert_eq!(request.encode(), frame);
        if matches!(answer(&request), Reply::Seated(_)) {
            assert!(FRAMES.iter().any(|it| it[2..] == frame[2..]));
        }
    }
});
