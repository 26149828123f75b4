use std::collections::BTreeSet;

use neap_bpf::hop::{COUNTERS, Checksum};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::*;
use crate::agreement::secret;

const PEER: PublicKey = PublicKey([1; 32]);
const HEADER: [u8; 13] = [0xc1, 0x61, 0xbe, 0xef, 0, 0x1f, 1, 2, 1, 0x1a, 0xbc, 0xff, 0xff];
const HIDDEN: usize = HEADER.len() + neap_header::SEAL_MARK;

fn datagram() -> Vec<u8> {
    HEADER.into_iter().chain(0..30).collect()
}

fn sealed(key: &HopKey, is_last: bool, datagram: &[u8]) -> Option<Vec<u8>> {
    let mut message = Vec::new();
    frame_hop(&mut message, key, is_last, |out| {
        out.extend(datagram);
        HIDDEN
    });
    let length = message.len();
    key.seal(&mut message, length).map(|_| message)
}

fn slots() -> &'static BuiltIn {
    Box::leak(Box::default())
}

/// The first end sends to the second.
struct Link {
    now: Time,
    agreements: [HopAgreement; 2],
    hops: [Hops; 2],
}

impl Link {
    fn new() -> Self {
        Self {
            now: Time(0),
            agreements: [3, 4].map(|link| HopAgreement::new(LinkId(link), 7)),
            hops: Default::default(),
        }
    }

