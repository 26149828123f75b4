//! Follows the host's IPsec policies. The kernel applies them in its IP layer, which the kernel's relay goes round.

use std::io;
use std::net::Ipv6Addr;

use ipnet::Ipv6Net;
use netlink_packet_core::{NLM_F_DUMP, NLM_F_REQUEST, NetlinkBuffer, NlasIterator};
use netlink_sys::{Socket, SocketAddr};

/// These numbers, and the offsets below, are those of `linux/xfrm.h`.
const NEW_POLICY: u16 = 0x13;
const GET_POLICY: u16 = 0x15;
const TEMPLATES: u16 = 5;
const INTERFACE_ID: u16 = 31;
const POLICY_AND_EXPIRY_GROUPS: u32 = 1 << 3 | 1 << 1;
const POLICY_LENGTH: usize = 164_usize.next_multiple_of(align_of::<u64>());

const LINK_LOCAL: Ipv6Net = Ipv6Net::new_assert(Ipv6Addr::new(0xfe80, 0, 0, 0, 0, 0, 0, 0), 10);

/// A policy that would protect or block some of the datagrams of `interface` tunnels, in either direction.
#[derive(Clone, Debug, PartialEq)]
pub struct IpsecPolicy {
    far_ends: Ipv6Net,
    /// Zero stands for any.
    device: u32,
}

impl IpsecPolicy {
    /// Marks, and other policies that come first, are left out of account. That only leaves a tunnel to the daemon.
    fn parse(message: &[u8]) -> Option<Self> {
        let (fixed, attributes) = message.split_at_checked(POLICY_LENGTH)?;
        let pair = |at: usize| [fixed[at], fixed[at + 1]];
        let has = |kind| NlasIterator::new(attributes).into_iter().flatten().any(|it| it.kind() == kind);
        let net =
            |at: usize, length| Ipv6Net::new(Ipv6Addr::from(*fixed[at..].first_chunk::<16>()?), length).ok();
        let (to, from) = (net(0, fixed[42])?, net(16, fixed[43])?);
        let (near_ends, far_ends) = match fixed[160] {
            0 => (to, from),
            1 => (from, to),
            // It is for forwarded packets, or belongs to one socket.
            _ => return None,
        };
        let has_our_port =
            |at| (u16::from_be_bytes(pair(at)) ^ neap_config::PORT) & u16::from_be_bytes(pair(at + 2)) == 0;
        let selects = i32::from(u16::from_ne_bytes(pair(40))) == libc::AF_INET6
            && [0, libc::IPPROTO_UDP].contains(&fixed[44].into())
            && has_our_port(32)
            && has_our_port(36)
            && (near_ends.contains(&LINK_LOCAL) || LINK_LOCAL.contains(&near_ends));
        let (blocks, device) = (fixed[161] != 0, u32::from_ne_bytes(*fixed[48..].first_chunk()?));
        // An xfrm interface applies its own policies to whatever it is given.
        (selects && (blocks || has(TEMPLATES)) && !has(INTERFACE_ID)).then_some(Self { far_ends, device })
    }

    pub fn covers(&self, device: u32, far_end: &Ipv6Addr) -> bool {
        [0, device].contains(&self.device) && self.far_ends.contains(far_end)
    }
}

pub struct IpsecPolicies {
    requests: Socket,
    notices: Socket,
}

impl IpsecPolicies {
    /// Gives nothing if the kernel has no IPsec.
    pub fn open() -> io::Result<Option<Self>> {
        let notices = match Socket::new(libc::NETLINK_XFRM) {
            Err(error) if error.raw_os_error() == Some(libc::EPROTONOSUPPORT) => return Ok(None),
            socket => socket?,
        };
        notices.bind(&SocketAddr::new(0, POLICY_AND_EXPIRY_GROUPS))?;
        Ok(Some(Self { requests: Socket::new(libc::NETLINK_XFRM)?, notices }))
    }

    pub fn read(&self) -> io::Result<Vec<IpsecPolicy>> {
        let header = size_of::<libc::nlmsghdr>();
        let kind_and_flags = [GET_POLICY, NLM_F_REQUEST | NLM_F_DUMP].map(u16::to_ne_bytes);
        self.requests
            .send(&[&(header as u32).to_ne_bytes(), kind_and_flags.as_flattened(), &[0; 8]].concat(), 0)?;
        let (mut buffer, mut policies) = (vec![0; 1 << 16], Vec::new());
        loop {
            let size = self.requests.recv(&mut buffer, 0)?;
            let mut rest = &buffer[..size];
            while let Ok(frame) = NetlinkBuffer::new(rest) {
                if frame.message_type() != NEW_POLICY {
                    // Both an error and the end of a dump begin with a code.
                    return match frame.payload().first_chunk().map_or(0, |&it| i32::from_ne_bytes(it)) {
                        0 => Ok(policies),
                        code => Err(io::Error::from_raw_os_error(-code)),
                    };
                }
                policies.extend(IpsecPolicy::parse(frame.payload()));
                rest = rest.get((frame.length() as usize).next_multiple_of(4)..).unwrap_or_default();
            }
        }
    }

    /// Returns once any policy may have changed since the last call.
    pub fn wait(&self) {
        let mut notice = vec![0; 64];
        _ = self.notices.recv(&mut notice, 0);
        while self.notices.recv(&mut notice, libc::MSG_DONTWAIT).is_ok() {}
    }
}
