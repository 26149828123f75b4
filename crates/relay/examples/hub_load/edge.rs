//! One of the hub's neighbours. If it is a daemon, the load acts as its kernel's relay: it uses the keys and the counters that
//! the daemon has lent to that, and adds to its counts. So the hub sees nothing unusual, and the daemons keep the tunnels up.

use std::collections::BTreeMap;
use std::fs;
use std::net::IpAddr;
use std::os::fd::AsFd;
use std::sync::atomic::Ordering::Relaxed;

use anyhow::{Context, Result};
use aya::maps::MapInfo;
use etherparse::PacketBuilder;
use neap_bpf::built_in::BuiltIn;
use neap_bpf::hop::{self, Checksum, FRONT, Front};
use neap_bpf::{BUILT_IN_OVERHEAD, End, Link, OUTER_HEADERS, State};
use neap_sys::bpf::share;

pub struct Edge {
    pub id: u16,
    pub mac: [u8; 6],
    pub underlay: IpAddr,
    pub overlay: IpAddr,
    pub tunnel: Option<Tunnel>,
}

/// A daemon's only tunnel, with the epoch's tags for what it sends and what it receives.
pub struct Tunnel {
    link: &'static Link,
    keys: &'static BuiltIn,
    pub tags: [u16; 2],
}

/// Reads lines of `ID MAC UNDERLAY OVERLAY [PID]`.
pub fn read(lines: &str) -> Result<Vec<Edge>> {
    let programs = aya::programs::loaded_programs().flatten().filter(|it| it.name() == b"neap_from_hop");
    let maps = Vec::from_iter(programs.filter_map(|it| it.map_ids().ok()?));
    let edge = |line: &str| {
        let [id, mac, underlay, overlay, pid @ ..] = &Vec::from_iter(line.split_whitespace())[..] else {
            anyhow::bail!("{line} is no node")
        };
        let [_, _, mac @ ..] = u64::from_str_radix(&mac.replace(':', ""), 16)?.to_be_bytes();
        let tunnel =
            pid.first().map(|pid| Tunnel::of(pid, &maps).context(format!("node {id}"))).transpose()?;
        Ok(Edge { id: id.parse()?, mac, underlay: underlay.parse()?, overlay: overlay.parse()?, tunnel })
    };
    lines.lines().map(edge).collect()
}

fn split(front: Front, message: &mut [u8]) -> (&mut [[u8; 8]], Checksum) {
    let (covered, rest) = message[FRONT..].as_chunks_mut().0.split_at_mut(front.covered.into());
    let mut checksum = Checksum::default();
    rest.as_flattened().as_chunks().0.iter().for_each(|&half| checksum.add(u32::from_le_bytes(half)));
    (covered, checksum)
}

fn counted(front: Front) -> [u64; 2] {
    [1, u64::from(front.length) + (OUTER_HEADERS + BUILT_IN_OVERHEAD) as u64]
}

impl Tunnel {
    /// `programs` has the maps of each relay. This daemon's is the one with a map that it has open.
    fn of(pid: &str, programs: &[Vec<u32>]) -> Result<Self> {
        let files = fs::read_dir(format!("/proc/{pid}/fdinfo"))?.flatten();
        let infos: String = files.filter_map(|file| fs::read_to_string(file.path()).ok()).collect();
        let open =
            Vec::from_iter(infos.lines().filter_map(|it| it.strip_prefix("map_id:")?.trim().parse().ok()));
        let ids =
            programs.iter().find(|ids| ids.iter().any(|id| open.contains(id))).context("it has no relay")?;
        let named = |&id: &u32| MapInfo::from_id(id).and_then(|map| Ok((map.name().to_vec(), map.fd()?)));
        let maps: BTreeMap<_, _> = ids.iter().map(named).collect::<Result<_, _>>()?;
        let link = &share::<State>(maps[&b"STATE"[..]].as_fd(), 1)?[0].links[0];
        let keys = &share::<BuiltIn>(maps[&b"BUILT_IN"[..]].as_fd(), 1)?[0];
        // A tunnel has no outbound end while it is paced.
        let ends = || Some([&link.outbound, &link.inbound].map(|end| End::unpack(end.load(Relaxed))));
        let tries = (0..1000).inspect(|_| std::thread::sleep(std::time::Duration::from_micros(1000)));
        let ends = { tries }.find_map(|_| ends().filter(|ends| ends.iter().all(|end| end.device != 0)));
        Ok(Self { link, keys, tags: ends.context("its tunnel is closed")?.map(|end| end.tag) })
    }

    /// Makes a message of a datagram that lies behind room for its front, and gives its counter.
    pub fn seal(&self, message: &mut Vec<u8>, hidden: usize) -> Option<u64> {
        let (slot, length) =
            (&self.keys.sealing[self.keys.sealing_now.load(Relaxed) as usize], message.len() - FRONT);
        let loan = Some(slot.key.loan()).filter(|loan| loan.index() != 0)?;
        let (counter, keys, covered) =
            (slot.reserve(loan, 1)?, slot.key.keys(loan)?, hidden.div_ceil(8) as u8);
        let mut front =
            Front { index: loan.index(), counter, length: length as u16, covered, ..Front::default() };
        message.resize(hop::message_length(length), 0);
        let (words, rest) = split(front, message);
        keys.mask(front, words);
        front.tag = keys.tag(front, words, rest);
        message[..FRONT].copy_from_slice(front.words::<[u8; 8]>().as_flattened());
        self.link.relayed_out.0.add(counted(front));
        Some(counter)
    }

    /// Gives the datagram of an authentic message that ends here.
    pub fn open<'a>(&self, message: &'a mut [u8]) -> Option<&'a [u8]> {
        let front = Front::read(*message.as_chunks::<8>().0.first_chunk()?, message.len())?;
        let slot = self.keys.opening.iter().find(|slot| slot.key.loan().index() == front.index)?;
        let (keys, (words, rest)) = (slot.key.keys(slot.key.loan())?, split(front, message));
        (front.is_last && keys.tag(front, words, rest) == front.tag).then(|| keys.mask(front, words))?;
        self.link.relayed_in.add(counted(front));
        Some(&message[FRONT..][..front.length.into()])
    }
}

/// Writes a UDP frame between these Ethernet and IP addresses, from this port and to the same.
pub fn frame(
    macs: [[u8; 6]; 2],
    ends: [IpAddr; 2],
    port: u16,
    hop_limit: u8,
    payload: &[u8],
    out: &mut Vec<u8>,
) {
    let builder = PacketBuilder::ethernet2(macs[0], macs[1]);
    let builder = match ends {
        [IpAddr::V4(from), IpAddr::V4(to)] => builder.ipv4(from.octets(), to.octets(), hop_limit),
        [IpAddr::V6(from), IpAddr::V6(to)] => builder.ipv6(from.octets(), to.octets(), hop_limit),
        _ => panic!("the nodes have two versions of IP"),
    };
    let builder = builder.udp(port, port);
    out.resize(builder.size(payload.len()), 0);
    builder.write_to_slice(out, payload).expect("there is room");
}
