//! Has the kernel show the frame that it makes of a datagram, after all its routing, firewall rules, NAT and IPsec.
//!
//! A datagram that asks for a timestamp as it enters its device's queue comes back with it, headers and all. The egress
//! hooks of nftables and `tc` come after that, and what they change shows in the frame that the driver gives back.

use std::io::{self, IoSliceMut};
use std::net::UdpSocket;
use std::os::fd::AsRawFd;

use neap_packet::path::Path;
use nix::sys::socket::{ControlMessageOwned, MsgFlags, TimestampingFlag, recvmsg, setsockopt, sockopt};

use super::headers::send_stamped;

pub struct Sample {
    pub device: u32,
    /// All of the frame that lies before the datagram's payload.
    pub headers: Vec<u8>,
}

/// Sends a short datagram. There is no sample unless it reached a device at once, with its payload as it was, and was
/// not rewritten there.
pub(super) fn send(socket: &UdpSocket, datagram: &[u8], path: &Path) -> io::Result<Option<Sample>> {
    let with_device = TimestampingFlag::from_bits_retain(libc::SOF_TIMESTAMPING_OPT_CMSG);
    setsockopt(socket, sockopt::Timestamping, &with_device)?;
    setsockopt(socket, sockopt::Ipv6RecvPacketInfo, &true)
        .or_else(|_| setsockopt(socket, sockopt::Ipv4PacketInfo, &true))?;
    let mut frame = [0; 256];
    while next_frame(socket, &mut frame).is_some() {}
    send_stamped(socket, datagram, path)?;
    // Where devices are stacked, the first frame is that of the topmost.
    let sample = next_frame(socket, &mut frame).and_then(|(length, device)| {
        Some(Sample { device: device?, headers: frame[..length].strip_suffix(datagram)?.into() })
    });
    Ok(sample.filter(|Sample { headers, .. }| {
        // A lower device may add a tag to Ethernet's header, and fill in UDP's checksum, which is the last two bytes.
        let kept = headers.get(libc::ETH_HLEN as usize..headers.len().saturating_sub(2)).unwrap_or_default();
        let is_unchanged = || {
            let (length, _) = next_frame(socket, &mut frame)?;
            Some(frame[..length.saturating_sub(datagram.len() + 2)].ends_with(kept))
        };
        std::iter::from_fn(is_unchanged).all(|it| it)
    }))
}

/// Gives the frame's length and its device.
fn next_frame(socket: &UdpSocket, frame: &mut [u8]) -> Option<(usize, Option<u32>)> {
    let (mut parts, mut control) = ([IoSliceMut::new(frame)], nix::cmsg_space!([u8; 512]));
    let message =
        recvmsg::<()>(socket.as_raw_fd(), &mut parts, Some(&mut control), MsgFlags::MSG_ERRQUEUE).ok()?;
    let device = message.cmsgs().into_iter().flatten().find_map(|control| match control {
        ControlMessageOwned::Ipv4PacketInfo(info) => Some(info.ipi_ifindex as u32),
        ControlMessageOwned::Ipv6PacketInfo(info) => Some(info.ipi6_ifindex),
        _ => None,
    });
    Some((message.bytes, device))
}
