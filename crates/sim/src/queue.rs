//! The daemon's flow queue in front of a paced tunnel, for fluid.
//!
//! The daemon's own policy shares the pace among the priorities.
//!
//! Senders share their priority's part max-min fairly, and then each sender's flows share its part. While all but bulk fits, light
//! flows go first, and beside bulk so do all that are not TCP. A flow under its sender's level passes at once and whole, and the rest are cut to it, after about
//! the wait that the real queue imposes. It has no buffer, so it forgives no burst, and no two flows share a line.

use neap_core::{BULK_SHARE, ByPriority, Priority, Unyielding};
use neap_packet::{Allotment, Demand, LONGEST_WAIT, allot};
use neap_scenario::{MILLISECOND, Nanos};

/// The real queue allows a burst a longer wait than a line that stands. The line of a flow lighter than this runs
/// dry now and then, and so keeps passing for a burst: its packets wait 25 to 95 ms.
const STANDS_FROM_BPS: f64 = 750e3;
const STANDING_WAIT: Nanos = LONGEST_WAIT.0 * 1000;
const BURSTY_WAIT: Nanos = 2 * STANDING_WAIT;
const BURSTY_SPREAD: Nanos = 35 * MILLISECOND;

/// Flows follow a level when that has moved by this much of itself.
const LEVEL_TOLERANCE: f64 = 1e-4;

#[derive(Clone, Copy, Debug)]
pub struct Offer {
    pub ingress: u32,
    pub bps: f64,
    pub tcp: bool,
    pub priority: Priority,
    pub repair: bool,
}

/// A priority and a sender, and the most that one of their flows gets.
type Level = ((Priority, u32), f64);

#[derive(Clone, Debug, PartialEq)]
pub struct Queue {
    /// Infinite on a tunnel that is not paced.
    pub pace_bps: f64,
    /// One for each priority and sender that is held back, in order.
    levels: Vec<Level>,
    /// Only TCP is held to those levels.
    firm_first: ByPriority<bool>,
    /// What the real queue's census would find.
    pub bulk_bps: f64,
    pub bulk_flows: f64,
    pub unyielding: Unyielding,
    pub is_mixed: bool,
    /// The share of the repair packets that passes. They get only what all others leave.
    pub repair_passing: f64,
}

/// The most that any of the demands gets of `total`. Infinite if all fit.
fn fair_level(mut total: f64, demands: impl Iterator<Item = f64>) -> f64 {
    let mut demands: Vec<_> = demands.collect();
    demands.sort_unstable_by(f64::total_cmp);
    for (index, &demand) in demands.iter().enumerate() {
        let equal = total / (demands.len() - index) as f64;
        if demand > equal {
            return equal;
        }
        total -= demand;
    }
    f64::INFINITY
}

fn rates(flows: &[Offer]) -> impl Iterator<Item = f64> {
    flows.iter().map(|flow| flow.bps)
}

/// The most that one flow gets, for each sender of one priority that is held back. `firm_first` says that only TCP is.
fn levels(
    mut flows: Vec<Offer>,
    Allotment { rate: allotted_bps, firm_fits }: Allotment,
    firm_first: bool,
    is_bulk: impl Fn(&&Offer) -> bool,
) -> Vec<Level> {
    let all_bps: f64 = rates(&flows).sum();
    flows.retain(|flow| flow.tcp || !firm_first);
    let left_bps = allotted_bps - (all_bps - rates(&flows).sum::<f64>());

    // Flows under half of what they would get were there no senders are not charged to their sender's share.
    let light_bps = if firm_fits { fair_level(left_bps, rates(&flows)) / 2.0 } else { 0.0 };
    let light = |flows: &[Offer]| -> f64 {
        flows.iter().filter(|it| !is_bulk(it) && it.bps <= light_bps).map(|it| it.bps).sum()
    };
    flows.sort_by_key(|flow| flow.ingress);
    let senders = || flows.chunk_by(|a, b| a.ingress == b.ingress);
    let charged = |flows: &[Offer]| rates(flows).sum::<f64>() - light(flows);
    let share_bps = fair_level(left_bps - light(&flows), senders().map(charged));

    let level = |flows: &[Offer]| {
        ((flows[0].priority, flows[0].ingress), fair_level(share_bps + light(flows), rates(flows)))
    };
    senders().map(level).filter(|level| level.1.is_finite()).collect()
}

