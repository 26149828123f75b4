//! Integers and length-prefixed items. Fixed-width integers are big-endian; varints are LEB128.

use crate::{Label, NodeId};

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Malformed {
    #[error("the packet ends in the middle of a field")]
    Truncated,
    #[error("the protocol version is unknown")]
    Version,
    #[error("a field is out of range")]
    Range,
}

pub(super) type Decoded<T> = Result<T, Malformed>;

pub(super) struct Reader<'a>(pub &'a [u8]);

impl<'a> Reader<'a> {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn bytes(&mut self, len: usize) -> Decoded<&'a [u8]> {
        self.0.split_off(..len).ok_or(Malformed::Truncated)
    }

    pub fn array<const N: usize>(&mut self) -> Decoded<[u8; N]> {
        let (head, rest) = self.0.split_first_chunk().ok_or(Malformed::Truncated)?;
        self.0 = rest;
        Ok(*head)
    }

    pub fn u8(&mut self) -> Decoded<u8> {
        self.array().map(u8::from_be_bytes)
    }

    pub fn u32(&mut self) -> Decoded<u32> {
        self.array().map(u32::from_be_bytes)
    }

    pub fn u64(&mut self) -> Decoded<u64> {
        self.array().map(u64::from_be_bytes)
    }

    pub fn varint<T: TryFrom<u64>>(&mut self) -> Decoded<T> {
        let mut value = 0u128;
        for shift in (0..70).step_by(7) {
            let byte = self.u8()?;
            value |= u128::from(byte & 0x7f) << shift;
            if byte < 0x80 {
                return u64::try_from(value).ok().and_then(|v| v.try_into().ok()).ok_or(Malformed::Range);
            }
        }
        Err(Malformed::Range)
    }

    pub fn node(&mut self) -> Decoded<NodeId> {
        Some(NodeId(u16::from_be_bytes(self.array()?))).filter(|id| id.0 != 0).ok_or(Malformed::Range)
    }

    /// Reads a rank, with a flag in its lowest bit that says whether a seqno follows. Without one, the seqno is zero.
    pub fn label(&mut self) -> Decoded<Label> {
        let word: u64 = self.varint()?;
        let rank = u32::try_from(word >> 1).map_err(|_| Malformed::Range)?;
        Ok(Label::new(if word & 1 == 1 { self.varint()? } else { 0 }, rank))
    }

    /// Reads a type, a length and that many bytes. Returns the type, and a reader of those bytes.
    pub fn item(&mut self) -> Decoded<(u8, Reader<'a>)> {
        let kind = self.u8()?;
        let len = self.varint()?;
        Ok((kind, Reader(self.bytes(len)?)))
    }
}

pub(super) trait Writer {
    fn u32(&mut self, value: u32);
    fn u64(&mut self, value: u64);
    fn varint(&mut self, value: impl Into<u64>);
    fn node(&mut self, id: NodeId);
    fn label(&mut self, label: Label);
    fn item(&mut self, kind: u8, body: impl FnOnce(&mut Self));
}

impl Writer for Vec<u8> {
    fn u32(&mut self, value: u32) {
        self.extend_from_slice(&value.to_be_bytes());
    }

    fn u64(&mut self, value: u64) {
        self.extend_from_slice(&value.to_be_bytes());
    }

    fn varint(&mut self, value: impl Into<u64>) {
        let mut value = value.into();
        while value >= 0x80 {
            self.push(value as u8 | 0x80);
            value >>= 7;
        }
        self.push(value as u8);
    }

    fn node(&mut self, id: NodeId) {
        self.extend_from_slice(&id.0.to_be_bytes());
    }

    fn label(&mut self, label: Label) {
        self.varint(u64::from(label.rank()) << 1 | u64::from(label.seqno() != 0));
        if label.seqno() != 0 {
            self.varint(label.seqno());
        }
    }

    fn item(&mut self, kind: u8, body: impl FnOnce(&mut Self)) {
        self.extend_from_slice(&[kind, 0]);
        let start = self.len();
        body(self);
        let len = self.len() - start;
        debug_assert!(len < 1 << 14);
        self[start - 1] = len as u8;
        if len >= 0x80 {
            self[start - 1] |= 0x80;
            self.insert(start, (len >> 7) as u8);
        }
    }
}
