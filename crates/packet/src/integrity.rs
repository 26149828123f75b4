//! Checks an IP packet's own checksums, and makes the likeness of a packet that tests a path.

use crate::ip::{IpPacket, TCP, UDP, V4_HEADER, V6_HEADER, checksum, mix};

/// The length of UDP's header, and as much as is kept of any header but TCP's.
const SHORT_HEADER: usize = 8;
const TCP_HEADER: usize = 20;

impl IpPacket<'_> {
    /// Where the checksum of a whole TCP or UDP packet lies in its transport header, if it has one.
    fn checksum_offset(&self) -> Option<usize> {
        let transport = Some(self.transport()).filter(|it| !it.fragment)?;
        match transport.protocol {
            TCP if transport.bytes.len() >= TCP_HEADER => Some(16),
            UDP if transport.bytes.get(6..SHORT_HEADER)? != [0, 0] => Some(6),
            _ => None,
        }
    }

    fn transport_checksum(&self) -> [u8; 2] {
        let transport = self.transport();
        let addresses = &self.bytes()[if self.is_v4() { 12..V4_HEADER } else { 8..V6_HEADER }];
        let [high, low] = (transport.bytes.len() as u16).to_be_bytes();
        checksum(&[addresses, &[0, transport.protocol, high, low], transport.bytes])
    }

    /// Whether the checksum of IPv4's header, of TCP or of UDP is wrong.
    #[cold]
    pub(crate) fn is_damaged(&self) -> bool {
        self.is_v4() && checksum(&[&self.bytes()[..usize::from(self.bytes()[0] & 0xf) * 4]]) != [0, 0]
            || self.checksum_offset().is_some() && self.transport_checksum() != [0, 0]
    }

    /// Overwrites all that follows the transport header with noise made from `seed`, and mends the checksum.
    /// Any fixed filler would pass unharmed through a fault that writes that very value.
    pub(crate) fn replace_payload(&mut self, seed: u64) {
        let (transport, offset) = (self.transport(), self.checksum_offset());
        let header = match (transport.protocol, transport.bytes.get(12)) {
            (TCP, Some(words)) => TCP_HEADER.max(usize::from(words >> 4) * 4),
            _ => SHORT_HEADER,
        };
        let noise = (0..).flat_map(|word| mix(mix(seed, 0), word).to_le_bytes());
        self.transport_mut().iter_mut().skip(header).zip(noise).for_each(|(byte, noise)| *byte = noise);
        if let Some(offset) = offset {
            self.transport_mut()[offset..offset + 2].fill(0);
            // To UDP, zero means that there is no checksum.
            let sum = Some(self.transport_checksum()).filter(|sum| *sum != [0, 0]).unwrap_or([0xff; 2]);
            self.transport_mut()[offset..offset + 2].copy_from_slice(&sum);
        }
    }
}
