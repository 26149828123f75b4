//! The classes in force on a node, and what each has sent.
//!
//! Forwarding threads come here only when the classes have changed. Each counts in a [`Tally`] of its own.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use neap_core::{Count, Metered, Priority};
use parking_lot::Mutex;

use super::index::Index;
use super::rule::{Class, default_metered};
use crate::dissect::FlowHeaders;
use crate::fragments::Fragments;
use crate::tally::Tally;
use crate::tenant::Tenancy;

/// The classes that need no configuration, each with its DSCPs (RFC 4594, 5865 and 8622).
const BUILT_IN: [(&str, Priority, &[u8]); 5] = [
    ("default", Priority::Normal, &[]),
    // CS5, VOICE-ADMIT and EF.
    ("voice", Priority::High, &[40, 44, 46]),
    // CS3, AF3x, CS4 and AF4x.
    ("video", Priority::High, &[24, 26, 28, 30, 32, 34, 36, 38]),
    // CS6 and CS7.
    ("network-control", Priority::High, &[48, 56]),
    // LE and CS1.
    ("background", Priority::Low, &[1, 8]),
];

/// Stands for a class's name and its treatment. It keeps that meaning through reloads, for as long as the daemon runs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct ClassId(pub(crate) u32);

impl ClassId {
    const PROTECTED: u32 = 4;

    const fn new(place: usize, priority: Priority) -> Self {
        Self((place as u32) << 3 | priority.bits() as u32)
    }

    pub(super) const fn place(self) -> usize {
        (self.0 >> 3) as usize
    }

    /// Names the class in a stamp. After very many changes of the classes, the newest all share the last number.
    pub fn number(self) -> u16 {
        u16::try_from(self.place()).unwrap_or(u16::MAX)
    }

    pub const fn priority(self) -> Priority {
        Priority::from_bits(self.0 as u8)
    }

    pub const fn is_protected(self) -> bool {
        self.0 & Self::PROTECTED != 0
    }

    const fn protected_if(self, protect: bool) -> Self {
        if protect { Self(self.0 | Self::PROTECTED) } else { self }
    }

    /// The built-in class of a DSCP.
    pub(super) fn of_dscp(dscp: u8) -> Self {
        static BY_DSCP: [ClassId; 64] = {
            let (mut table, mut place) = ([ClassId(0); 64], 0);
            while place < BUILT_IN.len() {
                let (_, priority, mut dscps) = BUILT_IN[place];
                while let [dscp, rest @ ..] = dscps {
                    (table[*dscp as usize], dscps) = (ClassId::new(place, priority), rest);
                }
                place += 1;
            }
            table
        };
        BY_DSCP[usize::from(dscp % 64)]
    }
}

/// What a class has sent into the overlay at this node.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ClassTotal {
    pub id: ClassId,
    pub name: String,
    pub sent: Count,
}

/// The configured classes, ready for look-ups.
#[derive(Default)]
pub(super) struct Compiled {
    /// Counts the changes of the configuration.
    pub edition: u64,
    pub index: Index,
    /// The class of each rule in the index.
    pub classes: Vec<ClassId>,
    /// Each class's word on metered tunnels, by [`ClassId::place`]. It is empty if none has one.
    pub metered: Vec<Option<Metered>>,
    /// Some class may never use a metered tunnel.
    pub has_never: bool,
}

impl Compiled {
    pub fn find(&self, flow: &FlowHeaders, dscp: u8, tenant: u64) -> ClassId {
        self.index.find(flow, dscp, tenant).map_or(ClassId::of_dscp(dscp), |rule| self.classes[rule])
    }

    #[inline]
    pub fn metered(&self, class: ClassId) -> Metered {
        self.metered.get(class.place()).copied().flatten().unwrap_or(default_metered(class.priority()))
    }
}

#[derive(Default)]
struct State {
    configured: Vec<Class>,
    protects: bool,
    has_high: bool,
    compiled: Arc<Compiled>,
    /// Every class that has ever been in force, by [`ClassId::place`], with the counts of the tallies that are gone.
    known: Vec<ClassTotal>,
    /// Each thread's counts, by [`ClassId::place`].
    tallies: Vec<Arc<Tally>>,
}

pub struct Classes {
    /// That of [`State::compiled`].
    edition: AtomicU64,
    state: Mutex<State>,
    /// Where a first fragment leaves its class.
    pub(super) fragments: Fragments,
}

