//! What packets are waiting for the control thread to work out.

use std::collections::BTreeMap;
use std::sync::OnceLock;

use ipnet::IpNet;
use neap_core::{NodeId, RuleId, Span, Time};
use parking_lot::Mutex;

use super::Terms;

/// A wish causes a turn of the control thread only so often, however many packets wait for it.
const REPEAT_AFTER: Span = Span::millis(100);
/// Further wishes are left to the next packet, or to the next try of one that waits.
const MOST: usize = 4096;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Wish {
    Rule(Terms),
    Path(RuleId, NodeId),
    Substitute(RuleId, IpNet),
}

#[derive(Default)]
struct State {
    made: BTreeMap<Wish, Time>,
    new: Vec<Wish>,
}

#[derive(Default)]
pub struct Wishes {
    state: Mutex<State>,
    bell: OnceLock<Box<dyn Fn() + Send + Sync>>,
}

impl Wishes {
    /// Says what causes a turn of the control thread.
    pub fn set_bell(&self, bell: impl Fn() + Send + Sync + 'static) {
        _ = self.bell.set(Box::new(bell));
    }

    #[cold]
    pub(crate) fn make(&self, now: Time, wish: Wish) {
        let mut state = self.state.lock();
        if state.new.len() < MOST && state.made.get(&wish).is_none_or(|&at| now - at >= REPEAT_AFTER) {
            state.made.insert(wish, now);
            state.new.push(wish);
            drop(state);
            self.bell.get().inspect(|ring| ring());
        }
    }

    pub fn take(&self, now: Time) -> Vec<Wish> {
        let mut state = self.state.lock();
        state.made.retain(|_, at| now - *at < REPEAT_AFTER);
        std::mem::take(&mut state.new)
    }
}
