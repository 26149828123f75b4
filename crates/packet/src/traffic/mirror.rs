//! A copy of the tables of connections that outlasts a daemon that is killed.
//!
//! It is an array of records, which the host keeps. Each connection has a place in it, and writes there when it starts,
//! changes its node or phase, and is forgotten. The next daemon may be of a later release, so the layout must stay.

use std::net::{IpAddr, Ipv6Addr};
use std::sync::{Mutex, OnceLock};

use neap_core::NodeId;

const SIZE: usize = 32;

/// The address in 16 bytes, the key in 8, the node in 2, the phase, and 1 if the address is IPv4. A free place is all zeros.
pub(super) struct Record {
    pub address: IpAddr,
    pub key: u64,
    pub node: NodeId,
    pub phase: u8,
}

impl Record {
    /// The address of each connection that runs by a network's standby, and so is not for an anycast address.
    pub const DIVERTED: IpAddr = IpAddr::V6(Ipv6Addr::UNSPECIFIED);

    fn encode(&self) -> [u8; SIZE] {
        let address = match self.address {
            IpAddr::V4(v4) => v4.to_ipv6_mapped(),
            IpAddr::V6(v6) => v6,
        };
        let mut bytes = [0; SIZE];
        bytes[..16].copy_from_slice(&address.octets());
        bytes[16..24].copy_from_slice(&self.key.to_be_bytes());
        bytes[24..26].copy_from_slice(&self.node.0.to_be_bytes());
        bytes[26..28].copy_from_slice(&[self.phase, self.address.is_ipv4().into()]);
        bytes
    }

    pub fn decode_all(bytes: &[u8]) -> impl Iterator<Item = Self> {
        bytes.as_chunks::<SIZE>().0.iter().filter_map(|bytes| {
            let (&address, rest) = bytes.split_first_chunk()?;
            let (&key, rest) = rest.split_first_chunk()?;
            let &[high, low, phase, is_v4] = rest.first_chunk()?;
            let (address, node) = (Ipv6Addr::from_octets(address), u16::from_be_bytes([high, low]));
            let address = if is_v4 == 1 { address.to_canonical() } else { address.into() };
            (node != 0).then(|| Self { address, key: u64::from_be_bytes(key), node: NodeId(node), phase })
        })
    }
}

type Write = dyn Fn(u64, &[u8]) + Send + Sync;

#[derive(Clone, Copy)]
pub(super) struct Place(u32);

#[derive(Default)]
pub(super) struct Mirror {
    /// Writes bytes at an offset.
    pub write: OnceLock<Box<Write>>,
    /// The places that are free again, and how many there have been.
    places: Mutex<(Vec<Place>, u32)>,
}

impl Mirror {
    pub fn take_place(&self) -> Place {
        let (free, count) = &mut *self.places.lock().expect("no holder panics");
        free.pop().unwrap_or_else(|| Place(std::mem::replace(count, *count + 1)))
    }

    /// Gives each record a new place, and writes them all at once.
    pub fn append(&self, records: &[Record]) -> impl Iterator<Item = Place> + use<> {
        let count = &mut self.places.lock().expect("no holder panics").1;
        let first = std::mem::replace(count, *count + records.len() as u32);
        self.put(Place(first), Vec::from_iter(records.iter().map(Record::encode)).as_flattened());
        (first..*count).map(Place)
    }

    pub fn set(&self, place: Place, record: &Record) {
        self.put(place, &record.encode());
    }

    pub fn free(&self, place: Place) {
        self.put(place, &[0; SIZE]);
        self.places.lock().expect("no holder panics").0.push(place);
    }

    fn put(&self, Place(index): Place, bytes: &[u8]) {
        if let Some(write) = self.write.get() {
            write(u64::from(index) * SIZE as u64, bytes);
        }
    }
}
