//! The screen's filter, in classic BPF, which takes no privilege but `CAP_NET_ADMIN`.
//!
//! It drops an unmarked packet from a known source if that is for the overlay, or looks like a call to an exit's Internet.
//! It may stand for long with no daemon, so in doubt it passes a packet.

use std::net::IpAddr;

use ipnet::IpNet;
use libc::{
    BPF_ABS, BPF_ALU, BPF_AND, BPF_B, BPF_H, BPF_IMM, BPF_IND, BPF_JA, BPF_JEQ, BPF_JGE, BPF_JGT, BPF_JMP,
    BPF_JSET, BPF_LD, BPF_LDX, BPF_MEM, BPF_MSH, BPF_RET, BPF_ST, BPF_W,
};

use crate::nftables::Version;
use crate::rules::VXLAN_PORTS;
use crate::steering::server_ports;

/// `TC_ACT_UNSPEC`, which leaves the packet to the operator's filters, and `TC_ACT_SHOT`.
const PASS: Instruction = plain(BPF_RET, u32::MAX);
const DROP: Instruction = plain(BPF_RET, 2);
/// It lies among the ports that the kernel chooses from.
const WIREGUARD_PORT: u32 = 51820;
/// The offset of the IP header.
const IP: u32 = libc::SKF_NET_OFF as u32;
/// The words of the scratch memory at which the packet's fields are kept.
const SOURCE: u32 = 0;
const DESTINATION: u32 = 4;

/// `struct sock_filter`: the code, how many instructions to skip if a test holds and if not, and the operand.
#[derive(Clone, Copy, PartialEq)]
pub struct Instruction(u16, u8, u8, u32);
pub type Program = Vec<Instruction>;

impl Instruction {
    pub fn bytes(self) -> Vec<u8> {
        [&self.0.to_ne_bytes()[..], &[self.1, self.2], &self.3.to_ne_bytes()].concat()
    }
}

const fn plain(code: u32, operand: u32) -> Instruction {
    Instruction(code as u16, 0, 0, operand)
}

/// A comparison that ends its [`rule`] unless it comes out as `wanted`.
fn test(comparison: u32, operand: u32, wanted: bool) -> Instruction {
    Instruction((BPF_JMP | comparison) as u16, (!wanted).into(), wanted.into(), operand)
}

/// A packet goes on to the next rule at the first [`test`] that it fails.
fn rule(steps: &[Instruction], verdict: Instruction) -> Program {
    let to_end = (1..=steps.len() as u8).rev();
    steps
        .iter()
        .zip(to_end)
        .map(|(it, skip)| Instruction(it.0, it.1 * skip, it.2 * skip, it.3))
        .chain([verdict])
        .collect()
}

/// One rule for each prefix, which applies if that holds the address at this place in the scratch memory.
fn if_within(place: u32, prefixes: &[IpNet], verdict: Instruction) -> Program {
    let words = |address| match address {
        IpAddr::V4(it) => vec![it.to_bits()],
        IpAddr::V6(it) => [96, 64, 32, 0].map(|shift| (it.to_bits() >> shift) as u32).into(),
    };
    let mut program = Vec::new();
    for prefix in prefixes {
        let mut steps = Vec::new();
        for ((mask, value), word) in
            words(prefix.netmask()).into_iter().zip(words(prefix.network())).zip(place..)
        {
            if mask != 0 {
                steps.push(plain(BPF_LD | BPF_MEM, word));
                steps.extend((mask != u32::MAX).then_some(plain(BPF_ALU | BPF_AND, mask)));
                steps.push(test(BPF_JEQ, value, true));
            }
        }
        program.extend(rule(&steps, verdict));
    }
    program
}

/// The prefixes of one IP version for one uplink.
pub struct Lists {
    /// The host's addresses on this uplink. A new LAN comes with another source, and so passes.
    pub sources: Vec<IpNet>,
    /// Its other addresses, and the networks behind it. A guest on a macvlan may be in one or forward it, so they count
    /// only in frames from the uplink's own MAC address.
    pub routed_sources: Vec<IpNet>,
    pub mac: Option<[u8; 6]>,
    /// The overlay's prefixes that the host has no way to by this uplink.
    pub closed: Vec<IpNet>,
    pub exit: Vec<IpNet>,
    pub past_exit: Vec<IpNet>,
}

