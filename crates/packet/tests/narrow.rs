//! Tunnels that drop large datagrams: finding their limit, and crossing them in pieces.

use neap_core::{Span, Time};
use neap_packet::pieces::{LEAST_LIMIT, LONGEST, Reassembly, cut, parity};
use neap_packet::sizing::{ProbeBudget, Sizing, answer, take_precautions};
use proptest::prelude::*;

/// Polls for that long over a tunnel that carries what `carries` says, and gives the bytes of probes sent.
fn probe(
    sizing: &mut Sizing,
    now: &mut Time,
    ms: u64,
    largest: usize,
    mut carries: impl FnMut(usize) -> bool,
) -> usize {
    let mut sent = 0;
    for _ in 0..ms / 200 {
        *now += Span::millis(200);
        let mut answers = Vec::new();
        sizing.poll(*now, largest, |probe| {
            sent += probe.len();
            answers.extend(answer(probe).filter(|_| carries(probe.len())));
        });
        answers.iter().for_each(|answer| sizing.answered(answer));
    }
    sent
}

#[test]
fn parity_makes_up_for_any_one_piece_and_never_gives_a_datagram_twice() {
    for length in [495, 1373, 1374, LONGEST] {
        let datagram: Vec<_> = (0..length).map(|at| (0x80 + at * 7 % 251) as u8).collect();
        let pieces = cut(&datagram, 1, LEAST_LIMIT.max(length / 2 + 10));
        let encoded = Vec::from_iter(pieces.clone().map(|piece| {
            let mut bytes = Vec::new();
            piece.encode(&mut bytes);
            bytes
        }));
        let parity = parity(pieces);
        for late in 0..encoded.len() {
            let mut reassembly = Reassembly::default();
            for (_, piece) in encoded.iter().enumerate().filter(|it| it.0 != late) {
                assert_eq!(reassembly.add(Time(0), piece), Ok(None));
            }
            assert_eq!(reassembly.add(Time(0), &parity).unwrap().unwrap(), datagram);
            assert_eq!(reassembly.add(Time(0), &encoded[late]), Ok(None));
            assert_eq!(reassembly.add(Time(0), &parity), Ok(None));
        }
    }
}

#[test]
fn a_limit_is_found_followed_and_lifted() {
    let (sizing, now) = (&mut Sizing::default(), &mut Time(0));
    assert_eq!(probe(sizing, now, 10_000, 200, |_| true), 0, "small datagrams need no test");
    probe(sizing, now, 1000, 1331, |size| size <= 1290);
    assert_eq!(sizing.limit(), Some(1200));
    probe(sizing, now, 20_000, 1250, |size| size <= 1290);
    assert_eq!(sizing.limit(), Some(1200), "a smaller datagram that passes lifts nothing");
    probe(sizing, now, 6000, 1331, |size| size <= 600);
    assert_eq!(sizing.limit(), Some(512));
    probe(sizing, now, 6000, 1331, |size| size <= 352);
    assert_eq!(sizing.limit(), Some(256));
    probe(sizing, now, 6000, 1331, |_| true);
    assert_eq!(sizing.limit(), None);
    assert_eq!(probe(sizing, now, 50_000, 1331, |_| true), 10 * 1335);
}

#[test]
fn a_dead_or_lossy_tunnel_is_not_narrow() {
    let (sizing, now) = (&mut Sizing::default(), &mut Time(0));
    probe(sizing, now, 100_000, 1331, |_| false);
    let mut large = 0;
    for _ in 0..500 {
        probe(sizing, now, 200, 1331, |size| {
            large += usize::from(size == 1331);
            size != 1331 || large % 5 == 0
        });
        assert_eq!(sizing.limit(), None);
    }
}

fn pieces(datagram: &[u8], number: u32, limit: usize) -> Vec<Vec<u8>> {
    let encode = |piece: neap_packet::pieces::Piece<'_>| {
        let mut out = Vec::new();
        piece.encode(&mut out);
        out
    };
    cut(datagram, number, limit).map(encode).collect()
}

#[test]
fn pieces_have_this_layout() {
    let cut = pieces(&[0x80; 601], 7, 512);
    assert_eq!(cut[1], [&[0xf4, 0, 0, 0, 7, 2, 89, 1, 2][..], &[0x80; 300], &[0]].concat());
    assert_eq!(pieces(&[0x10; 601], 7, 512)[0][0], 0x74);
}