impl Queue {
    pub const UNPACED: Self = Self::unfilled(f64::INFINITY);

    pub const fn unfilled(pace_bps: f64) -> Self {
        Self {
            pace_bps,
            levels: Vec::new(),
            firm_first: ByPriority { high: false, normal: false, low: false },
            bulk_bps: 0.0,
            bulk_flows: 0.0,
            unyielding: Unyielding { to_any: 0.0, to_low: 0.0 },
            is_mixed: false,
            repair_passing: 1.0,
        }
    }

    pub fn new(pace_bps: f64, mut flows: Vec<Offer>) -> Self {
        let repair_bps: f64 = flows.extract_if(.., |flow| flow.repair).map(|flow| flow.bps).sum();
        let all_bps: f64 = rates(&flows).sum();
        let is_bulk = |flow: &&Offer| flow.tcp && flow.bps > BULK_SHARE * all_bps;
        let bulk = flows.iter().filter(is_bulk);
        let (bulk_bps, squares) =
            bulk.fold((0.0, 0.0), |(sum, squares), it| (sum + it.bps, squares + it.bps * it.bps));

        let of = |priority| flows.iter().filter(move |flow| flow.priority == priority);
        let demands = ByPriority::from_fn(|priority| {
            let bulk = of(priority).filter(is_bulk).fold(0.0, |sum, it| sum + it.bps);
            Demand { firm: of(priority).fold(0.0, |sum, it| sum + it.bps) - bulk, bulk }
        });
        let (allotments, Unyielding { to_any, to_low }) = allot(pace_bps, demands);
        let firm_first = ByPriority::from_fn(|it| allotments[it].firm_fits && demands[it].bulk > 0.0);
        let levels = [Priority::Low, Priority::Normal, Priority::High]
            .into_iter()
            .flat_map(|it| levels(of(it).copied().collect(), allotments[it], firm_first[it], is_bulk));
        Self {
            pace_bps,
            levels: levels.collect(),
            firm_first,
            bulk_bps,
            bulk_flows: bulk_bps * bulk_bps / f64::max(squares, 1.0),
            unyielding: Unyielding { to_any: to_any / 8.0, to_low: to_low / 8.0 },
            is_mixed: flows.iter().any(|flow| flow.priority != flows[0].priority),
            repair_passing: if repair_bps > 0.0 {
                ((pace_bps - all_bps) / repair_bps).clamp(0.0, 1.0)
            } else {
                1.0
            },
        }
    }

    /// Keeps the levels of `old` unless they have moved, and says whether they have.
    pub fn supersedes(&mut self, old: &Self) -> bool {
        let alike =
            |(new, old): (&Level, &Level)| new.0 == old.0 && (new.1 - old.1).abs() <= LEVEL_TOLERANCE * old.1;
        let moved = self.firm_first != old.firm_first
            || (self.repair_passing - old.repair_passing).abs() > LEVEL_TOLERANCE
            || self.levels.len() != old.levels.len()
            || !self.levels.iter().zip(&old.levels).all(alike);
        if !moved {
            self.levels.clone_from(&old.levels);
            self.repair_passing = old.repair_passing;
        }
        moved
    }

    /// The most that a flow of this one's sender and priority gets. Infinite while all of those fit.
    pub fn level_bps(&self, flow: Offer) -> f64 {
        let found = self.levels.binary_search_by_key(&(flow.priority, flow.ingress), |level| level.0);
        found.map_or(f64::INFINITY, |index| self.levels[index].1)
    }

    pub fn holds_back(&self) -> bool {
        !self.levels.is_empty()
    }

    /// The share of a flow that passes.
    pub fn passing(&self, flow: Offer) -> f64 {
        if flow.repair {
            return self.repair_passing;
        }
        let level_bps =
            if flow.tcp || !self.firm_first[flow.priority] { self.level_bps(flow) } else { f64::INFINITY };
        if flow.bps > level_bps { level_bps / flow.bps } else { 1.0 }
    }

    /// The mean wait of a flow's packets that pass.
    pub fn wait(&self, flow: Offer) -> Nanos {
        match (self.passing(flow) < 1.0, flow.bps >= STANDS_FROM_BPS) {
            (false, _) => 0,
            (true, true) => STANDING_WAIT,
            (true, false) => BURSTY_WAIT,
        }
    }

