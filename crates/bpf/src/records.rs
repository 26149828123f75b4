//! What the program tells the daemon through its two rings. Each record begins with words in the host's byte order.

/// The longest control packet that goes through the ring.
pub const LONGEST_CONTROL: usize = 1280;

/// What precedes a control packet in its record.
#[derive(Clone, Copy)]
pub struct Arrival {
    pub device: u32,
    pub length: u32,
    pub at_us: u64,
    /// The data that had come over the link before it, in packets and bytes.
    pub data: [u64; 2],
    /// Its source and its destination, as they are on the wire.
    pub addresses: [u64; 4],
}

impl Arrival {
    pub const WORDS: usize = 8;

    pub const fn pack(self) -> [u64; Self::WORDS] {
        let ([packets, bytes], [a, b, c, d]) = (self.data, self.addresses);
        [(self.device as u64) << 32 | self.length as u64, self.at_us, packets, bytes, a, b, c, d]
    }

    /// Splits a record into this and the control packet.
    pub fn read(record: &[u8]) -> Option<(Self, &[u8])> {
        let ([first, at_us, packets, bytes, addresses @ ..], rest) = words::<{ Self::WORDS }>(record)?;
        let (device, length) = ((first >> 32) as u32, first as u32);
        Some((
            Self { device, length, at_us, data: [packets, bytes], addresses },
            rest.get(..length as usize)?,
        ))
    }
}

/// Whose packets were relayed, and onto which link. Relief moves traffic off a full tunnel by these.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Sender {
    pub link: u16,
    pub ingress: u16,
    pub dest: u16,
    /// As in the header.
    pub priority: u8,
    pub is_copy: bool,
    /// The ECN value that the packets asked the outer header to show.
    pub ecn: u8,
}

impl Sender {
    pub const fn pack(self) -> u64 {
        let kind = self.priority << 3 | (self.is_copy as u8) << 2 | self.ecn;
        (self.link as u64) << 48 | (self.ingress as u64) << 32 | (self.dest as u64) << 16 | kind as u64
    }

    const fn unpack(word: u64) -> Self {
        let (link, ingress, dest, kind) =
            ((word >> 48) as u16, (word >> 32) as u16, (word >> 16) as u16, word as u8);
        Self { link, ingress, dest, priority: kind >> 3, is_copy: kind & 4 != 0, ecn: kind & 3 }
    }
}

/// Some packets of one sender, which were relayed within a few milliseconds.
#[derive(Clone, Copy, Debug)]
pub struct Relayed {
    pub sender: Sender,
    pub at_us: u64,
    pub packets: u32,
    /// With the outer headers.
    pub bytes: u32,
    /// The longest of the datagrams, without them.
    pub longest: u64,
}

impl Relayed {
    pub fn read(record: &[u8]) -> Option<Self> {
        let ([sender, at_us, count, longest], _) = words(record)?;
        Some(Self {
            sender: Sender::unpack(sender),
            at_us,
            packets: (count >> 32) as u32,
            bytes: count as u32,
            longest,
        })
    }
}

fn words<const N: usize>(record: &[u8]) -> Option<([u64; N], &[u8])> {
    let (words, rest) = record.split_at_checked(8 * N)?;
    Some((words.as_chunks().0.first_chunk()?.map(u64::from_ne_bytes), rest))
}

/// Whether a datagram that starts with this byte is the routing protocol's. The other control packets test the tunnel.
pub const fn is_for_router(first: u8) -> bool {
    first >> 4 == 1
}

/// Whether such a packet asks to be read at once. Most hellos can wait for the control thread's next turn.
pub const fn is_prompt(first: u8) -> bool {
    first & 1 == 1
}
