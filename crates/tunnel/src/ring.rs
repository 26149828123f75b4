//! Follows the library's ring of session keys, which it does not show: which are in use, and how old they are.
//!
//! Each handshake message that a tunnel makes takes the next index, and its keys the next of eight places, whatever
//! is there. Left alone, eight handshakes that come to nothing would overwrite the keys in use.

use neap_core::{Span, Time};

const PLACES: usize = 8;

#[derive(Clone, Copy)]
struct Keys {
    index: u32,
    born: Time,
}

#[derive(Clone, Default)]
pub(super) struct Ring {
    /// The handshakes that we started or answered, by place.
    begun: [Option<Keys>; PLACES],
    last: u32,
    /// The newest keys that the peer is known to have, with which the library seals.
    in_use: Option<Keys>,
    /// The index of the keys that the peer seals with. After crossed handshakes, they are not the same.
    theirs: u32,
}

fn place(index: u32) -> usize {
    index as usize % PLACES
}

/// The index that starts `at` this offset in a handshake message.
fn index(message: &[u8], at: usize) -> u32 {
    message[at..].first_chunk().map_or(0, |bytes| u32::from_le_bytes(*bytes))
}

impl Ring {
    /// When the keys in use were agreed.
    pub fn renewed_at(&self) -> Option<Time> {
        self.in_use.map(|keys| keys.born)
    }

    /// The keys in use are being dropped. Says whether there were any.
    pub fn forget(&mut self) -> bool {
        self.in_use.take().is_some()
    }

    fn is_taken(&self, index: u32) -> bool {
        place(index) == place(self.theirs) || self.in_use.is_some_and(|it| place(it.index) == place(index))
    }

    /// Whether the next handshake message must be thrown away, to spare keys that are in use.
    pub fn next_is_taken(&self) -> bool {
        self.is_taken(self.last.wrapping_add(1))
    }

    /// The tunnel has made this initiation or response.
    pub fn made(&mut self, now: Time, message: &[u8]) {
        self.last = index(message, 4);
        if !self.is_taken(self.last) {
            self.begun[place(self.last)] = Some(Keys { index: self.last, born: now });
        }
    }

    /// Says how long a response took to come, if it is the first to one of our recent initiations.
    pub fn answered(&mut self, now: Time, response: &[u8], accepted: bool) -> Option<Span> {
        let index = index(response, 8);
        if accepted {
            self.in_use = Some(Keys { index, born: now });
        }
        self.begun[place(index)].take_if(|keys| keys.index == index).map(|keys| now - keys.born)
    }

    /// Whether a response is to the last handshake message that the tunnel made.
    pub fn answers_last(&self, response: &[u8]) -> bool {
        index(response, 8) == self.last
    }

    /// Says how long a cookie took to come, if it answers one of our recent handshake messages.
    pub fn cookie_delay(&self, now: Time, cookie: &[u8]) -> Option<Span> {
        let index = index(cookie, 4);
        self.begun[place(index)].filter(|keys| keys.index == index).map(|keys| now - keys.born)
    }

    /// The peer's latest message was opened with these keys. Only that shows that our response reached it.
    pub fn opened_with(&mut self, index: u32) {
        self.theirs = index;
        if let Some(keys) = self.begun[place(index)].take_if(|keys| keys.index == index)
            && self.renewed_at().is_none_or(|at| at < keys.born)
        {
            self.in_use = Some(keys);
        }
    }
}