    /// How far the waits of single packets lie either side of that.
    pub fn spread(&self, flow: Offer) -> Nanos {
        if self.wait(flow) == BURSTY_WAIT { BURSTY_SPREAD } else { 0 }
    }
}

#[cfg(test)]
mod tests {
    use neap_core::{Span, Time};
    use neap_packet::{FlowLabel, FlowProtocol, FlowQueue};

    use super::*;

    const PACE_PPS: u64 = 2_000;
    const BYTES: usize = 500;
    const OVERHEAD: usize = 48;
    /// The real queue hashes flows to lines, and two that collide share one. These ports do not.
    const FIRST_PORT: u16 = 5_000;
    /// Where the IP packet starts in a datagram with one node on its trail, and its payload.
    const INNER: usize = 11;
    const PAYLOAD: usize = INNER + 60;

    /// A flow's ingress, its packets a second, and whether it is TCP. Its ingress gives it its [`priority`].
    type Stream = (u8, u64, bool);

    const HIGH: u8 = 100;
    const LOW: u8 = 200;

    fn priority(ingress: u8) -> Priority {
        match ingress {
            LOW.. => Priority::Low,
            HIGH.. => Priority::High,
            _ => Priority::Normal,
        }
    }

    fn offer(ingress: u8, bps: f64, tcp: bool) -> Offer {
        Offer { ingress: ingress.into(), bps, tcp, priority: priority(ingress), repair: false }
    }

    fn datagram(port: u16, (ingress, _, tcp): Stream, now: Time) -> Vec<u8> {
        let mut bytes = vec![0; BYTES - OVERHEAD];
        bytes[..INNER].copy_from_slice(&[0x80, 0, 0, 0, 0, 1, 0, 9, 1, 0, ingress]);
        let ([high, low], protocol) =
            (((bytes.len() - INNER - 40) as u16).to_be_bytes(), if tcp { 6 } else { 17 });
        bytes[INNER..][..8].copy_from_slice(&[0x60, 0, 0, 0, high, low, protocol, 64]);
        (bytes[INNER + 8], bytes[INNER + 23]) = (0xfd, ingress);
        bytes[INNER + 40..][..2].copy_from_slice(&(FIRST_PORT + port).to_be_bytes());
        bytes[PAYLOAD..][..8].copy_from_slice(&now.0.to_be_bytes());
        bytes
    }

    /// Plays the flows through the daemon's queue. Returns it, and each packet's wait in the last 4 s of 6.
    fn real(flows: &[Stream]) -> (FlowQueue, Vec<Vec<Span>>) {
        let (mut queue, mut waits) = (FlowQueue::new(Time(0), OVERHEAD), vec![Vec::new(); flows.len()]);
        let pace = (PACE_PPS * BYTES as u64) as f64;
        for now in (100..6_000_000).step_by(100).map(Time) {
            for (&flow, port) in flows.iter().zip(0..) {
                let count = |at: u64| (at + 7919 * u64::from(port)) * flow.1 / 1_000_000;
                for _ in count(now.0 - 100)..count(now.0) {
                    let mut bytes = datagram(port, flow, now);
                    let (ingress, length) = (neap_core::NodeId(flow.0.into()), bytes.len());
                    let offer = neap_packet::Offer::new(
                        ingress,
                        priority(flow.0),
                        length,
                        FlowLabel {
                            protocol: if flow.2 { FlowProtocol::Tcp } else { FlowProtocol::Other },
                            hash: port,
                        },
                    );
                    queue.push(now, pace, offer, &mut bytes);
                }
            }
            queue.release(now, pace, |left| {
                let port = u16::from_be_bytes(*left[INNER + 40..].first_chunk().unwrap()) - FIRST_PORT;
                let sent = Time(u64::from_be_bytes(*left[PAYLOAD..].first_chunk().unwrap()));
                waits[usize::from(port)].extend((now.0 >= 2_000_000).then(|| now - sent));
            });
        }
        (queue, waits)
    }

