//! A class, and each entry of its `match` as a set of numbers for each field of a packet.

use std::ops::RangeInclusive;

use ipnet::IpNet;
use neap_core::{Metered, Priority};

use crate::dissect::WRAPPER_PORTS;
use crate::ip::{UDP, has_ports};
use crate::ranges::Ranges;
use crate::tenant::name_key;

/// A class as it is configured.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Class {
    pub name: String,
    /// A flow must meet one of these.
    pub matches: Vec<Match>,
    pub priority: Priority,
    /// Its losses are repaired, at a cost in bytes.
    pub protect: bool,
    /// When it may use a metered tunnel, if that is not left to its priority.
    pub metered: Option<Metered>,
}

impl Class {
    pub fn metered_or_default(&self) -> Metered {
        self.metered.unwrap_or(default_metered(self.priority))
    }
}

#[inline]
pub(super) fn default_metered(priority: Priority) -> Metered {
    if priority == Priority::Low { Metered::Failure } else { Metered::Overflow }
}

/// The conditions that a flow must all meet. `None` is no condition.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Match {
    pub protocols: Option<Vec<RangeInclusive<u8>>>,
    /// Either end's.
    pub ports: Option<Vec<RangeInclusive<u16>>>,
    pub dscps: Option<Vec<RangeInclusive<u8>>>,
    pub from: Option<Vec<IpNet>>,
    pub to: Option<Vec<IpNet>>,
    pub vnis: Option<Vec<RangeInclusive<u32>>>,
    /// By name.
    pub tenants: Option<Vec<String>>,
}

/// Why no packet can meet all the conditions of a [`Match`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Contradiction {
    /// It names ports, and only protocols that have none.
    Ports,
    /// Some conditions need IPv4, and others IPv6.
    Family,
}

pub const LARGEST_VNI: u32 = (1 << 24) - 1;
/// The VNI of a packet that has no wrapper.
pub(super) const NO_VNI: u128 = LARGEST_VNI as u128 + 1;
/// The protocol under which a wrapper's own headers are looked up. It is not UDP's, or a class for UDP would take
/// all the TCP inside VXLAN. A match that names UDP and ports has it too, so the wrapper's port can be matched.
pub(super) const WRAPPER: u128 = 256;
const ICMPV6: u128 = 58;

/// The places of the fields in a [`Rule`].
pub(super) const PORT: usize = 0;
pub(super) const FROM: usize = 1;
pub(super) const TO: usize = 2;
pub(super) const VNI: usize = 3;
pub(super) const DSCP: usize = 4;
pub(super) const PROTOCOL: usize = 5;
pub(super) const TENANT: usize = 6;
pub(super) const FIELDS: usize = 7;

pub(super) type Rule = [Ranges; FIELDS];

fn or_all<T: Copy + Into<u128>>(given: &Option<Vec<RangeInclusive<T>>>, largest: u128) -> Ranges {
    given.as_deref().map_or_else(|| Ranges::span(0, largest), Ranges::of)
}

impl Match {
    pub(super) fn rule(&self) -> Rule {
        let mut protocols = or_all(&self.protocols, WRAPPER);
        if self.ports.is_some() {
            let ported = (0..=u8::MAX).filter(|&it| has_ports(it) && protocols.contains(it.into()));
            let wrapper = protocols.contains(UDP.into()).then_some(WRAPPER);
            protocols = ported.map(u128::from).chain(wrapper).map(|it| (it, it)).collect();
        }
        let [from, to] = [&self.from, &self.to]
            .map(|given| given.as_deref().map_or_else(|| Ranges::span(0, u128::MAX), Ranges::of_prefixes));
        let ports = or_all(&self.ports, u16::MAX.into());
        let tenants = self.tenants.as_ref().map_or_else(
            || Ranges::span(0, u64::MAX.into()),
            |names| names.iter().map(|name| name_key(name).into()).map(|key| (key, key)).collect(),
        );
        [ports, from, to, or_all(&self.vnis, NO_VNI), or_all(&self.dscps, 63), protocols, tenants]
    }

    /// The real packets that meet the conditions: a rule for each address family that has any, and one for its wrappers.
    pub(super) fn packets(&self) -> impl Iterator<Item = Rule> + use<> {
        let rule = self.rule();
        let names_wrappers = self.ports.is_some() && rule[PROTOCOL].contains(WRAPPER);
        let protocols = [Ranges(vec![(0, ICMPV6 - 1), (ICMPV6 + 1, 255)]), Ranges(vec![(0, 0), (2, 255)])];
        let narrowed = Ranges::families().into_iter().zip(protocols).map(move |(family, protocols)| {
            let (mut rule, ports) = (rule.clone(), Ranges::span(1, u16::MAX.into()));
            for (field, real) in [(PORT, &ports), (FROM, &family), (TO, &family), (PROTOCOL, &protocols)] {
                rule[field] = rule[field].within(real);
            }
            rule
        });
        let with_wrappers = narrowed.flat_map(move |rule| {
            let wrappers = names_wrappers.then(|| {
                let mut it = rule.clone();
                it[PORT] = it[PORT].within(&Ranges::of(&WRAPPER_PORTS.map(|port| port..=port)));
                it[VNI] = it[VNI].within(&Ranges::span(0, LARGEST_VNI.into()));
                it[PROTOCOL] = Ranges::span(WRAPPER, WRAPPER);
                it
            });
            [rule].into_iter().chain(wrappers)
        });
        with_wrappers.filter(|rule| !rule.iter().any(Ranges::is_empty))
    }

    /// Every condition that is given must have a value.
    pub fn contradiction(&self) -> Option<Contradiction> {
        match self.packets().next() {
            Some(_) => None,
            None if self.rule()[PROTOCOL].is_empty() => Some(Contradiction::Ports),
            None => Some(Contradiction::Family),
        }
    }
}
