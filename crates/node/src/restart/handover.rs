//! What a daemon that stops leaves with the keeper, so that the next one need not ask for it.
//!
//! Its only secrets are the keys of the sessions from end to end, and it has nothing that is used as a next hop.
//! The next daemon runs without it too, but loses the packets that were waiting.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{Ipv6Addr, SocketAddrV6};
use std::num::NonZero;

use base64::prelude::{BASE64_STANDARD, Engine};
use ipnet::IpNet;
use neap_core::{SavedPath, Span, Time};
use neap_packet::path::{LISTENING, Path};
use neap_plane::{RESTART_WAIT, Unsent};
use neap_tunnel::Handshake;
use serde::{Deserialize, Serialize};

use super::prefix_list;
use crate::saved::TunnelFaults;
use crate::sealing::SealingHandover;

/// A peer takes answers to its last two initiations, and makes a new one every 750 ms.
const CALL_LIFE: Span = Span::millis(700);

/// It is encoded as one line of JSON, and then the memento.
#[derive(Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Handover {
    pub written_us: u64,
    pub calls: Vec<Call>,
    #[serde(flatten)]
    pub faults: TunnelFaults,
    /// The ids of the nodes that had no better route than a last resort or a lossy tunnel.
    pub last_resorts: BTreeSet<u16>,
    /// By destination, the paths of the host's flows, if some took a detour. Each comes with its first peer's name.
    pub detours: BTreeMap<u16, Vec<(String, SavedPath)>>,
    /// By the tunnel that was the way to a neighbour, the others that led to the same one. Each is given by its
    /// [identity](crate::peers::Peers::identity).
    pub spares: BTreeMap<String, Vec<String>>,
    /// The tunnels that were dead, likewise, each with its last round trip in microseconds.
    pub dead: BTreeMap<String, u32>,
    /// The ids of the nodes that were restarting too.
    pub restarting: BTreeSet<u16>,
    /// The host's packets that were still waiting, in Base64, and when each came.
    pub packets: Vec<(u64, String)>,
    /// Other nodes' waiting datagrams in the same form, with their trails. They wait until the next daemon may relay.
    pub relayed: Vec<(u64, String)>,
    /// Which protected packets are yet to be delivered.
    pub windows: neap_packet::SavedWindows,
    pub sealing: SealingHandover,
    /// The other nodes' prefixes, if there are many. See [`super::prefix_list`].
    pub prefixes: Option<String>,
    /// When the daemon stopped reading the device.
    pub unread_since_us: Option<u64>,
    /// The digest of the policy that was in force, or zero, and whether the daemon had yet to catch up.
    pub policy: u64,
    pub was_catching_up: bool,
    /// The names of the peers that were up, if the daemon followed a policy.
    pub peers_up: BTreeSet<String>,
    /// The device's count of drops as last read, and how long an outage that was not yet measured may have lasted.
    pub device_drops: Option<u64>,
    pub open_gap_us: u64,
    /// See [`neap_core::Router::memento`].
    #[serde(skip)]
    pub memento: Vec<u8>,
}

/// A peer's handshake initiation, and the way by which the peer would have sent it.
#[derive(Serialize, Deserialize)]
pub struct Call {
    remote: SocketAddrV6,
    local: Option<Ipv6Addr>,
    device: Option<NonZero<u32>>,
    initiation: Vec<u8>,
}

impl Call {
    /// Gives nothing unless the peer calls `listen_port`, as the next daemon has none of our other ports.
    pub fn new(Path { remote, local, device, socket }: Path, initiation: &[u8]) -> Option<Self> {
        (socket == LISTENING).then(|| Self { remote, local, device, initiation: initiation.into() })
    }
}

/// The prefixes that a handover lists, for [`Start::inherited`](crate::Start::inherited). With them, forwarding need not
/// wait until the kernel's routes have been read.
pub fn handed_over_prefixes(handover: &[u8]) -> Option<Vec<(IpNet, bool)>> {
    #[derive(Deserialize)]
    struct Part {
        prefixes: Option<String>,
    }
    let line = handover.split(|&byte| byte == b'\n').next()?;
    prefix_list::decode(&serde_json::from_slice::<Part>(line).ok()?.prefixes?)
}

impl Handover {
    pub fn encode(&self) -> Vec<u8> {
        [&serde_json::to_vec(self).expect("plain data serialises")[..], b"\n", &self.memento].concat()
    }

    pub fn parse(bytes: &[u8]) -> Option<Self> {
        let (line, rest) = bytes.split_at(bytes.iter().position(|&byte| byte == b'\n')?);
        Some(Self { memento: rest[1..].into(), ..serde_json::from_slice(line).ok()? })
    }

    pub fn encode_packets(packets: Vec<(Time, Vec<u8>)>) -> Vec<(u64, String)> {
        packets.into_iter().map(|(since, bytes)| (since.0, BASE64_STANDARD.encode(bytes))).collect()
    }

    pub fn unsent(&self, now: Time) -> Unsent {
        let decode = |(since, text): &(u64, String)| Some((Time(*since), BASE64_STANDARD.decode(text).ok()?));
        let unread_since = Time(self.unread_since_us.unwrap_or(self.written_us));
        let [packets, relayed] = [&self.packets, &self.relayed].map(|packets| {
            packets.iter().filter(|(since, _)| now - Time(*since) < RESTART_WAIT).filter_map(decode).collect()
        });
        Unsent { packets, relayed, frames: Vec::new(), unread_since }
    }

    /// The calls that can still be answered.
    pub fn initiations(&self, now: Time) -> impl Iterator<Item = Handshake> {
        let calls = self.calls.iter().filter(move |_| now - Time(self.written_us) < CALL_LIFE);
        calls.filter_map(|&Call { remote, local, device, ref initiation }| {
            Handshake::parse(Path { remote, local, device, socket: LISTENING }, initiation)
        })
    }
}

#[cfg(test)]
mod tests {
    use serde_json::{Value, json};

    use super::*;

    /// A keeper outlives an upgrade, so this is what passes between releases in both directions.
    #[test]
    fn the_format_is_that_of_the_last_release() {
        let released = json!({
            "written_us": 7, "unread_since_us": 5,
            "calls": [{"remote": "[fd00::1]:6328", "local": "fd00::2", "device": 3, "initiation": [1, 2]}],
            "narrow": {"lon": [1200, 1300]}, "mtu_limits": {"lon": 1280}, "barred": {"lon": [2]}, "lossy": {"lon": 0.25},
            "last_resorts": [4], "restarting": [5], "packets": [[6, "RQ=="]], "relayed": [[6, "gA=="]],
            "detours": {"2": [["lon", {"link": 1, "neighbour": 3, "onward": [[0, 2, 90]], "flows": [9], "is_detour": true}]]},
        });
        let encoded = Handover::parse(format!("{released}\nmemento\n").as_bytes()).unwrap().encode();
        let (line, memento) = str::from_utf8(&encoded).unwrap().split_once('\n').unwrap();
        let written: Value = serde_json::from_str(line).unwrap();
        released
            .as_object()
            .unwrap()
            .iter()
            .for_each(|(key, value)| assert_eq!(written[key], *value, "{key}"));
        assert_eq!(memento, "memento\n");
    }
}