    #[test]
    fn each_flow_gets_and_waits_what_it_does_in_the_daemon_s_queue() {
        let udp = |pps| (1, pps, false);
        let cases: [Vec<Stream>; _] = [
            vec![udp(900), udp(900), udp(100)],
            vec![udp(3000), udp(1500), udp(300), udp(50), udp(20)],
            vec![udp(130); 20],
            [vec![udp(400); 4], vec![(2, 410, true)]].concat(),
            vec![(1, 990, true), (1, 990, true), udp(50), (1, 10, true)],
            [vec![udp(300); 10], vec![(2, 400, false), (2, 30, false)]].concat(),
            [vec![(1, 260, true); 4], vec![(2, 1010, true)]].concat(),
            [vec![udp(30); 50], (2..6).map(|ingress| (ingress, 130, true)).collect()].concat(),
            vec![(HIGH, 900, false), udp(3000), (2, 3000, false)],
            vec![(HIGH, 4000, false), (HIGH, 50, false), udp(3000), udp(50)],
            vec![(HIGH, 4000, false), udp(700)],
            vec![(HIGH, 1400, false), (1, 610, true)],
            vec![(HIGH, 1010, true), udp(1600), udp(50)],
            vec![(HIGH, 300, false), (HIGH + 1, 710, true), (1, 885, true), (LOW, 130, true)],
            vec![udp(1600), (LOW, 3000, false)],
            vec![udp(1900), (LOW, 110, true)],
            vec![udp(4000), (LOW, 60, false)],
        ];
        for flows in cases {
            let bps = |pps: u64| (8 * BYTES as u64 * pps) as f64;
            let model = Queue::new(
                bps(PACE_PPS),
                flows.iter().map(|&(ingress, pps, tcp)| offer(ingress, bps(pps), tcp)).collect(),
            );
            let (queue, waits) = real(&flows);
            assert!((queue.totals().bulk_flows - model.bulk_flows).abs() < 0.1, "{flows:?}");
            for (&(ingress, pps, tcp), waits) in flows.iter().zip(waits) {
                let offer = offer(ingress, bps(pps), tcp);
                let passing = model.passing(offer);
                let passed = waits.len() as f64 / (4 * pps) as f64;
                assert!((passed / passing - 1.0).abs() < 0.04, "{pps} of {flows:?}: {passed} for {passing}");
                // How long TCP waits depends on how it slows down, which these senders do not.
                let wait_s = waits.iter().map(|wait| wait.as_secs()).sum::<f64>() / waits.len() as f64;
                let modelled_s = model.wait(offer) as f64 / 1e9;
                let within_s = if model.wait(offer) == BURSTY_WAIT { 0.035 } else { 0.008 };
                assert!(tcp || (wait_s - modelled_s).abs() < within_s, "{pps} of {flows:?}: {wait_s} s");
            }
        }
    }

    #[test]
    fn light_flows_pass_whole_and_the_rest_share_what_is_left() {
        let queue = |flows: &[(f64, bool)]| {
            Queue::new(100.0, flows.iter().map(|&(bps, tcp)| offer(1, bps, tcp)).collect())
        };
        let full = queue(&[(80.0, true), (10.0, false), (0.5, true), (80.0, true)]);
        assert_eq!(
            (full.level_bps(offer(1, 80.0, true)), full.bulk_bps, full.bulk_flows),
            (44.75, 160.0, 2.0)
        );
        let passing = |bps, tcp| full.passing(offer(1, bps, tcp));
        assert_eq!((passing(10.0, false), passing(89.5, true)), (1.0, 0.5));
        assert_eq!(queue(&[(80.0, false), (20.0, false)]), Queue::unfilled(100.0));
    }

    /// So many flows of one sender, and what each gets of a pace of 100.
    fn shares<const N: usize>(senders: [(usize, f64, bool); N]) -> [f64; N] {
        let flows =
            (0..).zip(senders).flat_map(|(ingress, (count, bps, tcp))| vec![offer(ingress, bps, tcp); count]);
        let queue = Queue::new(100.0, flows.collect());
        std::array::from_fn(|at| {
            let (_, bps, tcp) = senders[at];
            (1e3 * bps * queue.passing(offer(at as u8, bps, tcp))).round() / 1e3
        })
    }

    #[test]
    fn more_flows_buy_a_sender_no_larger_share() {
        assert_eq!(shares([(20, 1.0, false), (2000, 0.1, false)]), [1.0, 0.04]);
        assert_eq!(shares([(1, 60.0, true), (20, 4.0, true)]), [50.0, 2.5]);
        assert_eq!(shares([(80, 1.0, false), (1, 30.0, true), (1, 30.0, true)]), [1.0, 10.0, 10.0]);
    }
}
