//! What the kernel does only on built-in tunnels.

use std::hint::spin_loop;
use std::sync::atomic::AtomicUsize;

use super::*;

/// The header of [`sealed`] has so many bytes.
const HEADER: usize = 15;

/// A sealed packet from link 2 for this node, of this flow.
fn sealed(table: &Table, dest: u16, hash: u16, size: usize) -> Vec<u8> {
    let (tag, flow) =
        (table.port(LinkId(2)).unwrap().inbound.0 as u16, FlowLabel { hash, ..FlowLabel::default() });
    let fields = Fields { tag, flow, ttl: 64, dest, slots_ahead: 2, is_sealed: true, ..Fields::default() };
    datagram(fields, &[], EMPTY_SLOT, &[], &vec![hash as u8; size])
}

impl Kernel {
    fn message(&self, datagram: &[u8]) -> Vec<u8> {
        self.neighbours[2].message(datagram, HEADER, false)
    }

    fn relays_sealed(&mut self, datagram: &[u8]) -> bool {
        self.relays(2, &self.message(datagram))
    }

    fn opens_in_daemon(&self, message: &[u8]) -> bool {
        self.neighbours[2].session.as_ref().unwrap().hops.open(&mut message.to_vec()).is_ok()
    }
}

#[test]
fn a_run_of_any_length_is_relayed_whole_over_either_ip_version_and_counted() {
    Kernel::test_both(|kernel, table| {
        kernel.catch_up();
        let (mut packets, mut bytes) = (0, 0);
        for (count, link) in (2..=64).flat_map(|count| [(count, 3), (count, 4)]) {
            let size = |flow| if flow == count { 20 } else { 30 - usize::from(flow % 3) };
            let datagrams: Vec<_> =
                (1..=count).map(|flow| sealed(table, link + 12, flow, size(flow))).collect();
            let messages: Vec<_> = datagrams.iter().map(|datagram| kernel.message(datagram)).collect();
            let (verdict, out) = kernel.run(2, &frame(2, 0, &messages.concat()), messages[0].len());
            assert_eq!(verdict, REDIRECT, "{count}");
            let in_run = kernel.opened(sent(&out, messages[0].len()));
            assert!(
                !messages.iter().any(|message| kernel.opens_in_daemon(message) || kernel.relays(2, message))
            );
            let mut relay = |datagram: &Vec<u8>| {
                (packets, bytes) =
                    (packets + 2, bytes + 2 * (datagram.len() + neap_plane::overhead(true)) as u64);
                sent(&kernel.run(2, &frame(2, 0, &kernel.message(datagram)), 0).1, 0)
            };
            let singly = datagrams.iter().flat_map(&mut relay).collect();
            assert_eq!(in_run, kernel.opened(singly));
        }
        let tunnels = kernel.plane.snapshot.load().tunnels.clone();
        let meters: Vec<_> = tunnels.iter().map(|tunnel| &tunnel.meter).collect();
        assert_eq!(meters[2].received.get(), Count { packets, bytes });
        assert_eq!(
            [3, 4].map(|link| meters[link].sent.get()),
            [Count { packets: packets / 2, bytes: bytes / 2 }; 2]
        );
    });
}

#[test]
fn a_run_with_one_odd_message_goes_to_the_daemon_untouched_and_later_packets_follow_it() {
    Kernel::test(|mut kernel, table| {
        let link = &kernel.state.links[2];
        for (odd, fault) in (1..12).flat_map(|odd| (0..5).map(move |fault| (odd, fault))) {
            kernel.catch_up();
            let dest = |number| if fault == 4 { 13 } else { 15 + u16::from(fault == 0 && number == odd) };
            let mut messages: Vec<_> =
                (0..12).map(|number| kernel.message(&sealed(table, dest(number), 1, 40))).collect();
            match fault {
                1 => messages[odd][60] ^= 1,
                2 => messages[odd] = messages[odd - 1].clone(),
                3 => assert!(kernel.relays(2, &messages[odd])),
                // It goes another way, or all go to an interface.
                _ => {}
            }
            link.caught_up.store(neap_sys::now().0, Relaxed);
            let run = frame(2, 0, &messages.concat());
            assert_eq!(kernel.run(2, &run, messages[0].len()), (NEXT, run));
            let refused: Vec<_> =
                (0..12).filter(|&number| !kernel.opens_in_daemon(&messages[number])).collect();
            assert_eq!(refused, Vec::from_iter(matches!(fault, 1..=3).then_some(odd)));
            assert!(!kernel.relays_sealed(&sealed(table, dest(0), 2, 40)));
        }
    });
}

