//! One thread's way to classify packets. It takes no lock, and for a whole packet it writes nothing that is shared.

use std::sync::Arc;

use neap_core::Metered;

use super::registry::{ClassId, Classes, Compiled};
use crate::dissect::{Dissection, Quoted};
use crate::tally::Tally;
use crate::tenant::Tenancy;

/// The flows whose class a thread remembers. A later flow simply takes an earlier one's place.
const REMEMBERED: usize = 1 << 13;

pub(crate) struct Classifier {
    compiled: Arc<Compiled>,
    tally: Arc<Tally>,
    /// A hash of each flow, its DSCP and its tenant, with its class. It is empty while no class is configured.
    remembered: Vec<(u64, ClassId)>,
}

impl Classifier {
    #[cold]
    pub fn new(classes: &Classes) -> Self {
        let (compiled, tally) = classes.subscribe();
        let slots = if compiled.classes.is_empty() { 0 } else { REMEMBERED };
        Self { compiled, tally, remembered: vec![(0, ClassId::default()); slots] }
    }

    /// A flow that changes its DSCP is classified anew, since many programs mark a socket only once it is connected.
    #[inline]
    pub fn classify(&mut self, classes: &Classes, packet: &Dissection<'_>, tenancy: Tenancy) -> ClassId {
        if classes.edition() != self.compiled.edition {
            *self = Self::new(classes);
        }
        let dscp = packet.dscp();
        let own = if self.remembered.is_empty() {
            ClassId::of_dscp(dscp)
        } else {
            self.look_up(packet, dscp, tenancy.key)
        };
        ClassId(classes.fragments.share(packet.fragments(), own.0))
    }

    fn look_up(&mut self, packet: &Dissection<'_>, dscp: u8, tenant: u64) -> ClassId {
        let key = packet.hash() ^ u64::from(dscp) ^ tenant;
        let slot = &mut self.remembered[key as usize % REMEMBERED];
        if slot.0 != key {
            *slot = (key, self.compiled.find(&packet.headers(), dscp, tenant));
        }
        slot.1
    }

    /// When a packet that has just been classified may use a metered tunnel.
    #[inline(always)]
    pub fn metered(&self, class: ClassId) -> Metered {
        self.compiled.metered(class)
    }

    /// Whether the packet that an ICMP error quotes, which was of this tenant, may never use one.
    pub fn is_never(&self, quote: &Quoted, tenancy: Tenancy) -> bool {
        self.metered(self.compiled.find(&quote.headers, quote.dscp, tenancy.key)) == Metered::Never
    }

    pub fn has_never(&self) -> bool {
        self.compiled.has_never
    }

    #[inline]
    pub fn count(&self, class: ClassId, bytes: usize) {
        // A fragment may have been told a class that this thread has no place for yet.
        self.tally.count(class.place(), bytes);
    }
}