proptest! {
    #[test]
    fn mixed_and_repeated_pieces_give_each_datagram_once(
        datagrams in prop::collection::vec(prop::collection::vec(any::<u8>(), 513..=LONGEST), 1..4),
        limit in LEAST_LIMIT..1400,
        order in prop::collection::vec(any::<u16>(), 250),
    ) {
        let all = datagrams.iter().zip(0..).flat_map(|(datagram, number)| pieces(datagram, number, limit));
        let mut all: Vec<_> = order.iter().zip(all.clone().chain(all)).collect();
        all.sort();
        prop_assert!(all.iter().all(|(_, piece)| piece.len() <= limit));
        let mut reassembly = Reassembly::default();
        let mut whole: Vec<_> =
            all.iter().filter_map(|(_, piece)| reassembly.add(Time(1), piece).unwrap().map(|whole| whole.to_vec())).collect();
        let mut datagrams = datagrams;
        whole.sort();
        datagrams.sort();
        prop_assert_eq!(whole, datagrams);
    }

    #[test]
    fn nonsense_is_survived(pieces in prop::collection::vec(prop::collection::vec(0_u8..4, 0..14), 0..200)) {
        let (mut reassembly, mut sizing) = (Reassembly::default(), Sizing::default());
        sizing.poll(Time(1), 1000, |_| {});
        for piece in &pieces {
            prop_assert!(reassembly.add(Time(1), piece).ok().flatten().is_none_or(|whole| !whole.is_empty()));
            sizing.answered(piece);
        }
    }
}

#[test]
fn the_exact_size_is_found_through_loss_and_then_watched_cheaply() {
    for most in [300, 352, 511, 528, 952, 1232] {
        let (sizing, now, mut sent) = (&mut Sizing::default(), &mut Time(0), 0);
        probe(sizing, now, 8000, 1331, |size| {
            sent += 1;
            size <= most && sent % 23 != 0
        });
        probe(sizing, now, 3000, 1331, |size| size <= most);
        assert_eq!(sizing.carries(), Some(most));
        assert!(probe(sizing, now, 20_000, 0, |size| size <= most) < 20 * 2100);
        probe(sizing, now, 2400, 0, |_| true);
        assert_eq!(sizing.carries(), None, "it is lifted though no large datagram has been sent");
    }
}

#[test]
fn the_longest_datagram_crosses_the_narrowest_tunnel() {
    let (mut reassembly, datagram) = (Reassembly::default(), vec![0x80; LONGEST]);
    let add = |piece: &Vec<u8>| reassembly.add(Time(1), piece).unwrap().map(|whole| whole.to_vec());
    assert_eq!(pieces(&datagram, 1, LEAST_LIMIT).iter().find_map(add), Some(datagram));
}

#[test]
fn a_size_that_the_host_cuts_anyway_does_not_keep_a_tunnel_narrow() {
    let (sizing, now) = (&mut Sizing::default(), &mut Time(0));
    sizing.note(9000);
    probe(sizing, now, 3000, 0, |size| size <= 1400);
    assert_eq!(sizing.limit(), Some(1340));
    sizing.set_ceiling(1400);
    probe(sizing, now, 3000, 0, |size| size <= 1400);
    assert_eq!(sizing.limit(), None);
}

/// Plays a node whose tunnels all send datagrams of `largest` bytes and carry `most`, and checks its bound. Says when
/// the last of them had a limit, if that was within two minutes.
fn all_limits_found(tunnels: usize, largest: usize, most: usize) -> Option<Time> {
    let mut found = None;
    play_node(&vec![most; tunnels], largest, |now, sizings| {
        found = found.or(sizings.iter().all(|(sizing, _)| sizing.limit().is_some()).then_some(now));
    });
    found
}

/// The same for tunnels that each carry their own size. `look` is given them after each tick.
fn play_node(carried: &[usize], largest: usize, mut look: impl FnMut(Time, &[(Sizing, usize)])) {
    let mut budget = ProbeBudget::default();
    let mut sizings: Vec<_> = carried.iter().map(|&most| (Sizing::default(), most)).collect();
    let (mut bytes_left, mut packets_left) = (64_000, 320);
    for now in (1..600).map(|tick| Time(tick * 200_000)) {
        (bytes_left, packets_left) =
            ((bytes_left + 24_000 / 5).min(64_000), (packets_left + 120 / 5).min(320));
        sizings.iter_mut().for_each(|(sizing, _)| sizing.note(largest));
        sizings.sort_by_key(|(sizing, _)| sizing.due());
        for &mut (ref mut sizing, most) in &mut sizings {
            let Some(probes) = budget.poll(now, sizing, 99) else { break };
            for probe in probes {
                (bytes_left, packets_left) = (bytes_left - probe.len() as i64 - 99, packets_left - 1);
                answer(&probe)
                    .into_iter()
                    .filter(|_| probe.len() <= most)
                    .for_each(|it| sizing.answered(&it));
            }
        }
        assert!(bytes_left >= 0 && packets_left >= 0, "{bytes_left} and {packets_left} at {now:?}");
        take_precautions(now, sizings.iter_mut().map(|(sizing, _)| sizing));
        look(now, &sizings);
    }
}

