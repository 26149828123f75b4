//! Rules about paths: which tunnels and nodes a flow may use, and what a metered tunnel costs it.

use std::fmt;
use std::str::FromStr;

use crate::{DirIx, MILLISECOND, Nanos, NodeIx, SECOND, Scenario};

/// An index into [`Scenario::rules`].
pub type RuleIx = usize;

/// What a metered tunnel counts for, where no saving of delay is a reason to take it. No path takes this long.
const DEAR: Nanos = 10 * SECOND;

/// When a flow may use a metered tunnel.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Metered {
    Never,
    Failure,
    #[default]
    Overflow,
    /// Also whenever it saves this much one-way delay.
    Saving(Nanos),
}

impl FromStr for Metered {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let saving = || {
            let mut units = [("us", MILLISECOND / 1000), ("ms", MILLISECOND), ("s", SECOND)].into_iter();
            let (number, unit) = units.find_map(|(name, unit)| Some((text.strip_suffix(name)?, unit)))?;
            let nanos = number.trim().parse::<f64>().ok()? * unit as f64;
            (0.0..=SECOND as f64).contains(&nanos).then(|| Self::Saving(nanos.round() as Nanos))
        };
        match text {
            "never" => Ok(Self::Never),
            "failure" => Ok(Self::Failure),
            "overflow" => Ok(Self::Overflow),
            _ => saving().ok_or_else(|| {
                format!(r#"is {text:?}; use "never", "failure", "overflow" or a time of up to a second, such as "10ms""#)
            }),
        }
    }
}

/// As in a daemon's configuration.
impl fmt::Display for Metered {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Never => f.write_str("never"),
            Self::Failure => f.write_str("failure"),
            Self::Overflow => f.write_str("overflow"),
            Self::Saving(nanos) => write!(f, "{}ms", *nanos as f64 / MILLISECOND as f64),
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Rule {
    pub metered: Metered,
    /// Unless it is empty, every node that the flow visits has one of these tags. They are sorted.
    pub within: Vec<String>,
    /// For each node, whether it has. It is empty if `within` is.
    pub(crate) admitted: Vec<bool>,
}

impl Rule {
    /// Whether it forbids some paths outright.
    pub fn is_bound(&self) -> bool {
        self.metered == Metered::Never || !self.within.is_empty()
    }

    pub fn admits(&self, node: NodeIx) -> bool {
        self.admitted.get(node).is_none_or(|&is_admitted| is_admitted)
    }

    pub fn allows(&self, scenario: &Scenario, dir: DirIx) -> bool {
        let tunnel = &scenario.tunnels[dir / 2];
        self.admits(tunnel.a)
            && self.admits(tunnel.b)
            && !(tunnel.is_metered && self.metered == Metered::Never)
    }

    /// What the direction counts for beyond its delay, when the flow's best path is chosen.
    pub fn price(&self, scenario: &Scenario, dir: DirIx) -> Nanos {
        match self.metered {
            _ if !scenario.tunnels[dir / 2].is_metered => 0,
            Metered::Saving(saving) => saving,
            _ => DEAR,
        }
    }
}

impl Scenario {
    /// Whether any flow may have fewer paths to choose from than the network has.
    pub fn has_rules(&self) -> bool {
        self.rules.iter().any(Rule::is_bound) || self.tunnels.iter().any(|tunnel| tunnel.is_metered)
    }
}