impl Lists {
    /// `None` if it would drop nothing. The exit's part is left out if the kernel has no room for all that must pass it.
    pub fn program(&self, version: Version) -> Option<Program> {
        let mark = plain(BPF_LD | BPF_W | BPF_ABS, (libc::SKF_AD_OFF + libc::SKF_AD_MARK) as u32);
        let mut program = rule(&[mark, test(BPF_JEQ, 0, false)], PASS);
        let (first, words) = version.pick((12, 1), (8, 4));
        for (word, place) in (SOURCE..).take(words).chain((DESTINATION..).take(words)).enumerate() {
            program.extend([
                plain(BPF_LD | BPF_W | BPF_ABS, IP + first + 4 * word as u32),
                plain(BPF_ST, place),
            ]);
        }
        let onwards = plain(BPF_JMP | BPF_JA, 0);
        let from_guest = self.mac.map(|[_, _, end @ ..]| {
            let load = plain(BPF_LD | BPF_W | BPF_ABS, (libc::SKF_LL_OFF + 8) as u32);
            rule(&[load, test(BPF_JEQ, u32::from_be_bytes(end), false)], PASS)
        });
        let mut known = [
            if_within(SOURCE, &self.sources, onwards),
            from_guest.unwrap_or_default(),
            if_within(SOURCE, &self.routed_sources, onwards),
            vec![PASS],
        ]
        .concat();
        known.iter_mut().rev().zip(0..).filter(|it| *it.0 == onwards).for_each(|(jump, rest)| jump.3 = rest);
        program.extend([known, if_within(DESTINATION, &self.closed, DROP)].concat());
        let exit = [
            if_within(DESTINATION, &self.past_exit, PASS),
            pass_all_but_calls(version),
            if_within(DESTINATION, &self.exit, DROP),
        ];
        let exit = Some(exit.concat())
            .filter(|it| !self.exit.is_empty() && program.len() + it.len() < libc::BPF_MAXINSNS as usize);
        (exit.is_some() || !self.closed.is_empty())
            .then(|| [program, exit.unwrap_or_default(), vec![PASS]].concat())
    }
}

/// A call is a TCP connection's first packet, a ping, or a datagram from a port that the kernel has chosen.
fn pass_all_but_calls(version: Version) -> Program {
    let protocol = plain(BPF_LD | BPF_B | BPF_ABS, IP + version.pick(9, 6));
    let [tcp, udp, icmp] =
        [libc::IPPROTO_TCP, libc::IPPROTO_UDP, version.pick(libc::IPPROTO_ICMP, libc::IPPROTO_ICMPV6)]
            .map(|it| it as u32);
    let transport = |size, offset| plain(BPF_LD | size | BPF_IND, IP + offset);
    let pass = |number, steps: &[Instruction]| {
        rule(&[&[protocol, test(BPF_JEQ, number, true)], steps].concat(), PASS)
    };
    let mut rules = vec![
        vec![version.pick(plain(BPF_LDX | BPF_B | BPF_MSH, IP), plain(BPF_LDX | BPF_IMM, 40))],
        rule(
            &[protocol, test(BPF_JEQ, tcp, false), test(BPF_JEQ, udp, false), test(BPF_JEQ, icmp, false)],
            PASS,
        ),
    ];
    // Only the first fragment has ports.
    let is_later_fragment = [plain(BPF_LD | BPF_H | BPF_ABS, IP + 6), test(BPF_JSET, 0x1fff, true)];
    rules.extend((version == Version::V4).then(|| rule(&is_later_fragment, PASS)));
    let (syn, ack) = (0x02, 0x10);
    rules.push(pass(
        tcp,
        &[transport(BPF_B, 13), plain(BPF_ALU | BPF_AND, syn | ack), test(BPF_JEQ, syn, false)],
    ));
    rules.push(pass(icmp, &[transport(BPF_B, 0), test(BPF_JEQ, version.pick(8, 128), false)]));
    rules.extend(VXLAN_PORTS.map(|port| pass(udp, &[transport(BPF_H, 2), test(BPF_JEQ, port.into(), true)])));
    // Only root can call from these ports, and so has probably bound an outside address too.
    rules.push(pass(tcp, &[transport(BPF_H, 0), test(BPF_JGE, 1024, false)]));
    for (first, last) in server_ports() {
        let from =
            [transport(BPF_H, 0), test(BPF_JGE, first.into(), true), test(BPF_JGT, last.into(), false)];
        rules.push(pass(udp, &from));
    }
    rules.push(pass(udp, &[transport(BPF_H, 0), test(BPF_JEQ, WIREGUARD_PORT, true)]));
    rules.concat()
}