#[test]
fn all_tunnels_find_their_limits_within_the_nodes_budget() {
    assert_eq!(all_limits_found(500, 1331, 1400), None);
    for (tunnels, largest, most, seconds) in [
        (1, 1331, 1232, 1),
        (1, 1331, 352, 1),
        (1, LONGEST, 1400, 6),
        (4, 1331, 1232, 2),
        (16, 1331, 1232, 15),
        (16, 1331, 352, 35),
    ] {
        let found = all_limits_found(tunnels, largest, most);
        eprintln!("{tunnels} tunnels that carry {most} of {largest} bytes: {found:?}");
        assert!(found.is_some_and(|at| at <= Time(0) + Span::secs(seconds)));
    }
}

#[test]
fn a_queue_that_drops_the_end_of_every_burst_hides_no_limit() {
    // The queue takes a packet while at most 2,600 bytes are ahead of it. It lies before the narrow place, or after.
    for (most, is_before) in [352, 528, 952, 1232].into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let (sizing, now) = (&mut Sizing::default(), &mut Time(0));
        for (most, seconds) in [(most, 3), (most, 30), (300, 6)] {
            for _ in 0..seconds * 5 {
                let mut ahead = 0;
                probe(sizing, now, 200, 1331, |size| {
                    let is_taken = ahead <= 2600;
                    ahead += if is_before || size <= most { size + 48 } else { 0 };
                    is_taken && size <= most
                });
            }
            let rung = [1200, 900, 512, 256].into_iter().find(|&rung| rung <= most);
            assert_eq!(sizing.limit(), rung, "{most} after {seconds} s more; is_before: {is_before}");
        }
    }
}

#[test]
fn a_datagram_whose_pieces_are_in_two_threads_batches_is_not_lost() {
    let all: Vec<_> = (0..2000).flat_map(|number| pieces(&[0x80; 1500], number, 1400)).collect();
    let (mut reassembly, mut whole) = (Reassembly::default(), 0);
    let batches: Vec<_> = all.chunks(125).collect();
    for side_by_side in batches.chunks(8) {
        for piece in (0..125).flat_map(|nth| side_by_side.iter().map(move |batch| &batch[nth])) {
            whole += usize::from(reassembly.add(Time(1), piece).unwrap().is_some());
        }
    }
    assert_eq!(whole, 2000);
}

#[test]
fn each_datagram_is_either_whole_or_counted_as_lost() {
    let (mut reassembly, mut whole) = (Reassembly::default(), 0);
    let all = (0..3000).flat_map(|number| pieces(&[0x80; 1500], number, 1400));
    for (_, piece) in all.enumerate().filter(|(nth, _)| nth % 6 != 0) {
        whole += usize::from(reassembly.add(Time(1), &piece).unwrap().is_some());
    }
    assert_eq!((whole, reassembly.take_lost(Time(2_000_000))), (2000, 1000));
}

#[test]
fn any_number_of_tunnels_that_narrow_together_soon_cut_what_they_would_drop() {
    for (tunnels, most) in [(40, 952), (40, 352), (300, 1232)] {
        play_node(&vec![most; tunnels], 1331, |now, sizings| {
            let all_cut = sizings.iter().all(|(sizing, _)| sizing.cut_at().is_some_and(|it| it <= most));
            assert!(all_cut || now < Time(0) + Span::secs(5), "{tunnels} of {most} bytes at {now:?}");
        });
    }
}

#[test]
fn a_wide_tunnel_cuts_only_beside_several_that_narrow_and_only_until_it_is_tested() {
    for (narrow, seconds) in [(2, 0), (3, 20), (20, 20)] {
        play_node(&[vec![952; narrow], vec![9000; 60]].concat(), 1331, |now, sizings| {
            let some_cut = sizings.iter().any(|(sizing, most)| *most == 9000 && sizing.cut_at().is_some());
            assert!(!some_cut || now < Time(0) + Span::secs(seconds), "beside {narrow} at {now:?}");
        });
    }
}

#[test]
fn sixteen_tunnels_that_narrow_together_are_measured_within_ten_seconds() {
    for most in [1232, 952, 352] {
        let found = all_limits_found(16, 1331, most).unwrap();
        assert!(found <= Time(0) + Span::secs(6), "{found:?} for {most} bytes");
    }
}

#[test]
fn a_size_that_is_new_to_a_tunnel_is_cut_after_a_few_misses_and_a_proven_one_is_not() {
    for (size, carries, cut) in [(8000, 1420, 1340), (8000, 1250, 1200), (1372, 1000, 900)] {
        let (sizing, now) = (&mut Sizing::default(), &mut Time(0));
        probe(sizing, now, 6000, size, |_| true);
        probe(sizing, now, 20_000, 0, |_| true);
        for cut in [None, Some(cut)] {
            probe(sizing, now, 200, size, |it| it <= carries);
            assert_eq!((sizing.cut_at(), sizing.limit()), (cut, None));
        }
        probe(sizing, now, 200, size, |_| true);
        assert_eq!(sizing.cut_at(), None, "it was lost by chance");
        while sizing.limit().is_none() {
            assert_eq!(sizing.cut_at(), None, "a busy tunnel's full queue drops probes too");
            probe(sizing, now, 200, size, |it| it <= carries);
        }
    }
}
