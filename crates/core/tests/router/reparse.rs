//! Encodes and decodes whole packets and segments.

use neap_core::announced;
use neap_core::wire::{Malformed, Message, Packet};

pub fn packet_bytes(packet: &Packet<'_>) -> Vec<u8> {
    let mut out = Vec::new();
    packet.encode(&mut out);
    out
}

pub fn segment_bytes(messages: &[Message]) -> Vec<u8> {
    let mut out = Vec::new();
    messages.iter().for_each(|message| message.encode(&mut out));
    out
}

pub fn decode(segment: &[u8]) -> Result<Vec<Message>, Malformed> {
    let mut messages = Vec::new();
    Message::decode_all(segment, &mut messages).map(|()| messages)
}

/// Whatever decodes must encode to something that decodes again, or relaying it would end a neighbour's epoch.
pub fn parse_every_way(bytes: &[u8]) {
    announced(bytes);
    if let Ok(packet) = Packet::decode(bytes) {
        assert!(Packet::decode(&packet_bytes(&packet)).is_ok());
    }
    if let Ok(messages) = decode(bytes) {
        assert_eq!(decode(&segment_bytes(&messages)).map(|again| again.len()), Ok(messages.len()));
    }
}