impl Default for Classes {
    fn default() -> Self {
        let built_in = BUILT_IN.iter().enumerate().map(|(place, &(name, priority, _))| ClassTotal {
            id: ClassId::new(place, priority),
            name: name.into(),
            sent: Count::default(),
        });
        let state = State { known: built_in.collect(), ..State::default() };
        Self { edition: 0.into(), state: state.into(), fragments: Fragments::new() }
    }
}

impl Classes {
    /// Puts these classes in force, for running flows too.
    pub fn configure(&self, configured: &[Class]) {
        if self.state.lock().configured == configured {
            return;
        }
        let rules: Vec<_> = configured.iter().flat_map(|it| &it.matches).map(|it| it.rule()).collect();
        let (index, copy) = (Index::new(&rules), configured.to_vec());
        let state = &mut *self.state.lock();
        let mut ids: BTreeMap<_, _> = state
            .known
            .iter()
            .map(|it| ((it.name.clone(), it.id.priority(), it.id.is_protected()), it.id))
            .collect();
        let (mut classes, mut words) = (Vec::new(), Vec::new());
        for Class { name, matches, priority, protect, metered } in configured {
            let id = ids.entry((name.clone(), *priority, *protect)).or_insert_with(|| {
                let id = ClassId::new(state.known.len(), *priority).protected_if(*protect);
                state.known.push(ClassTotal { id, name: name.clone(), sent: Count::default() });
                id
            });
            classes.extend(matches.iter().map(|_| *id));
            if metered.is_some() {
                words.resize(state.known.len(), None);
                words[id.place()] = *metered;
            }
        }
        state.has_high = configured.iter().any(|class| class.priority == Priority::High);
        state.protects = configured.iter().any(|class| class.protect);
        let edition = state.compiled.edition + 1;
        let has_never = words.contains(&Some(Metered::Never));
        (state.configured, state.compiled) =
            (copy, Compiled { edition, index, classes, metered: words, has_never }.into());
        self.edition.store(edition, Relaxed);
    }

    /// The class of a flow that has no packet at hand.
    pub fn of_flow(&self, flow: &FlowHeaders, dscp: u8, tenancy: Tenancy) -> ClassId {
        self.state.lock().compiled.find(flow, dscp, tenancy.key)
    }

    pub fn metered(&self, class: ClassId) -> Metered {
        self.state.lock().compiled.metered(class)
    }

    /// Whether any class in force is protected.
    pub fn protects(&self) -> bool {
        self.state.lock().protects
    }

    /// Whether any class has high priority.
    pub fn has_high(&self) -> bool {
        self.state.lock().has_high
    }

    pub(super) fn edition(&self) -> u64 {
        self.edition.load(Relaxed)
    }

    /// Gives a thread the classes in force, and a new tally that has room for them all.
    pub(super) fn subscribe(&self) -> (Arc<Compiled>, Arc<Tally>) {
        let State { compiled, known, tallies, .. } = &mut *self.state.lock();
        for abandoned in tallies.extract_if(.., |tally| Arc::get_mut(tally).is_some()) {
            abandoned.add_to(known.iter_mut().map(|it| &mut it.sent));
        }
        let tally = Arc::new(Tally::new(known.len()));
        tallies.push(tally.clone());
        (compiled.clone(), tally)
    }

    pub fn name(&self, class: ClassId) -> String {
        self.state.lock().known[class.place()].name.clone()
    }

    /// The name of the class that has this number in a stamp, unless several share it.
    pub fn name_by_number(&self, number: u16) -> Option<String> {
        self.state
            .lock()
            .known
            .get(usize::from(number))
            .filter(|_| number < u16::MAX)
            .map(|it| it.name.clone())
    }

    /// The classes in force: the configured ones in their order, and then the built-in ones.
    pub fn totals(&self) -> Vec<ClassTotal> {
        let state = self.state.lock();
        let mut totals = state.known.clone();
        state.tallies.iter().for_each(|tally| tally.add_to(totals.iter_mut().map(|it| &mut it.sent)));
        let places = state.compiled.classes.iter().map(|id| id.place()).chain(0..BUILT_IN.len());
        let mut listed = BTreeSet::new();
        places.filter(|&place| listed.insert(place)).map(|place| totals[place].clone()).collect()
    }
}