    fn agreed(slots: [Option<&'static BuiltIn>; 2]) -> Self {
        let mut link = Self::new();
        link.hops.iter().zip(slots).for_each(|(hops, slots)| hops.share(slots));
        link.hops[0].key();
        assert!(link.poll_after(150));
        link
    }

    /// Says whether there was an offer.
    fn poll_after(&mut self, millis: u64) -> bool {
        self.now += Span::millis(millis);
        let Self { now, agreements, hops } = self;
        let [offer, none] = [0, 1].map(|end| {
            agreements[end].poll(*now, &hops[end], true, Span::secs(120), &mut RateLimit::new(1, Span(1)))
        });
        assert_eq!(none, None);
        let answer = offer.and_then(|offer| agreements[1].receive(*now, &hops[1], PEER, &offer));
        answer.inspect(|answer| _ = agreements[0].receive(*now, &hops[0], PEER, answer)).is_some()
    }

    fn seal(&self, is_last: bool) -> Vec<u8> {
        sealed(self.hops[0].key().as_ref().unwrap(), is_last, &datagram()).unwrap()
    }

    fn open(&self, message: &[u8]) -> Result<(), Refused> {
        self.hops[1].open(&mut message.to_vec()).map(|opened| assert_eq!(opened, datagram()))
    }
}

fn lent_indices(slots: &BuiltIn) -> Vec<u32> {
    let keys = slots.sealing.iter().map(|slot| &slot.key).chain(slots.opening.iter().map(|slot| &slot.key));
    keys.map(|key| key.loan().index()).filter(|&index| index != 0).collect()
}

#[test]
fn messages_match_the_published_test_vectors_and_a_key_ends_with_its_counters() {
    let index = 0x0038_01fe_u32;
    let answer = [&[0x73, 0x81][..], &[1; 32], &[2; 32], &index.to_le_bytes()].concat();
    let (key, slot) = (HopKey::new(index, &secret(&answer, &[3; 32])), &slots().sealing[0]);
    let matches = |counter: u64, is_last: bool| {
        let hex: String =
            sealed(&key, is_last, &datagram()).unwrap().iter().map(|it| format!("{it:02x}")).collect();
        let row = format!("| {counter} | {} | `{hex}` |", u8::from(is_last));
        assert!(include_str!("../../../../docs/wire/hop.md").contains(&row), "{row}");
    };
    matches(0, false);
    key.lend(slot);
    matches(1, true);
    slot.reserve(slot.key.loan(), COUNTERS - 3).unwrap();
    matches(COUNTERS - 1, false);
    assert_eq!(sealed(&key, false, &datagram()), None);
    key.take_back();
    assert_eq!(sealed(&key, false, &datagram()), None);
}

#[test]
fn a_checksum_that_is_summed_in_vectors_is_that_of_one_half_after_another() {
    let rng = &mut ChaCha8Rng::seed_from_u64(0);
    let random = Vec::<[u8; 8]>::from_iter((0..200).map(|_| rng.random()));
    for words in (0..=random.len()).map(|count| &random[..count]).chain([&[[0xff; 8]; 8192][..]]) {
        let mut slow = Checksum::default();
        words.as_flattened().as_chunks().0.iter().for_each(|&half| slow.add(u32::from_le_bytes(half)));
        assert!(Checksum::of(words) == slow, "{} words", words.len());
    }
}

#[test]
fn only_a_link_that_carries_sealed_packets_agrees_on_a_key() {
    let mut link = Link::new();
    assert!((0..100).all(|_| !link.poll_after(150)));
    assert!(link.hops[0].key().is_none() && link.poll_after(150));
    assert_eq!(link.open(&link.seal(false)), Ok(()));
    (0..1000).for_each(|_| _ = link.poll_after(150));
    assert!(!link.hops.iter().any(Hops::has_keys));
}

#[test]
fn damage_is_refused_and_leaves_the_window_as_it_was() {
    let (link, random) = (Link::agreed([None; 2]), &mut ChaCha8Rng::seed_from_u64(0));
    let message = link.seal(false);
    for bit in 0..8 * message.len() {
        let mut damaged = message.clone();
        damaged[bit / 8] ^= 1 << (bit % 8);
        assert_eq!([link.open(&damaged), link.open(&message[..bit / 8])], [Err(Refused::Unauthentic); 2]);
    }
    for _ in 0..300_000 {
        let (mut damaged, mut place) = (message.clone(), || random.random_range(0..message.len() - 4));
        let (first, second, byte) = (place(), place(), place() as u8);
        match byte % 4 {
            // UDP's checksum misses this.
            0 => (0..2).for_each(|byte| damaged.swap(first / 2 * 2 + byte, second / 2 * 2 + byte)),
            1 => damaged[first.min(second)..first.max(second)].fill(byte & 0x40),
            2 => damaged.resize(16 * (first % 20), byte),
            // These are the lengths.
            _ => (damaged[13], damaged[15]) = (first as u8, second as u8 % 12),
        }
        assert!(damaged == message || link.open(&damaged) == Err(Refused::Unauthentic), "{damaged:02x?}");
    }
    assert_eq!([(); 2].map(|()| link.open(&message)), [Ok(()), Err(Refused::Replayed)]);
}

#[test]
fn neither_a_control_packet_nor_an_unsealed_one_is_taken_from_a_hop_message() {
    let link = Link::agreed([None; 2]);
    let is_taken = |&first: &u8| {
        let mut message = sealed(link.hops[0].key().as_ref().unwrap(), true, &[first; 40]).unwrap();
        link.hops[1].open(&mut message).is_ok()
    };
    assert!((0..=255).filter(is_taken).eq(0xc0..=0xf4));
    assert!(
        link.hops[1].open(&mut sealed(link.hops[0].key().as_ref().unwrap(), true, &[]).unwrap()).is_err()
    );
}

#[test]
fn no_counter_is_used_or_accepted_twice_while_threads_and_a_kernel_race_with_loans() {
    let (link, slots) = (Link::agreed([None; 2]), slots());
    let (sealing, opening) =
        (link.hops[0].key().clone().unwrap(), link.hops[1].agreed.accepted.load()[0].key.clone());
    let is_over = AtomicBool::new(false);
    let messages: Vec<_> = (0..20_000).map(|_| link.seal(false)).collect();
    let counter = |message: &[u8]| hop_front(message).unwrap().counter;
    let as_daemon = |message: &Vec<u8>| (Some(counter(&link.seal(false))), link.open(message).is_ok());
    // It reads the loans long before it uses them.
    let as_kernel = |messages: &[Vec<u8>]| {
        let (sealing, opening) = (&slots.sealing[0], &slots.opening[0]);
        let [out, into] =
            [&sealing.key, &opening.key].map(|key| Some(key.loan()).filter(|it| it.index() != 0));
        let take = |message: &Vec<u8>| {
            let is_new = into.and_then(|loan| opening.window.try_admit(loan, counter(message)));
            (out.and_then(|loan| sealing.reserve(loan, 1)), is_new == Some(true))
        };
        messages.iter().map(take).collect::<Vec<_>>()
    };
    let results: [Vec<_>; 4] = std::thread::scope(|scope| {
        scope.spawn(|| {
            while !is_over.load(Relaxed) {
                sealing.lend(&slots.sealing[0]);
                opening.lend(&slots.opening[0]);
                std::thread::yield_now();
                sealing.take_back();
                opening.take_back();
            }
        });
        let kernels = [(); 2].map(|()| scope.spawn(|| messages.chunks(50).flat_map(as_kernel).collect()));
        let daemons = [(); 2].map(|()| scope.spawn(|| messages.iter().map(as_daemon).collect()));
        let ([a, b], [c, d]) = (kernels, daemons);
        let results = [a, b, c, d].map(|thread| thread.join());
        is_over.store(true, Relaxed);
        results.map(Result::unwrap)
    });
    let used: Vec<_> = results.iter().flatten().filter_map(|&(counter, _)| counter).collect();
    assert_eq!(BTreeSet::from_iter(&used).len(), used.len());
    assert!((0..messages.len()).all(|at| results.iter().filter(|results| results[at].1).count() == 1));
}

#[test]
fn a_loan_that_has_ended_gives_no_key_counter_or_place_in_the_next_ones_window() {
    let slots = slots();
    let mut link = Link::agreed([Some(slots); 2]);
    let (sealing, opening) = (&slots.sealing[1], &slots.opening[0]);
    let (out, into) = (sealing.key.loan(), opening.key.loan());
    let keys = sealing.key.keys(out).unwrap().0;
    assert_eq!(opening.key.keys(into).unwrap().0, keys);
    while sealing.key.loan() == out || sealing.key.loan().index() == 0 {
        link.seal(false);
        link.poll_after(4000);
    }
    assert!(sealing.key.keys(out).is_none() && sealing.reserve(out, 1).is_none());
    assert!(opening.key.keys(into).is_none() && opening.window.try_admit(into, 9) == Some(false));
    assert_eq!(link.open(&link.seal(false)), Ok(()));
}

#[test]
fn a_message_for_this_node_may_fall_further_behind_than_one_in_transit() {
    let link = Link::agreed([None; 2]);
    let late = [false, true].map(|is_last| link.seal(is_last));
    let rest: Vec<_> = (0..33_000).map(|_| link.seal(false)).collect();
    assert!(rest.iter().skip(300).all(|message| link.open(message).is_ok()));
    assert_eq!(late.map(|message| link.open(&message)), [Err(Refused::Replayed), Ok(())]);
    assert_eq!(link.open(&rest[299]), Ok(()));
}

#[test]
fn the_kernel_has_keys_no_longer_than_the_session_and_a_new_key_loses_nothing() {
    let [near, far] = [slots(), slots()];
    let mut link = Link::agreed([Some(near), Some(far)]);
    let mut indices = BTreeSet::new();
    for _ in 0..100 {
        let late = link.seal(false);
        link.poll_after(4000);
        let next = link.seal(false);
        for index in [&late, &next].map(|message| hop_front(message).unwrap().index) {
            assert!(lent_indices(near).contains(&index) && lent_indices(far).contains(&index));
            indices.insert(index);
        }
        assert_eq!([link.open(&next), link.open(&late)], [Ok(()); 2]);
    }
    assert_eq!(indices.len(), 7);
    let keys = far.opening.each_ref().map(|slot| slot.key.keys(slot.key.loan()).unwrap().0);
    link.agreements[0].close(&link.hops[0]);
    HopAgreement::revoke(&link.hops[1], |_| false);
    assert!(lent_indices(near).is_empty() && lent_indices(far).is_empty());
    assert!(!keys.contains(&far.opening[0].key.keys(far.opening[0].key.loan()).unwrap().0));

    assert!(link.poll_after(150) && lent_indices(far).len() == 1);
    drop(link);
    assert!(lent_indices(near).is_empty() && lent_indices(far).is_empty());
}

#[test]
fn the_sender_learns_whether_a_kernel_relays_its_messages() {
    let mut link = Link::agreed([None; 2]);
    let is_for_kernel = |link: &mut Link| {
        link.poll_after(4000);
        link.poll_after(150);
        link.hops[0].key().as_ref().unwrap().is_for_kernel()
    };
    assert!(!is_for_kernel(&mut link));
    link.hops[1].share(Some(slots()));
    assert!(is_for_kernel(&mut link));
    link.hops[1].set_hindered(true);
    assert!(!is_for_kernel(&mut link));
}