#[test]
fn nothing_overtakes_a_piece_or_what_came_before_a_key_and_a_hello_counts_the_data_before_it() {
    Kernel::test_both(|kernel, table| {
        let (link, packet) = (&kernel.state.links[2], sealed(table, 15, 1, 40));
        let catch_up = || {
            std::thread::sleep(std::time::Duration::from_millis(2));
            link.caught_up.store(neap_sys::now().0, Relaxed);
        };
        catch_up();
        // Neither of these is of a flow that the kernel relays.
        let for_us = kernel.neighbours[2].message(&sealed(table, 1, 1, 40), HEADER, true);
        let encrypted = [&[4, 0, 0, 0, 0, 0, 0x20, 0][..], &[7; 56]].concat();
        assert!(!kernel.relays(2, &for_us) && !kernel.relays(2, &encrypted) && kernel.relays_sealed(&packet));
        let hello = [&encrypted[..], &[7]].concat();
        assert!(!kernel.relays(2, &hello) && kernel.relays_sealed(&packet));
        assert_eq!(link.relayed_before(&hello)[0], 1);

        assert!(!kernel.relays_sealed(&[DATA_PIECE; 60]) && !kernel.relays_sealed(&packet));
        catch_up();
        assert!(kernel.relays_sealed(&packet));
        kernel.neighbours[2].agree(1);
        catch_up();
        assert!(!kernel.relays_sealed(&packet) && !kernel.relays_sealed(&packet));
        catch_up();
        assert!(kernel.relays_sealed(&packet));
    });
}

#[test]
fn nothing_is_relayed_without_a_lease_a_fresh_way_and_keys_or_from_another_port() {
    Kernel::test_both(|kernel, table| {
        kernel.catch_up();
        let (packet, onto) = (sealed(table, 15, 1, 40), kernel.director.relay().built_in(LinkId(3)).unwrap());
        let mut to_other_port = frame(2, 0, &kernel.message(&packet));
        to_other_port[37] ^= 1;
        assert_eq!(kernel.run(2, &to_other_port, 0).0, NEXT);
        kernel.director.renew(Time(neap_sys::now().0 - 151_000), Span::ZERO);
        assert!(!kernel.relays_sealed(&packet));
        kernel.director.renew(neap_sys::now(), Span::secs(60));

        let path = onto.way.wanted.load(Relaxed);
        for (path, until, relays) in
            [(path + 1, u64::MAX, false), (path, neap_sys::now().0, false), (path, u64::MAX, true)]
        {
            onto.way.open(path, UPLINK, &way_to(3), until);
            assert_eq!(kernel.relays_sealed(&packet), relays);
        }
        // The peers are removed.
        let snapshot = kernel.plane.snapshot.load_full();
        kernel
            .plane
            .snapshot
            .store(Snapshot { tunnels: Arc::default(), ..Snapshot::clone(&snapshot) }.into());
        kernel.director.follow();
        assert!(
            onto.sealing
                .iter()
                .map(|it| &it.key)
                .chain(onto.opening.iter().map(|it| &it.key))
                .all(|it| it.loan().index() == 0)
        );
    });
}

#[test]
fn xdp_overtakes_nothing_that_is_on_its_way_to_tc_and_a_hello_counts_what_either_has_relayed_before_it() {
    Kernel::test(|mut kernel, table| {
        kernel.catch_up();
        let (link, way) = (&kernel.state.links[2], &kernel.director.relay().built_in(LinkId(3)).unwrap().way);
        let [first, second, other, third, piece, fourth, fifth] = [1, 1, 2, 1, 0, 2, 2].map(|flow| {
            let datagram = if flow == 0 { vec![DATA_PIECE; 60] } else { sealed(table, 15, flow, 40) };
            frame(2, 0, &kernel.message(&datagram))
        });
        let hello = [&[4, 0, 0, 0, 0, 0, 0x20, 0][..], &[7; 57]].concat();
        way.device_for_xdp.store(0, Relaxed);
        assert_eq!(kernel.run_xdp(&first), None);
        way.device_for_xdp.store(UPLINK, Relaxed);
        let in_driver = [&second, &frame(2, 0, &hello), &other];
        assert_eq!(in_driver.map(|frame| kernel.run_xdp(frame).is_some()), [false, false, true]);
        let behind = [&first, &second, &frame(2, 0, &hello)];
        assert_eq!(behind.map(|frame| kernel.run(2, frame, 0).0), [REDIRECT, REDIRECT, NEXT]);
        assert!(kernel.run_xdp(&third).is_some());
        assert_eq!((link.relayed_before(&hello)[0], link.relayed_in.get()[0]), (2, 4));

        assert_eq!([&piece, &fourth].map(|frame| kernel.run_xdp(frame)), [None, None]);
        assert_eq!([&piece, &fourth].map(|frame| kernel.run(2, frame, 0).0), [NEXT, REDIRECT]);
        assert!(kernel.run_xdp(&fifth).is_some());
    });
}

