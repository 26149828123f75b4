//! Takes one node's tenants to another, as JSON text that is cut into parts for [`Errand::Tenants`].

use std::sync::Arc;
use std::task::Poll;

use neap_api::control::errand::{Errand, TextPart};
use neap_api::control::tenants::digest_text;
use neap_core::{ErrandId, NodeId, Span, Time};
use neap_packet::{Tenant, TenantRules};

use crate::context::Context;

/// A part of this length fits a reply, however many of its characters need escapes.
const PART_BYTES: usize = 15_000;
/// No configuration or policy has tenants that take more.
const MOST_BYTES: usize = 16 << 20;
const PATIENCE: Span = Span::secs(3);
/// After a failure a node rests for this long, and then for a turn for each node with a lower id. All of them may be
/// asking the same relay, which answers errands at a bounded rate.
const REST: Span = Span::secs(2);
const TURN: Span = Span::millis(200);

/// This node's own tenants as text, with their digest. It is written when it is first asked for.
#[derive(Default)]
pub struct Source(Option<(String, String)>);

impl Source {
    pub fn part(&mut self, cx: &Context, digest: String, from: usize) -> Result<TextPart, &'static str> {
        let rules = cx.plane.traffic.tenants.rules();
        if rules.digest().map(digest_text).as_ref() != Some(&digest) {
            return Err("it has other tenants");
        }
        self.0.take_if(|it| it.0 != digest);
        let write = || (digest, serde_json::to_string(rules.tenants()).expect("plain data serialises"));
        let rest = self.0.get_or_insert_with(write).1.get(from..).ok_or("its tenants are not that long")?;
        let (text, later) = rest.split_at(rest.len().min(PART_BYTES));
        Ok(TextPart { text: text.into(), is_last: later.is_empty() })
    }
}

/// Another node's tenants, or as much of them as has come.
#[derive(Default)]
pub struct Fetch {
    rules: Option<Arc<TenantRules>>,
    text: String,
    /// The node that the text is from. Another with the same digest may have the tenants in another order.
    from: Option<NodeId>,
    awaited: Option<ErrandId>,
    ask_at: Time,
}

impl Fetch {
    /// Gives the tenants with this digest, or else goes on asking for them. The `relay` has them.
    pub fn poll(
        &mut self,
        cx: &mut Context,
        now: Time,
        relay: NodeId,
        digest: u64,
    ) -> Option<Arc<TenantRules>> {
        if let Some(Poll::Ready(reply)) = self.awaited.map(|id| cx.router.poll_errand(now, id)) {
            self.awaited = None;
            if reply.and_then(|it| self.take_part(&it, digest)).is_none() {
                self.ask_at = now + REST + TURN * cx.routed.range(..cx.config.id).count() as u64;
            }
        }
        if self.rules.is_none() && self.awaited.is_none() && now >= self.ask_at {
            if self.from.replace(relay) != Some(relay) {
                self.text.clear();
            }
            let errand = Errand::Tenants { digest: digest_text(digest), from: self.text.len() };
            let request = serde_json::to_vec(&errand).expect("plain data serialises");
            self.awaited = Some(cx.router.start_errand(now, relay, request, PATIENCE));
        }
        self.rules.clone()
    }

    fn take_part(&mut self, reply: &[u8], digest: u64) -> Option<()> {
        let part: TextPart = serde_json::from_slice(reply).ok()?;
        self.text += &part.text;
        if part.is_last || self.text.len() > MOST_BYTES {
            let tenants: Vec<Tenant> = serde_json::from_str(&std::mem::take(&mut self.text)).ok()?;
            let rules = (tenants.len() < u16::MAX.into()).then(|| TenantRules::new(&tenants));
            self.rules = Some(rules.filter(|it| it.digest() == Some(digest))?.into());
        }
        Some(())
    }

    /// Lets the core forget an errand whose reply is no longer wanted.
    pub fn abandon(self, cx: &mut Context) {
        self.awaited.into_iter().for_each(|id| _ = cx.router.poll_errand(Time::NEVER, id));
    }
}
