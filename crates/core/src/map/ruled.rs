//! What a [`Rule`] makes of the map's tunnels: it leaves some out, and may put another price on the metered ones.

use super::{Step, length};
use crate::link::METERED;
use crate::{Metered, Metric, Rule};

impl Rule {
    fn allows(&self, step: &Step) -> bool {
        let (from, to) = (step.tunnel.owner, step.to);
        self.admits(from)
            && self.admits(to)
            && self.barred.as_ref().is_none_or(|it| !it.contains(&[from.min(to), from.max(to)]))
            && (self.metered != Metered::Never || !step.is_metered())
    }

    pub(crate) fn allows_all(&self, path: &[Step]) -> bool {
        path.iter().all(|step| self.allows(step))
    }

    /// How much less a metered tunnel costs under this rule than in the vector.
    pub(super) fn discount(&self) -> Metric {
        match self.metered {
            Metered::Saving(saving) => METERED - saving.into(),
            _ => Metric::ZERO,
        }
    }

    /// What a path counts for under this rule, if the vector would count it as `length`.
    pub(crate) fn weigh(&self, length: Metric) -> Metric {
        length - Metric(self.discount().0 * length.metered_tunnels())
    }

    /// The same for a path that is known step by step.
    pub(crate) fn length(&self, path: &[Step]) -> Metric {
        length(path) - Metric(self.discount().0.saturating_mul(metered_tunnels(path)))
    }
}

impl Step {
    pub fn is_metered(&self) -> bool {
        self.cost.metered_tunnels() > 0
    }
}

pub(crate) fn metered_tunnels(path: &[Step]) -> u32 {
    path.iter().filter(|step| step.is_metered()).count() as u32
}