#[test]
fn a_jumbo_frame_is_relayed_whole_and_damage_at_its_end_is_seen() {
    Kernel::test(|mut kernel, table| {
        kernel.catch_up();
        kernel.state.links.iter().for_each(|link| link.limit.store(9000, Relaxed));
        for (size, dest) in (3000..8900).step_by(37).flat_map(|size| [(size, 15), (size, 16)]) {
            let datagram = sealed(table, dest, 1, size);
            let mut frame = frame(2, 0, &kernel.message(&datagram));
            let last = frame.len() - 17;
            frame[last] ^= 1;
            assert_eq!(kernel.run_xdp(&frame), None);
            frame[last] ^= 1;
            let out = kernel.run_xdp(&frame).unwrap();
            assert_eq!(kernel.opened(sent(&out, 0))[0].0.bytes[HEADER..], datagram[HEADER..]);
        }
    });
}

#[test]
fn two_cores_that_relay_from_one_tunnel_at_once_spoil_none_of_its_messages() {
    Kernel::test(|kernel, table| {
        kernel.catch_up();
        let (packet, program) = (sealed(table, 15, 1, 40), kernel.hook.entry_file());
        let stride = kernel.message(&packet).len();
        let mut context = [0_u32; 48];
        (context[10], context[44]) = (UPLINK, stride as u32);
        let context = context.map(u32::to_ne_bytes);
        for _ in 0..40 {
            // The two take the counters in turns, so they share each word of the replay window.
            let mut runs = [const { Vec::new() }; 2];
            for _ in 0..200 {
                let messages = Vec::from_iter((0..128).map(|_| kernel.message(&packet)));
                for (core, runs) in runs.iter_mut().enumerate() {
                    runs.push(frame(
                        2,
                        0,
                        &Vec::from_iter(messages.iter().skip(core).step_by(2).flatten().copied()),
                    ));
                }
            }
            let begun = [const { AtomicUsize::new(0) }; 2];
            let relay = |core: usize| {
                let run = |(number, run): (usize, &Vec<u8>)| {
                    let mut out = vec![0; run.len()];
                    begun[core].store(number + 1, Relaxed);
                    // If the other has no core just now, this run has no rival.
                    (0..2000)
                        .take_while(|_| begun[1 - core].load(Relaxed) <= number)
                        .for_each(|_| spin_loop());
                    let (verdict, _) =
                        neap_sys::bpf::test_run(program, run, context.as_flattened(), &mut out).unwrap();
                    (verdict, out)
                };
                Vec::from_iter(runs[core].iter().enumerate().map(run))
            };
            let (first, second) = std::thread::scope(|scope| {
                let other = scope.spawn(|| relay(1));
                (relay(0), other.join().unwrap())
            });
            for (verdict, out) in first.into_iter().chain(second) {
                assert_eq!((verdict, kernel.opened(sent(&out, stride)).len()), (REDIRECT, 64));
            }
        }
    });
}

#[test]
fn a_run_makes_its_tunnels_test_due_and_goes_to_the_daemon_once_runs_are_lost_there() {
    Kernel::test(|mut kernel, table| {
        kernel.catch_up();
        for (from, onto) in [(0, 1), (2, 3)] {
            let runs = &kernel.state.links[onto].runs;
            let message = |kernel: &Kernel| match from {
                0 => ordinary(table, 1, &[0; 40]),
                _ => kernel.message(&sealed(table, 15, 1, 40)),
            };
            for (are_lost, verdict) in [(0, REDIRECT), (1, NEXT), (0, REDIRECT)] {
                runs.are_lost.store(are_lost, Relaxed);
                assert!(kernel.relays(from, &message(&kernel)));
                let run = [(); 2].map(|()| message(&kernel));
                assert_eq!(kernel.run(from, &frame(from, 0, &run.concat()), run[0].len()).0, verdict);
                assert_eq!(runs.are_wanted.swap(0, Relaxed), 1);
            }
        }
    });
}
